package dev.tutti.replication.request.write;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.hints.HintCause;
import dev.tutti.replication.replica.ReplicaResponder;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import dev.tutti.replication.request.routing.Route;
import org.jspecify.annotations.Nullable;

/** See {@link WriteCoordinator#writeLocallyFirst}. */
final class LocalFirstWriteRequest extends WriteRequest implements ReplicaResponder {
    private final long maxHlcTime;
    private final DeliveryTracker tracker;
    private final ReplicaResponder localResponder;
    private @Nullable TrackedAttempt firstAttempt;
    private @Nullable ReplicaStatus localRefusal;

    LocalFirstWriteRequest(
            WriteCoordinator writes,
            Mutation mutation,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            long maxHlcTime,
            DeliveryTracker tracker,
            ReplicaResponder localResponder,
            RequestCallback<WriteAcknowledgement> callback) {
        super(writes, mutation, ClockDependency.NONE, wallOriginMicros, consistency, callback);
        this.maxHlcTime = maxHlcTime;
        this.tracker = tracker;
        this.localResponder = localResponder;
    }

    @Override
    @Nullable
    RequestFailure sendMutation(
            Route route, Mutation timedMutation, Mutation.Times times, int aliveMask, long nowNanos) {
        if (times.maxHlcTime() > maxHlcTime) {
            return new RequestFailure.NotCoordinating("the write is too late for maxHlcTime=" + maxHlcTime);
        }
        if (wasSent) {
            new TrackedAttempt(this, route, timedMutation, times, false, nowNanos).start(aliveMask);
            return null;
        }
        if (route.localSlot == Route.NO_SLOT) {
            return new RequestFailure.NotCoordinating("its range has moved");
        }
        context.replica.write(route.fence, timedMutation, times, this);
        if (localRefusal != null) {
            return new RequestFailure.NotCoordinating(localRefusal.getDescription());
        }
        wasSent = true;
        firstAttempt = new TrackedAttempt(this, route, timedMutation, times, true, nowNanos);
        firstAttempt.start(aliveMask);
        return null;
    }

    /** Receives the local replica's response to the first attempt. One inside the call is a refusal. */
    @Override
    public void respond(ReplicaStatus status, long detail, ReadResult result) {
        if (firstAttempt == null) {
            localRefusal = status;
        } else {
            localResponder.respond(status, detail, result);
            firstAttempt.respond(status, detail, result);
        }
    }

    /** An attempt that follows the request's {@link DeliveryTracker}. */
    static final class TrackedAttempt extends WriteAttempt {
        private final DeliveryTracker tracker;
        private final boolean isLocallyAdmitted;

        TrackedAttempt(
                LocalFirstWriteRequest write,
                Route route,
                Mutation mutation,
                Mutation.Times times,
                boolean isLocallyAdmitted,
                long nowNanos) {
            super(write, route, mutation, times, nowNanos);
            tracker = write.tracker;
            this.isLocallyAdmitted = isLocallyAdmitted;
        }

        @Override
        boolean trySend(int slot) {
            return slot == route.localSlot
                    ? isLocallyAdmitted || super.trySend(slot)
                    : !tracker.isWithheldFrom(route.peers[slot].nodeId) && super.trySend(slot);
        }

        @Override
        protected void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
            if (status == ReplicaStatus.OK) {
                tracker.recordAcknowledgement(route.peers[slot].nodeId);
            }
            super.handleResponse(slot, status, detail, result);
        }

        @Override
        void addHint(CoordinatorPeer peer, HintCause cause) {
            if (!tracker.isWithheldFrom(peer.nodeId)) {
                super.addHint(peer, cause);
            }
        }
    }
}
