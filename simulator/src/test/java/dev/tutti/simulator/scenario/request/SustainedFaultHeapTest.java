package dev.tutti.simulator.scenario.request;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.testkit.simulation.ReachableHeap;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Under every kind of statement, the nodes retain as much after a fault has lasted for some time as after four times that. */
class SustainedFaultHeapTest {
    private static final Duration FIRST_DURATION = Duration.ofSeconds(10);
    private static final Duration STATEMENT_PERIOD = Duration.ofMillis(40);
    private static final int KEY_COUNT = 8;
    private static final int MAX_HINT_BYTES = 16 << 10;
    private static final int MEMORY_BUDGET_BYTES = 1 << 20;
    private static final String VALUE = "'" + "x".repeat(300) + "'";

    /** Memtables, caches and the backlogs of the logs vary by less. It is about 500 bytes for each statement. */
    private static final long MAX_GROWTH_BYTES = 384 << 10;

    /** They overwrite a few rows, so the data does not grow. */
    private static final List<String> STATEMENTS = List.of(
            "UPDATE music.songs SET v = " + VALUE + " WHERE k = KEY",
            "SELECT v FROM music.songs WHERE k = KEY",
            "SELECT k FROM music.songs",
            "BEGIN BATCH UPDATE music.songs SET v = " + VALUE
                    + " WHERE k = KEY; DELETE FROM music.songs WHERE k = -1 APPLY BATCH",
            "UPDATE music.locks SET v = " + VALUE + " WHERE k = KEY IF v != 'y'",
            "UPDATE music.plays SET n = n + 1 WHERE k = KEY",
            "SELECT n FROM music.plays WHERE k = KEY");

    /** The first reaches its limit of 2 MiB only after minutes of this load. The others follow the number of files. */
    private static final Set<String> BOUNDED_FIELDS =
            Set.of("RecentWrites.durableWrites", "LiveFile.file", "FileCatalog$FileUse.file");

    private int statementCount;

    static Stream<Named<Consumer<Scenario>>> listFaults() {
        return Stream.of(
                Named.of(
                        "power loss",
                        scenario -> scenario.getNode(2).getMachine().losePower()),
                Named.of("pause", scenario -> scenario.getNode(2).getProcess().pause()),
                Named.of("hung disk of a replica", scenario -> stallDisk(scenario.getNode(2))),
                Named.of("hung disk of the coordinator", scenario -> stallDisk(scenario.getNode(0))),
                Named.of("hung disks of a quorum", scenario -> {
                    stallDisk(scenario.getNode(1));
                    stallDisk(scenario.getNode(2));
                }),
                Named.of(
                        "full disk",
                        scenario -> scenario.getNode(2).getMachine().getDisk().setCapacityBytes(0)),
                Named.of("isolated coordinator", scenario -> scenario.isolateNode(scenario.getNode(0))),
                Named.of(
                        "lost replies",
                        scenario -> scenario.simulation
                                .getNetwork()
                                .block(
                                        scenario.getNode(1).getAddress(),
                                        scenario.getNode(0).getAddress())));
    }

    private static void stallDisk(SimulatedNode node) {
        node.getProcess().stallDisk(Duration.ofHours(1).toNanos());
    }

    @ParameterizedTest
    @MethodSource("listFaults")
    void retainsNoMoreAfterFourTimesAsLong(Consumer<Scenario> fault) {
        var scenario = new Scenario(
                1,
                createLayout(),
                cluster -> cluster.getNodes().forEach(node -> node.setMemoryBudgetBytes(MEMORY_BUDGET_BYTES)));
        scenario.resumeHints();
        var frontEnds = new FrontEnds(scenario.cluster);
        CqlClient client = frontEnds.connect(scenario.getNode(0), 0, ADMINISTRATOR);
        scenario.executeStatement(client, "CREATE TABLE music.songs (k int PRIMARY KEY, v text)");
        scenario.executeStatement(client, "CREATE TABLE music.locks (k int PRIMARY KEY, v text)");
        scenario.executeStatement(client, "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
        StatementLoad load =
                StatementLoad.startOpenLoop(scenario.simulation, client, STATEMENT_PERIOD, this::createStatement);
        assertThat(load.countSuccessesDuring(Duration.ofSeconds(1))).isPositive();
        assertThat(load.getErrorCounts()).isEmpty();

        fault.accept(scenario);
        scenario.simulation.runFor(FIRST_DURATION);
        var first = ReachableHeap.measure(BOUNDED_FIELDS, scenario.cluster, frontEnds);
        scenario.simulation.runFor(FIRST_DURATION.multipliedBy(3));
        var second = ReachableHeap.measure(BOUNDED_FIELDS, scenario.cluster, frontEnds);

        assertThat(second.getByteCount() - first.getByteCount())
                .as(second.describeGrowth(first))
                .isLessThan(MAX_GROWTH_BYTES);
    }

    /** Structures with a limit reach it within FIRST_DURATION. */
    private static ClusterLayout createLayout() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, 3_600, ClusterSettings.DEFAULT.probeInterval());
        RequestSettings request = RequestSettings.DEFAULT;
        return base.withRequestSettings(new RequestSettings(
                request.timeout(),
                request.minHedgeDelay(),
                request.maxInFlightCount(),
                request.maxInFlightBytes(),
                MAX_HINT_BYTES));
    }

    private String createStatement() {
        statementCount++;
        return STATEMENTS.get(statementCount % STATEMENTS.size()).replace("= KEY", "= " + statementCount % KEY_COUNT);
    }
}
