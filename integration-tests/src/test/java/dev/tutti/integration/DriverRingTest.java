package dev.tutti.integration;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.metadata.token.TokenRange;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DriverRingTest {
    /** A session that defers topology events for this long acts like one on a stalled machine. */
    private static final Duration EVENT_DELAY = Duration.ofSeconds(8);

    @Test
    void updatesTheTokensOfASessionThatHandlesEventsLate() throws Exception {
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withDuration(DefaultDriverOption.METADATA_TOPOLOGY_WINDOW, EVENT_DELAY)
                .build();
        try (var cluster = TestCluster.start("driver-ring", 5);
                CqlSession observer = cluster.createSessionBuilder()
                        .withConfigLoader(configuration)
                        .build()) {
            Set<TokenRange> initialRanges = getTokenRanges(observer);

            cluster.runCql("CREATE KEYSPACE wide WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 4}")
                    .assertSuccess();

            TestCluster.awaitCondition("the driver rebuilds its ring")
                    .until(() -> !getTokenRanges(observer).equals(initialRanges));
            DriverPlacement.assertMatchesPlacement(cluster, observer, "wide");
        }
    }

    private static Set<TokenRange> getTokenRanges(CqlSession session) {
        return session.getMetadata().getTokenMap().orElseThrow().getTokenRanges();
    }
}
