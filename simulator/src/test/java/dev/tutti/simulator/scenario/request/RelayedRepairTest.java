package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is dead, and the other two differ and reach only the coordinator. */
class RelayedRepairTest {
    private static final String SELECT = "SELECT v FROM music.songs WHERE k = 1 AND c = 0";

    private final Scenario scenario = new Scenario(1, 6, 3);

    private CqlClient connect(SimulatedNode node) {
        return scenario.connectClient(scenario.cluster.getNodes().indexOf(node));
    }

    private List<Integer> executeAtOne(CqlClient client, String statement) {
        CqlResponse response = scenario.simulation.await(client.execute(ONE, statement));
        assertThat(response.message()).as(statement).isEmpty();
        return response.values();
    }

    /** @param rowCount the larger value needs a transfer of several pages */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void repairsReplicaThroughCoordinator(int rowCount) {
        CqlClient client = connect(
                scenario.cluster.listNodes(node -> !scenario.isReplica(node, 1)).getFirst());
        scenario.executeStatement(
                client,
                "CREATE TABLE music.songs (k int, c int, v int, title text, PRIMARY KEY (k, c)) WITH gc_grace_seconds = 3600");
        List<SimulatedNode> replicas = scenario.cluster.listNodes(node -> scenario.isReplica(node, 1));
        replicas.get(2).getMachine().killProcess();
        scenario.simulation
                .getNetwork()
                .partition(
                        List.of(replicas.get(0).getAddress()),
                        List.of(replicas.get(1).getAddress()));
        scenario.simulation.runFor(Duration.ofSeconds(10));
        CqlClient writer = connect(replicas.get(0));
        for (int row = 0; row < rowCount; row++) {
            var _ = executeAtOne(
                    writer,
                    "UPDATE music.songs SET v = 2, title = '" + "a".repeat(500) + "' WHERE k = 1 AND c = " + row);
        }
        scenario.simulation.runFor(Duration.ofSeconds(3));

        assertThat(scenario.executeStatement(client, SELECT)).containsExactly(2);

        assertThat(executeAtOne(connect(replicas.get(1)), "SELECT COUNT(*) FROM music.songs WHERE k = 1"))
                .containsExactly(rowCount);
    }
}
