package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.Placement;
import java.net.InetSocketAddress;
import java.util.List;

/** Compares the replicas that the stock Java driver computes with the cluster's placement. */
final class DriverPlacement {
    private DriverPlacement() {}

    /** Waits until the session has learned of the latest change by itself. */
    static void assertMatchesPlacement(TestCluster cluster, CqlSession session, String keyspace) {
        try (AdminClient client = cluster.getNode(1).createAdminClient()) {
            Placement placement = client.call(AdminEndpoint.PLACEMENT, new Placement.Request(keyspace));
            TestCluster.awaitCondition("the driver's replicas match the placement")
                    .untilAsserted(() -> {
                        TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
                        for (Placement.Range range : placement.ranges()) {
                            long middleToken = range.firstToken() + (range.lastToken() - range.firstToken()) / 2;
                            assertThat(computeReplicas(tokenMap, keyspace, middleToken))
                                    .as("replicas of token %d", middleToken)
                                    .containsExactlyInAnyOrderElementsOf(range.replicas());
                        }
                    });
        }
    }

    private static List<String> computeReplicas(TokenMap tokenMap, String keyspace, long token) {
        return tokenMap.getReplicas(keyspace, tokenMap.parse(Long.toString(token))).stream()
                .map(node -> ((InetSocketAddress) node.getEndPoint().resolve())
                        .getAddress()
                        .getHostAddress())
                .toList();
    }
}
