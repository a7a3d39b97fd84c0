package dev.tutti.replication.request.write;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.replication.replica.ReplicaServer;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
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
        if (!mode.isReplay()) {
            return super.sendMutation(route, timedMutation, times, aliveMask, nowNanos);
        }
        wasSent = true;
        new ReplayAttempt(this, route, timedMutation, times, nowNanos).start(aliveMask);
        return null;
    }

    /** The times in a replayed mutation were checked when its batch was logged. */
    @Override
    protected boolean needsClockCheck(Route route) {
        return !mode.isDryRun() && !mode.isReplay() && super.needsClockCheck(route);
    }

    static final class ReplayAttempt extends WriteAttempt {
        ReplayAttempt(WriteRequest write, Route route, Mutation mutation, Mutation.Times times, long nowNanos) {
            super(write, route, mutation, times, nowNanos);
        }

        @Override
        void writeRequest(ByteWriter message) {
            super.writeRequest(message);
            message.writeByte(ReplicaServer.REPLAY_FLAG);
        }
    }
}
