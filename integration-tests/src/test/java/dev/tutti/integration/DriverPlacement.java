package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import dev.tutti.cluster.ClusterSettings;
import dev.tutti.core.data.Tokens;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.Placement;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Compares the replicas that the stock Java driver computes with the cluster's placement. */
final class DriverPlacement {
    private static final int RANGE_COUNT = ClusterSettings.DEFAULT.rangeCount();

    /** Nodes advertise tokens only this close to the end of a range. */
    private static final long ADVERTISED_TOKEN_SPAN = 1 << 20;

    private DriverPlacement() {}

    /** Waits until the session has learned of the latest change by itself. */
    static void assertMatchesPlacement(TestCluster cluster, CqlSession session, String keyspace) {
        try (AdminClient client = cluster.getNode(1).createAdminClient()) {
            Placement placement = client.call(AdminEndpoint.PLACEMENT, new Placement.Request(keyspace));
            TestCluster.awaitCondition("the driver's replicas match the placement")
                    .untilAsserted(() -> {
                        TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
                        for (Placement.Range range : placement.ranges()) {
                            listSampleTokens(range)
                                    .forEach(token -> assertThat(computeReplicas(tokenMap, keyspace, token))
                                            .as("replicas of token %d", token)
                                            .containsExactlyInAnyOrderElementsOf(range.replicas()));
                        }
                    });
        }
    }

    /**
     * Returns tokens at the start, middle and end of each of the ring's ranges that joinedRange covers. None lies among
     * the advertised tokens, where a driver's walk skips nodes.
     */
    private static LongStream listSampleTokens(Placement.Range joinedRange) {
        return IntStream.rangeClosed(
                        Tokens.getRange(joinedRange.firstToken(), RANGE_COUNT),
                        Tokens.getRange(joinedRange.lastToken(), RANGE_COUNT))
                .boxed()
                .flatMapToLong(range -> {
                    long firstToken = Tokens.getFirstToken(range, RANGE_COUNT);
                    long lastToken = Tokens.getLastToken(range, RANGE_COUNT);
                    return LongStream.of(
                            firstToken, firstToken + (lastToken - firstToken) / 2, lastToken - ADVERTISED_TOKEN_SPAN);
                });
    }

    private static List<String> computeReplicas(TokenMap tokenMap, String keyspace, long token) {
        return tokenMap.getReplicas(keyspace, tokenMap.parse(Long.toString(token))).stream()
                .map(node -> ((InetSocketAddress) node.getEndPoint().resolve())
                        .getAddress()
                        .getHostAddress())
                .toList();
    }
}
