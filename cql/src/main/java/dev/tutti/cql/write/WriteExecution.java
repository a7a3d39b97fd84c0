package dev.tutti.cql.write;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowMerger;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.RetryReason;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.schema.Table;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.counter.CounterUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that one request writes, sends them as one mutation per partition, and answers the request. Once
 * any mutation may have been applied, every failure is reported as an unknown outcome. Confined to the shard's loop.
 */
final class WriteExecution implements RequestCallback<WriteAcknowledgement> {
    private static final long MUTATION_OVERHEAD_BYTES = 100;
    private static final long LOGGED_MUTATION_OVERHEAD_BYTES = 16;

    /** Bounds the work of statements whose IN relations multiply. */
    private static final int MAX_ROW_COUNT = 100_000;

    /** The encoded rows may be this many times as large as the largest request. */
    private static final long MAX_EXPANSION = 2;

    private final StatementAttempt attempt;
    private final boolean isLoggedBatch;
    private final ConsistencyLevel consistency;
    /** Null unless a statement of the request has an IF clause. */
    private final @Nullable ConditionalWrite conditional;

    private final List<Mutation> mutations = new ArrayList<>(1);
    private long defaultTimestamp;
    private int rowCount;
    private long byteCount;
    private int sentCount;
    private int answeredCount;
    private boolean hasGeneratedTimestamp;
    private boolean isBackdated;
    private boolean hasCounters;
    private boolean isSending;
    private boolean isLogged;
    private boolean mayBeApplied;
    private @Nullable RequestFailure failure;

    // Null unless the request has such operations.
    private @Nullable ListPaths listPaths;
    private @Nullable ListEdits listEdits;
    private @Nullable RepeatGuard repeatGuard;

    WriteExecution(StatementAttempt attempt, boolean isLoggedBatch, @Nullable ConditionalWrite conditional) {
        this.attempt = attempt;
        this.isLoggedBatch = isLoggedBatch;
        this.conditional = conditional;
        consistency = conditional == null ? attempt.getConsistency() : ConsistencyLevel.QUORUM;
        defaultTimestamp = attempt.getOptions().timestampMicros();
    }

    /** Returns the timestamp of the statements without USING TIMESTAMP: the client's, or else one from the node's clock. */
    long getDefaultTimestamp() {
        if (defaultTimestamp == QueryOptions.NO_TIMESTAMP) {
            defaultTimestamp = attempt.getDataService().generateTimestamp(attempt.getTime());
            hasGeneratedTimestamp = true;
        }
        return defaultTimestamp;
    }

    ListPaths getListPaths() {
        if (listPaths == null) {
            listPaths = new ListPaths(
                    attempt.getShard().getLoop().getRandom().nextLong(),
                    attempt.getOptions().timestampMicros() == QueryOptions.NO_TIMESTAMP
                            ? null
                            : attempt.getSession().getClientHash(),
                    attempt.getPlannedMetadata());
        }
        return listPaths;
    }

    /** See {@link ListPaths#needsSecondEvaluation}. */
    boolean needsSecondEvaluation() {
        return listPaths != null && listPaths.needsSecondEvaluation();
    }

    /** Prepares the second evaluation of the request, which takes the place of firstEvaluation. */
    void inheritFrom(WriteExecution firstEvaluation) {
        isBackdated = firstEvaluation.isBackdated;
        listPaths = firstEvaluation.getListPaths();
        listPaths.restart();
    }

    /** Has the request checked for an earlier attempt; see {@link RepeatGuard#addStatement}. */
    void guardStatement(PartitionKey key, long planHash) {
        if (repeatGuard == null) {
            repeatGuard = new RepeatGuard(attempt, key);
        }
        repeatGuard.addStatement(planHash);
    }

    @Nullable
    ConditionalWrite getConditional() {
        return conditional;
    }

    ListEdits getListEdits() {
        if (listEdits == null) {
            listEdits = new ListEdits(attempt);
        }
        return listEdits;
    }

    boolean hasListEdits() {
        return listEdits != null;
    }

    /** Makes the request's rows those of {@link CounterUpdate}s. */
    void markCounters() {
        hasCounters = true;
    }

