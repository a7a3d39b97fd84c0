package dev.tutti.simulator.statement;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.ForwardedStatement;
import dev.tutti.replication.request.LoggedBatch;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.SlowReplicas;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.scheduler.RequestPacer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Scales the work limit of each read down, so that a partition of a few dozen rows is too large for one.
 *
 * @param readExecutor starts each read, at a time of its choice, on the loop of delegate
 */
public record SmallReadService(DataService delegate, Executor readExecutor) implements DataService {
    /** The largest read returns 512 bytes. */
    private static final int WORK_LIMIT_DIVISOR = 1 << 15;

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        ReadCommand smallCommand =
                command.withLimits(command.liveRowLimit(), command.workLimitBytes() / WORK_LIMIT_DIVISOR);
        readExecutor.execute(() -> delegate.read(smallCommand, consistency, binding, callback));
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        delegate.listPartitions(command, consistency, callback);
    }

    @Override
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        delegate.writeBatch(batch, time, clockDependency, consistency, callback);
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        delegate.write(mutation, time, clockDependency, consistency, callback);
    }

    @Override
    public RequestPacer getPacer() {
        return delegate.getPacer();
    }

    @Override
    public SlowReplicas getSlowReplicas() {
        return delegate.getSlowReplicas();
    }

    @Override
    public long generateTimestamp(RequestTime time) {
        return delegate.generateTimestamp(time);
    }

    @Override
    public void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback) {
        delegate.confirmClock(time, maxLagMicros, callback);
    }

    @Override
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        delegate.detectRepeat(key, fingerprint, attempt, consistency, callback);
    }

    @Override
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        delegate.forward(statement, ageNanos, callback);
    }
}
