package dev.tutti.simulator.fault;

import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History.WithholdingRule;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts stopped nodes, as a service manager and an operator would, and fails the run if a node stops without a
 * reason that an injected fault explains.
 */
final class Supervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Supervisor.class);
    private static final long POLL_INTERVAL_NANOS = 50_000_000;
    private static final long FORMER_MEMBER_TIMEOUT_NANOS = 40_000_000_000L;
    private static final int HANDOVER_KILL_COUNT = 2;
    private static final Pattern EXCLUSION_EPOCH = Pattern.compile("or replaced, by epoch=(\\d+)");
    private static final Pattern RECORDED_SHARD_COUNT = Pattern.compile("with shards=(\\d+) .* in another process");

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final WithholdingRules withholdingRules;
    private final Set<SimulatedNode> restartingNodes = new HashSet<>();
    private final Set<SimulatedNode> heldNodes = new HashSet<>();
    private final Set<SimulatedNode> nodesWithDiskErrors = new HashSet<>();
    private final Set<SimulatedNode> corruptNodes = new HashSet<>();
    private final Set<SimulatedNode> reshardedNodes = new HashSet<>();

    private final Map<SimulatedNode, Consumer<WithholdingRule>> handoverListeners = new HashMap<>();

    Supervisor(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        withholdingRules = new WithholdingRules(cluster);
        cluster.setFailureHandler(this::handleFailure);
        restartStoppedNodes();
    }

    /** Lets the node stop with an {@link IOException} from now on. */
    void allowDiskErrors(SimulatedNode node) {
        nodesWithDiskErrors.add(node);
    }

    /** Lets the node refuse its disk from now on, upon which it gets an empty one. */
    void allowCorruption(SimulatedNode node) {
        corruptNodes.add(node);
    }

    /** Lets the node start again when an epoch records the shard count of another of its starts, as the server does. */
    void allowLateRelocation(SimulatedNode node) {
        reshardedNodes.add(node);
    }

    /** Cuts the node's power, and does not restart it before {@link #releaseNode}. */
    void holdNode(SimulatedNode node) {
        LOGGER.info("keeping {} without power", node);
        heldNodes.add(node);
        node.getMachine().losePower();
    }

    /** Starts the node now, unless it is running. */
    void releaseNode(SimulatedNode node) {
        heldNodes.remove(node);
        restart(node);
    }

    /** Gives the node an empty disk, with which its next start replaces the member at its address. */
    void replaceDisk(SimulatedNode node) {
        LOGGER.info("erasing the disk of {}", node);
        node.getMachine().losePower();
        node.getMachine().getDisk().erase();
        node.setReplacedAddress(node.getAddress());
        corruptNodes.remove(node);
    }

    /**
     * Keeps a node that was removed or replaced running until it has handed over its writes, with kills in between.
     *
     * @param listener gets the writes that it may have left behind
     */
    void superviseHandover(SimulatedNode node, Consumer<WithholdingRule> listener) {
        handoverListeners.put(node, listener);
        for (int count = 0; count < HANDOVER_KILL_COUNT; count++) {
            timer.runLater(node.getMachine()::losePower);
        }
        restartFormerMember(node, cluster.getSimulation().getNowNanos());
    }

    /** A restart also gives the node current seeds, without which it may never hear from a member. */
    private void restartFormerMember(SimulatedNode node, long startNanos) {
        if (!handoverListeners.containsKey(node)) {
            return;
        }
        long nowNanos = cluster.getSimulation().getNowNanos();
        boolean isRestartDue = !node.isRunning() || nowNanos - startNanos > FORMER_MEMBER_TIMEOUT_NANOS;
        if (isRestartDue) {
            node.getMachine().killProcess();
            node.start();
        }
        cluster.getSimulation()
                .schedule(POLL_INTERVAL_NANOS, () -> restartFormerMember(node, isRestartDue ? nowNanos : startNanos));
    }

    private void restartStoppedNodes() {
        withholdingRules.recordGracePeriods();
        // Only a restart with current seeds can tell such a node where the cluster is.
        cluster.listNodes(node -> node.isRunning() && node.hasLostAllContacts())
                .forEach(node -> node.getMachine().killProcess());
        for (SimulatedNode node : cluster.listNodes(candidate -> !candidate.isRunning())) {
            if (restartingNodes.add(node)) {
                timer.runLater(() -> restart(node));
            }
        }
        cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::restartStoppedNodes);
    }

    private void restart(SimulatedNode node) {
        restartingNodes.remove(node);
        if (!node.isRetired() && !node.isRunning() && !heldNodes.contains(node)) {
            node.start();
        }
    }

    private void handleFailure(SimulatedNode node, Throwable failure) {
        if (failure instanceof HandoverException handover
                && handover.getResult() != HandoverException.Result.INTERRUPTED) {
            Optional.ofNullable(handoverListeners.remove(node))
                    .ifPresent(listener -> listener.accept(withholdingRules.createRule(handover)));
        }
        boolean isDiskError = hasCause(failure, IOException.class);
        if (!node.isRetired() && reshardedNodes.contains(node) && isStoppedByOtherShardCount(node, failure)) {
            // A leaving node is still a member, and must be restarted to hand over its ranges.
            LOGGER.info("an epoch has an earlier shard count of {}", node);
        } else if (hasCause(failure, MembershipException.class) && (node.isRetired() || hasLeft(node))) {
            node.retire();
        } else if (corruptNodes.contains(node) && (isDiskError || hasCause(failure, MembershipException.class))) {
            replaceDisk(node);
        } else if (node.isLeaving() && isExcludedByUnobservedEpoch(failure)) {
            // The restarted node is refused again, and hasLeft judges that once a serving node has the epoch.
            LOGGER.info("no serving node has published the epoch that excludes {}", node);
        } else if (isSeedTimeout(failure) && node.areAllSeedsStalled()) {
            // An empty node exits by design, and its restart must join once the stall has ended.
            LOGGER.info("no seed of {} answers", node);
        } else if (!isDiskError || !nodesWithDiskErrors.contains(node)) {
            throw new AssertionError("node stopped: " + failure, failure);
        }
    }

    private static boolean isStoppedByOtherShardCount(SimulatedNode node, Throwable failure) {
        Matcher matcher = RECORDED_SHARD_COUNT.matcher(String.valueOf(failure.getMessage()));
        return failure instanceof MembershipException exception
                && exception.isResolvedByRestart()
                && matcher.find()
                && Integer.parseInt(matcher.group(1)) != node.getShardCount();
    }

    private boolean isExcludedByUnobservedEpoch(Throwable failure) {
        Matcher matcher = EXCLUSION_EPOCH.matcher(String.valueOf(failure.getMessage()));
        return failure instanceof MembershipException
                && matcher.find()
                && Long.parseLong(matcher.group(1))
                        > cluster.getLatestMetadata().getEpoch();
    }

    private static boolean isSeedTimeout(Throwable failure) {
        return failure instanceof MembershipException
                && String.valueOf(failure.getMessage()).startsWith("none of the seeds");
    }

    private static boolean hasLeft(SimulatedNode node) {
        NodeInfo member = node.findMember();
        return node.isLeaving() && (member == null || member.state().isDeparting());
    }

    private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
        return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                .anyMatch(type::isInstance);
    }
}
