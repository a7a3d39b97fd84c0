package dev.tutti.server.monitoring;

import static dev.tutti.server.monitoring.TestReports.apply;
import static dev.tutti.server.monitoring.TestReports.createCandidate;
import static dev.tutti.server.monitoring.TestReports.createCluster;
import static dev.tutti.server.monitoring.TestReports.createReport;
import static dev.tutti.server.monitoring.TestReports.summarize;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ClusterStatus.Severity;
import dev.tutti.server.api.ClusterStatus.Verdict;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.NodeReport.Traffic;
import dev.tutti.server.api.ProcessState;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusSummarizerTest {
    private static final Traffic NO_TRAFFIC = new Traffic(0, 0, 0, List.of());
    private static final NodeReport IDLE = createReport(NO_TRAFFIC);

    private final ClusterMetadata cluster = createCluster(6, 3);

    @Test
    void tellsALostRackFromAnOutage() {
        assertThat(summarize(cluster, _ -> IDLE).verdict())
                .isEqualTo(new Verdict(Severity.HEALTHY, "QUORUM is served."));
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 ? null : IDLE).verdict())
                .isEqualTo(new Verdict(
                        Severity.DEGRADED,
                        "QUORUM is served. 2 of 6 nodes down. Some ranges cannot lose another copy."));
        assertThat(summarize(cluster, node -> node.id() % 3 == 0 || node.id() == 1 ? null : IDLE)
                        .verdict())
                .isEqualTo(
                        new Verdict(
                                Severity.OUTAGE,
                                "QUORUM is not served: 50.0% of zolt cannot be read and 50.0% cannot be written. 3 of 6 nodes down."));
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
                .endsWith("5 of 6 nodes down. If they are running, this node is the one that is cut off.");
    }

    @Test
    void doesNotCountAReplicaThatAnswersNoReads() {
        var ranges = new BitSet();
        ranges.set(0, TestReports.RANGE_COUNT / 4);
        var unavailable = new NodeReport.UnavailableRanges(
                cluster.getKeyspaces().getFirst().id(), ranges.toByteArray(), new byte[0]);
        NodeReport restarted = createReport(ProcessState.SERVING, NO_TRAFFIC, List.of(unavailable), List.of());

        ClusterStatus status = summarize(cluster, node -> node.id() % 3 == 0 ? null : restarted);

        assertThat(status.keyspaces()).containsExactly(new ClusterStatus.Availability("zolt", 0.25, 0, -2));
    }

    @Test
    void reportsAnOutageIfNoNodeTakesRequestsOrRequestsFail() {
        NodeReport drained = createReport(ProcessState.DRAINED, NO_TRAFFIC, List.of(), List.of());
        NodeReport overloaded = createReport(new Traffic(85, 15, 1_000, List.of()));

        assertThat(summarize(cluster, _ -> drained).verdict().headline())
                .startsWith("QUORUM is not served: no node takes requests.");
        assertThat(summarize(cluster, _ -> overloaded).verdict())
                .isEqualTo(new Verdict(Severity.OUTAGE, "QUORUM has its replicas. 15.0% of the requests fail."));
    }

    @Test
    void keepsShowingAMoveWhoseReceiverIsDown() {
        ClusterMetadata joining =
                apply(apply(cluster, new RingChange.Join(createCandidate(7, 3))), new RingChange.Activate(List.of(7)));

        ClusterStatus status = summarize(joining, node -> node.id() == 7 ? null : IDLE);

        assertThat(status.moves()).singleElement().satisfies(move -> {
            assertThat(move.obstacle()).isEqualTo("waiting for 10.0.0.7");
            assertThat(move.totalRangeCount()).isEqualTo(status.movingRangeCount());
        });
    }

    @Test
    void sumsHotPartitionsOverTheirCoordinators() {
        ClusterStatus status = summarize(
                cluster,
                node -> createReport(new Traffic(
                        10_000, 0, 1_000, List.of(createPartition(0, 100), createPartition(node.id(), 100)))));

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
