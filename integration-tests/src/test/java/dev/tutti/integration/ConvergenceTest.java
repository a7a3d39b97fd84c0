package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.tutti.server.api.AdminClient;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
    @Test
    void replicaThatMissedWritesConvergesWithoutHintsOrCommands() throws Exception {
        try (var cluster = TestCluster.start("no-hints", 3, Map.of("hints.enabled", "false"), false)) {
            KeyValueTable table = writeWhileNode3IsPaused(cluster);
            cluster.assertConvergence();

            cluster.killNodes(3);
            table.writeRows(1000, 2000, "third");
            table.deleteRows(100, 200);
            cluster.runCommand(1, "verify").assertFailure("Not compared");
            cluster.startNodes(3);
            cluster.assertConvergence();

            cluster.killNodes(1, 2);
            table.assertRows(3, ConsistencyLevel.ONE);
        }
    }

    @Test
    void verifyReportsDifferencesUntilRepairIsRequested() throws Exception {
        var settings = Map.of("hints.enabled", "false", "anti_entropy.enabled", "false");
        try (var cluster = TestCluster.start("manual-repair", 3, settings, false)) {
            KeyValueTable table = writeWhileNode3IsPaused(cluster);
            cluster.runCommand(1, "verify").assertFailure("Differs");

            cluster.runCommand(1, "repair", "--all", "--wait").assertSuccess("Repaired 3 nodes");

            cluster.runCommand(1, "verify").assertSuccess("identical");
            cluster.runCommand(1, "flush", "--all").assertSuccess();
            cluster.runCommand(1, "compact", "--all").assertSuccess();
            cluster.runCommand(2, "repair", "--full", "--wait").assertSuccess();
            table.assertRows(3, ConsistencyLevel.ALL);
        }
    }

    @Test
    void hintsAloneRepairAnOutageShorterThanTheClosedTimestampMargin() throws Exception {
        var settings = Map.of("anti_entropy.enabled", "false", "anti_entropy.seal_margin", "5m");
        try (var cluster = TestCluster.start("hints", 3, settings, false)) {
            var table = new KeyValueTable(cluster);
            cluster.signalNode(3, "STOP");
            cluster.waitUntilDown(3);
            table.writeRows(0, 1000, "missed");
            cluster.signalNode(3, "CONT");

            TestCluster.awaitCondition("all hints are delivered")
                    .until(() -> sumMetric(cluster, "tutti_hints_delivered_total") == 1000);
            assertThat(sumMetric(cluster, "tutti_missed_writes_total")).isEqualTo(1000);
            assertThat(sumMetric(cluster, "tutti_repair_received_rows_total")).isZero();
            cluster.waitUntilHealthy(3);
            cluster.runCommand(1, "verify").assertSuccess("identical");
        }
    }

    private static double sumMetric(TestCluster cluster, String name) {
        double sum = 0;
        for (int number = 1; number <= 3; number++) {
            try (AdminClient client = cluster.getNode(number).createAdminClient()) {
                sum += client.fetchMetrics()
                        .lines()
                        .filter(line -> line.startsWith(name))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                        .sum();
            }
        }
        return sum;
    }

    /** A restart would repair the node at once, whereas after a pause only anti-entropy does. */
    private static KeyValueTable writeWhileNode3IsPaused(TestCluster cluster) throws Exception {
        var table = new KeyValueTable(cluster);
        table.writeRows(0, 1000, "first");
        cluster.signalNode(3, "STOP");
        cluster.waitUntilDown(3);
        table.writeRows(500, 1500, "second");
        table.deleteRows(0, 100);
        cluster.signalNode(3, "CONT");
        cluster.waitUntilHealthy(3);
        return table;
    }
}
