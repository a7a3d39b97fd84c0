package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The open bugs of stock drivers that docs/develop/drivers.md lists. Each test asserts the correct behavior, and one that Tutti works around passes. */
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

    @Test
    void pythonDriverRepeatsNoIncrementAfterLostResponse() throws Exception {
        DriverTest.requireInstalled(DriverTest.PYTHON_DRIVER);
        requireSingleIncrement("python", "/usr/bin/python3", "lost_response.py");
    }

    @Test
    @ExpectedFailure("total after one increment")
    void goRetryPolicyRepeatsNoIncrementAfterLostResponse() throws Exception {
        DriverTest.requireInstalled(DriverTest.GO_DRIVER);
        requireSingleIncrement(
                "go", "env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "go", "run", "lost_response.go");
    }

    /** Both drivers repeat a request only on another node, so the cluster has two. */
    private static void requireSingleIncrement(String language, String... program) throws Exception {
        try (var cluster = TestCluster.start("lost-response-" + language, 2);
                CqlSession session = cluster.connect(1)) {
            session.execute("CREATE KEYSPACE music WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 2}");
            session.execute("CREATE TABLE music.plays (id int PRIMARY KEY, total counter)");
            var command = new ArrayList<>(List.of(program));
            command.add(cluster.getNode(1).getAddress());

            CommandResult.runProcess(new ProcessBuilder(command)
                            .directory(DriverTest.DRIVERS.resolve(language).toFile()))
                    .assertSuccess("a response was lost");

            assertThat(session.execute("SELECT total FROM music.plays WHERE id = 1")
                            .map(row -> row.getLong(0))
                            .all())
                    .as("total after one increment")
                    .containsExactly(1L);
        }
    }
}
