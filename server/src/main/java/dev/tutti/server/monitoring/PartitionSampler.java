package dev.tutti.server.monitoring;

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
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes requests on, and keeps a uniform sample of the partitions that they address. Confined to one shard's loop. */
final class PartitionSampler implements DataService {
    /** Enough to tell a partition with 1% of the requests from the rest. */
    private static final int MAX_SAMPLE_SIZE = 1024;

    record Partition(int tableId, long token) {}

    /** @param requestCount the number of requests that partitions was drawn from */
    record Sample(List<Partition> partitions, long requestCount) {}

    private final DataService delegate;
    private final RandomGenerator random;
    private List<Partition> partitions = new ArrayList<>();
    private long requestCount;

    PartitionSampler(DataService delegate, RandomGenerator random) {
        this.delegate = delegate;
        this.random = random;
    }

    /** Returns the sample since the previous call. */
    Sample takeSample() {
        var sample = new Sample(partitions, requestCount);
        partitions = new ArrayList<>();
        requestCount = 0;
        return sample;
    }

    /** Reservoir sampling. */
    private void recordAccess(PartitionKey key) {
        if (requestCount++ < MAX_SAMPLE_SIZE) {
            partitions.add(new Partition(key.tableId(), key.token()));
            return;
        }
        long index = Math.unsignedMultiplyHigh(random.nextLong(), requestCount);
        if (index < MAX_SAMPLE_SIZE) {
            partitions.set((int) index, new Partition(key.tableId(), key.token()));
        }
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
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        batch.mutations().forEach(mutation -> recordAccess(mutation.key()));
        delegate.writeBatch(batch, time, clockDependency, consistency, callback);
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        recordAccess(mutation.key());
        delegate.write(mutation, time, clockDependency, consistency, callback);
    }

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        recordAccess(command.key());
        delegate.read(command, consistency, binding, callback);
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        delegate.listPartitions(command, consistency, callback);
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
        recordAccess(statement.key());
        delegate.forward(statement, ageNanos, callback);
    }
}
