package dev.tutti.server.monitoring;

import dev.tutti.cluster.MembershipStatus.Member;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.DataNode;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.NodeHistory;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.backup.BackupSchedule.BackupStatus;
import dev.tutti.server.runtime.BlockLoaders;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.stall.Stall;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Answers the questions of operators about this node and its cluster. Thread-safe; it works on the control loop. */
public final class NodeMonitor {
    /** What only the server around the data node knows, at one time. */
    public record ServerFacts(
            ProcessState state,
            long usableDiskBytes,
            Duration pendingSyncDuration,
            BlockLoaders blockLoaders,
            int clientConnectionCount,
            Optional<Instant> certificateExpiry,
            Optional<String> peerIncompatibility,
            Optional<BackupStatus> backup) {}

    private static final int SAMPLED_PEER_COUNT = 3;

    private final EventLoop loop;
    private final DataNode node;
    private final ReportCollector collector;
    private final StatusCollector statusCollector;
    private final RequestMonitor requests;
    private final NodeThreads threads;
    private final Supplier<ServerFacts> serverFacts;
    private final MetricsHistory history = new MetricsHistory();
    private final CatchUpTally catchUps = new CatchUpTally();
    private final long startNanos = System.nanoTime();

    /** @param serverFacts is called on the control loop, and must not block */
    public NodeMonitor(NodeThreads threads, DataNode node, RequestMonitor requests, Supplier<ServerFacts> serverFacts) {
        this.threads = threads;
        loop = threads.getControlLoop();
        this.node = node;
        collector = new ReportCollector(node.getControlRpc());
        statusCollector = new StatusCollector(loop, node.getControlRpc(), node.getCluster(), List.of());
        this.requests = requests;
        this.serverFacts = serverFacts;
    }

    /** Starts to measure requests, to log changes, and to answer the other nodes. */
    public void start() {
        loop.execute(() -> {
            requests.start();
            statusCollector.start();
            loop.scheduleRepeatedly(MetricsHistory.SAMPLING_PERIOD.toNanos(), this::recordHistory);
            ClusterEventLog.start(loop, node.getCluster());
            collector.start(this::getNodeReport);
        });
    }

    public CompletableFuture<NodeReport> getNodeReport() {
        return takeSnapshot().thenApply(NodeSample::createReport);
    }

    public CompletableFuture<MetricSnapshots> getMetrics() {
        return takeSnapshot()
                .thenApplyAsync(snapshot -> NodeMetrics.collect(snapshot, node.getCluster(), requests, threads), loop);
    }

    public CompletableFuture<RequestReport> getRequestReport() {
        return CompletableFuture.supplyAsync(requests::createReport, loop);
    }

    public Stall.Report reportStalls(Stall.Request request) {
        return new Stall.Report(threads.getStalls().listStalls(request.afterMicros()));
    }

    public CompletableFuture<NodeHistory> getHistory() {
        return CompletableFuture.supplyAsync(() -> history.getHistory(System.nanoTime()), loop);
    }

    /**
     * Returns the statements per second that this node can expect, from the busiest of a few random serving nodes. Zero
     * if none answers.
     */
    public CompletableFuture<Long> estimateRequestRate() {
        return node.getCluster()
                .getStatus()
                .thenComposeAsync(view -> collector.collectReports(sampleServingAddresses(view.members())), loop)
                .thenApply(reports -> reports.values().stream()
                        .mapToLong(report -> report.traffic().requestsPerSecond())
                        .max()
                        .orElse(0));
    }

    private List<String> sampleServingAddresses(List<Member> members) {
        List<String> addresses = members.stream()
                .filter(member -> member.status() == NodeStatus.SERVING)
                .map(Member::address)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(addresses, loop.getRandom());
        return addresses.subList(0, Math.min(addresses.size(), SAMPLED_PEER_COUNT));
    }

    private void recordHistory() {
        requests.getTotal().retainTables(node.getCluster().getMetadata());
        // A snapshot fails only while the node stops, and the history then needs no sample.
        var _ = takeSnapshot()
                .thenAcceptAsync(
                        snapshot -> history.recordSample(
                                System.nanoTime(), snapshot.traffic().p99Micros(), snapshot.getRepairLagMillis()),
                        loop);
    }

    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return statusCollector.getClusterStatus();
    }

    private CompletableFuture<NodeSample> takeSnapshot() {
        return node.getStatus()
                .thenCombineAsync(
                        node.getCluster().getStatus(),
                        (shards, cluster) -> new NodeSample(
                                serverFacts.get(),
                                node.getDiskHealth().isHung(),
                                node.getDiskHealth().getSyncTimeout(),
                                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                                requests.describeTraffic(node.getCluster().getMetadata()),
                                shards,
                                catchUps.updateCatchUps(shards.stream()
                                        .map(shard -> NodeSample.convertTransfers(
                                                shard.convergence().catchUps()))
                                        .toList()),
                                cluster,
                                requests.describeTopUsage(
                                        node.getCluster().getMetadata(),
                                        shards.stream()
                                                .flatMap(shard -> shard.storage().largestPartitions().stream()))),
                        loop);
    }
}
