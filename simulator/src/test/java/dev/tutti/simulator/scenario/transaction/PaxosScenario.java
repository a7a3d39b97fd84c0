package dev.tutti.simulator.scenario.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.Tokens;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Three replicas of one row, with control over each vote and commit. The request timeout is long, so that nothing
 * times out or settles a ballot between the steps of a test. Repair is paused until {@link #resumeRepair}.
 */
final class PaxosScenario {
    static final String TABLE = "music.claims";
    static final String ROW = " WHERE k = 1 AND c = 1";
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** The first three are in the order of the steps of a vote. */
    enum Kind {
        PREPARE,
        ACCEPT,
        MARK,
        COMMIT,
        READ,
        FORWARD,
        RESPONSE,
        OTHER
    }

    final Scenario scenario;
    final Simulation simulation;

    /** In the order in which coordinators try them. */
    final SimulatedNode first;

    final SimulatedNode second;
    final SimulatedNode third;

    private final FrontEnds frontEnds;
    private final List<Message> heldMessages = new ArrayList<>();
    private Predicate<Message> holdFilter = _ -> false;
    private Predicate<Message> dropFilter = _ -> false;
    private boolean isRepairPaused = true;

    /** @param allowsForwarding if false, each node proposes the statements that it receives */
    PaxosScenario(boolean allowsForwarding, int graceSeconds) {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, graceSeconds);
        NodeSettings settings = base.settings();
        RequestSettings limits = settings.request();
        var request = new RequestSettings(
                TIMEOUT, limits.minHedgeDelay(), limits.maxInFlightCount(), limits.maxInFlightBytes(), 0);
        scenario = new Scenario(
                1,
                new ClusterLayout(
                        3,
                        3,
                        1,
                        3,
                        graceSeconds,
                        base.maxDiskLatency(),
                        new NodeSettings(
                                settings.cluster(), settings.storageByRangeCount(), settings.convergence(), request)));
        simulation = scenario.simulation;
        frontEnds = new FrontEnds(scenario.cluster);
        List<SimulatedNode> nodes = scenario.cluster.getNodes().stream()
                .sorted(Comparator.comparingInt(SimulatedNode::getNodeId))
                .toList();
        int firstIndex = Math.floorMod(Tokens.computeToken(Values.ofInt(1)), 3);
        first = nodes.get(firstIndex);
        second = nodes.get((firstIndex + 1) % 3);
        third = nodes.get((firstIndex + 2) % 3);
        scenario.executeStatement(
                connect(first),
                "CREATE TABLE " + TABLE
                        + " (k int, c int, a int, b int, l list<int>, PRIMARY KEY (k, c)) WITH gc_grace_seconds = "
                        + graceSeconds);
        simulation.getNetwork().setDropFilter(message -> {
            String method = message.getRpcMethod();
            return dropFilter.test(message)
                    || (!allowsForwarding && method.equals("forward.open"))
                    || (isRepairPaused && method.startsWith("round"))
                    || (classify(message) != Kind.OTHER && holdFilter.test(message) && heldMessages.add(message));
        });
        // Each node learns whether the others take forwarded statements.
        nodes.forEach(node -> assertThat(read(node)).isEmpty());
    }

    static Kind classify(Message message) {
        return switch (message.type()) {
            case VOTE_REQUEST -> {
                var input = new ByteReader(message.payload());
                input.skip(Long.BYTES + 1);
                var _ = Fence.readFrom(input);
                yield Kind.values()[input.readUnsignedByte()];
            }
            case WRITE_REQUEST -> Kind.COMMIT;
            case READ_REQUEST -> Kind.READ;
            case FORWARD_REQUEST -> Kind.FORWARD;
            case WRITE_RESPONSE -> Kind.RESPONSE;
            default -> Kind.OTHER;
        };
    }

    static Predicate<Message> isOfKind(Kind... kinds) {
        return message -> List.of(kinds).contains(classify(message));
    }

    static Predicate<Message> isFrom(SimulatedNode node) {
        return message -> message.sender().address().equals(node.getAddress());
    }

    static Predicate<Message> isTo(SimulatedNode node) {
        return message -> message.target().address().equals(node.getAddress());
    }

    static Predicate<Message> involves(SimulatedNode node) {
        return isFrom(node).or(isTo(node));
    }

    /** Replaces the filter of the votes, commits, reads and forwarded statements that are held back. */
    void hold(Predicate<Message> filter) {
        holdFilter = filter;
    }

    /** Replaces the filter of the messages, of any kind, that are lost. */
    void drop(Predicate<Message> filter) {
        dropFilter = filter;
    }

    void holdNothing() {
        holdFilter = _ -> false;
    }

    /** Delivers held messages, which can be delivered again. */
    void deliver(Predicate<Message> filter) {
        heldMessages.stream().filter(filter).toList().forEach(simulation.getNetwork()::deliver);
    }

    /** Runs until all messages that are not held have had their effects. */
    void runUntilIdle() {
        simulation.runFor(Duration.ofMillis(40));
    }

    void resumeRepair() {
        isRepairPaused = false;
    }

    CqlClient connect(SimulatedNode node) {
        return frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR);
    }

    CompletableFuture<CqlResponse> start(SimulatedNode node, String text) {
        CompletableFuture<CqlResponse> response = connect(node).execute(ConsistencyLevel.QUORUM, text);
        runUntilIdle();
        return response;
    }

    /** Sets column to value, if both a and b are null. */
    CompletableFuture<CqlResponse> startClaim(SimulatedNode node, String column, int value) {
        return start(node, "UPDATE " + TABLE + " SET " + column + " = " + value + ROW + " IF a = null AND b = null");
    }

    CompletableFuture<CqlResponse> startRead(SimulatedNode node) {
        return connect(node).executeSerial("SELECT a, b, l FROM " + TABLE + ROW);
    }

    /** Returns the values that are not null, at SERIAL. */
    List<Integer> read(SimulatedNode node) {
        return getValues(startRead(node));
    }

    List<Integer> getValues(CompletableFuture<CqlResponse> response) {
        assertThat(simulation.await(response).message()).isEmpty();
        return response.resultNow().values();
    }

    /** Returns false for an error too. */
    boolean isApplied(CompletableFuture<CqlResponse> response) {
        return simulation.await(response).values().equals(List.of(1));
    }
}
