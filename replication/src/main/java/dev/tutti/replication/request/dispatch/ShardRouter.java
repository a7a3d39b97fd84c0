package dev.tutti.replication.request.dispatch;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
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
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.request.RequestTrace;
import dev.tutti.replication.request.SlowReplicas;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.request.attempt.AdmissionQueue;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.batch.BatchCoordinator;
import dev.tutti.replication.request.batch.BatchWriter;
import dev.tutti.replication.request.clock.ExpiryGuard;
import dev.tutti.replication.request.write.BatchWriteMode;
import dev.tutti.replication.scheduler.RequestPacer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Takes each request from the loop that received it to the coordinator of the shard that owns its range, and back. */
public final class ShardRouter implements DataService, BatchWriter {
    private record Link(Coordinator coordinator, Executor outbound, Executor inbound) {}

    private static final RequestFailure UNCONFIRMED_CLOCK = new RequestFailure.NotCoordinating(
            "no peer has confirmed this node's clock, which a time function or a timestamp ahead of that clock needs");

    private static final int DENSITY_SLOT_COUNT = 256;

    /** One range scan may run per this many of {@link RequestSettings#getMaxStartedBytes}. */
    private static final int BYTES_PER_RANGE_SCAN = 256 << 10;

    private final int homeShard;
    private final CoordinatorContext home;
    private final AdmissionQueue<PartitionPage> rangeScans;
    private final Link[] links;
    private final int rangeCount;
    private final BatchCoordinator batches;
    private final @Nullable TableDensity[] densities = new TableDensity[DENSITY_SLOT_COUNT];

    public ShardRouter(List<Coordinator> coordinators, int homeShard, int rangeCount) {
        this.homeShard = homeShard;
        this.rangeCount = rangeCount;
        home = coordinators.get(homeShard).context();
        EventLoop homeLoop = home.shard.loop();
        rangeScans = new AdmissionQueue<>(
                homeLoop,
                Math.ceilDiv(home.settings.getMaxStartedBytes(), BYTES_PER_RANGE_SCAN),
                home.settings.timeout());
        links = coordinators.stream()
                .map(owner -> new Link(
                        owner,
                        new BatchingExecutor(homeLoop, owner.context().shard.loop()),
                        new BatchingExecutor(owner.context().shard.loop(), homeLoop)))
                .toArray(Link[]::new);
        batches = new BatchCoordinator(
                home, this, this, coordinators.get(homeShard).writes().maxClockOffsetMicros);
    }

    public BatchCoordinator getBatches() {
        return batches;
    }

    @Override
    public RequestPacer getPacer() {
        return home.shard.scheduler();
    }

    @Override
    public SlowReplicas getSlowReplicas() {
        return home.slowReplicas;
    }

    @Override
    public long generateTimestamp(RequestTime time) {
        return links[homeShard].coordinator.writes().generateTimestamp(time);
    }

    @Override
    public void confirmClock(RequestTime time, long maxLagMicros, RequestCallback<Boolean> callback) {
        home.pauseGuard.checkClockUnlessIsolated(home.pauseGuard.toWallOriginMicros(time, maxLagMicros), verdict -> {
            switch (verdict) {
                case CONFIRMED -> callback.onSuccess(true);
                case BEHIND -> callback.onFailure(UNTRUSTED_CLOCK);
                case UNANSWERED -> callback.onFailure(UNCONFIRMED_CLOCK);
            }
        });
    }

    @Override
    public void writeBatch(
            LoggedBatch batch,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        batches.write(batch, time, clockDependency, consistency, callback);
    }

    @Override
    public void writeForBatch(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            BatchWriteMode mode,
            RequestCallback<WriteAcknowledgement> callback) {
        int shard = getShard(mutation.key());
        Link link = links[shard];
        if (shard == homeShard) {
            link.coordinator.writes().writeForBatch(mutation, time, clockDependency, consistency, mode, callback);
        } else {
            var answer = new ReturningCallback<>(link.inbound, callback);
            link.outbound.execute(() -> link.coordinator
                    .writes()
                    .writeForBatch(mutation, time, clockDependency, consistency, mode, answer));
        }
    }

    @Override
    public void write(
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback) {
        int shard = getShard(mutation.key());
        Link link = links[shard];
        if (shard == homeShard) {
            link.coordinator.writes().write(mutation, time, clockDependency, consistency, callback);
        } else {
            var answer = new ReturningCallback<>(link.inbound, callback);
            link.outbound.execute(new RoutedWrite(link, mutation, time, clockDependency, consistency, answer));
        }
    }

    @Override
    public void read(
            ReadCommand command,
            ConsistencyLevel consistency,
            @Nullable ReplicaBinding binding,
            RequestCallback<ReadResult> callback) {
        read(command, null, binding, consistency, callback);
    }

