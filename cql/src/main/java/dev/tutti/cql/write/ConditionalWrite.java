package dev.tutti.cql.write;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.condition.ConditionalResult;
import dev.tutti.cql.condition.IfClause;
import dev.tutti.cql.condition.RowConditions;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.ResultMemory;
import dev.tutti.cql.execution.RetryReason;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.replication.request.ConditionalUpdate;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the conditions of a request that has any, forwards them with its rows to a replica of its one partition, and
 * answers the request. Confined to the shard's loop.
 */
final class ConditionalWrite implements RequestCallback<byte[]> {
    private static final int MAX_READ_BYTES = 16 << 20;

    private final StatementAttempt attempt;
    private final ModificationPlan firstPlan;
    private final boolean isBatch;
    private final ConsistencyLevel commitConsistency;
    private final RowConditions conditions;
    private final List<ConditionalProgram.RowEdit> edits = new ArrayList<>(0);
    private @Nullable PartitionKey key;
    private boolean writesStaticRow;
    private boolean writesRegularRow;
    private boolean hasTtl;
    private boolean hasEditInRow;
    private @Nullable ConditionalUpdate update;
    private int readLimitBytes;

    ConditionalWrite(StatementAttempt attempt, ModificationPlan firstPlan, boolean isBatch) {
        this.attempt = attempt;
        this.firstPlan = firstPlan;
        this.isBatch = isBatch;
        commitConsistency = attempt.getCommitConsistency();
        conditions = new RowConditions(firstPlan.getTable());
    }

    /** Call it for each statement of the request, before its rows are added. */
    void addStatement(ModificationPlan plan, List<PartitionKey> keys, boolean hasExpiry) {
        if (plan.getTable().getId() != firstPlan.getTable().getId()) {
            throw CqlException.invalid("A batch with conditions cannot span several tables");
        }
        plan.checkSelectsOneKey();
        if (key != null && !key.equals(keys.getFirst())) {
            throw CqlException.invalid("A batch with conditions cannot span several partitions");
        }
        key = keys.getFirst();
        writesStaticRow |= plan.isConditional() && plan.writesStaticRow();
        writesRegularRow |= plan.selectsRegularRow();
        hasTtl |= hasExpiry;
    }

    /** A result shows the tested rows, so the client must be allowed to read them. */
    void addClause(@Nullable IfClause clause, byte[] rowKey) {
        if (clause != null && attempt.tryBeginAccess(clause.getReadAccess())) {
            conditions.addClause(clause, rowKey, attempt);
        }
    }

    /** Call it before the operations of a statement that edits lists are applied to a row. */
    void beginEditedRow() {
        hasEditInRow = false;
    }

    /** @param statementRows what the statement has written to the row since its previous edit; is emptied */
    void addListEdit(byte[] rowKey, ListEdit edit, long expirySeconds, List<byte[]> statementRows) {
        byte[] earlierRows = attempt.getShard().getRowMerger().mergeRowLists(statementRows);
        edits.add(new ConditionalProgram.RowEdit(rowKey, hasEditInRow, earlierRows, expirySeconds, edit));
        statementRows.clear();
        hasEditInRow = true;
    }

    /** @param rows all that the statements write without reading, at timestamp */
    void start(byte[] rows, long timestamp) {
        if (attempt.isEnded()) {
            return;
        }
        PartitionKey partition = requireNonNull(key);
        NavigableSet<byte[]> readKeys = listReadKeys();
        ByteWriter program = attempt.getShard().takeBuffer();
        new ConditionalProgram(conditions, timestamp, rows, edits).writeTo(program);
        WriteExecution.checkByteCount(attempt, program.length());
        attempt.reserveBytes(2L * program.length());
        update = new ConditionalUpdate(
                createRead(partition, readKeys),
                listOverwrittenSlices(rows, readKeys),
                timestamp,
                TimeUnit.MICROSECONDS.convert(attempt.getShard().getSettings().maxTimestampLead()),
                commitConsistency,
                program.toByteArray(),
                attempt.getPlannedMetadata().isEnabled(ClusterFeature.DELETION_VOTES)
                        && edits.isEmpty()
                        && new Mutation(partition, rows).isDeletion());
        attempt.getShard().recycleBuffer(program);
        attempt.getContext().recordAccess(partition.token());
        attempt.reserveResult(firstPlan, true, _ -> {
            if (hasTtl || attempt.hasTimeFunction()) {
                confirmClockAndForward();
            } else {
                forward();
            }
        });
    }

