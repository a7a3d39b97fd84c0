package dev.tutti.simulator.scenario.request;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.WorkCosts;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** On nodes whose work takes time, no kind of expensive statement starves a light client or lowers the useful rate. */
class OverloadTest {
    private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(2);
    private static final int ROW_COUNT = 1_000;

    /**
     * @param byteNanos see {@link WorkCosts}; a byte of a description takes longer to produce than one of a row
     * @param statements takes a number that differs between calls
     */
    record Load(int connectionCount, int inFlightCount, long byteNanos, IntFunction<String> statements) {}

    private final Scenario scenario = new Scenario(1, 4, 3);
    private final FrontEnds frontEnds = new FrontEnds(scenario.cluster);

    /** The rows that are counted reach it in messages, which take time. */
    private final SimulatedNode coordinator =
            scenario.cluster.listNodes(node -> !scenario.isReplica(node, 0)).getFirst();

    private int statementCount;

    static Stream<Named<Load>> listLoads() {
        return Stream.of(
                Named.of("pipelined DESCRIBE", new Load(1, 1_000, 1_000, _ -> "DESCRIBE SCHEMA")),
                Named.of(
                        "schema refreshes",
                        new Load(300, 4, 1_000, _ -> "SELECT table_name, kind FROM system_schema.columns")),
                Named.of(
                        "counts on many connections",
                        new Load(300, 2, 80, index -> "SELECT count(*) FROM music.wide WHERE k = 0 AND c > " + -index)),
                Named.of(
                        "writes of many partitions",
                        new Load(
                                2,
                                100,
                                80,
                                index -> "UPDATE music.small SET v = 1 WHERE k IN " + listKeys(index, 300))));
    }

    private static String listKeys(int firstKey, int count) {
        return IntStream.range(firstKey, firstKey + count)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",", "(", ")"));
    }

    @ParameterizedTest
    @MethodSource("listLoads")
    void servesLightClientAndKeepsUsefulRate(Load load) {
        CqlClient lightClient = connect(1).getFirst();
        createTables(lightClient);
        String columns = IntStream.range(0, 200)
                .mapToObj(index -> ", column" + index + " int")
                .collect(Collectors.joining());
        scenario.executeStatement(lightClient, "CREATE TABLE music.many_columns (k int PRIMARY KEY" + columns + ")");
        List<CqlClient> heavyClients = connect(load.connectionCount());
        scenario.cluster
                .getNodes()
                .forEach(node -> node.getProcess().setWorkCosts(new WorkCosts(50_000, load.byteNanos())));
        StatementLoad light = StatementLoad.startOpenLoop(
                scenario.simulation,
                lightClient,
                Duration.ofMillis(20),
                () -> ++statementCount % 2 == 0
                        ? "SELECT v FROM music.small WHERE k = -1"
                        : "INSERT INTO music.small (k, v) VALUES (-1, 1)");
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
    @ExpectedFailure("light client's")
    void servesLightClientAfterTwoExpensiveReads() {
        checkLightClientAfterCounts(2);
    }

    private void checkLightClientAfterCounts(int expensiveReadCount) {
        String countText = "SELECT count(*) FROM music.wide WHERE k = 0 AND c > ";
        String readText = "SELECT v FROM music.small WHERE k = -1";
        CqlClient lightClient = connect(1).getFirst();
        createTables(lightClient);
        List<CqlClient> heavyClients = connect(600);
        IntStream.range(0, 50).forEach(_ -> scenario.executeStatement(lightClient, readText));
        IntStream.range(0, expensiveReadCount).forEach(_ -> scenario.executeStatement(lightClient, countText + 0));
        coordinator.getProcess().setWorkCosts(new WorkCosts(50_000, 80));
        var _ = startLoad(new Load(600, 2, 80, index -> countText + -index), heavyClients, 2);
        // By then the backlog is no burst.
        scenario.simulation.runFor(Duration.ofSeconds(6));
        StatementLoad light =
                StatementLoad.startClosedLoop(scenario.simulation, List.of(lightClient), 1, () -> readText);
        light.stopAndWait();
        assertThat(light.getErrorCounts()).as("light client's errors").isEmpty();
        assertThat(light.getMaxLatency()).as("light client's latency").isLessThan(DRIVER_TIMEOUT);
    }

    private void createTables(CqlClient client) {
        scenario.executeStatement(client, "CREATE TABLE music.small (k int PRIMARY KEY, v int)");
        scenario.executeStatement(client, "CREATE TABLE music.wide (k int, c int, v text, PRIMARY KEY (k, c))");
        scenario.executeStatement(
                client,
                "UPDATE music.wide SET v = '" + "x".repeat(100) + "' WHERE k = 0 AND c IN " + listKeys(1, ROW_COUNT));
    }

    private StatementLoad startLoad(Load load, List<CqlClient> clients, int inFlightCount) {
        return StatementLoad.startClosedLoop(
                scenario.simulation,
                clients,
                inFlightCount,
                () -> load.statements().apply(++statementCount));
    }

    private List<CqlClient> connect(int count) {
        List<CqlClient> clients = IntStream.range(0, count)
                .mapToObj(_ -> frontEnds.connect(coordinator, 0, ADMINISTRATOR))
                .toList();
        clients.forEach(client -> scenario.simulation.await(client.getLogin()));
        return clients;
    }
}
