package dev.tutti.simulator.fault;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MovePhase;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops or slows the node that a move fills, in a chosen phase of the move. */
final class JoinerFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(JoinerFaults.class);

    /** Bounds the time from the epoch that begins a phase to the fault. */
    private static final long MAX_DELAY_NANOS = 300_000_000;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final Supervisor supervisor;
    private final TransientFaults faults;
    private final OperatorActions operator;
    private final RandomGenerator random;

    /** The phase in which the next incoming replica gets a fault. */
    private @Nullable MovePhase awaitedPhase;

    JoinerFaults(
            SimulatedCluster cluster,
            FaultTimer timer,
            Supervisor supervisor,
            TransientFaults faults,
            OperatorActions operator) {
        this.cluster = cluster;
        this.timer = timer;
        this.supervisor = supervisor;
        this.faults = faults;
        this.operator = operator;
        random = cluster.getSimulation().createRandom();
        cluster.addMetadataObserver(this::handleMetadata);
    }

    /** Starts a join or changes the factor, and disturbs an incoming replica later. */
    void disturbNextMove() {
        awaitedPhase = drawPhase();
        if (random.nextInt(3) == 0) {
            operator.changeReplicationFactor();
        } else {
            operator.joinNodes();
        }
    }

    private MovePhase drawPhase() {
        return random.nextBoolean() ? MovePhase.LEARNING : MovePhase.PROMOTED;
    }

    private void handleMetadata(ClusterMetadata metadata) {
        MovePhase phase = awaitedPhase;
        if (phase != null && metadata.countRanges(replicas -> replicas.movePhase() == phase) > 0) {
            awaitedPhase = null;
            timer.runUnlessHealed(
                    random.nextLong(MAX_DELAY_NANOS),
                    () -> cluster.drawNode(node -> node.isServing() && isIncoming(node, phase))
                            .ifPresent(this::disturbNode));
        }
    }

    private boolean isIncoming(SimulatedNode node, MovePhase phase) {
        return node.findMember() != null
                && cluster.getLatestMetadata()
                                .countRanges(replicas ->
                                        replicas.movePhase() == phase && replicas.isIncoming(node.getNodeId()))
                        > 0;
    }

    /** A second fault makes requests depend on the node. */
    private void disturbNode(SimulatedNode node) {
        LOGGER.info("disturbing the incoming replica {}", node);
        switch (random.nextInt(3)) {
            case 0 -> node.getMachine().losePower();
            case 1 -> faults.pauseNode(node);
            default -> faults.slowDisk(node);
        }
        if (random.nextBoolean()) {
            faults.pauseNode();
        }
    }

    /**
     * Requires of a settled cluster that a dead joiner keeps no rebooted replica from voting, that requests succeed when a
     * replica then dies too, and that a cancellation ends the join.
     *
     * @param requestCheck requires that QUORUM requests through the given node succeed
     */
    void checkAvailability(Consumer<SimulatedNode> requestCheck) {
        int factor = cluster.getKeyspace().replication().factor();
        int nodeCount = cluster.getNodes().size();
        if (nodeCount >= OperatorActions.MAX_NODE_COUNT
                || QuorumPolicy.getMajorityCount(factor) == factor
                || cluster.getLatestMetadata().getKeyspaces().stream()
                        .anyMatch(keyspace -> keyspace.replication().factor() > nodeCount)) {
            return;
        }
        SimulatedNode joiner = cluster.addNode(drawMember(List.of()).getRack());
        joiner.start();
        MovePhase phase = drawPhase();
        cluster.getSimulation().runUntil(() -> isIncoming(joiner, phase) || hasState(joiner, NodeState.NORMAL));
        supervisor.holdNode(joiner);
        cluster.waitUntilPulled(() -> findPromotion(joiner));
        // A report that was in flight may have ended the join.
        if (hasState(joiner, NodeState.NORMAL)) {
            supervisor.releaseNode(joiner);
            return;
        }
        rebootMember(joiner);
        SimulatedNode dead = drawMember(List.of(joiner));
        supervisor.holdNode(dead);
        requestCheck.accept(drawMember(List.of(joiner, dead)));
        supervisor.releaseNode(dead);
        if (random.nextBoolean()) {
            cancelJoin(joiner);
        }
        supervisor.releaseNode(joiner);
    }

    /** The metadata acceptors confirm the epoch of a rebooted node, and may have no member to spare. */
    private void rebootMember(SimulatedNode joiner) {
        if (!cluster.getLatestMetadata().getAcceptorIds().contains(joiner.getNodeId())) {
            SimulatedNode rebooted = drawMember(List.of(joiner));
            LOGGER.info("rebooting {} beside the dead joiner", rebooted);
            rebooted.getMachine().losePower();
            cluster.waitUntilPulled(() -> cluster.findRangeWithoutVote(rebooted));
            // Coordinators probe a node that was down.
            cluster.getSimulation()
                    .runFor(cluster.getLayout().settings().request().timeout().plus(Duration.ofSeconds(2)));
        }
    }

    private void cancelJoin(SimulatedNode joiner) {
        int joinerId = joiner.getNodeId();
        joiner.markLeaving();
        cluster.waitUntilNone(() -> {
            if (hasState(joiner, NodeState.JOINING)) {
                cluster.getSimulation().runUntil(cluster.propose(new RingChange.CancelMove(joinerId))::isDone);
            }
            return cluster.getLatestMetadata().getNode(joinerId) == null
                    ? Optional.empty()
                    : Optional.of("a cancelled join has not ended: " + joiner);
        });
    }

    private Optional<String> findPromotion(SimulatedNode joiner) {
        return cluster
                .listNodes(node -> !node.equals(joiner)
                        && (node.getMetadata().getEpoch()
                                        < cluster.getLatestMetadata().getEpoch()
                                || node.getMetadata().countRanges(ReplicaSet::isPromoted) > 0))
                .stream()
                .findFirst()
                .map(node -> "a dead joiner is still promoted at " + node);
    }

    private static boolean hasState(SimulatedNode node, NodeState state) {
        return Optional.ofNullable(node.findMember())
                .filter(member -> member.state() == state)
                .isPresent();
    }

    private SimulatedNode drawMember(List<SimulatedNode> omitted) {
        return cluster.drawNode(node -> node.isServing() && !omitted.contains(node))
                .orElseThrow();
    }
}
