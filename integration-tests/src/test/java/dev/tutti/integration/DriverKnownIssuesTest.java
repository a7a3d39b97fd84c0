package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The open bugs of stock drivers that docs/develop/drivers.md lists. Each test asserts the correct behavior. */
class DriverKnownIssuesTest {
    @Test
    @ExpectedFailure("schema refresh after the restart")
    void refreshesSchemaAfterCrashOfControlNode() throws Exception {
        try (var cluster = TestCluster.start("control-node-crash", 1);
                CqlSession session = cluster.connectWithDefaults()) {
            Node node = session.getMetadata().getNodes().values().iterator().next();
            cluster.killNodes(1);
            TestCluster.awaitCondition("the driver has no connection").until(() -> node.getOpenConnections() == 0);
            // A schema event starts the same refresh after 1 s; the explicit call does not depend on timing.
            session.refreshSchemaAsync()
                    .exceptionally(_ -> null)
                    .toCompletableFuture()
                    .join();

            cluster.startNodes(1);
            TestCluster.awaitCondition("the driver has a control connection").until(session::checkSchemaAgreement);

            assertThat(session.refreshSchemaAsync())
                    .as("schema refresh after the restart")
                    .succeedsWithin(Duration.ofSeconds(5));
        }
    }
}
