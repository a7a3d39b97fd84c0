package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.counter.CounterStatistics;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeEach;

/** Three replicas of a counter table, and the steps that the tests of counters share. */
abstract class CounterScenario {
    static final String ROW = " WHERE k = 1 AND c = 1";

    final Scenario scenario = new Scenario(1, 3, 3);
    final FrontEnds frontEnds = new FrontEnds(scenario.cluster);
    final SimulatedNode first = scenario.getNode(0);
    final SimulatedNode second = scenario.getNode(1);

    /** The common writer of the partition, to which the others forward its deletes. */
    final SimulatedNode third = scenario.getNode(2);

    /** The nodes that get no reads, writes and deletes from others. Repair is paused while there is one. */
    List<SimulatedNode> bypassedNodes = List.of();

    /** Whether each coordinator executes its deletes itself, since no other writer answers it. */
    boolean isForwardingBlocked;

    boolean isRepairPaused;
    int sentWriteCount;
    int answeredReadCount;

    @BeforeEach
    void createTable() {
        execute(
                first,
                ALL,
                "CREATE TABLE music.plays (k int, c int, n counter, m counter, total counter STATIC,"
                        + " PRIMARY KEY (k, c))");
        scenario.converge();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            sentWriteCount += message.type() == MessageType.WRITE_REQUEST ? 1 : 0;
            answeredReadCount += message.type() == MessageType.READ_RESPONSE ? 1 : 0;
            boolean isBypassed = bypassedNodes.stream()
                    .anyMatch(node -> node.getAddress().equals(message.target().address()));
            if (message.getRpcMethod().equals("forward.open")) {
                return isBypassed || isForwardingBlocked;
            }
            return switch (message.type()) {
                case WRITE_REQUEST, READ_REQUEST -> isBypassed;
                default ->
                    (isRepairPaused || !bypassedNodes.isEmpty())
                            && message.getRpcMethod().matches("(round|hints).*");
            };
        });
    }

    Duration getWriteWindow() {
        return Duration.ofNanos(
                1_000 * CounterPolicy.of(first.getMetadata().getIdentity()).writeWindowMicros());
    }

    void passWriteWindow() {
        scenario.simulation.runFor(getWriteWindow());
        scenario.converge();
    }

    long sumStatistics(ToLongFunction<CounterStatistics> value) {
        return scenario.cluster.getNodes().stream()
                .flatMap(node -> scenario.simulation.await(node.call(DataNode::getStatus)).stream())
                .mapToLong(status -> value.applyAsLong(status.counters()))
                .sum();
    }

    List<Integer> readConverged() {
        bypassedNodes = List.of();
        isRepairPaused = false;
        scenario.converge();
        return execute(first, QUORUM, "SELECT n FROM music.plays" + ROW);
    }

    static String formatIncrement(int delta) {
        return "UPDATE music.plays SET n = n + " + delta + ROW;
    }

    void increment(SimulatedNode node, ConsistencyLevel consistency, int delta) {
        execute(node, consistency, formatIncrement(delta));
    }

    List<Integer> execute(SimulatedNode node, ConsistencyLevel consistency, String text) {
        CqlResponse response = scenario.simulation.await(send(node, consistency, text));
        assertThat(response.message()).as(text).isEmpty();
        return response.values();
    }

    CompletableFuture<CqlResponse> send(SimulatedNode node, ConsistencyLevel consistency, String text) {
        return frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(consistency, text);
    }

    /** Sends a statement with a default timestamp, as drivers do. */
    CompletableFuture<CqlResponse> send(SimulatedNode node, ConsistencyLevel consistency, String text, long timestamp) {
        return frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(consistency, text, timestamp);
    }
}
