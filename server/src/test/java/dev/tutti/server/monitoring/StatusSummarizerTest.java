package dev.tutti.server.monitoring;

import static dev.tutti.server.monitoring.TestReports.apply;
import static dev.tutti.server.monitoring.TestReports.createCandidate;
import static dev.tutti.server.monitoring.TestReports.createCluster;
import static dev.tutti.server.monitoring.TestReports.createReport;
import static dev.tutti.server.monitoring.TestReports.summarize;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ClusterStatus.Severity;
import dev.tutti.server.api.ClusterStatus.Verdict;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.NodeReport.Traffic;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.Transfer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusSummarizerTest {
    private static final Traffic NO_TRAFFIC = new Traffic(0, 0, 0, List.of(), List.of());
    private static final String AGREEMENT = "Copies agree up to 4 s ago.";
    private static final NodeReport IDLE = createReport(NO_TRAFFIC);

    private final ClusterMetadata cluster = createCluster(6, 3);

    @Test
    void tellsALostRackFromAnOutage() {
        assertThat(summarize(cluster, _ -> IDLE).verdict())
                .isEqualTo(new Verdict(Severity.HEALTHY, "QUORUM is served.", AGREEMENT));
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? null : IDLE).verdict())
                .isEqualTo(new Verdict(
                        Severity.DEGRADED,
                        "QUORUM is served. rack1 is down (2 of 6 nodes). Some ranges cannot lose another copy.",
                        AGREEMENT));
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 || node.id() == 1 ? null : IDLE)
                        .verdict())
                .isEqualTo(new Verdict(
                        Severity.OUTAGE,
                        "QUORUM is not served: 50.0% of zolt cannot be read and 50.0% cannot be written. rack1, 10.0.0.1 in rack2 are down (3 of 6 nodes).",
                        "Whether all copies agree is unknown, because some are unreachable or not ready."));
    }

    @Test
    void declaresNoOutageForNodesThatAreUpButReportLate() {
        List<MemberStatus> members = summarize(cluster, node -> node.id() % 3 == 0 ? null : IDLE).nodes().stream()
                .map(member -> member.address().equals("10.0.0.1")
                        ? new MemberStatus(
                                member.address(), member.hostId(), member.rack(), "NORMAL", true, false, 0.5, null)
                        : member)
                .toList();

        assertThat(StatusSummarizer.summarize("10.0.0.2", cluster, members, List.of(), new MemberObservations())
                        .verdict()
                        .headline())
                .startsWith(
                        "QUORUM depends on nodes that are not reporting. Without them, 50.0% of zolt cannot be read");
        assertThat(StatusSummarizer.summarize("10.0.0.2", cluster, members, List.of(), new MemberObservations())
                        .warnings())
                .anyMatch(warning -> warning.contains("10.0.0.1") && warning.contains("not excluded from QUORUM"));
    }

    @Test
    void saysWhetherTheRangesOfAnAbsentNodeWouldSurviveAReboot() {
        var exclusion = new RingChange.ExcludeNodes(List.of(3), List.of());
        ClusterMetadata excluded = MetadataEditor.apply(
                cluster, new LogEntry(0, cluster.getEpoch() + 1, 0, List.of(3), List.of(exclusion)));

        assertThat(summarize(cluster, node -> node.id() == 3 ? null : IDLE).warnings())
                .anyMatch(warning -> warning.startsWith("10.0.0.3: not excluded from QUORUM"));
        assertThat(summarize(excluded, node -> node.id() == 3 ? null : IDLE).warnings())
                .anyMatch(warning -> warning.startsWith("10.0.0.3: excluded from QUORUM; its ranges would survive"));
        assertThat(summarize(excluded, node -> node.id() == 3 || node.id() == 1 ? null : IDLE)
                        .warnings())
                .anyMatch(warning ->
                        warning.startsWith("10.0.0.3: excluded from QUORUM; its ranges would not yet survive"));
        assertThat(summarize(excluded, _ -> IDLE).warnings())
                .singleElement()
                .asString()
                .startsWith("10.0.0.3: excluded from QUORUM until its ranges answer reads");
    }

    @Test
    void permitsNoRebootUntilEveryReplicaHasAppliedTheExclusion() {
        ClusterMetadata metadata = excludeRack(6, 3);
        NodeReport current = TestReports.createReportAtEpoch(metadata.getEpoch());
        NodeReport lagging = TestReports.createReportAtEpoch(metadata.getEpoch() - 1);

        assertThat(summarize(metadata, node -> node.id() % 3 == 0 ? null : current)
                        .warnings())
                .anyMatch(warning -> warning.contains("would survive"));
        assertThat(summarize(metadata, node -> node.id() % 3 == 0 ? null : node.id() % 3 == 1 ? lagging : current)
                        .warnings())
                .anyMatch(warning -> warning.contains("would not yet survive"))
                .noneMatch(warning -> warning.contains("would survive"));
    }

    @Test
    void namesTheRebootsThatTheAcceptorsCouldNotConfirm() {
        assertThat(summarize(excludeRack(6, 3), node -> node.id() % 3 == 0 ? null : IDLE)
                        .warnings())
                .anyMatch(warning -> warning.endsWith("another replica, but not of a whole rack (rack2, rack3)"));
        assertThat(summarize(excludeRack(8, 4), node -> node.id() % 4 == 0 ? null : IDLE)
                        .warnings())
                .anyMatch(
                        warning -> warning.endsWith("would survive the reboot of another replica, or of a whole rack"));
        assertThat(summarize(excludeRack(4, 3), node -> node.id() == 3 ? null : IDLE)
                        .warnings())
                .noneMatch(warning -> warning.contains("would survive"))
                .anyMatch(warning -> warning.contains("after a reboot of 10.0.0.1, 10.0.0.2 its ranges would wait"));
    }

    @Test
    void namesTheCommandThatEndsTheOutageAfterARackHasRebooted() {
        ClusterMetadata metadata = excludeRack(6, 3);
        NodeReport rebooted =
                TestReports.createRebootedReport(metadata.getKeyspace("zolt").id());

        assertThat(summarize(metadata, node -> node.id() % 3 == 0 ? null : node.id() % 3 == 1 ? rebooted : IDLE)
                        .warnings())
                .noneMatch(warning -> warning.contains("would survive"))
                .anyMatch(warning -> warning.contains("`tutti trust-disk --all --not-restored`"));
    }

    /** Excludes the nodes whose ids are multiples of rackCount. */
    private static ClusterMetadata excludeRack(int nodeCount, int rackCount) {
        ClusterMetadata base = TestReports.createCluster(nodeCount, rackCount);
        List<Integer> downIds = IntStream.rangeClosed(1, nodeCount / rackCount)
                .mapToObj(index -> index * rackCount)
                .toList();
        return MetadataEditor.apply(
                base,
                new LogEntry(
                        0, base.getEpoch() + 1, 0, downIds, List.of(new RingChange.ExcludeNodes(downIds, List.of()))));
    }

    @Test
    void namesTheTablesInImportMode() {
        var key = new SchemaChange.ColumnDefinition("id", ColumnKind.PARTITION_KEY, "int", false);
        ClusterMetadata importing = TestReports.apply(
                cluster,
                new SchemaChange.CreateTable("zolt", "likes", List.of(key), new TableOptions(60, 0, "", true)));

        assertThat(summarize(importing, _ -> IDLE).warnings())
                .singleElement()
                .asString()
                .startsWith("zolt.likes: in import mode");
    }

    @Test
    void admitsThatANodeInAMinorityMayBeCutOff() {
        assertThat(summarize(cluster, node -> node.id() == 1 ? IDLE : null)
                        .verdict()
                        .headline())
                .endsWith("down (5 of 6 nodes). If they are running, this node is the one that is cut off.");
    }

    @Test
    void doesNotCountAReplicaThatAnswersNoReads() {
        var ranges = new BitSet();
        ranges.set(0, TestReports.RANGE_COUNT / 4);
        var unavailable = new NodeReport.UnavailableRanges(
                cluster.getKeyspaces().getFirst().id(), ranges.toByteArray(), new byte[0], new byte[0]);
        NodeReport restarted = createReport(ProcessState.SERVING, NO_TRAFFIC, List.of(unavailable), List.of());

        ClusterStatus status = summarize(cluster, node -> node.id() % 3 == 0 ? null : restarted);

        assertThat(status.keyspaces()).containsExactly(new ClusterStatus.Availability("zolt", 0.25, 0, -2));
    }

    @Test
    void countsUnconfirmedReplicasOnlyWhileAllReplicasAreUp() {
        var ranges = new BitSet();
        ranges.set(0, TestReports.RANGE_COUNT);
        var unavailable = new NodeReport.UnavailableRanges(
                cluster.getKeyspaces().getFirst().id(), ranges.toByteArray(), new byte[0], ranges.toByteArray());
        NodeReport restarted = createReport(ProcessState.SERVING, NO_TRAFFIC, List.of(unavailable), List.of());

        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? IDLE : restarted)
                        .keyspaces())
                .containsExactly(new ClusterStatus.Availability("zolt", 0, 0, 0));
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? null : restarted)
                        .keyspaces())
                .containsExactly(new ClusterStatus.Availability("zolt", 1, 0, -2));
    }

    @Test
    void reportsAnOutageIfNoNodeTakesRequestsOrRequestsFail() {
        NodeReport drained = createReport(ProcessState.DRAINED, NO_TRAFFIC, List.of(), List.of());
        NodeReport overloaded = createReport(new Traffic(85, 15, 1_000, List.of(), List.of()));

        assertThat(summarize(cluster, _ -> drained).verdict().headline())
                .startsWith("QUORUM is not served: no node takes requests.");
        assertThat(summarize(cluster, _ -> overloaded).verdict())
                .isEqualTo(new Verdict(
                        Severity.OUTAGE, "QUORUM has its replicas. 15.0% of the requests fail.", AGREEMENT));
    }

    @Test
    void keepsShowingAMoveWhoseReceiverIsDown() {
        ClusterMetadata joining =
                apply(apply(cluster, new RingChange.Join(createCandidate(7, 3))), new RingChange.Activate(List.of(7)));

        ClusterStatus status = summarize(joining, node -> node.id() == 7 ? null : IDLE);

        assertThat(status.moves()).singleElement().satisfies(move -> {
            assertThat(move.obstacle()).startsWith("waiting for 10.0.0.7;");
            assertThat(move.totalRangeCount()).isEqualTo(status.movingRangeCount());
        });
    }

    @Test
    void keepsProgressOfReceiverThatGoesDown() {
        ClusterMetadata joining =
                apply(apply(cluster, new RingChange.Join(createCandidate(7, 3))), new RingChange.Activate(List.of(7)));
        var observations = new MemberObservations();
        NodeReport receiver = TestReports.createIdleReport(List.of(new Transfer("zolt", 100, 341, 7, 9, "")), 0, false);
        TestReports.summarize(joining, node -> node.id() == 7 ? receiver : IDLE, observations, 0);

        Transfer move = TestReports.summarize(joining, node -> node.id() == 7 ? null : IDLE, observations, 1)
                .moves()
                .getFirst();

        assertThat(move.completedRangeCount()).isGreaterThanOrEqualTo(100);
        assertThat(move.receivedBytes()).isEqualTo(7);
        assertThat(move.obstacle()).startsWith("waiting for 10.0.0.7;");
    }

    @Test
    void namesReturnedNodeUntilItsWatermarkPassesItsAbsence() {
        var observations = new MemberObservations();
        observations.recordAbsence("10.0.0.3", 0);
        NodeReport lagging = TestReports.createIdleReport(List.of(), 17_000, false);

        assertThat(TestReports.summarize(cluster, _ -> lagging, observations, 1_000_000_000L)
                        .verdict()
                        .headline())
                .isEqualTo("QUORUM is served. 10.0.0.3 in rack1 is catching up.");
        assertThat(TestReports.summarize(cluster, _ -> lagging, observations, 18_000_000_000L)
                        .verdict()
                        .severity())
                .isEqualTo(Severity.HEALTHY);
    }

    @Test
    void omitsCatchUpOfRackThatOutlastedTwoOthers() {
        NodeReport restarted = TestReports.createCatchUpReport(0, 25_000, 3);
        NodeReport survivor = TestReports.createCatchUpReport(1, 25_000, 3_600);

        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? survivor : restarted)
                        .verdict()
                        .headline())
                .isEqualTo("QUORUM is served. rack2, rack3 are catching up.");
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? restarted : survivor)
                        .catchUps())
                .hasSize(6);
    }

    @Test
    void namesTheDeadSourceThatAStalledMoveWaitsFor() {
        NodeReport stalled = TestReports.createIdleReport(
                List.of(new Transfer("zolt", 9, 9, 0, -1, "no progress for 30 s")), 4_000, false);

        ClusterStatus status =
                summarize(apply(cluster, new RingChange.Decommission(6)), node -> node.id() == 6 ? null : stalled);

        assertThat(status.verdict().headline()).contains("A move has stalled.");
        assertThat(status.moves().getFirst().obstacle()).contains("waiting for 10.0.0.6", "tutti remove-node");
    }

    @Test
    void namesAJoinerAndStaysHealthy() {
        ClusterMetadata admitted = apply(cluster, new RingChange.Join(createCandidate(7, 3)));
        NodeReport starting = createReport(ProcessState.STARTING, NO_TRAFFIC, List.of(), List.of());
        String expectedHeadline = "QUORUM is served. 10.0.0.7 in rack2 is joining.";

        assertThat(summarize(admitted, node -> node.id() == 7 ? starting : IDLE).verdict())
                .isEqualTo(new Verdict(Severity.HEALTHY, expectedHeadline, AGREEMENT));
        assertThat(summarize(apply(admitted, new RingChange.Activate(List.of(7))), _ -> IDLE)
                        .verdict())
                .isEqualTo(new Verdict(
                        Severity.HEALTHY,
                        expectedHeadline,
                        "Copies agree up to 4 s ago, except those that are moving."));
    }

    @Test
    void namesARackThatCatchesUpAndListsEachOfItsNodes() {
        ClusterStatus status = summarize(
                cluster,
                node -> node.id() % 3 == 2
                        ? createReport(
                                ProcessState.SERVING,
                                NO_TRAFFIC,
                                List.of(),
                                List.of(new Transfer("zolt", 10 - node.id(), 10, 0, 1, "")))
                        : IDLE);

        assertThat(status.verdict())
                .isEqualTo(new Verdict(Severity.DEGRADED, "QUORUM is served. rack3 is catching up.", AGREEMENT));
        assertThat(status.catchUps()).extracting(Transfer::address).containsExactly("10.0.0.5", "10.0.0.2");
    }

    @Test
    void isDegradedByALagOfUnderAMinute() {
        assertThat(summarize(cluster, _ -> TestReports.createIdleReport(List.of(), 42_000, false))
                        .verdict())
                .isEqualTo(new Verdict(
                        Severity.DEGRADED, "QUORUM is served. Repair is behind.", "Copies agree up to 42 s ago."));
    }

    @Test
    void sumsHotPartitionsOverTheirCoordinators() {
        ClusterStatus status = summarize(
                cluster,
                node -> createReport(new Traffic(
                        10_000,
                        0,
                        1_000,
                        List.of(createPartition(0, 100), createPartition(node.id(), 100)),
                        List.of())));

        assertThat(status.hotPartitions()).containsExactly(createPartition(0, 600));
    }

    @Test
    void warnsOfCopiesThatShareARackAndOfMixedVersions() {
        var upgraded = new RingChange.Candidate("10.0.0.1", "rack2", 1, 1, cluster.getProtocolVersion() + 1);

        assertThat(summarize(createCluster(3, 1), _ -> IDLE).warnings())
                .singleElement()
                .asString()
                .startsWith("rack rack1 holds so many copies of keyspace zolt");
        assertThat(summarize(apply(cluster, new RingChange.Relocate(List.of(upgraded))), _ -> IDLE)
                        .warnings())
                .singleElement()
                .asString()
                .contains("and 2 more: not upgraded yet");
    }

    private static HotPartition createPartition(long token, long requestsPerSecond) {
        return new HotPartition("zolt.likes", token, requestsPerSecond, List.of());
    }
}