    void read(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        int shard = getShard(command.key());
        Link link = links[shard];
        if (shard == homeShard) {
            link.coordinator.reads().read(command, rangeScan, binding, consistency, callback);
        } else {
            var answer = new ReturningCallback<>(link.inbound, callback);
            link.outbound.execute(new RoutedRead(link, command, rangeScan, binding, consistency, answer));
        }
    }

    @Override
    public void forward(ForwardedStatement statement, long ageNanos, RequestCallback<byte[]> callback) {
        int shard = getShard(statement.key());
        Link link = links[shard];
        if (shard == homeShard) {
            link.coordinator.forwarder().forward(statement, ageNanos, callback);
        } else {
            link.outbound.execute(() -> link.coordinator
                    .forwarder()
                    .forward(statement, ageNanos, new ReturningCallback<>(link.inbound, callback)));
        }
    }

    @Override
    public void detectRepeat(
            PartitionKey key,
            long fingerprint,
            ClientAttempt attempt,
            ConsistencyLevel consistency,
            RequestCallback<Boolean> callback) {
        int shard = getShard(key);
        Link link = links[shard];
        if (shard == homeShard) {
            link.coordinator.repeats().detectRepeat(key, fingerprint, attempt, consistency, callback);
        } else {
            link.outbound.execute(() -> link.coordinator
                    .repeats()
                    .detectRepeat(
                            key, fingerprint, attempt, consistency, new ReturningCallback<>(link.inbound, callback)));
        }
    }

    @Override
    public void listPartitions(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        TimeService timeService = home.shard.cluster().getTimeService();
        ExpiryGuard guard = ExpiryGuard.create(command.nowSeconds(), timeService.readRequestTime(), timeService);
        if (guard == null) {
            startRangeScan(command, consistency, callback);
        } else {
            startRangeScan(command.withNowSeconds(guard.minSeconds()), consistency, guard.guardRangeScan(callback));
        }
    }

    /** Runs a few range scans at a time, since each holds a page of rows and reads many ranges. */
    private void startRangeScan(
            RangeScanCommand command, ConsistencyLevel consistency, RequestCallback<PartitionPage> callback) {
        if (rangeScans.getWaitingWeight() >= home.settings.maxInFlightCount()) {
            callback.onFailure(new RequestFailure.Overloaded(rangeScans.getWaitingWeight() + " scans are waiting"));
            return;
        }
        rangeScans.add(
                1,
                callback,
                admitted -> new RangeScanPager(
                                this, home, getDensity(command.tableId()), command, consistency, admitted)
                        .start());
    }

    private TableDensity getDensity(int tableId) {
        int slot = Math.floorMod(tableId, DENSITY_SLOT_COUNT);
        TableDensity density = densities[slot];
        if (density == null || density.tableId != tableId) {
            density = new TableDensity(tableId);
            densities[slot] = density;
        }
        return density;
    }

    private int getShard(PartitionKey key) {
        return Shards.getShard(Tokens.getRange(key.token(), rangeCount), links.length);
    }

    // These tasks are records, because under the launcher's flags creating a lambda that captures values is a native
    // call.

    private record RoutedWrite(
            Link link,
            Mutation mutation,
            RequestTime time,
            ClockDependency clockDependency,
            ConsistencyLevel consistency,
            RequestCallback<WriteAcknowledgement> callback)
            implements Runnable {
        @Override
        public void run() {
            link.coordinator.writes().write(mutation, time, clockDependency, consistency, callback);
        }
    }

    private record RoutedRead(
            Link link,
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback)
            implements Runnable {
        @Override
        public void run() {
            link.coordinator.reads().read(command, rangeScan, binding, consistency, callback);
        }
    }

    /** Is itself the task that returns a result. It copies what the owner would otherwise load from another core's cache. */
    private static final class ReturningCallback<T> implements RequestCallback<T>, Runnable {
        private final Executor inbound;
        private final RequestCallback<T> callback;
        private final boolean isBackground;
        private final @Nullable RequestTrace trace;
        private @Nullable T result;

        ReturningCallback(Executor inbound, RequestCallback<T> callback) {
            this.inbound = inbound;
            this.callback = callback;
            isBackground = callback.isBackground();
            trace = callback.getTrace();
        }

        @Override
        public void onSuccess(T newResult) {
            result = newResult;
            inbound.execute(this);
        }

        @Override
        public void run() {
            callback.onSuccess(Objects.requireNonNull(result));
        }

        @Override
        public void onFailure(RequestFailure failure) {
            inbound.execute(() -> callback.onFailure(failure));
        }

        @Override
        public boolean isBackground() {
            return isBackground;
        }

        @Override
        public @Nullable RequestTrace getTrace() {
            return trace;
        }
    }
}
