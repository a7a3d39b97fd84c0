package dev.tutti.simulator.scenario.membership;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.MovePhase;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A node joins three others, and takes half of the ranges of departing. */
class LearnerTest {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(12);
    private static final int KEY_COUNT = 16;
    private static final Predicate<Message> HINTS = hasMethod("hints.");

    enum Fault {
        KILL,
        POWER_LOSS,
        PAUSE
    }

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedCluster cluster = scenario.cluster;
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode departing = scenario.getNode(0);
    private final SimulatedNode retained = scenario.getNode(1);
    private final SimulatedNode survivor = scenario.getNode(2);
    private final SimulatedNode joiner = cluster.addNode(departing.getRack());

    /** Gossip has no time to report either fault. */
    @ParameterizedTest
    @CsvSource({"LEARNING, KILL", "LEARNING, PAUSE", "PROMOTED, KILL", "PROMOTED, POWER_LOSS", "PROMOTED, PAUSE"})
    void servesWritesWhenJoinerAndReplicaStop(MovePhase phase, Fault fault) {
        PartitionKey key = startJoin(phase);

        injectFault(fault, joiner, retained);

        assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        requireQuorumRequests(departing);
    }

    @ParameterizedTest
    @EnumSource
    void servesReadWhenPromotedJoinerAndReplicaStop(Fault fault) {
        PartitionKey key = startJoin(MovePhase.PROMOTED);
        scenario.writeToAll(key, scenario.createValue(0, 1));

        injectFault(fault, joiner, retained);

        assertThat(readValues(survivor, key)).containsExactly(1);
    }

    @ParameterizedTest
    @EnumSource
    void servesTransactionsAndCountersWhenJoinerAndReplicaDie(MovePhase phase) {
        CqlClient client = scenario.connectClient(2);
        scenario.executeStatement(client, "CREATE TABLE music.locks (id int PRIMARY KEY, owner int)");
        scenario.executeStatement(client, "CREATE TABLE music.plays (id int PRIMARY KEY, total counter)");
        var _ = startJoin(phase);

        injectFault(Fault.KILL, joiner, retained);

        for (int id = 0; id < KEY_COUNT; id++) {
            scenario.executeStatement(
                    client, "INSERT INTO music.locks (id, owner) VALUES (" + id + ", 7) IF NOT EXISTS");
            scenario.executeStatement(client, "UPDATE music.plays SET total = total + 1 WHERE id = " + id);
            assertThat(scenario.executeStatement(client, "SELECT owner FROM music.locks WHERE id = " + id))
                    .containsExactly(7);
        }
    }

    @Test
    void servesLoggedBatchWhenPromotedJoinerAndReplicaDie() {
        CqlClient client = scenario.connectClient(2);
        scenario.executeStatement(client, "CREATE TABLE music.locks (id int PRIMARY KEY, owner int)");
        var _ = startJoin(MovePhase.PROMOTED);
        injectFault(Fault.KILL, joiner, retained);
        // The coordinator notices the closed connections, but gossip reports nothing yet.
        scenario.simulation.runFor(Duration.ofMillis(100));
        assertThat(cluster.getLatestMetadata().countRanges(ReplicaSet::isPromoted))
                .isPositive();

        scenario.executeStatement(
                client,
                IntStream.range(0, KEY_COUNT)
                        .mapToObj(id -> "INSERT INTO music.locks (id, owner) VALUES (" + id + ", 7);")
                        .collect(Collectors.joining(" ", "BEGIN BATCH ", " APPLY BATCH")));

        assertThat(scenario.executeStatement(client, "SELECT owner FROM music.locks"))
                .hasSize(KEY_COUNT);
    }

