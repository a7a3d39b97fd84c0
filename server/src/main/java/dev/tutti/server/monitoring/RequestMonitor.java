package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.ClientCounter;
import dev.tutti.cql.ClientCounter.Usage;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.DataService;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.NodeReport.Traffic;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.api.RequestReport.SlowRequest;
import dev.tutti.server.api.SlowRequests;
import dev.tutti.server.api.TopUsage;
import dev.tutti.server.api.TopUsage.LargePartition;
import dev.tutti.server.api.TopUsage.Load;
import dev.tutti.server.monitoring.PartitionSampler.Partition;
import dev.tutti.server.monitoring.PartitionSampler.Sample;
import dev.tutti.server.stall.StallDetector;
import dev.tutti.server.stall.StallIndex;
import dev.tutti.server.stall.StallLog;
import dev.tutti.storage.PartitionSize;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the statements that this node coordinates. Each shard records without synchronization, and the control loop
 * collects the records once per sampling period. The getters are confined to the control loop.
 */
public final class RequestMonitor implements RequestObserver {
    private static final long SAMPLING_PERIOD_SECONDS = 2;
    private static final int MAX_SLOW_REQUEST_COUNT = 50;
    private static final int MAX_REPORTED_SLOW_REQUEST_COUNT = 5;
    static final int MAX_HOT_PARTITION_COUNT = 10;

    /** The requests of further connections, in one period and shard, count toward no client. */
    private static final int MAX_ACTIVE_CLIENT_COUNT = 16_384;

    /** A partition that was sampled less often may stand out by chance. */
    private static final int MIN_HOT_SAMPLE_COUNT = 12;

    /** Earlier stalls explain hardly any request of the last period. */
    private static final long MAX_STALL_AGE_NANOS = TimeUnit.SECONDS.toNanos(SAMPLING_PERIOD_SECONDS + 3);

    private record UnexplainedRequest(
            long endMicros,
            long latencyMicros,
            RequestKind kind,
            String statement,
            @Nullable ErrorCode error,
            long token) {
        SlowRequest explain(StallIndex stalls) {
            return new SlowRequest(
                    endMicros / 1_000,
                    statement,
                    latencyMicros,
                    error == null ? "OK" : error.name(),
                    token == NO_TOKEN ? null : token,
                    stalls.findCause(endMicros - latencyMicros, endMicros, kind == RequestKind.WRITE));
        }
    }

    private record Period(
            RequestTally tally,
            List<UnexplainedRequest> slowRequests,
            SlowRequestSampler tail,
            Sample sample,
            List<Usage> usages) {}

    private static final class ShardRecorder {
        private final EventLoop loop;
        private final PartitionSampler sampler;
        private final List<ClientCounter> activeClients = new ArrayList<>();
        private RequestTally tally = new RequestTally();
        private List<UnexplainedRequest> slowRequests = new ArrayList<>();
        private long maxLatencyNanos;
        private SlowRequestSampler tail = new SlowRequestSampler();

        ShardRecorder(EventLoop loop, DataService dataService) {
            this.loop = loop;
            sampler = new PartitionSampler(dataService, loop.getRandom());
        }

        /** Once the period's list is full, a request that is slower than all before it replaces the last entry. */
        boolean tryAdmitSlowRequest(long latencyNanos) {
            if (slowRequests.size() == MAX_SLOW_REQUEST_COUNT) {
                if (latencyNanos <= maxLatencyNanos) {
                    return false;
                }
                slowRequests.removeLast();
            }
            maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
            return true;
        }

        Period endPeriod() {
            var period = new Period(
                    tally,
                    slowRequests,
                    tail,
                    sampler.takeSample(),
                    activeClients.stream().map(ClientCounter::takeUsage).toList());
            activeClients.clear();
            maxLatencyNanos = 0;
            tail = new SlowRequestSampler();
            tally = new RequestTally();
            slowRequests = new ArrayList<>();
            return period;
        }
    }

    private final EventLoop controlLoop;
    private final StallLog stalls;
    private final long slowThresholdNanos;
    private final ShardRecorder[] recorders;
    private final RequestTally total = new RequestTally();
    private List<SlowRequest> slowRequests = List.of();
    private List<Map.Entry<Partition, Double>> hotPartitionRates = List.of();
    private TopUsage busiest = TopUsage.NONE;
    private volatile long failuresPerSecond;
    private volatile long requestsPerSecond;
    private long p99Micros;
    private final Map<String, Double> tailCauseCounts = new TreeMap<>();

