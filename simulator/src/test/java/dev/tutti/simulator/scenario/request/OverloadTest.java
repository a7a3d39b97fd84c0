package dev.tutti.simulator.scenario.request;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.HeavyStatement;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.testkit.simulation.WorkCosts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On nodes whose work takes time, no kind of expensive statement starves a light client or lowers the useful rate. */
class OverloadTest {
    private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(2);

    record Load(int connectionCount, int inFlightCount, HeavyStatement statement) {}

    private final Scenario scenario = new Scenario(1, 4, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);

    /** The rows that are counted reach it in messages, which take time. */
    private final SimulatedNode coordinator =
            scenario.cluster.listNodes(node -> !scenario.isReplica(node, 0)).getFirst();

    private int statementCount;

    static Stream<Load> listLoads() {
        return Stream.of(
                new Load(1, 1_000, HeavyStatement.DESCRIBE),
                new Load(300, 4, HeavyStatement.SCHEMA_REFRESH),
                new Load(300, 2, HeavyStatement.COUNT),
                new Load(2, 100, HeavyStatement.WIDE_WRITE));
    }

    @ParameterizedTest
    @MethodSource("listLoads")
    void servesLightClientAndKeepsUsefulRate(Load load) {
        CqlClient lightClient = connect(1).getFirst();
        createTables(lightClient);
        List<CqlClient> heavyClients = connect(load.connectionCount());
        scenario.cluster
                .getNodes()
                .forEach(node -> node.getProcess()
                        .setWorkCosts(new WorkCosts(50_000, load.statement().getByteNanos())));
        StatementLoad light = StatementLoad.startOpenLoop(
                scenario.simulation,
                lightClient,
                Duration.ofMillis(20),
                () -> HeavyStatement.createLightText(++statementCount));
        StatementLoad moderate = startLoad(load, heavyClients.subList(0, 1), 8);
        scenario.simulation.runFor(Duration.ofMillis(200));
        int capacity = moderate.countSuccessesDuring(Duration.ofSeconds(1));
        moderate.stopAndWait();

        StatementLoad heavy = startLoad(load, heavyClients, load.inFlightCount());
        scenario.simulation.runFor(Duration.ofSeconds(2));
        int usefulCount = heavy.countSuccessesDuring(Duration.ofSeconds(3));
        light.stopAndWait();

        assertThat(light.getErrorCounts()).isEmpty();
        assertThat(light.getMaxLatency()).isLessThan(DRIVER_TIMEOUT);
        assertThat(usefulCount).isGreaterThan(3 * capacity * 9 / 10);
        assertThat(heavy.getErrorCounts().keySet()).allMatch(error -> error.startsWith("OVERLOADED"));
    }

    @Test
    void servesLightClientAfterOneExpensiveRead() {
        checkLightClientAfterCounts(1);
    }

    @Test
    void servesLightClientAfterTwoExpensiveReads() {
        checkLightClientAfterCounts(2);
    }

    /** Most of these connections get no turn, so their own history never shows what their statements cost. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesLightClientBesideConnectionsThatBeginExpensiveReads(boolean areEstablished) {
        CqlClient lightClient = connect(1).getFirst();
        createTables(lightClient);
        List<CqlClient> heavyClients = connect(1_500);
        if (areEstablished) {
            Stream.concat(Stream.of(lightClient), heavyClients.stream())
                    .forEach(client -> scenario.executeStatement(client, HeavyStatement.createLightText(0)));
        }
        coordinator.getProcess().setWorkCosts(new WorkCosts(50_000, 80));
        var _ = startLoad(new Load(1_500, 1, HeavyStatement.COUNT), heavyClients, 1);
        scenario.simulation.runFor(Duration.ofSeconds(6));
        StatementLoad light = StatementLoad.startOpenLoop(
                scenario.simulation,
                lightClient,
                Duration.ofMillis(20),
                () -> areEstablished
                        ? HeavyStatement.createLightText(++statementCount)
                        : "SELECT key FROM system.local");
        scenario.simulation.runFor(Duration.ofMillis(500));
        light.stopAndWait();

        assertThat(light.getErrorCounts()).isEmpty();
        assertThat(light.getMaxLatency()).isLessThan(DRIVER_TIMEOUT);
    }

    private void checkLightClientAfterCounts(int expensiveReadCount) {
        String readText = "SELECT v FROM music.small WHERE k = -1";
        CqlClient lightClient = connect(1).getFirst();
        createTables(lightClient);
        List<CqlClient> heavyClients = connect(600);
        IntStream.range(0, 50).forEach(_ -> scenario.executeStatement(lightClient, readText));
        IntStream.range(0, expensiveReadCount)
                .forEach(_ -> scenario.executeStatement(lightClient, HeavyStatement.COUNT.createText(1)));
        coordinator.getProcess().setWorkCosts(new WorkCosts(50_000, 80));
        var _ = startLoad(new Load(600, 2, HeavyStatement.COUNT), heavyClients, 2);
        // By then the backlog is no burst.
        scenario.simulation.runFor(Duration.ofSeconds(6));
        StatementLoad light =
                StatementLoad.startClosedLoop(scenario.simulation, List.of(lightClient), 1, () -> readText);
        light.stopAndWait();
        assertThat(light.getErrorCounts()).as("light client's errors").isEmpty();
        assertThat(light.getMaxLatency()).as("light client's latency").isLessThan(DRIVER_TIMEOUT);
    }

    private void createTables(CqlClient client) {
        HeavyStatement.listSetupStatements().forEach(text -> scenario.executeStatement(client, text));
    }

    private StatementLoad startLoad(Load load, List<CqlClient> clients, int inFlightCount) {
        return StatementLoad.startClosedLoop(
                scenario.simulation,
                clients,
                inFlightCount,
                () -> load.statement().createText(++statementCount));
    }

    private List<CqlClient> connect(int count) {
        List<CqlClient> clients = IntStream.range(0, count)
                .mapToObj(_ -> frontEnds.connect(coordinator, 0, ADMINISTRATOR))
                .toList();
        clients.forEach(client -> scenario.simulation.await(client.getLogin()));
        return clients;
    }
}
