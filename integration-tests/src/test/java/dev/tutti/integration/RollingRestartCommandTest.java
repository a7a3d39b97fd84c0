package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollingRestartCommandTest {
    /** Takes the launcher, the class path, the cluster's directory, the number of a node that fails, and an address. */
    private static final String RESTART_SCRIPT = """
            [ -z "$TUTTI_CLASSPATH" ] || { echo "the command inherited TUTTI_CLASSPATH" >&2; exit 8; }
            exec >/dev/null 2>&1 </dev/null
            export TUTTI_CLASSPATH="$1"
            number=${4##*.}
            [ "$number" != "$3" ] || exit 7
            "$0" cluster stop --directory "$2" --node "$number" && "$0" cluster restart --directory "$2" --node "$number"
            """;

    @Test
    void stopsAtFirstFailureAndResumesWithoutClientError() throws Exception {
        try (var cluster = TestCluster.start("rolling-restart-command", 3)) {
            List<Long> oldPids = listPids(cluster);
            String second = cluster.getNode(2).getAddress();
            new CheckedLoad(cluster)
                    .addStep("fail-at-2", () -> {
                        restartNodes(cluster, 2).assertFailure("exited with status 7", "--resume-from " + second);
                        assertThat(listPids(cluster))
                                .doesNotContain(oldPids.getFirst())
                                .containsAll(oldPids.subList(1, 3));
                    })
                    .addStep(
                            "refuse-beside-drained-node",
                            () -> restartNodes(cluster, 0, "--timeout=2s")
                                    .assertFailure("would lose its quorum", second + " is down or not ready"))
                    .addStep(
                            "resume",
                            () -> restartNodes(cluster, 0, "--by-rack", "--resume-from=" + second)
                                    .assertSuccess("Step 2 of 3", "All nodes have restarted."))
                    .runAndAssert();

            assertThat(listPids(cluster)).doesNotContainAnyElementsOf(oldPids);
        }
    }

    private static CommandResult restartNodes(TestCluster cluster, int failingNumber, String... options) {
        var arguments = new ArrayList<>(List.of(
                "rolling-restart", "--pause=2s", "--host=" + cluster.getNode(3).getAddress()));
        arguments.addAll(List.of(options));
        arguments.addAll(List.of(
                "--",
                "sh",
                "-c",
                RESTART_SCRIPT,
                System.getProperty("tutti.launcher"),
                System.getProperty("java.class.path"),
                cluster.getDirectory().toString(),
                Integer.toString(failingNumber),
                "{}"));
        return CommandResult.runTutti(arguments);
    }

    private static List<Long> listPids(TestCluster cluster) {
        return cluster.getLocal().getNodes().stream()
                .map(node -> node.findProcess().orElseThrow().pid())
                .toList();
    }
}