    /** Requests above this latency are among the slowest 1%, by the last period. */
    private volatile long tailThresholdNanos = StallDetector.THRESHOLD_NANOS;

    public RequestMonitor(
            EventLoop controlLoop,
            List<? extends EventLoop> shardLoops,
            List<DataService> dataServices,
            StallLog stalls,
            long slowThresholdNanos) {
        this.stalls = stalls;
        this.controlLoop = controlLoop;
        this.slowThresholdNanos = slowThresholdNanos;
        recorders = IntStream.range(0, shardLoops.size())
                .mapToObj(index -> new ShardRecorder(shardLoops.get(index), dataServices.get(index)))
                .toArray(ShardRecorder[]::new);
    }

    /** Starts the sampling periods. Called on the control loop. */
    public void start() {
        controlLoop.scheduleRepeatedly(TimeUnit.SECONDS.toNanos(SAMPLING_PERIOD_SECONDS), this::collectPeriods);
    }

    /** Returns the services through which requests must go to appear among the hot partitions. */
    public List<DataService> getSamplingDataServices() {
        return Stream.of(recorders)
                .<DataService>map(recorder -> recorder.sampler)
                .toList();
    }

    @Override
    public void recordRequest(
            int shardIndex,
            RequestKind kind,
            @Nullable ErrorCode error,
            long latencyNanos,
            String description,
            long token) {
        ShardRecorder recorder = recorders[shardIndex];
        recorder.tally.recordRequest(kind, error, latencyNanos, description);
        if (latencyNanos > tailThresholdNanos && kind != RequestKind.OTHER) {
            recorder.tail.recordRequest(latencyNanos, kind == RequestKind.WRITE, recorder.loop.getRandom());
        }
        if (latencyNanos > slowThresholdNanos
                && kind != RequestKind.OTHER
                && recorder.tryAdmitSlowRequest(latencyNanos)) {
            recorder.slowRequests.add(new UnexplainedRequest(
                    StallLog.convertToMicros(System.nanoTime()),
                    latencyNanos / 1_000,
                    kind,
                    description,
                    error,
                    token));
        }
    }

    @Override
    public void recordBackdatedWrite(int shardIndex) {
        recorders[shardIndex].tally.recordBackdatedWrite();
    }

    @Override
    public void recordActiveClient(int shardIndex, ClientCounter counter) {
        List<ClientCounter> activeClients = recorders[shardIndex].activeClients;
        if (activeClients.size() < MAX_ACTIVE_CLIENT_COUNT) {
            activeClients.add(counter);
        } else {
            var _ = counter.takeUsage();
        }
    }

    TopUsage describeTopUsage(ClusterMetadata metadata, Stream<PartitionSize> partitions) {
        return TopUsage.select(
                busiest.clients().stream(),
                busiest.roles().stream(),
                partitions.flatMap(partition -> findTableName(metadata, partition.tableId())
                        .map(name -> new LargePartition(name, partition.token(), partition.storedBytes()))
                        .stream()));
    }

    private static Optional<String> findTableName(ClusterMetadata metadata, int tableId) {
        return Optional.ofNullable(metadata.getTable(tableId))
                .flatMap(table -> Optional.ofNullable(metadata.getKeyspace(table.keyspaceId()))
                        .map(keyspace -> keyspace.name() + "." + table.name()));
    }

    /** Sums by name before it divides, or many connections with one request each would be overrated. */
    private static Stream<Load> computeLoads(List<Period> periods, Function<Usage, @Nullable String> getName) {
        var usagesByName = new HashMap<String, List<Usage>>();
        for (Period period : periods) {
            for (Usage usage : period.usages()) {
                String name = getName.apply(usage);
                if (name != null) {
                    usagesByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(usage);
                }
            }
        }
        return usagesByName.entrySet().stream()
                .map(entry -> new Load(
                        entry.getKey(),
                        computeRate(entry.getValue(), Usage::requestCount),
                        computeRate(entry.getValue(), Usage::byteCount)));
    }

    private static long computeRate(List<Usage> usages, ToLongFunction<Usage> getCount) {
        return Math.ceilDiv(usages.stream().mapToLong(getCount).sum(), SAMPLING_PERIOD_SECONDS);
    }

