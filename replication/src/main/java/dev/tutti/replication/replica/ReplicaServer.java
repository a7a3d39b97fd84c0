package dev.tutti.replication.replica;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.schema.CoordinatorTimestamps;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowOrder;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.PartitionSummary;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a {@link Replica} to remote coordinators. Confined to the shard's event loop.
 *
 * <pre>
 * request   requestId (8 bytes), slot (1 byte), {@link Fence}, {@link ReplicaRead} or {@link Mutation},
 *           or a read's flags (varint) and {@link PartitionKey} if the slot has {@link #SUMMARY_FLAG},
 *           for a write that needs a clock check the latest wall time at which it may be stored (8 bytes),
 *           or for the replay of a logged batch {@link #REPLAY_FLAG} (1 byte),
 *           or for a late commit {@link #LATE_COMMIT_FLAG} (1 byte),
 *           or for a handover {@link #HANDOVER_FLAG} (1 byte) and its complete HLC time (8 bytes)
 * response  requestId, slot, {@link ReplicaStatus} (1 byte), detail (varint), {@link ReadResult},
 *           the trusted wall time or Long.MIN_VALUE (8 bytes),
 *           with {@link ReplicaRead#REPORTS_INCARNATION} the incarnation (8 bytes),
 *           followed under {@link ClusterFeature#REMOVAL_REPORTS} by the partition's {@link dev.tutti.storage.RemovalTimes},
 *           or with {@link ReplicaRead#REPORTS_SUMMARY} or that flag the {@link PartitionSummary}, unless the read is refused at once
 * </pre>
 */
public final class ReplicaServer {
    public static final int REPLAY_FLAG = 1;
    public static final int HANDOVER_FLAG = 2;
    public static final int LATE_COMMIT_FLAG = 3;

    /** In the slot of a read request: it is for {@link Replica#summarizePartition}. */
    public static final int SUMMARY_FLAG = 0x80;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaServer.class);

    /** Storage bounds the number of reads that hold such a result. */
    private static final int MAX_UNRESERVED_RESULT_BYTES = 16 << 10;

    /** A larger request would itself hold too much while it waits. */
    private static final int MAX_WAITING_REQUEST_BYTES = 2 << 20;

    private static final long LARGE_READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each try copies the result, so the delay also grows by a nanosecond per byte. */
    private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ShardContext shard;
    private final Replica replica;
    private final ReadBatcher readBatcher;

    /** For the reads that will probably need no rows. */
    private final ReadBatcher confirmationBatcher;

    private final CoordinatorTimestamps coordinatorTimestamps;
    private final ByteWriter message = new ByteWriter();
    private final Reusable<RowOrder> rowOrder = new Reusable<>(RowOrder::new);
    private final Reusable<AtomCursor> atomCursor = new Reusable<>(AtomCursor::new);
    private final DeferredRequests deferredRequests;

    /** The last epoch whose fetch no request waited for. If that fetch failed, gossip delivers the epoch. */
    private long requestedEpoch;

    /** Consecutive requests nearly always have equal fences. */
    private Fence lastFence = new Fence(0, 0, 0);

    public ReplicaServer(ShardContext shard, Replica replica) {
        this.shard = shard;
        this.replica = replica;
        deferredRequests = new DeferredRequests(shard.loop());
        coordinatorTimestamps = shard.cluster().getSchemaChanges().createCoordinatorTimestamps();
        readBatcher = new ReadBatcher(shard.loop(), shard.storage()::prefetch);
        confirmationBatcher = new ReadBatcher(shard.loop(), shard.storage()::prefetchMaxHlcTimes);
    }

    public void start() {
        HealthProtocol.registerHandlers(shard);
        shard.transport().setHandler(MessageType.WRITE_REQUEST, this::handleWrite);
        shard.transport().setHandler(MessageType.READ_REQUEST, this::handleRead);
    }

    /** Returns the time after which a response of byteCount, for which its connection had no room, is sent again. */
    public static long computeResendDelayNanos(int byteCount) {
        return MIN_RESEND_DELAY_NANOS + byteCount;
    }

    /** A request of a protocol that builds on {@link Replica}. */
    public interface Operation {
        PartitionKey key();

        void run(Fence fence, ReplicaResponder responder);
    }

    /** Serves the requests of type, which have the usual header and are answered like writes. */
    public void serveOperations(MessageType type, Function<ByteReader, Operation> decoder) {
        shard.transport().setHandler(type, (sender, payload) -> {
            var responder = new RemoteResponder(sender, MessageType.WRITE_RESPONSE, payload);
            shard.convergence().recordContact(sender.address());
            Fence fence = readFence(payload);
            int byteCount = payload.remaining();
            Operation operation = decoder.apply(payload);
            if (mustAwaitEpoch(fence, operation.key(), sender)) {
                runAfterFetch(fence, byteCount, responder, () -> operation.run(fence, new LargeRead(responder)));
            } else {
                operation.run(fence, new LargeRead(responder));
            }
        });
    }

    /** Returns the times by which a write is checked that no deletion up to completeHlcTime covers. */
    public static Mutation.Times raiseMinTimestamp(Mutation.Times times, long completeHlcTime) {
        return completeHlcTime <= times.minTimestamp()
                ? times
                : new Mutation.Times(completeHlcTime, times.minHlcTime(), times.maxHlcTime());
    }

    private void handleWrite(Endpoint sender, ByteReader payload) {
        var responder = new RemoteResponder(sender, MessageType.WRITE_RESPONSE, payload);
        shard.convergence().recordContact(sender.address());
        Fence fence = readFence(payload);
        int byteCount = payload.remaining();
        Mutation mutation = Mutation.readFrom(payload);
        if (!rowOrder.get().isAscending(mutation.rows())) {
            LOGGER.error("Refused a write from {}: its rows or cells are out of order", sender);
            responder.respond(ReplicaStatus.STORAGE_FAILED, 0);
            return;
        }
        int flag = payload.remaining() == 1 ? payload.readUnsignedByte() : 0;
        boolean isHandover = payload.remaining() == 1 + Long.BYTES && payload.readUnsignedByte() == HANDOVER_FLAG;
        long completeHlcTime = isHandover ? payload.readLong() : Long.MIN_VALUE;
        if (payload.hasRemaining() && !checkClock(payload.readLong(), responder)) {
            return;
        }
        Mutation.Times times = raiseMinTimestamp(mutation.computeTimes(atomCursor.get()), completeHlcTime);
        // The HLC time stands for the request's timestamp where USING TIMESTAMP has backdated the atoms.
        long requestMicros = Math.max(times.minTimestamp(), times.maxHlcTime());
        if (!coordinatorTimestamps.admitWrite(sender.address(), mutation.key().tableId(), requestMicros)) {
            responder.respond(ReplicaStatus.OVERLOADED, 0);
        } else if (mustAwaitEpoch(fence, mutation.key(), sender)) {
            runAfterFetch(fence, byteCount, responder, () -> applyWrite(fence, mutation, times, flag, responder));
        } else {
            applyWrite(fence, mutation, times, flag, responder);
        }
    }

    private void applyWrite(Fence fence, Mutation mutation, Mutation.Times times, int flag, RemoteResponder responder) {
        if (flag == LATE_COMMIT_FLAG && !tryAdmitLateCommit(shard, mutation.key(), times.minTimestamp())) {
            responder.respond(ReplicaStatus.BACKDATED, 0);
        } else {
            replica.write(fence, mutation, times, flag == REPLAY_FLAG || flag == LATE_COMMIT_FLAG, responder);
        }
    }

    /** Call it in the task that writes. Only a replica that may vote has a disk whose HLC times bound its peers' purges. */
    public static boolean tryAdmitLateCommit(ShardContext shard, PartitionKey key, long minTimestamp) {
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        int range = Tokens.getRange(key.token(), metadata.getRangeCount());
        return table != null
                && shard.eligibility().canVote(table.keyspaceId(), range)
                && shard.convergence().getPurgeRules().tryFenceLateWrite(table.id(), range, minTimestamp);
    }

    /** Responds and returns false unless this node's clock is certain, and shows at most maxWallMicros. */
    private boolean checkClock(long maxWallMicros, RemoteResponder responder) {
        ClusterClock clock = shard.cluster().getTimeService().getClusterClock();
        long wallMicros = clock.getReportedWallMicros(/* acceptsUncertainty= */ false);
        if (wallMicros != Long.MIN_VALUE && wallMicros <= maxWallMicros) {
            return true;
        }
        boolean isTooLate = clock.getReportedWallMicros(/* acceptsUncertainty= */ true) > maxWallMicros;
        responder.respond(ReplicaStatus.CLOCK_UNCONFIRMED, isTooLate ? 1 : 0);
        return false;
    }

    private void handleRead(Endpoint sender, ByteReader payload) {
        var responder = new RemoteResponder(sender, MessageType.READ_RESPONSE, payload);
        shard.convergence().recordContact(sender.address());
        Fence fence = readFence(payload);
        int byteCount = payload.remaining();
        if ((responder.slot & SUMMARY_FLAG) != 0) {
            handleSummaryRequest(fence, payload, responder);
            return;
        }
        ReplicaRead request = ReplicaRead.readFrom(payload);
        responder.boundKey = request.hasFlag(ReplicaRead.REPORTS_INCARNATION)
                ? request.command().key()
                : null;
        var read = new QueuedRead(fence, request, responder);
        if (mustAwaitEpoch(fence, request.command().key(), sender)) {
            runAfterFetch(fence, byteCount, responder, read::start);
        } else if (request.hasFlag(ReplicaRead.MAY_CONFIRM)) {
            confirmationBatcher.add(read);
        } else {
            readBatcher.add(read);
        }
    }

    private void handleSummaryRequest(Fence fence, ByteReader payload, RemoteResponder responder) {
        int byteCount = payload.remaining();
        int flags = payload.readVarInt();
        PartitionKey key = PartitionKey.readFrom(payload);
        if (mustAwaitEpoch(fence, key, responder.coordinator)) {
            runAfterFetch(fence, byteCount, responder, () -> replica.summarizePartition(fence, key, flags, responder));
        } else {
            replica.summarizePartition(fence, key, flags, responder);
        }
    }

    private Fence readFence(ByteReader payload) {
        lastFence = Fence.readFrom(payload, lastFence);
        return lastFence;
    }

    /** An epoch that moved only other ranges is fetched while the request runs, since that takes milliseconds. */
    private boolean mustAwaitEpoch(Fence fence, PartitionKey key, Endpoint sender) {
        ClusterMetadata metadata = shard.metadata().refresh();
        long localEpoch = metadata.getEpoch();
        if (fence.epoch() > localEpoch && fence.needsLaterEpoch(metadata, key)) {
            return true;
        }
        if (fence.epoch() > Math.max(localEpoch, requestedEpoch)) {
            requestedEpoch = fence.epoch();
            shard.loop().requireSuccess(shard.metadata().fetchEpoch(requestedEpoch, sender.address()));
        }
        return false;
    }

    /** The request runs even if the fetch fails or it has no memory to wait, since the replica's own fence check decides. */
    private void runAfterFetch(Fence fence, int byteCount, RemoteResponder responder, Runnable request) {
        if (!deferredRequests.tryDefer(
                byteCount,
                () -> shard.metadata().fetchEpoch(fence.epoch(), responder.coordinator.address()),
                request)) {
            request.run();
        }
    }

    /** A read that waits for its batch, or for its coordinator's epoch. */
    private final class QueuedRead extends ReadBatcher.Read {
        private final Fence fence;
        private final ReplicaRead request;
        private final RemoteResponder responder;

        QueuedRead(Fence fence, ReplicaRead request, RemoteResponder responder) {
            super(request.command().key());
            this.fence = fence;
            this.request = request;
            this.responder = responder;
        }

        @Override
        protected void start() {
            int resultBytes = request.command().reservedBytes();
            if (resultBytes <= MAX_UNRESERVED_RESULT_BYTES || resultBytes == ReadCommand.UNLIMITED_BYTES) {
                replica.read(fence, request, responder);
            } else {
                new LargeRead(responder).start(fence, request);
            }
        }
    }

    private final class RemoteResponder implements ReplicaResponder {
        private final Endpoint coordinator;
        private final MessageType type;
        private final long requestId;
        private final int slot;

        /** The partition of a read with {@link ReplicaRead#REPORTS_INCARNATION}, or null. */
        private @Nullable PartitionKey boundKey;

        private @Nullable PartitionSummary summary;

        RemoteResponder(Endpoint coordinator, MessageType type, ByteReader request) {
            this.coordinator = coordinator;
            this.type = type;
            requestId = request.readLong();
            slot = request.readUnsignedByte();
        }

        @Override
        public void respond(ReplicaStatus status, long detail, ReadResult result) {
            var _ = trySend(status, detail, result);
        }

        @Override
        public void recordSummary(PartitionSummary newSummary) {
            summary = newSummary;
        }

        boolean trySend(ReplicaStatus status, long detail, ReadResult result) {
            message.clear()
                    .writeLong(requestId)
                    .writeByte(slot & ~SUMMARY_FLAG)
                    .writeByte(status.ordinal())
                    .writeVarLong(detail);
            result.writeTo(message);
            // A read takes any time for a confirmation of its own. Without one, it asks for a clock report.
            boolean acceptsUncertainty = type != MessageType.READ_RESPONSE;
            message.writeLong(
                    shard.cluster().getTimeService().getClusterClock().getReportedWallMicros(acceptsUncertainty));
            if (boundKey != null) {
                message.writeLong(shard.convergence().getIncarnation());
                if (shard.metadata().get().isEnabled(ClusterFeature.REMOVAL_REPORTS)) {
                    shard.convergence()
                            .getPurgeRules()
                            .getRemovalTracker()
                            .trackPartition(boundKey)
                            .writeTo(message);
                }
            } else if (summary != null) {
                summary.writeTo(message);
            }
            boolean isSent = shard.transport().send(coordinator, type, message);
            message.clear();
            return isSent;
        }
    }

    /**
     * A read whose result is reserved from before it starts until the connection to its coordinator has room for it. The
     * result of an {@link Operation} is reserved only once it has to wait.
     */
    private final class LargeRead implements ReplicaResponder {
        private final RemoteResponder responder;
        private final Reservation reservation = shard.loop().getMemory().createReservation(MemoryPool.REPLICA);
        private final long deadlineNanos = shard.getMonotonicNanos() + LARGE_READ_TIMEOUT_NANOS;

        LargeRead(RemoteResponder responder) {
            this.responder = responder;
        }

        void start(Fence fence, ReplicaRead request) {
            int expectedBytes = request.expectedRows().length;
            long byteCount = (long) request.command().reservedBytes() + expectedBytes;
            if (reservation.tryResize(byteCount)) {
                replica.read(fence, request, this);
            } else if (expectedBytes > MAX_WAITING_REQUEST_BYTES) {
                respond(ReplicaStatus.OVERLOADED, 0);
            } else {
                shard.loop().requireSuccess(reservation.acquire(byteCount).thenRun(() -> {
                    if (isOverdue()) {
                        respond(ReplicaStatus.OVERLOADED, 0);
                    } else {
                        replica.read(fence, request, this);
                    }
                }));
            }
        }

        @Override
        public void respond(ReplicaStatus status, long detail, ReadResult result) {
            if (responder.trySend(status, detail, result) || result.rows().length == 0 || isOverdue()) {
                reservation.release();
            } else if (reservation.getByteCount() > 0 || reservation.tryResize(result.rows().length)) {
                shard.loop()
                        .schedule(computeResendDelayNanos(result.rows().length), () -> respond(status, detail, result));
            } else {
                respond(ReplicaStatus.OVERLOADED, 0);
            }
        }

        @Override
        public void recordSummary(PartitionSummary summary) {
            responder.recordSummary(summary);
        }

        private boolean isOverdue() {
            return shard.getMonotonicNanos() - deadlineNanos > 0;
        }
    }
}