    /** Warns, once per request, of a timestamp that table accepts only while it is younger than its grace period. */
    void warnIfBackdated(Table table, long timestamp) {
        long graceMicros = table.getMetadata().gracePolicy().graceMicros();
        if (!isBackdated && timestamp <= TimeUnit.SECONDS.toMicros(attempt.getNowSeconds()) - graceMicros) {
            isBackdated = true;
            attempt.getShard().recordBackdatedWrite();
            attempt.getContext()
                    .addWarning(
                            "Timestamp " + timestamp + " is older than the grace period of " + table + ", "
                                    + TimeUnit.MICROSECONDS.toSeconds(graceMicros)
                                    + " s. Such writes are refused once the table is"
                                    + " older than that period, unless import_mode = true is set before. Timestamps are microseconds since the Unix epoch");
        }
    }

    /** Adds a row list of at most one row. */
    void add(PartitionKey key, byte[] rows) {
        byteCount += key.bytes().length + rows.length;
        checkByteCount(attempt, byteCount);
        if (++rowCount > MAX_ROW_COUNT) {
            throw CqlException.limitExceeded("Count of written rows", rowCount, MAX_ROW_COUNT);
        }
        if (rows.length > 0) {
            attempt.reserveBytes(MUTATION_OVERHEAD_BYTES + key.bytes().length + rows.length);
            mutations.add(new Mutation(key, rows));
        }
    }

    static void checkByteCount(StatementAttempt attempt, long byteCount) {
        long maxByteCount = MAX_EXPANSION * attempt.getShard().getSettings().maxRequestBytes();
        if (byteCount > maxByteCount) {
            throw CqlException.limitExceeded("Size of written rows", byteCount, maxByteCount);
        }
    }

    /** Sends what was added, or throws a {@link CqlException} having sent nothing. */
    void start() {
        for (int index = 0; index < mutations.size(); index++) {
            if (!attempt.tryUseReplicas(mutations.get(index).key(), consistency)) {
                return;
            }
        }
        if (repeatGuard == null) {
            execute();
        } else if (!attempt.isEnded()) {
            repeatGuard.runUnlessRepeated(
                    consistency, conditional == null ? getWriteType() : Failures.WriteType.CAS, this::execute);
        }
    }

    private void execute() {
        if (conditional != null) {
            if (mutations.size() > 1) {
                mergeByPartition();
            }
            conditional.start(
                    mutations.isEmpty() ? Bytes.EMPTY : mutations.getFirst().rows(), getDefaultTimestamp());
        } else if (listEdits == null) {
            mergeAndSend();
        } else {
            listEdits.readAndApply(this::mergeAndSend);
        }
    }

    private void mergeAndSend() {
        if (mutations.size() > 1) {
            mergeByPartition();
        }
        attempt.getContext().addWork(mutations.size(), byteCount);
        if (isLoggedBatch && mutations.size() > 1) {
            sendLoggedBatch();
        } else if (attempt.tryBeginWrite()) {
            sendMutations();
        }
    }

    private void sendLoggedBatch() {
        long entryByteCount = byteCount + mutations.size() * LOGGED_MUTATION_OVERHEAD_BYTES;
        checkByteCount(attempt, entryByteCount);
        // The entry, and its rows in each keyspace.
        attempt.reserveBytes(entryByteCount * (1 + countKeyspaces()));
        if (attempt.tryBeginWrite()) {
            mutations.forEach(
                    mutation -> attempt.getContext().recordAccess(mutation.key().token()));
            var batch = new LoggedBatch(
                    mutations,
                    attempt.getPlannedMetadata().getEpoch(),
                    attempt.getShard().getSettings().allowChangesWithSilentNodes(),
                    () -> isLogged = true);
            var _ = acquireWindow();
            // One answer stands for all mutations.
            sentCount = mutations.size();
            answeredCount = sentCount - 1;
            attempt.getDataService().writeBatch(batch, attempt.getTime(), getClockDependency(), consistency, this);
        }
    }

    private long countKeyspaces() {
        return mutations.stream()
                .map(mutation ->
                        attempt.getPlannedMetadata().getTable(mutation.key().tableId()))
                .filter(Objects::nonNull)
                .mapToInt(TableMetadata::keyspaceId)
                .distinct()
                .count();
    }

