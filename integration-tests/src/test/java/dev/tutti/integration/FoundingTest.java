package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoundingTest {
    @Test
    void foundsSecureClusterOnlyOnRequestAndOnlyOnce() throws Exception {
        try (var cluster = TestCluster.start("found", 3, Map.of(), true)) {
            cluster.runCommand(2, "found").assertSuccess("existing cluster");
            cluster.killNodes(1, 2, 3);
            for (int number = 1; number <= 3; number++) {
                cluster.eraseDisk(number);
            }
            cluster.getNode(1).launch();
            cluster.getNode(2).launch();
            TestCluster.awaitCondition("the missing seed is named")
                    .untilAsserted(() -> cluster.runCommand(1, "found", "--timeout=0")
                            .assertFailure("waiting for seed", "start all seeds"));
            cluster.getNode(3).launch();
            String remedy = "`tutti found --host " + cluster.getNode(1).getAddress() + "`";
            TestCluster.awaitCondition("status names the remedy")
                    .untilAsserted(() -> cluster.runCommand(3, "status").assertFailure(remedy));
            assertThat(cluster.readLog(3)).contains(remedy);

            List<CompletableFuture<CommandResult>> results = Stream.of(2, 3)
                    .map(number -> CompletableFuture.supplyAsync(
                            () -> cluster.runCommand(number, "found", "--timeout=150"), Thread::startVirtualThread))
                    .toList();

            results.forEach(result -> result.join().assertSuccess());
            assertThat(results)
                    .filteredOn(result -> result.join().output().contains("founded the cluster"))
                    .hasSize(1);
            cluster.waitUntilHealthy(3);
            cluster.runCql("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}")
                    .assertSuccess();
        }
    }
}
