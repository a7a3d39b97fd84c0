package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.DataService;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.api.RequestReport.HotPartition;
import dev.tutti.server.api.RequestReport.SlowRequest;
import dev.tutti.server.monitoring.PartitionSampler.Partition;
import dev.tutti.server.monitoring.PartitionSampler.Sample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Measures the statements that this node coordinates. Each shard records without synchronization, and the control loop
 * collects the records once per sampling period. The getters are confined to the control loop.
 */
public final class RequestMonitor implements RequestObserver {
    private static final long SAMPLING_PERIOD_SECONDS = 2;
    private static final int MAX_SLOW_REQUEST_COUNT = 50;
    private static final int MAX_HOT_PARTITION_COUNT = 10;
    private static final double MIN_HOT_PARTITION_SHARE = 0.005;

    private record Period(RequestTally tally, List<SlowRequest> slowRequests, Sample sample) {}

    private static final class ShardRecorder {
        private final EventLoop loop;
        private final PartitionSampler sampler;
        private RequestTally tally = new RequestTally();
        private List<SlowRequest> slowRequests = new ArrayList<>();

        ShardRecorder(EventLoop loop, DataService dataService) {
            this.loop = loop;
            sampler = new PartitionSampler(dataService, loop.getRandom());
        }

        Period endPeriod() {
            var period = new Period(tally, slowRequests, sampler.takeSample());
            tally = new RequestTally();
            slowRequests = new ArrayList<>();
            return period;
        }
    }

    private final EventLoop controlLoop;
    private final long slowThresholdNanos;
    private final ShardRecorder[] recorders;
    private final RequestTally total = new RequestTally();
    private final ArrayDeque<SlowRequest> slowRequests = new ArrayDeque<>();
    private List<Sample> latestSamples = List.of();
    private long requestsPerSecond;
    private long p99Micros;

    public RequestMonitor(
            EventLoop controlLoop,
            List<? extends EventLoop> shardLoops,
            List<DataService> dataServices,
            long slowThresholdNanos) {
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
            int shardIndex, RequestKind kind, @Nullable ErrorCode error, long latencyNanos, String description) {
        ShardRecorder recorder = recorders[shardIndex];
        recorder.tally.recordRequest(kind, error, latencyNanos);
        if (latencyNanos > slowThresholdNanos
                && kind != RequestKind.OTHER
                && recorder.slowRequests.size() < MAX_SLOW_REQUEST_COUNT) {
            recorder.slowRequests.add(new SlowRequest(
                    System.currentTimeMillis(),
                    description,
                    latencyNanos / 1_000,
                    error == null ? "OK" : error.name()));
        }
    }

    long getRequestsPerSecond() {
        return requestsPerSecond;
    }

    long getP99Micros() {
        return p99Micros;
    }

    RequestTally getTotal() {
        return total;
    }

    RequestReport createReport(ClusterMetadata metadata) {
        long requestCount =
                latestSamples.stream().mapToLong(Sample::requestCount).sum();
        var shares = new HashMap<Partition, Double>();
        for (Sample sample : latestSamples) {
            double weight = (double) sample.requestCount() / sample.partitions().size() / requestCount;
            sample.partitions().forEach(partition -> shares.merge(partition, weight, Double::sum));
        }
        List<HotPartition> hotPartitions = shares.entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_HOT_PARTITION_SHARE)
                .sorted(Map.Entry.<Partition, Double>comparingByValue().reversed())
                .limit(MAX_HOT_PARTITION_COUNT)
                .map(entry -> new HotPartition(
                        describeTable(metadata, entry.getKey().tableId()),
                        entry.getKey().token(),
                        entry.getValue()))
                .toList();
        return new RequestReport(List.copyOf(slowRequests), hotPartitions);
    }

    private static String describeTable(ClusterMetadata metadata, int tableId) {
        TableMetadata table = metadata.getTable(tableId);
        KeyspaceMetadata keyspace = table == null ? null : metadata.getKeyspace(table.keyspaceId());
        return table == null || keyspace == null ? "(dropped)" : keyspace.name() + "." + table.name();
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
        Histogram latencyMicros = latest.computeDataLatencyMicros();
        requestsPerSecond = latencyMicros.getTotalCount() / SAMPLING_PERIOD_SECONDS;
        p99Micros = latencyMicros.getValueAtPercentile(99);
        latestSamples = periods.stream().map(Period::sample).toList();
        periods.forEach(period -> period.slowRequests().forEach(slowRequests::addFirst));
        while (slowRequests.size() > MAX_SLOW_REQUEST_COUNT) {
            slowRequests.removeLast();
        }
    }
}
