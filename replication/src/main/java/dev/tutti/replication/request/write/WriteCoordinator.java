package dev.tutti.replication.request.write;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.hints.HintService;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.SlowReplicas;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.AdmissionQueue;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.clock.HybridLogicalClock;
import java.util.function.Consumer;

/** Starts one shard's writes, and bounds the memory that they hold. Confined to the shard's event loop. */
public final class WriteCoordinator {
    /** Below this size, the limit on requests in flight is the tighter one. */
    static final int MIN_QUEUED_WRITE_BYTES = 2 << 10;

    public final long maxClockOffsetMicros;

    final CoordinatorContext context;
    final HintService hints;
    final HybridLogicalClock hybridLogicalClock;
    final Reusable<AtomCursor> atomCursor = new Reusable<>(AtomCursor::new);
    long inFlightBytes;

    private final RequestSettings settings;
    private final AdmissionQueue<WriteAcknowledgement> largeWrites;

    public WriteCoordinator(CoordinatorContext context, HintService hints, long maxClockOffsetMicros) {
        this.context = context;
        this.hints = hints;
        this.maxClockOffsetMicros = maxClockOffsetMicros;
        settings = context.settings;
        hybridLogicalClock = new HybridLogicalClock(
                context.shard.cluster().getTimeService().getClusterClock(), maxClockOffsetMicros);
        largeWrites = new AdmissionQueue<>(context.shard.loop(), settings.getMaxStartedBytes(), settings.timeout());
    }

    public long generateTimestamp(RequestTime time) {
        return hybridLogicalClock.generateTimestamp(time);
    }

    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {

        long wallOriginMicros = context.pauseGuard.toWallOriginMicros(time);
        if (mutation.rows().length < MIN_QUEUED_WRITE_BYTES) {
            // Their count bounds small writes, so that large ones cannot displace them.
            new WriteRequest(this, mutation, clockDependency, wallOriginMicros, consistency, callback).start();
        } else {
            queueLargeWrite(
                    mutation,
                    consistency,
                    callback,
                    queuedCallback -> new WriteRequest(
                                    this, mutation, clockDependency, wallOriginMicros, consistency, queuedCallback)
                            .start());
        }
    }

    /** Like {@link #write}, for the entry or a mutation of a logged batch. */
    public void writeForBatch(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            BatchWriteMode mode,
            RequestCallback<WriteAcknowledgement> callback) {
        long wallOriginMicros = context.pauseGuard.toWallOriginMicros(time);
        Consumer<RequestCallback<WriteAcknowledgement>> starter = answer -> new BatchWriteRequest(
                        this, mutation, clockDependency, wallOriginMicros, consistency, mode, answer)
                .start();
        if (mode.isDryRun() || mutation.rows().length < MIN_QUEUED_WRITE_BYTES) {
            starter.accept(callback);
        } else {
            queueLargeWrite(mutation, consistency, callback, starter);
        }
    }

    private void queueLargeWrite(
            Mutation mutation,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback,
            Consumer<RequestCallback<WriteAcknowledgement>> starter) {
        long heldBytes = inFlightBytes + largeWrites.getWaitingWeight();
        if (heldBytes >= settings.maxInFlightBytes()) {
            callback.onFailure(new RequestFailure.Overloaded("the coordinator has " + heldBytes
                    + " bytes of writes in flight, and its limit is " + settings.maxInFlightBytes()));
        } else {
            largeWrites.add(
                    mutation.rows().length,
                    () -> context.slowReplicas.findRequiredSet(mutation.key(), consistency) != SlowReplicas.NONE,
                    callback,
                    starter);
        }
    }

    /**
     * Writes a mutation that no other replica gets unless this shard's has admitted it. If this one refuses, the write
     * fails with {@link RequestFailure.NotCoordinating}. The caller bounds the bytes of such writes.
     *
     * @param maxHlcTime no attempt has a later HLC time
     * @param localResponder receives the local replica's response, unless the write fails with a known outcome
     */
    public void writeLocallyFirst(
            Mutation mutation,
            RequestTime time,
            ConsistencyLevel consistency,
            long maxHlcTime,
            DeliveryTracker tracker,
            ReplicaResponder localResponder,
            RequestCallback<WriteAcknowledgement> callback) {
        new LocalFirstWriteRequest(
                        this,
                        mutation,
                        context.pauseGuard.toWallOriginMicros(time),
                        consistency,
                        maxHlcTime,
                        tracker,
                        localResponder,
                        callback)
                .start();
    }

    /** Returns whether finished writes should stop waiting for their remaining replicas, and leave hints instead. */
    boolean isRetainingTooMuch() {
        return context.attempts.size() - context.getInFlightCount() > settings.maxInFlightCount()
                || inFlightBytes > settings.maxInFlightBytes() / 2;
    }
}
