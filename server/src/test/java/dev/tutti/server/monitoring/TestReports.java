package dev.tutti.server.monitoring;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.TopUsage;
import dev.tutti.server.api.Transfer;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Builds the metadata and the reports of a cluster that does not run. */
public final class TestReports {
    public static final String MARKUP_ROLE = "<img src=x onerror=alert(1)>";

    private static final TopUsage TOP_USAGE = new TopUsage(
            List.of(new TopUsage.Load("10.9.0.1", 2, 1 << 10)),
            List.of(new TopUsage.Load(MARKUP_ROLE, 2, 1 << 10)),
            List.of(new TopUsage.LargePartition("zolt.likes", Long.MAX_VALUE - 1, 3L << 30)));

    private static final long LATEST_EPOCH = 1_000;

    public static final int RANGE_COUNT = 1_024;

    private TestReports() {}

    /** Returns nodes whose ids cycle through the racks, and the keyspace zolt with three copies. */
    public static ClusterMetadata createCluster(int nodeCount, int rackCount) {
        var identity = new ClusterIdentity(new UUID(1, 2), "test", "dc1", RANGE_COUNT, 30, 0);
        ClusterMetadata nodes = apply(
                MetadataEditor.found(identity, createCandidate(1, rackCount)),
                IntStream.rangeClosed(1, nodeCount)
                        .mapToObj(nodeId -> new RingChange.Join(createCandidate(nodeId, rackCount)))
                        .toArray(MetadataChange[]::new));
        return apply(
                nodes,
                new SchemaChange.CreateKeyspace("zolt", new Replication(Replication.Strategy.NETWORK_TOPOLOGY, 3)));
    }

    public static RingChange.Candidate createCandidate(int nodeId, int rackCount) {
        return new RingChange.Candidate(
                "10.0." + nodeId / 256 + "." + nodeId % 256, "rack" + (1 + nodeId % rackCount), 1, nodeId);
    }

    public static ClusterMetadata apply(ClusterMetadata base, MetadataChange... changes) {
        return MetadataEditor.apply(base, new LogEntry(0, base.getEpoch() + 1, 0, List.of(), List.of(changes)));
    }

    public static NodeReport createReport(
            ProcessState state,
            NodeReport.Traffic traffic,
            List<NodeReport.UnavailableRanges> unavailableRanges,
            List<Transfer> catchUps) {
        return createReport(
                state, traffic, unavailableRanges, List.of(), catchUps, 4_000, false, false, 3_600, LATEST_EPOCH);
    }

    public static NodeReport createIdleReport(List<Transfer> moves, long repairLagMillis, boolean isDiskFull) {
        var traffic = new NodeReport.Traffic(0, 0, 0, List.of(), List.of());
        return createReport(
                ProcessState.SERVING,
                traffic,
                List.of(),
                moves,
                List.of(),
                repairLagMillis,
                isDiskFull,
                false,
                3_600,
                LATEST_EPOCH);
    }

    static NodeReport createReportAtEpoch(long epoch) {
        var traffic = new NodeReport.Traffic(0, 0, 0, List.of(), List.of());
        return createReport(
                ProcessState.SERVING, traffic, List.of(), List.of(), List.of(), 4_000, false, false, 3_600, epoch);
    }

    static NodeReport createCatchUpReport(long receivedBytes, long repairLagMillis, long uptimeSeconds) {
        var traffic = new NodeReport.Traffic(0, 0, 0, List.of(), List.of());
        var catchUp = new Transfer("zolt", 0, 9, receivedBytes, -1, "");
        return createReport(
                ProcessState.SERVING,
                traffic,
                List.of(),
                List.of(),
                List.of(catchUp),
                repairLagMillis,
                false,
                false,
                uptimeSeconds,
                LATEST_EPOCH);
    }

    private static NodeReport createReport(
            ProcessState state,
            NodeReport.Traffic traffic,
            List<NodeReport.UnavailableRanges> unavailableRanges,
            List<Transfer> moves,
            List<Transfer> catchUps,
            long repairLagMillis,
            boolean isDiskFull,
            boolean isAcceptorFenced,
            long uptimeSeconds,
            long epoch) {
        return new NodeReport(
                state,
                true,
                isDiskFull,
                false,
                uptimeSeconds,
                traffic,
                0,
                repairLagMillis,
                0,
                0,
                300L << 30,
                1L << 30,
                1L << 39,
                0,
                0,
                0,
                epoch,
                isAcceptorFenced,
                unavailableRanges,
                moves,
                catchUps,
                isDiskFull ? List.of("the disk is full, so writes are refused; free space or add nodes") : List.of(),
                TOP_USAGE);
    }

    /** Returns the report of an acceptor that has rebooted, and has no proof of its disk yet. */
    public static NodeReport createRebootedReport(int keyspaceId) {
        var ranges = new NodeReport.UnavailableRanges(keyspaceId, new byte[] {1}, new byte[] {1}, new byte[0]);
        var traffic = new NodeReport.Traffic(0, 0, 0, List.of(), List.of());
        return createReport(
                ProcessState.SERVING,
                traffic,
                List.of(ranges),
                List.of(),
                List.of(),
                4_000,
                false,
                true,
                3_600,
                LATEST_EPOCH);
    }

    public static NodeReport createReport(NodeReport.Traffic traffic) {
        return createReport(ProcessState.SERVING, traffic, List.of(), List.of());
    }

    /** @param getReport returns null for a node that is down */
    public static ClusterStatus summarize(ClusterMetadata metadata, Function<NodeInfo, NodeReport> getReport) {
        return summarize(metadata, getReport, new MemberObservations(), 0);
    }

    static ClusterStatus summarize(
            ClusterMetadata metadata,
            Function<NodeInfo, NodeReport> getReport,
            MemberObservations observations,
            long nowNanos) {
        List<MemberStatus> members = metadata.getNodes().stream()
                .map(node -> {
                    NodeReport report = getReport.apply(node);
                    double ownership = 3.0 / metadata.getNodes().size();
                    return new MemberStatus(
                            node.address(),
                            node.hostId(),
                            node.rack(),
                            node.state().name(),
                            report != null,
                            metadata.collectExcludedNodeIds().get(node.id()),
                            ownership,
                            report);
                })
                .toList();
        observations.recordStatus(members, nowNanos);
        return StatusSummarizer.summarize(members.getFirst().address(), metadata, members, List.of(), observations);
    }
}
