package dev.tutti.replication.request.counter;

import static dev.tutti.core.data.ReadResultBuilder.MAX_ANSWER_BYTES;
import static dev.tutti.core.data.ReadResultBuilder.MAX_RESULT_BYTES;
import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.counter.CounterWriter.PendingUpdate;
import dev.tutti.replication.request.forward.ForwardingServer;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.replication.request.write.DeliveryTracker;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies some updates of one partition with one write. A failure before that write has had no effect. Confined to the
 * shard's event loop.
 *
 * <ol>
 *   <li>A read at QUORUM finds the completed deletes, above which a cell must be opened, and the cells that a delete must cover.
 *   <li>A local read finds the writer's own cells, and the tombstones that the first read omits.
 *   <li>The write goes to the other replicas only once the local one has admitted it.
 * </ol>
 */
final class CounterRound implements RequestCallback<WriteAcknowledgement>, ReplicaResponder {
    private static final RequestFailure EXPIRED = new RequestFailure.Overloaded(
            "the counter update was not applied: requests.timeout"
                    + " expired while it waited or read. To delete millions of counters, delete several ranges of rows");
    private static final RequestFailure UNREADY =
            new RequestFailure.NotCoordinating(ReplicaStatus.NOT_READY.getDescription());

    /** The result that a round expects at least, and for each byte of its updates. */
    private static final int MIN_RESULT_BYTES = 512;

    private static final int RESULT_BYTES_PER_UPDATE_BYTE = 8;

    /** A round holds the results of two replicas, and their merge. */
    private static final int HELD_RESULT_COUNT = 3;

    private final CounterWriter writer;
    private final ShardContext shard;
    private final PartitionKey key;
    private final int range;
    private final int updateCount;
    private final int updateBytes;
    private final boolean hasDeletion;

    /** Those that await their outcome. */
    private final List<PendingUpdate> updates;

    private final Reservation reservation;

    private byte[] updateRows = Bytes.EMPTY;
    private byte[] storedRows = Bytes.EMPTY;
    private ConsistencyLevel consistency;
    private ConsistencyLevel readConsistency;
    private boolean hasQuorumRead = true;
    private int reservedResultBytes;
    private int maxResultBytes;
    private @Nullable CounterDeletion deletion;
    private UnconfirmedWrites.@Nullable Delivery delivery;
    private long writerId;
    private long foldTimestamp;
    private boolean isEnded;

    CounterRound(CounterWriter writer, PartitionKey key, List<PendingUpdate> updates, int updateBytes) {
        this.writer = writer;
        this.key = key;
        this.updates = updates;
        this.updateBytes = updateBytes;
        shard = writer.context.shard;
        range = Tokens.getRange(key.token(), shard.metadata().get().getRangeCount());
        updateCount = updates.size();
        consistency = updates.getFirst().update().consistency();
        hasDeletion = updates.getFirst().hasDeletion();
        readConsistency = consistency;
        reservation = shard.loop().getMemory().createReservation(MemoryPool.RESULT);
    }

    void start() {
        Route route = prepareStep();
        if (route == null) {
            return;
        }
        // Below QUORUM, an increment could miss a delete that has just returned, and be lost under it. A delete
        // that a quorum lacks would later remove the increments that follow it.
        readConsistency = raiseToQuorum(route, consistency);
        consistency = hasDeletion ? readConsistency : consistency;
        int resultBytes = Math.max(
                Math.min(MIN_RESULT_BYTES + RESULT_BYTES_PER_UPDATE_BYTE * updateBytes, MAX_RESULT_BYTES),
                writer.getRecentResultBytes(key));
        reserveAndRead(resultBytes);
    }

    /** Returns a level that includes a quorum on every route, since a move can begin or end during the round. */
    private static ConsistencyLevel raiseToQuorum(Route route, ConsistencyLevel level) {
        return level == ConsistencyLevel.ALL
                        || route.getPolicy(level).requiresMoreThan(route.getPolicy(ConsistencyLevel.QUORUM))
                ? ConsistencyLevel.ALL
                : ConsistencyLevel.QUORUM;
    }