    @Test
    void servesWhenNewReplicasOfRaisedFactorAndReplicaDie() {
        raiseFactorToFive(hasMethod("pull.open"));
        PartitionKey key = scenario.createKey(0);
        List<SimulatedNode> current = cluster.listNodes(node -> getReplicas(key).isCurrent(node.getNodeId()));

        cluster.listNodes(node -> !current.subList(0, 2).contains(node))
                .forEach(node -> node.getMachine().killProcess());

        assertThat(scenario.write(current.getFirst(), QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        assertThat(readValues(current.get(1), key)).containsExactly(1);
    }

    @ParameterizedTest
    @EnumSource
    void cancellationEndsMoveOfDeadJoiner(MovePhase phase) {
        var _ = startJoin(phase);
        int joinerId = joiner.getNodeId();
        injectFault(Fault.POWER_LOSS, joiner, retained);

        applyChange(new RingChange.CancelMove(joinerId));

        assertThat(cluster.getLatestMetadata().getNode(joinerId)).isNull();
        assertThat(cluster.getLatestMetadata().countRanges(ReplicaSet::isMoving))
                .isZero();
        requireQuorumRequests(survivor);
    }

    @Test
    void fillsKeyspaceThatIsCreatedDuringJoin() {
        var _ = startJoin(MovePhase.PROMOTED);
        CqlClient client = scenario.connectClient(2);
        scenario.executeStatement(
                client,
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
        scenario.executeStatement(client, "CREATE TABLE other.plays (id int PRIMARY KEY, total int)");
        joiner.getMachine().losePower();
        for (int id = 0; id < KEY_COUNT; id++) {
            scenario.executeStatement(client, "INSERT INTO other.plays (id, total) VALUES (" + id + ", 7)");
        }

        network.setDropFilter(_ -> false);
        joiner.start();
        scenario.converge();

        for (int id = 0; id < KEY_COUNT; id++) {
            assertThat(scenario.executeStatement(client, "SELECT total FROM other.plays WHERE id = " + id))
                    .containsExactly(7);
        }
    }

    @Test
    void demotesDeadJoinerWithoutRequestsAndEndsJoinAfterItsReturn() {
        PartitionKey key = startJoin(MovePhase.PROMOTED);
        joiner.getMachine().losePower();

        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(getReplicas(key).isLearner(joiner.getNodeId())).isTrue();
        scenario.writeToAll(key, scenario.createValue(0, 1));

        network.setDropFilter(_ -> false);
        joiner.start();
        scenario.converge();
        assertThat(scenario.getCopy(joiner, key)).containsExactly(1);
    }

    /** After a cutover, the joiner and the dead replica would leave the range without a quorum. */
    @Test
    void demotesJoinerAfterEachPromotionWhileItTakesNoWritesBesideDeadReplica() {
        PartitionKey key = startJoin(MovePhase.PROMOTED);
        retained.getMachine().losePower();

        for (int demotionIndex = 0; demotionIndex < 3; demotionIndex++) {
            network.setDropFilter(dropReports().or(dropRequestsTo(joiner)));
            assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(0, 1)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(getReplicas(key).hasLearners()).isTrue();

            network.setDropFilter(dropRequestsTo(joiner));
            scenario.simulation.runUntil(() -> getReplicas(key).isPromoted());
        }

        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(getReplicas(key).isCurrent(joiner.getNodeId())).isTrue();
    }

    @Test
    void confirmsReadsDuringFill() {
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> scenario.writeToAll(scenario.createKey(index), scenario.createValue(0, 1)));
        PartitionKey key = startJoin(MovePhase.LEARNING);
        scenario.simulation.runFor(SETTLING_TIME);

        assertThat(readValues(survivor, key)).containsExactly(1);

        assertThat(survivor.getDataNode().getRequestStatistics(0).confirmationCounts())
                .containsEntry(ConfirmationOutcome.CONFIRMED, 1L);
    }

    @Test
    void countsNoAcknowledgementOfLearner() {
        PartitionKey key = startJoin(MovePhase.LEARNING);
        scenario.simulation.runFor(SETTLING_TIME);
        network.setDropFilter(dropReports().or(dropRequestsTo(departing)).or(dropRequestsTo(retained)));

        assertThat(scenario.write(survivor, QUORUM, key, scenario.createValue(0, 1)))
                .isNotEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void acknowledgesNoWriteWithoutTargetQuorumWhileDemotionFails() {
        PartitionKey key = startJoin(MovePhase.PROMOTED);
        network.setDropFilter(hasMethod("paxos.").or(dropRequestsTo(joiner)).or(dropRequestsTo(survivor)));

        assertThat(scenario.write(retained, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.UNKNOWN);
    }

    /** The joiner's pulls as a learner precede the write, and the target replicas but one miss it. */
    @Test
    void pullsAgainAfterPromotion() {
        PartitionKey key = startJoin(MovePhase.LEARNING);
        scenario.simulation.runFor(SETTLING_TIME);
        Predicate<Message> repair = HINTS.or(hasMethod("pull.open")).or(hasMethod("round"));
        network.setDropFilter(
                dropReports().or(repair).or(dropRequestsTo(joiner)).or(dropRequestsTo(survivor)));
        assertThat(scenario.write(retained, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);

        network.setDropFilter(repair);
        scenario.simulation.runUntil(() -> !getReplicas(key).hasLearners());
        scenario.simulation.runFor(SETTLING_TIME);

        assertThat(getReplicas(key).isPromoted()).isTrue();
        network.setDropFilter(_ -> false);
        scenario.simulation.runUntil(() -> !getReplicas(key).isMoving());
        network.setDropFilter(repair);
        scenario.simulation.runFor(Duration.ofSeconds(1));
        assertThat(scenario.getCopy(joiner, key)).containsExactly(1);
    }

    @Test
    void recoversOldDiskBesideDeadJoinerAndIsReadyOnlyWithIt() {
        PartitionKey key = startJoin(MovePhase.LEARNING);
        joiner.getMachine().losePower();
        SimulatedDisk.Image image = retained.getMachine().getDisk().createImage();
        network.setDropFilter(HINTS.or(hasMethod("pull.open")).or(dropRequestsTo(survivor)));
        assertThat(scenario.write(retained, QUORUM, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);

        retained.getMachine().losePower();
        retained.getMachine().getDisk().restore(image);
        network.setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                && message.target().address().equals(departing.getAddress()));
        retained.start();
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(getReadiness(retained, key)).isEqualTo(ReadReadiness.NOT_READY);

        network.setDropFilter(_ -> false);
        scenario.simulation.runFor(SETTLING_TIME);
        assertThat(getReadiness(retained, key)).isEqualTo(ReadReadiness.PROVISIONAL);
        assertThat(scenario.getCopy(retained, key)).containsExactly(1);
        joiner.start();
        scenario.converge();
    }

    @Test
    void excludesDeadReplicaBesideDeadJoiner() {
        cluster.addNode(retained.getRack()).start();
        cluster.addNode(survivor.getRack()).start();
        scenario.simulation.runUntil(
                () -> cluster.getLatestMetadata().getNodes().size() == 5
                        && cluster.getLatestMetadata().getNodes().stream()
                                .allMatch(node -> node.state() == NodeState.NORMAL));
        PartitionKey key = startJoin(MovePhase.LEARNING);
        SimulatedNode dead = cluster.listNodes(node -> getReplicas(key).isCurrent(node.getNodeId())
                        && getReplicas(key).isTarget(node.getNodeId()))
                .getFirst();

        injectFault(Fault.POWER_LOSS, joiner, dead);
        scenario.simulation.runFor(SETTLING_TIME);

        assertThat(getReplicas(key).excluded()).containsExactly(dead.getNodeId());
    }

    /** A demoted learner is whole, but lacks the write. The damaged replica reaches no other peer. */
    @Test
    void doesNotRebuildFromDemotedLearner() {
        PartitionKey key = startJoin(MovePhase.PROMOTED);
        network.setDropFilter(dropReports());
        scenario.simulation.runFor(SETTLING_TIME);
        applyChange(new RingChange.DemoteNodes(List.of(joiner.getNodeId())));
        scenario.simulation.runFor(SETTLING_TIME);
        network.setDropFilter(dropReports()
                .or(HINTS)
                .or(hasMethod("pull.open")
                        .or(hasMethod("round"))
                        .and(message -> !isBetween(message, joiner, retained) && !isBetween(message, retained, joiner)))
                .or(dropRequestsTo(joiner)));
        scenario.writeToAll(key, scenario.createValue(0, 1));

        scenario.damageAllRows(retained);
        scenario.simulation.runFor(SETTLING_TIME);

        assertThat(getStatus(retained).moves())
                .singleElement()
                .satisfies(move -> assertThat(move.completedRangeCount()).isZero());
    }

    @Test
    void reportsNoStallWhileLearnerAwaitsPromotion() {
        raiseFactorToFive(hasMethod("pull.open").and(message -> !isSender(message, joiner)));

        scenario.simulation.runFor(SETTLING_TIME.multipliedBy(2));

        assertThat(cluster.getLatestMetadata().countRanges(replicas -> replicas.isLearner(joiner.getNodeId())))
                .isPositive();
        assertThat(getStatus(joiner).moves())
                .singleElement()
                .satisfies(move -> assertThat(move.idleSeconds()).isZero());
    }

    private void raiseFactorToFive(Predicate<Message> dropFilter) {
        List.of(joiner, cluster.addNode(retained.getRack())).forEach(SimulatedNode::start);
        scenario.converge();
        network.setDropFilter(dropFilter);
        cluster.apply(new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(5)));
    }

    /** Keeps the join in phase, and returns a key that it moves. */
    private PartitionKey startJoin(MovePhase phase) {
        joiner.start();
        scenario.simulation.runUntil(
                () -> cluster.getLatestMetadata().countRanges(replicas -> replicas.movePhase() == phase) > 0);
        network.setDropFilter(dropReports());
        scenario.simulation.runFor(Duration.ofSeconds(1));
        PartitionKey key = IntStream.range(0, KEY_COUNT)
                .mapToObj(scenario::createKey)
                .filter(candidate -> getReplicas(candidate).isIncoming(joiner.getNodeId()))
                .findFirst()
                .orElseThrow();
        assertThat(getReplicas(key).movePhase()).isEqualTo(phase);
        return key;
    }

    private void applyChange(RingChange change) {
        scenario.simulation.await(survivor.call(node -> node.getCluster().propose(change)));
    }

    private Predicate<Message> dropReports() {
        return hasMethod("cluster.reportFilled").or(hasMethod("paxos.")).and(message -> isSender(message, joiner));
    }

    private static void injectFault(Fault fault, SimulatedNode... nodes) {
        for (SimulatedNode node : nodes) {
            switch (fault) {
                case KILL -> node.getMachine().killProcess();
                case POWER_LOSS -> node.getMachine().losePower();
                case PAUSE -> node.getProcess().pause();
            }
        }
    }

    private void requireQuorumRequests(SimulatedNode coordinator) {
        for (int index = 0; index < KEY_COUNT; index++) {
            PartitionKey key = scenario.createKey(index);
            assertThat(scenario.write(coordinator, QUORUM, key, scenario.createValue(0, 2)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
            assertThat(readValues(coordinator, key)).containsExactly(2);
        }
    }

    private List<Integer> readValues(SimulatedNode coordinator, PartitionKey key) {
        return scenario.request(coordinator, client -> client.read(key, QUORUM)).stream()
                .map(Atom::value)
                .toList();
    }

    private ReplicaSet getReplicas(PartitionKey key) {
        return cluster.getKeyspace().replicaSets().get(getRange(key));
    }

    private int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), cluster.getLatestMetadata().getRangeCount());
    }

    private ReadReadiness getReadiness(SimulatedNode node, PartitionKey key) {
        return node.getDataNode()
                .getShard(0)
                .eligibility()
                .getReadReadiness(cluster.getKeyspace().id(), getRange(key));
    }

    private static ConvergenceStatus getStatus(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence().getStatus();
    }

    private static Predicate<Message> hasMethod(String prefix) {
        return message -> message.getRpcMethod().startsWith(prefix);
    }

    private static Predicate<Message> dropRequestsTo(SimulatedNode node) {
        return message -> (message.type() == MessageType.WRITE_REQUEST || message.type() == MessageType.READ_REQUEST)
                && message.target().address().equals(node.getAddress());
    }

    private static boolean isBetween(Message message, SimulatedNode target, SimulatedNode sender) {
        return isSender(message, sender) && message.target().address().equals(target.getAddress());
    }

    private static boolean isSender(Message message, SimulatedNode node) {
        return message.sender().address().equals(node.getAddress());
    }
}
