package dev.tutti.replication.request.write;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.hints.HintCause;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.routing.CoordinatorPeer;
import dev.tutti.replication.request.routing.Route;
import org.jspecify.annotations.Nullable;

/** A write with a {@link BatchWriteMode}. */
final class BatchWriteRequest extends WriteRequest {
    private final BatchWriteMode mode;

    BatchWriteRequest(
            WriteCoordinator writes,
            Mutation mutation,
            ClockDependency clockDependency,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            BatchWriteMode mode,
            RequestCallback<WriteAcknowledgement> callback) {
        super(writes, mutation, clockDependency, wallOriginMicros, consistency, callback);
        this.mode = mode;
    }

    @Override
    @Nullable
    RequestFailure startAvailableAttempt(TableMetadata table, Route route, int aliveMask, long nowNanos) {
        if (mode.isDryRun()) {
            succeedUnsent(WriteAcknowledgement.DURABLE);
            return null;
        }
        return super.startAvailableAttempt(table, route, aliveMask, nowNanos);
    }

    @Override
    Mutation.Times getCheckedTimes(Mutation.Times times) {
        return ReplicaServer.raiseMinTimestamp(times, mode.completeHlcTime());
    }

    @Override
    boolean isReplay() {
        return mode.isReplay();
    }

    @Override
    @Nullable
    RequestFailure sendMutation(
            Route route, Mutation timedMutation, Mutation.Times times, int aliveMask, long nowNanos) {
        if (times.maxHlcTime() > mode.maxHlcTime()) {
            return new RequestFailure.NotCoordinating("the write is too late for maxHlcTime=" + mode.maxHlcTime());
        }
        if (!mode.repeatsAtoms()) {
            return super.sendMutation(route, timedMutation, times, aliveMask, nowNanos);
        }
        wasSent = true;
        new ReplayAttempt(this, route, timedMutation, times, nowNanos).start(aliveMask);
        return null;
    }

    @Override
    protected boolean needsClockCheck(Route route) {
        return !mode.isDryRun() && !mode.repeatsAtoms() && super.needsClockCheck(route);
    }

    static final class ReplayAttempt extends WriteAttempt {
        private final BatchWriteMode mode;
        private final PartitionKey key;
        private final long minTimestamp;

        ReplayAttempt(BatchWriteRequest write, Route route, Mutation mutation, Mutation.Times times, long nowNanos) {
            super(write, route, mutation, times, nowNanos);
            mode = write.mode;
            key = mutation.key();
            minTimestamp = times.minTimestamp();
        }

        @Override
        boolean trySend(int slot) {
            if (slot == route.localSlot
                    && mode.isLateCommit()
                    && !ReplicaServer.tryAdmitLateCommit(context.shard, key, minTimestamp)) {
                receive(slot, ReplicaStatus.BACKDATED, 0, ReadResult.EMPTY);
                return true;
            }
            return !mode.tracker().isWithheldFrom(route.peers[slot].nodeId) && super.trySend(slot);
        }

        @Override
        protected void handleResponse(int slot, ReplicaStatus status, long detail, ReadResult result) {
            if (status == ReplicaStatus.OK) {
                mode.tracker().recordAcknowledgement(route.peers[slot].nodeId);
            }
            super.handleResponse(slot, status, detail, result);
        }

        @Override
        void addHint(CoordinatorPeer peer, HintCause cause) {
            if (!mode.tracker().isWithheldFrom(peer.nodeId)) {
                super.addHint(peer, cause);
            }
        }

        @Override
        void writeRequest(ByteWriter message) {
            super.writeRequest(message);
            if (mode.isReplay()) {
                message.writeByte(mode.isLateCommit() ? ReplicaServer.LATE_COMMIT_FLAG : ReplicaServer.REPLAY_FLAG);
            } else {
                message.writeByte(ReplicaServer.HANDOVER_FLAG).writeLong(mode.completeHlcTime());
            }
        }
    }
}