    /** Starts the reads over, once there is memory for results of somewhat more than resultBytes. */
    private void reserveAndRead(int resultBytes) {
        storedRows = Bytes.EMPTY;
        reservedResultBytes = Math.min(resultBytes + resultBytes / 2, MAX_ANSWER_BYTES);
        long byteCount = (long) HELD_RESULT_COUNT * reservedResultBytes;
        if (reservation.tryResize(byteCount)) {
            readReplicas();
            return;
        }
        shard.loop().requireSuccess(reservation.acquire(byteCount).thenRun(() -> {
            if (prepareStep() != null) {
                readReplicas();
            }
        }));
    }

    /** Refuses the updates that may no longer be applied. Returns the route, or null if that has ended the round. */
    private @Nullable Route prepareStep() {
        TableMetadata table = shard.metadata().refresh().getTable(key.tableId());
        long nowMicros = getClock().getMicros();
        int previousCount = updates.size();
        for (int index = previousCount - 1; index >= 0; index--) {
            PendingUpdate pending = updates.get(index);
            RequestFailure refusal = nowMicros > pending.deadlineMicros()
                    ? EXPIRED
                    : ForwardingServer.checkPlan(shard, pending.statement());
            if (refusal != null) {
                updates.remove(index).callback().onFailure(refusal);
            }
        }
        if (table == null || updates.isEmpty() || !shard.eligibility().canVote(table.keyspaceId(), range)) {
            onFailure(UNREADY);
            return null;
        }
        if (updateRows.length == 0 || updates.size() < previousCount) {
            updateRows = updates.size() == 1
                    ? updates.getFirst().update().rows()
                    : CounterUpdate.sumRowLists(listUpdateRows());
        }
        return writer.context.routes.getRoute(table.keyspaceId(), range);
    }

    private List<byte[]> listUpdateRows() {
        return updates.stream().map(pending -> pending.update().rows()).toList();
    }

    private boolean hasMultiCellUpdate() {
        for (int index = 0; index < updates.size(); index++) {
            if (updates.get(index).summary().isMultiCell()) {
                return true;
            }
        }
        return false;
    }

    private ClusterClock getClock() {
        return shard.cluster().getTimeService().getClusterClock();
    }

    /** Returns the latest timestamp of the requests. */
    private long findRequestTimestamp() {
        long timestamp = Long.MIN_VALUE;
        for (int index = 0; index < updates.size(); index++) {
            timestamp = Math.max(timestamp, updates.get(index).summary().timestamp());
        }
        return timestamp;
    }

    private void readReplicas() {
        deletion = hasDeletion
                ? new CounterDeletion(
                        updateRows,
                        findRequestTimestamp(),
                        updates.getFirst().update().attemptsShareTimestamp())
                : null;
        ReadCommand coveredRows = hasDeletion ? CounterRead.selectCoveredRows(key, updateRows) : null;
        (coveredRows == null ? new ReplicaRowsRead() : new CoveredRowsRead(coveredRows)).start();
    }

    private abstract class CoordinatedRead extends CounterRead {
        private boolean isFirstPage = true;

        CoordinatedRead(ReadCommand command) {
            super(command, reservedResultBytes);
        }

        @Override
        final void sendRead(ReadCommand pageCommand) {
            if (isFirstPage || prepareStep() != null) {
                isFirstPage = false;
                writer.reads.readWithoutExpiry(pageCommand, readConsistency, this);
            }
        }

        @Override
        public final void onFailure(RequestFailure failure) {
            if (failure instanceof RequestFailure.ExceedsReservation excess) {
                reserveAndRead(excess.resultBytes());
            } else if (readConsistency == consistency) {
                refuseAfterRead(failure);
            } else if (prepareStep() != null) {
                readConsistency = consistency;
                hasQuorumRead = false;
                readReplicas();
            }
        }
    }