    private NavigableSet<byte[]> listReadKeys() {
        if (edits.isEmpty()) {
            return conditions.getRegularRowKeys();
        }
        var rowKeys = new TreeSet<>(conditions.getRegularRowKeys());
        edits.forEach(edit -> rowKeys.add(edit.rowKey()));
        return rowKeys.tailSet(RowKeys.getStaticKey(), false);
    }

    private static ReadCommand createRead(PartitionKey partition, NavigableSet<byte[]> readKeys) {
        var slices = new ArrayList<RowSlice>(1);
        for (byte[] rowKey : readKeys) {
            slices.add(RowSlice.ofRow(rowKey));
        }
        return slices.isEmpty()
                ? new ReadCommand(partition, List.of(RowSlice.ALL), false, 1, 0)
                : new ReadCommand(partition, slices, false, Integer.MAX_VALUE, 0)
                        .withLimits(Integer.MAX_VALUE, MAX_READ_BYTES);
    }

    /** Returns the regular rows that rows write or delete besides those in readKeys. Every read covers the static row. */
    private List<RowSlice> listOverwrittenSlices(byte[] rows, NavigableSet<byte[]> readKeys) {
        var slices = new ArrayList<RowSlice>(0);
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.keyKind() == RowKeys.PARTITION_TOMBSTONE
                    && !firstPlan.getTable().getClustering().isEmpty()) {
                return List.of(RowSlice.ALL);
            } else if (row.keyKind() == RowKeys.RANGE_TOMBSTONE) {
                slices.add(RowKeys.decodeRangeTombstone(row));
            } else if (row.isRegular() && !readKeys.contains(row.copyKey())) {
                slices.add(RowSlice.ofRow(row.copyKey()));
            }
        }
        return slices.size() < 2 ? slices : RowSlice.mergeOverlapping(slices);
    }

    /** The replica cannot tell that an expiry or a value comes from the clock of a machine that was paused. */
    private void confirmClockAndForward() {
        attempt.getDataService().confirmClock(attempt.getTime(), Long.MAX_VALUE, new RequestCallback<>() {
            @Override
            public void onSuccess(Boolean isConfirmed) {
                attempt.runUnlessEnded(ConditionalWrite.this::forward);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                attempt.fail(Failures.toWriteError(attempt, failure, Failures.WriteType.CAS));
            }
        });
    }

    private void forward() {
        ResultMemory memory = attempt.getResultMemory();
        readLimitBytes = memory.getReadLimitBytes();
        if (!memory.tryBeginRead(readLimitBytes) || !attempt.tryBeginWrite()) {
            return;
        }
        ByteWriter body = attempt.getShard().takeBuffer();
        requireNonNull(update).withReservedBytes(readLimitBytes).writeTo(body);
        var statement = new ForwardedStatement(
                ForwardedStatement.Kind.CONDITIONAL_UPDATE,
                requireNonNull(key),
                attempt.getPlannedMetadata().getEpoch(),
                body.toByteArray());
        attempt.getShard().recycleBuffer(body);
        // A client that has given up relies on a deadline that counts from the arrival.
        long arrivalNanos = attempt.getShard()
                .getCluster()
                .getEarliestArrivalNanos(attempt.getContext().getArrivalNanos());
        long ageNanos = attempt.getShard().getLoop().getClock().getMonotonicNanos() - arrivalNanos;
        attempt.getDataService().forward(statement, ageNanos, this);
    }

    @Override
    public void onSuccess(byte[] encodedResponse) {
        attempt.getResultMemory().endRead(readLimitBytes);
        attempt.runUnlessEnded(() -> {
            var response = ConditionalUpdate.Response.decode(encodedResponse);
            attempt.getResultMemory().holdResult(response.readBytes());
            var result = new ConditionalResult(conditions, isBatch, writesStaticRow, writesRegularRow);
            if (response.isApplied()) {
                result.completeWithFlag(attempt, true);
            } else {
                attempt.recordNothingApplied();
                result.completeWithRows(
                        attempt, requireNonNull(update).read().withNowSeconds(response.nowSeconds()), response.rows());
            }
        });
    }

    @Override
    public void onFailure(RequestFailure failure) {
        attempt.getResultMemory().endRead(readLimitBytes);
        if (!failure.isOutcomeUnknown()) {
            attempt.recordNothingApplied();
        }
        attempt.runUnlessEnded(() -> {
            switch (failure) {
                case RequestFailure.OutdatedPlan _ -> attempt.retry(RetryReason.OUTDATED_PLAN);
                case RequestFailure.ExceedsReservation(int resultBytes) -> {
                    attempt.getResultMemory().raiseReadLimit(resultBytes);
                    forward();
                }
                default -> throw Failures.toWriteError(attempt, failure, Failures.WriteType.CAS);
            }
        });
    }
}
