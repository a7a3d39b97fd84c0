package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import dev.tutti.cluster.version.ProtocolVersions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@Tag("exclusive")
class RollingRestartTest {
    private static final String CLASS_PATH_PROPERTY = "java.class.path";
    private static final String PREVIOUS_RELEASE_VARIABLE = "TUTTI_PREVIOUS_CLASSPATH";
    private static final int VERSION = ProtocolVersions.SUPPORTED.newest();

    /** Local nodes start with the class path in this JVM's property. */
    private final String thisRelease = System.getProperty(CLASS_PATH_PROPERTY);

    @AfterEach
    void restoreClassPath() {
        System.setProperty(CLASS_PATH_PROPERTY, thisRelease);
    }

    @Test
    void causesNoClientErrorWhileReleasesAreMixed(@TempDir Path directory) throws Exception {
        String nextRelease = buildNextRelease(directory);
        try (var cluster = TestCluster.start("rolling-restart", 3)) {
            new CheckedLoad(cluster)
                    .addStep("drain", () -> cluster.runCommand(3, "drain").assertSuccess())
                    .addStep("upgrade-3", () -> restartNode(cluster, 3, nextRelease))
                    .addStep("upgrade-2", () -> restartNode(cluster, 2, nextRelease))
                    .addStep("downgrade-3", () -> restartNode(cluster, 3, thisRelease))
                    .addStep("upgrade-1", () -> restartNode(cluster, 1, nextRelease))
                    .runAndAssert();

            for (int number = 1; number <= 3; number++) {
                assertThat(cluster.readLog(number)).doesNotContain(" ERROR ", "Exception");
            }
            cluster.runCommand(1, "status")
                    .assertSuccess(
                            "protocol version " + VERSION, cluster.getNode(3).getAddress() + ": not upgraded yet");

            try (CqlSession session = cluster.connectWithDefaults()) {
                cluster.stopNodes(1, 2, 3);
                cluster.startNodes(2, 3);
                TestCluster.awaitCondition("the session survives a stop of all nodes")
                        .ignoreExceptionsInstanceOf(DriverException.class)
                        .until(() ->
                                session.execute("SELECT key FROM system.local").one() != null);
            }
            TestCluster.awaitCondition("the cluster switches once its last node is upgraded")
                    .untilAsserted(
                            () -> cluster.runCommand(2, "status").assertSuccess("protocol version " + (VERSION + 1)));
        }
    }

    /** The variable holds the class path of the oldest release that upgrades one node at a time. .ci/run builds it. */
    @Test
    @EnabledIfEnvironmentVariable(named = PREVIOUS_RELEASE_VARIABLE, matches = ".+")
    void upgradesPreviousReleaseWithoutClientError() throws Exception {
        String previousRelease = System.getenv(PREVIOUS_RELEASE_VARIABLE);
        System.setProperty(CLASS_PATH_PROPERTY, previousRelease);
        var settings = Map.of("cluster.auto_found", "true");
        try (var cluster = TestCluster.create("release-upgrade", 3, settings, false)) {
            cluster.startNodes(1, 2, 3);
            cluster.waitUntilHealthy(3);
            var table = new KeyValueTable(cluster);
            table.writeRows(0, 100, "before");

            new CheckedLoad(cluster)
                    .addStep("upgrade-3", () -> restartNode(cluster, 3, thisRelease))
                    .addStep("change-schema", () -> changeSchemaThroughEachNode(cluster))
                    .addStep("upgrade-2", () -> restartNode(cluster, 2, thisRelease))
                    .addStep("downgrade-3", () -> restartNode(cluster, 3, previousRelease))
                    .addStep("delete-rows", () -> table.deleteRows(0, 50))
                    .addStep("upgrade-1", () -> restartNode(cluster, 1, thisRelease))
                    .addStep("change-schema-again", () -> changeSchemaThroughEachNode(cluster))
                    .addStep("upgrade-3-again", () -> restartNode(cluster, 3, thisRelease))
                    .addStep(
                            "switch-version",
                            () -> cluster.waitForStatus(
                                    "the cluster uses protocol version " + VERSION,
                                    status -> status.protocolVersion() == VERSION))
                    .addStep("change-schema-upgraded", () -> changeSchemaThroughEachNode(cluster))
                    .runAndAssert();

            table.assertRows(3, ConsistencyLevel.ALL);
            for (int number = 1; number <= 3; number++) {
                assertThat(cluster.readLog(number)).doesNotContain(" ERROR ", "Exception");
            }
        }
    }

    private static void changeSchemaThroughEachNode(TestCluster cluster) {
        for (int number = 1; number <= 3; number++) {
            cluster.runCommand(number, "shell", "-e", """
                            CREATE TABLE test.scratch (key int PRIMARY KEY, value text);
                            INSERT INTO test.scratch (key, value) VALUES (1, 'truncated');
                            TRUNCATE test.scratch;
                            ALTER TABLE test.scratch ADD note text;
                            INSERT INTO test.scratch (key, note) VALUES (2, 'kept');
                            SELECT * FROM test.scratch;
                            DROP TABLE test.scratch""").assertSuccess("kept", "(1 row");
        }
    }

    /** Returns the class path of this release with one more protocol version. */
    private String buildNextRelease(Path directory) throws IOException {
        String source = Files.readString(Path.of(
                "../cluster/src/main/java", ProtocolVersions.class.getName().replace('.', '/') + ".java"));
        Path file = Files.writeString(
                directory.resolve("ProtocolVersions.java"),
                source.replace(", " + VERSION + ");", ", " + (VERSION + 1) + ");"));
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", directory.toString(), file.toString()))
                .isZero();
        return directory + File.pathSeparator + thisRelease;
    }

    private static void restartNode(TestCluster cluster, int number, String classPath) throws Exception {
        cluster.stopNodes(number);
        System.setProperty(CLASS_PATH_PROPERTY, classPath);
        cluster.getLocal().start();
    }
}