    /** Drivers may repeat a statement after Unavailable, which is safe since nothing was written. */
    private void refuseAfterRead(RequestFailure failure) {
        String prefix = "The counter update was not applied. ";
        onFailure(
                switch (failure) {
                    case RequestFailure.TimedOut timeout ->
                        new RequestFailure.Unavailable(
                                timeout.requiredCount(), timeout.receivedCount(), prefix + timeout.message());
                    case RequestFailure.Failed failed ->
                        new RequestFailure.Unavailable(
                                failed.requiredCount(), failed.receivedCount(), prefix + failed.message());
                    default -> failure;
                });
    }

    private final class CoveredRowsRead extends CoordinatedRead {
        CoveredRowsRead(ReadCommand command) {
            super(command);
        }

        @Override
        void addPage(byte[] rows) {
            requireNonNull(deletion).addCells(rows);
        }

        @Override
        void finish() {
            new ReplicaRowsRead().start();
        }
    }

    private final class ReplicaRowsRead extends CoordinatedRead {
        ReplicaRowsRead() {
            super(CounterRead.selectRows(key, updateRows));
        }

        @Override
        void addPage(byte[] rows) {
            addStoredRows(rows);
        }

        @Override
        void finish() {
            Route route = prepareStep();
            if (route != null) {
                writerId = writer.getWriterId(key.tableId(), route);
                foldTimestamp = hasDeletion
                        ? CounterRowBuilder.NO_FOLD
                        : writer.timestamps.chooseFoldTimestamp(getTable(), route, range);
                new LocalRowsRead().start();
            }
        }
    }

    private final class LocalRowsRead extends CounterRead implements ReadCallback {
        LocalRowsRead() {
            super(CounterRead.selectRows(key, updateRows), reservedResultBytes);
        }

        @Override
        void sendRead(ReadCommand pageCommand) {
            shard.storage().read(pageCommand, this);
        }

        @Override
        public void onResult(ReadResult result) {
            if (result.oversizeBytes() == 0) {
                onSuccess(result);
            } else if (result.oversizeBytes() <= MAX_ANSWER_BYTES) {
                reserveAndRead(result.oversizeBytes());
            } else {
                onFailure(new RequestFailure.NotCoordinating(ReplicaStatus.TOO_LARGE.getDescription()));
            }
        }

        @Override
        public void onFailure(StorageException failure) {
            onFailure(new RequestFailure.NotCoordinating(
                    "its storage could not read the counter: " + failure.getMessage()));
        }

        @Override
        public void onFailure(RequestFailure failure) {
            CounterRound.this.onFailure(failure);
        }

        @Override
        void addPage(byte[] rows) {
            addStoredRows(rows);
        }

        @Override
        void finish() {
            write();
        }
    }

    private void addStoredRows(byte[] rows) {
        maxResultBytes = Math.max(maxResultBytes, rows.length);
        if (!Arrays.equals(rows, storedRows)) {
            storedRows = writer.merger.get().mergeRowLists(storedRows, rows);
            if (storedRows.length > reservedResultBytes) {
                reservation.forceResize(storedRows.length + (long) HELD_RESULT_COUNT * reservedResultBytes);
            }
        }
    }

    private TableMetadata getTable() {
        return requireNonNull(shard.metadata().get().getTable(key.tableId()));
    }