    private void mergeByPartition() {
        var rowListsByKey = new LinkedHashMap<PartitionKey, List<byte[]>>();
        for (Mutation mutation : mutations) {
            rowListsByKey
                    .computeIfAbsent(mutation.key(), _ -> new ArrayList<>())
                    .add(mutation.rows());
        }
        mutations.clear();
        RowMerger merger = attempt.getShard().getRowMerger();
        rowListsByKey.forEach((key, rowLists) -> mutations.add(
                new Mutation(key, hasCounters ? CounterUpdate.sumRowLists(rowLists) : merger.mergeRowLists(rowLists))));
    }

    private void sendMutations() {
        if (isSending) {
            return;
        }
        // Callbacks may run inside write(); this loop then continues in their place, in constant stack.
        isSending = true;
        while (failure == null && sentCount < mutations.size() && sentCount - answeredCount < acquireWindow()) {
            Mutation mutation = mutations.get(sentCount++);
            attempt.getContext().recordAccess(mutation.key().token());
            if (hasCounters) {
                forwardCounterUpdate(mutation);
            } else {
                attempt.getDataService().write(mutation, attempt.getTime(), getClockDependency(), consistency, this);
            }
        }
        isSending = false;
        if (answeredCount == sentCount) {
            respond();
        }
    }

    private int acquireWindow() {
        return attempt.getContext().acquireWindow(mutations.size(), Integer.MAX_VALUE);
    }

    private void forwardCounterUpdate(Mutation mutation) {
        boolean attemptsShareTimestamp = attempt.getSession().repeatsAnyStatement()
                && attempt.getOptions().timestampMicros() != QueryOptions.NO_TIMESTAMP
                && attempt.getPlannedMetadata().isEnabled(ClusterFeature.SHARED_DELETE_TIMESTAMPS);
        ForwardedStatement statement = new CounterUpdate(consistency, mutation.rows(), attemptsShareTimestamp)
                .toStatement(mutation.key(), attempt.getPlannedMetadata().getEpoch());
        attempt.getDataService().forward(statement, 0, new RequestCallback<>() {
            @Override
            public void onSuccess(byte[] result) {
                WriteExecution.this.onSuccess(WriteAcknowledgement.DURABLE);
            }

            @Override
            public void onFailure(RequestFailure newFailure) {
                WriteExecution.this.onFailure(newFailure);
            }
        });
    }

    private ClockDependency getClockDependency() {
        if (attempt.hasTimeFunction()) {
            return ClockDependency.VALUE;
        }
        return hasGeneratedTimestamp ? ClockDependency.TIMESTAMP : ClockDependency.NONE;
    }

    @Override
    public void onSuccess(WriteAcknowledgement acknowledgement) {
        answeredCount++;
        mayBeApplied = true;
        sendMutations();
    }

    @Override
    public void onFailure(RequestFailure newFailure) {
        answeredCount++;
        mayBeApplied |= newFailure.isOutcomeUnknown();
        if (failure == null || newFailure.isOutcomeUnknown()) {
            failure = newFailure;
        }
        sendMutations();
    }

    private void respond() {
        Failures.WriteType writeType = getWriteType();
        if (failure == null) {
            attempt.completeWrite(writeType);
            return;
        }
        if (!mayBeApplied) {
            attempt.recordNothingApplied();
            if (failure instanceof RequestFailure.OutdatedPlan) {
                attempt.retry(RetryReason.OUTDATED_PLAN);
            }
        }
        RequestFailure reported = mayBeApplied ? failure.toUnknownOutcome("some partitions were written") : failure;
        attempt.fail(Failures.toWriteError(attempt, reported, writeType));
    }

    private Failures.WriteType getWriteType() {
        if (hasCounters) {
            return Failures.WriteType.COUNTER;
        }
        if (mutations.size() <= 1) {
            return Failures.WriteType.SIMPLE;
        }
        // Never BATCH_LOG: drivers would retry, and report only the retry's refusal while the entry may yet be
        // replayed.
        return isLogged ? Failures.WriteType.BATCH : Failures.WriteType.UNLOGGED_BATCH;
    }
}
