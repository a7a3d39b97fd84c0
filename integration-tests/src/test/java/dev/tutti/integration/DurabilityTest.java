package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DurabilityTest {
    private static final int WRITER_COUNT = 32;
    private static final int WRITES_PER_ROUND = 2000;

    private final AtomicInteger nextKey = new AtomicInteger();
    private final Map<Integer, String> acknowledgedRows = new ConcurrentHashMap<>();

    @Test
    void acknowledgedWritesSurviveSigkillOfAllNodesDuringWrites() throws Exception {
        try (var cluster = TestCluster.start("durability", 3)) {
            var table = new KeyValueTable(cluster);
            for (int round = 1; round <= 2; round++) {
                int requiredCount = acknowledgedRows.size() + WRITES_PER_ROUND;
                try (CqlSession session = cluster.connect(1)) {
                    for (int writer = 0; writer < WRITER_COUNT; writer++) {
                        writeUntilFailure(session);
                    }
                    cluster.runCommand(round, "flush").assertSuccess();
                    TestCluster.awaitCondition("writes are acknowledged")
                            .until(() -> acknowledgedRows.size() >= requiredCount);
                    cluster.killNodes(1, 2, 3);
                }
                cluster.getLocal().start();

                assertThat(table.readRows(round, ConsistencyLevel.QUORUM)).containsAllEntriesOf(acknowledgedRows);
            }
            cluster.assertConvergence();
        }
    }

    private void writeUntilFailure(CqlSession session) {
        int key = nextKey.getAndIncrement();
        var insert = SimpleStatement.newInstance("INSERT INTO test.pairs (key, value) VALUES (?, ?)", key, "v" + key);
        var _ = session.executeAsync(insert.setConsistencyLevel(ConsistencyLevel.QUORUM))
                .thenRun(() -> {
                    acknowledgedRows.put(key, "v" + key);
                    writeUntilFailure(session);
                });
    }
}
