package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteFilesTest {
    @Test
    void writesTheRowsOfAnAgedPreloadToEveryCopy() throws Exception {
        String endMillis = Long.toString(System.currentTimeMillis());
        try (var cluster = TestCluster.start("write-files", 3)) {
            runBench(cluster, "--no-preload --write-share 0");
            writeFiles(cluster, 1, endMillis).assertFailure("in use by another node");
            cluster.stopNodes(1, 2, 3);
            for (int number = 1; number <= 3; number++) {
                writeFiles(cluster, number, endMillis).assertSuccess("Wrote");
            }
            writeFiles(cluster, 1, endMillis).assertFailure("already has rows");
            cluster.startNodes(1, 2, 3);
            cluster.assertConvergence();

            runBench(cluster, "--aged --write-share 0 --keyspace expected");
            try (CqlSession session = cluster.connectWithDefaults()) {
                assertThat(listLikes(session, "zolt"))
                        .hasSizeGreaterThan(5_000)
                        .isEqualTo(listLikes(session, "expected"));
            }
            runBench(cluster, "--aged --no-preload");
        }
    }

    private static CommandResult writeFiles(TestCluster cluster, int number, String endMillis) {
        return CommandResult.runTutti(List.of(
                "cluster",
                "write-files",
                "--data-directory=" + cluster.getNode(number).getDataDirectory(),
                "--listen-address=" + cluster.getNode(number).getAddress(),
                "--before=" + endMillis,
                "--listeners=300"));
    }

    private static void runBench(TestCluster cluster, String options) {
        String command = "bench --hosts %s --listeners 300 --sessions 1 --warm-up 0s --duration 1s --rate 200 %s"
                .formatted(cluster.getNode(1).getAddress(), options);
        CommandResult.runTutti(List.of(command.split(" "))).assertSuccess("PASSED");
    }

    private static List<String> listLikes(CqlSession session, String keyspace) {
        return session.execute("SELECT user_id, track_id FROM " + keyspace + ".likes")
                .map(row -> row.getLong(0) + "/" + row.getInt(1))
                .all();
    }
}