    /** Returns the rate of the last sampling period, with the failed requests. Thread-safe. */
    public long getOfferedRequestsPerSecond() {
        return requestsPerSecond + failuresPerSecond;
    }

    RequestTally getTotal() {
        return total;
    }

    /** Returns how many of the slowest 1% of the requests have had each cause. */
    Map<String, Double> getTailCauseCounts() {
        return tailCauseCounts;
    }

    RequestReport createReport() {
        return new RequestReport(slowRequests);
    }

    Traffic describeTraffic(ClusterMetadata metadata) {
        List<HotPartition> hotPartitions = hotPartitionRates.stream()
                .flatMap(entry -> describePartition(metadata, entry.getKey(), entry.getValue()).stream())
                .toList();
        return new Traffic(
                requestsPerSecond,
                failuresPerSecond,
                p99Micros,
                hotPartitions,
                SlowRequests.select(slowRequests, Function.identity(), MAX_REPORTED_SLOW_REQUEST_COUNT));
    }

    private static Optional<HotPartition> describePartition(
            ClusterMetadata metadata, Partition partition, double rate) {
        TableMetadata table = metadata.getTable(partition.tableId());
        KeyspaceMetadata keyspace = table == null ? null : metadata.getKeyspace(table.keyspaceId());
        if (table == null || keyspace == null) {
            return Optional.empty();
        }
        int range = Tokens.getRange(partition.token(), metadata.getRangeCount());
        List<String> replicas = IntStream.of(keyspace.replicaSets().get(range).current())
                .mapToObj(nodeId -> metadata.requireNode(nodeId).address())
                .toList();
        return Optional.of(
                new HotPartition(keyspace.name() + "." + table.name(), partition.token(), Math.round(rate), replicas));
    }

    /** Returns the busiest partitions with their requests per second. */
    private static List<Map.Entry<Partition, Double>> findHotPartitions(List<Sample> samples) {
        var weights = new HashMap<Partition, DoubleSummaryStatistics>();
        for (Sample sample : samples) {
            double weight = (double) sample.requestCount() / sample.partitions().size() / SAMPLING_PERIOD_SECONDS;
            sample.partitions()
                    .forEach(partition -> weights.computeIfAbsent(partition, _ -> new DoubleSummaryStatistics())
                            .accept(weight));
        }
        return weights.entrySet().stream()
                .filter(entry -> entry.getValue().getCount() >= MIN_HOT_SAMPLE_COUNT)
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().getSum()))
                .sorted(Map.Entry.<Partition, Double>comparingByValue().reversed())
                .limit(MAX_HOT_PARTITION_COUNT)
                .toList();
    }

    private void collectPeriods() {
        controlLoop.requireSuccess(Futures.collect(Stream.of(recorders)
                        .map(recorder -> CompletableFuture.supplyAsync(recorder::endPeriod, recorder.loop))
                        .toList())
                .thenAcceptAsync(this::mergePeriods, controlLoop));
    }

    private void mergePeriods(List<Period> periods) {
        RequestTally latest = periods.getFirst().tally();
        periods.stream().skip(1).forEach(period -> latest.add(period.tally()));
        total.add(latest);
        requestsPerSecond = Math.ceilDiv(latest.getSuccessCount(), SAMPLING_PERIOD_SECONDS);
        failuresPerSecond = Math.ceilDiv(latest.countFailures(), SAMPLING_PERIOD_SECONDS);
        p99Micros = latest.computeDataLatencyMicros().getValueAtPercentile(99);
        hotPartitionRates =
                findHotPartitions(periods.stream().map(Period::sample).toList());
        busiest = TopUsage.select(
                computeLoads(periods, Usage::address), computeLoads(periods, Usage::role), Stream.empty());
        tailThresholdNanos = Math.max(StallDetector.THRESHOLD_NANOS, p99Micros * 1_000);
        var index =
                new StallIndex(stalls.listStalls(StallLog.convertToMicros(System.nanoTime() - MAX_STALL_AGE_NANOS)));
        var candidates = new ArrayList<>(slowRequests);
        for (Period period : periods) {
            period.tail().addCauses(index, tailCauseCounts);
            period.slowRequests().forEach(request -> candidates.add(request.explain(index)));
        }
        slowRequests = SlowRequests.select(candidates, Function.identity(), MAX_SLOW_REQUEST_COUNT);
    }
}
