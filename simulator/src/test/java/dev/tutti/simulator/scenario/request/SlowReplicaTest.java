package dev.tutti.simulator.scenario.request;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.StatementLoad;
import dev.tutti.storage.StorageSettings;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.WorkCosts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With a rack down, a slow survivor delays only the requests for its own ranges, even on the same connection. */
class SlowReplicaTest {
    private static final Duration REQUEST_PERIOD = Duration.ofMillis(1);

    /** The stock Java driver's limit for a connection. */
    private static final int STREAM_ID_COUNT = 1024;

    private static final String JAVA_DRIVER = "Java driver";

    enum Fault {
        PAUSES,
        SLOW_PROCESSOR,
        SLOW_DISK
    }

    private final Scenario scenario = new Scenario(1, createLayout());
    private int statementCount;

    @ParameterizedTest
    @CsvSource({"PAUSES, 10", "SLOW_PROCESSOR, 10", "SLOW_DISK, 10", "PAUSES, 2500"})
    void servesOtherRanges(Fault fault, int valueBytes) {
        SimulatedNode slowNode = scenario.getNode(1);
        CqlClient client = connectAndKillRack(JAVA_DRIVER);
        StatementLoad slowRanges = startLoad(client, valueBytes, key -> scenario.isReplica(slowNode, key));
        StatementLoad otherRanges = startLoad(client, valueBytes, key -> !scenario.isReplica(slowNode, key));
        scenario.simulation.runFor(Duration.ofMillis(200));
        assertThat(slowRanges.getErrorCounts()).isEmpty();

        SimulatedProcess process = slowNode.getProcess();
        switch (fault) {
            case PAUSES -> pauseRepeatedly(process);
            case SLOW_PROCESSOR -> process.setWorkCosts(new WorkCosts(2_000_000, 0));
            case SLOW_DISK ->
                process.setMaxDiskLatencyNanos(Duration.ofMillis(1_200).toNanos());
        }
        for (int step = 0; step < 40; step++) {
            scenario.simulation.runFor(Duration.ofMillis(100));
            assertThat(slowRanges.getInFlightCount() + otherRanges.getInFlightCount())
                    .isLessThan(STREAM_ID_COUNT);
        }
        assertThat(slowRanges.countSuccessesDuring(Duration.ofMillis(1_500))).isPositive();
        otherRanges.stopAndWait();

        assertThat(otherRanges.getErrorCounts()).isEmpty();
        assertThat(otherRanges.getMaxLatency()).isLessThan(Duration.ofMillis(200));
    }

    /** The Java driver stays within its stream ids, and the other one exceeds 1,024 requests in the pool. */
    @ParameterizedTest
    @CsvSource({JAVA_DRIVER + ", 1, 950, false", JAVA_DRIVER + ", 1, 750, true", "gocql, 3, 900, true"})
    void refusesNothingDuringBriefPause(String driverName, int loadCount, int pauseMillis, boolean usesOtherRanges) {
        SimulatedNode slowNode = scenario.getNode(1);
        CqlClient client = connectAndKillRack(driverName);
        var loads = new ArrayList<StatementLoad>();
        for (int index = 0; index < loadCount; index++) {
            loads.add(startLoad(client, 10, key -> scenario.isReplica(slowNode, key)));
        }
        if (usesOtherRanges) {
            loads.add(startLoad(client, 10, key -> !scenario.isReplica(slowNode, key)));
        }
        slowNode.getProcess().pause();
        scenario.simulation.runFor(Duration.ofMillis(pauseMillis));
        slowNode.getProcess().resume();
        loads.forEach(StatementLoad::stopAndWait);

        assertThat(loads).allSatisfy(load -> assertThat(load.getErrorCounts()).isEmpty());
    }

    private CqlClient connectAndKillRack(String driverName) {
        CqlClient client = new FrontEnds(scenario.cluster).connect(scenario.getNode(0), 0, ADMINISTRATOR, driverName);
        scenario.executeStatement(client, "CREATE TABLE music.items (k int PRIMARY KEY, v int, padding text)");
        List.of(2, 5).forEach(index -> scenario.getNode(index).getMachine().killProcess());
        scenario.simulation.runFor(Duration.ofSeconds(5));
        return client;
    }

    /** A hundred writes of 2,500 bytes fill the coordinator's window for large writes, and not the replicas' storage. */
    private static ClusterLayout createLayout() {
        ClusterLayout layout = Layouts.createFixedLayout(6, 3, (int) Scenario.GRACE.toSeconds());
        NodeSettings settings = layout.settings();
        RequestSettings request = settings.request();
        return new ClusterLayout(
                layout.nodeCount(),
                layout.rackCount(),
                layout.maxShardCount(),
                layout.replicationFactor(),
                layout.graceSeconds(),
                layout.maxDiskLatency(),
                new NodeSettings(
                        settings.cluster(),
                        rangeCount -> StorageSettings.createDefault(rangeCount, 64 << 20),
                        settings.convergence(),
                        new RequestSettings(
                                request.timeout(),
                                request.minHedgeDelay(),
                                request.maxInFlightCount(),
                                4 << 20,
                                request.maxHintBytes())));
    }

    private void pauseRepeatedly(SimulatedProcess process) {
        process.pause();
        scenario.simulation.schedule(Duration.ofMillis(1_300).toNanos(), process::resume);
        scenario.simulation.schedule(Duration.ofMillis(1_450).toNanos(), () -> pauseRepeatedly(process));
    }

    private StatementLoad startLoad(CqlClient client, int valueBytes, IntPredicate keyFilter) {
        int[] keys = IntStream.range(0, 200).filter(keyFilter).toArray();
        String padding = "x".repeat(valueBytes);
        return StatementLoad.startOpenLoop(scenario.simulation, client, REQUEST_PERIOD, () -> {
            int key = keys[++statementCount / 2 % keys.length];
            return statementCount % 7 < 2
                    ? "INSERT INTO music.items (k, v, padding) VALUES (" + key + ", 1, '" + padding + "')"
                    : "SELECT v FROM music.items WHERE k = " + key;
        });
    }
}
