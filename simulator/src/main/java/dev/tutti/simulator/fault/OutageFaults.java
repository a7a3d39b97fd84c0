package dev.tutti.simulator.fault;

import dev.tutti.cluster.absence.RebootTolerance;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node or a rack away until it is excluded, and reboots, restores or replaces another node meanwhile. */
final class OutageFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutageFaults.class);

    /** Gossip declares a node down, and its exclusion follows, within about this many probe intervals. */
    private static final int EXCLUSION_INTERVALS = 24;

    private static final int MAX_REBOOT_COUNT = 3;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final Supervisor supervisor;
    private final ReplicaLossFaults losses;
    private final RandomGenerator random;

    OutageFaults(SimulatedCluster cluster, FaultTimer timer, Supervisor supervisor, ReplicaLossFaults losses) {
        this.cluster = cluster;
        this.timer = timer;
        this.supervisor = supervisor;
        this.losses = losses;
        random = cluster.getSimulation().createRandom();
    }

    /**
     * Starts an outage if the cluster can exclude a node, and returns a time around its exclusion. Other faults that begin
     * then meet every step of the exclusion, and the inclusion follows at a random time.
     */
    Duration startOutage() {
        List<SimulatedNode> absent = drawAbsentNodes();
        if (absent.isEmpty()) {
            return Duration.ZERO;
        }
        Duration delay = cluster.getLayout()
                .settings()
                .cluster()
                .probeInterval()
                .multipliedBy(random.nextInt(EXCLUSION_INTERVALS - 6, EXCLUSION_INTERVALS + 6));
        Optional<Runnable> loss =
                random.nextBoolean() ? drawSurvivor(absent).flatMap(losses::prepareLoss) : Optional.empty();
        Runnable end = random.nextBoolean() ? holdNodes(absent) : isolateNodes(absent);
        timer.runAfter(
                delay.toNanos(),
                () -> timer.runLater(() -> {
                    loss.ifPresent(Runnable::run);
                    timer.runLater(() -> timer.runLater(end));
                }));
        return delay;
    }

    /**
     * Requires that a settled cluster without other faults excludes an absent node or rack, and that other nodes then vote
     * again by themselves after a reboot, the restore of an old disk or a replacement.
     */
    void checkAvailability() {
        List<SimulatedNode> absent = drawAbsentNodes();
        if (absent.isEmpty()) {
            return;
        }
        SimulatedNode survivor = drawSurvivor(absent).orElseThrow();
        Optional<Runnable> loss = losses.prepareLoss(survivor);
        Runnable end = isolateNodes(absent);
        cluster.waitUntilNone(() -> cluster.findUncoveredState(absent));
        boolean isLossTolerated = requireGuaranteedReboots(absent).toleratesNodeReboot(survivor.getNodeId());
        loss.ifPresent(Runnable::run);
        if (isLossTolerated) {
            waitUntilVoting(survivor);
            for (int count = random.nextInt(MAX_REBOOT_COUNT); count >= 0; count--) {
                rebootIfTolerated(drawSurvivor(absent).orElseThrow(), absent);
            }
        }
        end.run();
    }

    /** Reboots the node's rack or else the node, if the status would say that the ranges survive it. */
    private void rebootIfTolerated(SimulatedNode node, List<SimulatedNode> absent) {
        RebootTolerance tolerance = requireGuaranteedReboots(absent);
        List<SimulatedNode> rack =
                cluster.listNodes(other -> other.getRack().equals(node.getRack()) && !absent.contains(other));
        List<SimulatedNode> rebooted = rack.stream().allMatch(other -> tolerance.toleratesRackReboot(other.getNodeId()))
                ? rack
                : tolerance.toleratesNodeReboot(node.getNodeId()) ? List.of(node) : List.of();
        LOGGER.info("rebooting {} during the outage", rebooted);
        rebooted.forEach(other -> other.getMachine().losePower());
        rebooted.forEach(this::waitUntilVoting);
    }

    /** Returns the status's prediction once it permits every reboot that the guarantees promise for the cluster's racks. */
    private RebootTolerance requireGuaranteedReboots(List<SimulatedNode> absent) {
        cluster.waitUntilNone(() -> findRefusedGuaranteedReboot(absent));
        return cluster.predictReboots(absent);
    }

    private Optional<String> findRefusedGuaranteedReboot(List<SimulatedNode> absent) {
        Collection<Long> rackSizes = cluster.getNodes().stream()
                .collect(Collectors.groupingBy(SimulatedNode::getRack, Collectors.counting()))
                .values();
        boolean guaranteesRackReboots = rackSizes.size() >= 4;
        boolean guaranteesNodeReboots =
                guaranteesRackReboots || (rackSizes.size() == 3 && Collections.min(rackSizes) >= 2);
        RebootTolerance tolerance = cluster.predictReboots(absent);
        return cluster.listNodes(node -> !absent.contains(node)).stream()
                .filter(node -> (guaranteesNodeReboots && !tolerance.toleratesNodeReboot(node.getNodeId()))
                        || (guaranteesRackReboots && !tolerance.toleratesRackReboot(node.getNodeId())))
                .findFirst()
                .map(node -> "the status refuses a guaranteed reboot of " + node + " or of its rack");
    }

    /** A node without ranges serves before its acceptor votes, which is required too. */
    private void waitUntilVoting(SimulatedNode node) {
        cluster.waitUntilPulled(() -> cluster.findRangeWithoutVote(node)
                .or(() -> cluster.isAcceptorFenced(node)
                        ? Optional.of("the acceptor of " + node + " is fenced")
                        : Optional.empty()));
    }

    /** Returns a rack or else a node that every range can exclude, or none. */
    private List<SimulatedNode> drawAbsentNodes() {
        SimulatedNode node = cluster.drawNode(SimulatedNode::isServing).orElseThrow();
        List<SimulatedNode> rack = cluster.listNodes(other -> other.getRack().equals(node.getRack()));
        return random.nextBoolean() && canExclude(rack) ? rack : canExclude(List.of(node)) ? List.of(node) : List.of();
    }

    private boolean canExclude(List<SimulatedNode> absent) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<Integer> absentIds = absent.stream().map(SimulatedNode::getNodeId).toList();
        int acceptorCount = metadata.getAcceptorIds().size();
        return metadata.getNodes().size() - absent.size() > QuorumPolicy.getIntersectionCount(acceptorCount)
                && QuorumPolicy.isMajority(countLiveAcceptors(absent), acceptorCount)
                && metadata.countRanges(
                                replicas -> Arrays.stream(replicas.members()).anyMatch(absentIds::contains)
                                        && !replicas.withExcluded(absentIds::contains, _ -> true, 1)
                                                .hasExclusion())
                        == 0;
    }

    private long countLiveAcceptors(List<SimulatedNode> absent) {
        return cluster.getLatestMetadata().getAcceptorIds().stream()
                .filter(id -> absent.stream().noneMatch(node -> node.getNodeId() == id))
                .count();
    }

    private Optional<SimulatedNode> drawSurvivor(List<SimulatedNode> absent) {
        return cluster.drawNode(node -> node.isServing() && !absent.contains(node));
    }

    /** Returns the action that ends the outage. */
    private Runnable holdNodes(List<SimulatedNode> nodes) {
        nodes.forEach(supervisor::holdNode);
        return () -> nodes.forEach(supervisor::releaseNode);
    }

    /** Returns the action that ends the outage. */
    private Runnable isolateNodes(List<SimulatedNode> nodes) {
        losses.isolateNodes(nodes);
        return cluster.getSimulation().getNetwork()::heal;
    }
}
