package dev.tutti.integration;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import org.junit.jupiter.api.Test;

class ReplicationFactorTest {
    private static final int NODE_COUNT = 6;

    @Test
    void movesRowsAndUpdatesAnOpenSessionForEachFactor() throws Exception {
        try (var cluster = TestCluster.start("factor", NODE_COUNT);
                CqlSession observer = cluster.connectWithDefaults()) {
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 1000, "first");

            for (int factor : new int[] {5, 2}) {
                cluster.runCql("ALTER KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': %d}"
                                .formatted(factor))
                        .assertSuccess();
                cluster.waitUntilHealthy(NODE_COUNT);

                DriverPlacement.assertMatchesPlacement(cluster, observer, "test");
                cluster.assertConvergence();
                table.assertRows(1, ConsistencyLevel.ONE);
            }
        }
    }
}