    private void write() {
        Route route = prepareStep();
        if (route == null) {
            return;
        }
        RequestTime time = shard.cluster().getTimeService().readRequestTime();
        if (time == null || writer.getWriterId(key.tableId(), route) != writerId) {
            onFailure(time == null ? RequestFailure.NotCoordinating.UNTRUSTED_CLOCK : UNREADY);
            return;
        }
        TableMetadata table = getTable();
        long clockMicros = getClock().getMicros();
        long windowMicros = writer.policy.writeWindowMicros();
        long minTimestamp = writer.timestamps.getRefusedTimestamp(table, clockMicros) + 1;
        // An atom that is sent again, or that has a request's timestamp, leaves the write this part of the window.
        long minHlcDeadline = clockMicros + windowMicros / 4;
        long deletionTimestamp = Atoms.NO_DELETION;
        if (deletion != null) {
            deletion.addCells(storedRows);
            deletion.addTombstones(storedRows, time.wallMicros() - clockMicros);
            long minDeletionTimestamp = Math.max(minHlcDeadline - windowMicros, minTimestamp);
            deletionTimestamp = deletion.chooseTimestamp(time.wallMicros(), minDeletionTimestamp, writer.policy);
            RequestFailure refusal =
                    deletion.checkTimestamp(deletionTimestamp, minDeletionTimestamp, time.wallMicros());
            if (refusal != null) {
                onFailure(refusal);
                // No local write will end the round, even if the outcome is unknown.
                end();
                return;
            }
        }
        long openTimestamp = writer.timestamps.chooseOpenTimestamp(
                table, range, hasQuorumRead, Math.max(time.wallMicros(), findRequestTimestamp()));
        var parameters = new CounterRowBuilder.Parameters(
                CounterWriter.deriveWriterId(beginDelivery(route, minHlcDeadline), hasQuorumRead),
                Math.max(openTimestamp, minTimestamp),
                Math.max(clockMicros - writer.policy.getCellLifetimeMicros(), minTimestamp),
                foldTimestamp,
                deletionTimestamp);
        byte[] rows = hasMultiCellUpdate()
                ? writer.builder.buildWholeStatements(updateRows, listUpdateRows(), storedRows, parameters)
                : writer.builder.buildRows(updateRows, storedRows, parameters);
        storedRows = Bytes.EMPTY;
        reservation.release();
        writer.recordResultBytes(key, maxResultBytes);
        long maxHlcTime = Math.min(writer.builder.getMinTimestamp(), clockMicros) + windowMicros;
        if (delivery != null) {
            rows = delivery.addUnconfirmedRows(rows, maxHlcTime);
            maxHlcTime = delivery.getMaxHlcTime();
        }
        writer.writeCount++;
        DeliveryTracker tracker = delivery == null ? DeliveryTracker.NONE : delivery;
        writer.writes.writeLocallyFirst(new Mutation(key, rows), time, consistency, maxHlcTime, tracker, this, this);
    }

    /** Sets delivery, and returns the id under which the round writes. */
    private long beginDelivery(Route route, long minHlcDeadline) {
        boolean hasIncrement = false;
        for (int index = 0; index < updates.size(); index++) {
            hasIncrement |= updates.get(index).summary().incrementCount() > 0;
        }
        delivery = hasIncrement
                ? writer.unconfirmedWrites.createDelivery(key, range, route, writerId, hasMultiCellUpdate())
                : null;
        return delivery == null
                ? writerId
                : delivery.chooseWriterId(
                        writer.context.peerHealth.findAliveMask(route),
                        route.getPolicy(consistency)::isQuorum,
                        getTable().modificationEpoch(),
                        minHlcDeadline,
                        shard.getMonotonicNanos());
    }

    /** Receives the local replica's response to the write, which it had admitted. */
    @Override
    public void respond(ReplicaStatus status, long detail, ReadResult result) {
        if (status != ReplicaStatus.OK) {
            writer.replaceWriterIds();
        } else if (delivery != null) {
            delivery.recordLocalWrite();
        }
        end();
    }

    @Override
    public void onSuccess(WriteAcknowledgement acknowledgement) {
        for (int index = 0; index < updates.size(); index++) {
            updates.get(index).callback().onSuccess(Bytes.EMPTY);
        }
    }

    @Override
    public void onFailure(RequestFailure failure) {
        if (delivery != null) {
            delivery.recordFailure();
        }
        updates.forEach(pending -> pending.callback().onFailure(failure));
        if (!failure.isOutcomeUnknown()) {
            end();
        }
    }

    private void end() {
        if (!isEnded) {
            isEnded = true;
            reservation.release();
            writer.endRound(key, updateCount, updateBytes);
        }
    }
}
