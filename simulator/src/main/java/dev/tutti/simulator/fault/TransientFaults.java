package dev.tutti.simulator.fault;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.replication.DataNode;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.NetworkConditions;
import dev.tutti.testkit.simulation.SimulatedClock;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults that destroy no durable data. Any number of them may hit any number of nodes at once. */
final class TransientFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransientFaults.class);
    private static final double MIN_CLOCK_JUMP_MICROS = 1e6;
    private static final double MAX_CLOCK_JUMP_MICROS = 10 * 365 * 86_400e6;
    private static final double MAX_CLOCK_RATE_ERROR = 0.1;
    private static final double SIDE_PROBABILITY = 0.4;
    private static final int MAX_SHARD_COUNT = 3;
    private static final int MAX_DISK_OPERATIONS_BEFORE_CRASH = 40;

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultTimer timer;
    private final Supervisor supervisor;
    private final RandomGenerator random;
    private boolean hasWrongClock;

    TransientFaults(SimulatedCluster cluster, FaultTimer timer, Supervisor supervisor) {
        this.cluster = cluster;
        this.timer = timer;
        this.supervisor = supervisor;
        network = cluster.getSimulation().getNetwork();
        random = cluster.getSimulation().createRandom();
    }

    void degradeNetwork() {
        var conditions = new NetworkConditions(
                drawProbability(0.3),
                drawProbability(0.3),
                drawProbability(0.5),
                Duration.ofMillis(random.nextBoolean() ? 50 : 10_000));
        LOGGER.info("degrading the network: {}", conditions);
        network.setConditions(conditions);
        timer.runLater(() -> network.setConditions(NetworkConditions.RELIABLE));
    }

    private double drawProbability(double maxProbability) {
        return random.nextBoolean() ? 0 : random.nextDouble(maxProbability);
    }

    void partitionNetwork() {
        List<String> firstSide = cluster.drawAddresses(SIDE_PROBABILITY);
        List<String> secondSide = cluster.listNodes(node -> !firstSide.contains(node.getAddress())).stream()
                .map(SimulatedNode::getAddress)
                .toList();
        LOGGER.info("partitioning {} from {}", firstSide, secondSide);
        network.partition(firstSide, secondSide);
        timer.runLater(this::healLinks);
    }

    void blockLinksOneWay() {
        List<String> senders = cluster.drawAddresses(SIDE_PROBABILITY);
        List<String> targets = cluster.drawAddresses(SIDE_PROBABILITY);
        LOGGER.info("blocking messages from {} to {}", senders, targets);
        senders.forEach(sender -> targets.forEach(target -> network.block(sender, target)));
        timer.runLater(this::healLinks);
    }

    private void healLinks() {
        LOGGER.info("healing all links");
        network.heal();
    }

    void pauseNode() {
        injectAtRunningNode("pausing", this::pauseNode);
    }

    void pauseNode(SimulatedNode node) {
        SimulatedProcess process = node.getProcess();
        process.pause();
        timer.runLater(() -> {
            LOGGER.info("resuming {}", node);
            process.resume();
        });
    }

    void killNode() {
        injectAtRunningNode("killing", node -> node.getMachine().killProcess());
    }

    void changeShardCount() {
        injectAtRunningNode("changing the shard count of", node -> {
            supervisor.allowLateRelocation(node);
            node.changeShardCount(random.nextInt(1, MAX_SHARD_COUNT + 1));
        });
    }

    /** Stops a node as the server does at a signal. Its loops outlive its storage for a while. */
    void stopNodeGracefully() {
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> {
            LOGGER.info("stopping {}", node);
            SimulatedProcess process = node.getProcess();
            node.getDataNode().getCluster().setLocalStatus(NodeStatus.DOWN);
            var _ = node.call(DataNode::close);
            timer.runLater(() -> {
                if (process.equals(node.getProcess())) {
                    node.getMachine().killProcess();
                }
            });
        });
    }

    void cutNodePower() {
        injectAtRunningNode("cutting the power of", node -> node.getMachine().losePower());
    }

    void cutPowerDuringDiskTask() {
        injectAtRunningNode("arming a power loss at", node -> {
            node.getMachine().losePowerAfter(random.nextInt(MAX_DISK_OPERATIONS_BEFORE_CRASH));
            timer.runLater(node.getMachine().getDisk()::clearFaults);
        });
    }

    void cutRackPower() {
        injectAtRunningNode(
                "cutting the power of the rack of",
                node -> cluster.listNodes(peer -> peer.getRack().equals(node.getRack()))
                        .forEach(peer -> peer.getMachine().losePower()));
    }

    void cutAllPower() {
        LOGGER.info("cutting the power of all nodes");
        cluster.getNodes().forEach(node -> node.getMachine().losePower());
    }

    void slowDisk() {
        injectAtRunningNode("slowing the disk of", this::slowDisk);
    }

    void slowDisk(SimulatedNode node) {
        timer.runLater(slowDisk(node, Duration.ofMillis(random.nextInt(20, 1_000))));
    }

    /** Makes a sync at node take about a tick of anti-entropy until the run heals, and sets its clock behind. */
    void delayClosedTimestamp(SimulatedNode node) {
        LOGGER.info("slowing the disk and the seal of {}", node);
        timer.runAtHeal(
                slowDisk(node, cluster.getLayout().settings().convergence().tickInterval()));
        if (hasCorrectClock(node)) {
            setClockOffset(node, -getMaxSkewMicros());
        }
    }

    /** Returns the action that restores the latency. */
    private Runnable slowDisk(SimulatedNode node, Duration maxLatency) {
        SimulatedProcess process = node.getProcess();
        process.setMaxDiskLatencyNanos(maxLatency.toNanos());
        return () -> process.setMaxDiskLatencyNanos(
                cluster.getLayout().maxDiskLatency().toNanos());
    }

    void fillDisk() {
        injectAtRunningNode("filling the disk of", node -> {
            SimulatedDisk disk = node.getMachine().getDisk();
            supervisor.allowDiskErrors(node);
            disk.setCapacityBytes(random.nextBoolean() ? 0 : disk.getUsedBytes() + random.nextInt(8_192));
            timer.runLater(disk::clearFaults);
        });
    }

    void failSync() {
        injectAtRunningNode("failing the next sync of", node -> {
            supervisor.allowDiskErrors(node);
            node.getMachine().getDisk().failNextSync();
            timer.runLater(node.getMachine().getDisk()::clearFaults);
        });
    }

    void skewClock() {
        cluster.drawNode(this::hasCorrectClock)
                .ifPresent(node -> setClockOffset(node, random.nextLong(-getMaxSkewMicros(), getMaxSkewMicros())));
    }

    private boolean hasCorrectClock(SimulatedNode node) {
        return Math.abs(node.getMachine().getClock().getOffsetMicros()) <= getMaxSkewMicros();
    }

    /** Returns the offset up to which any two clocks are within maxClockOffset of each other. */
    private long getMaxSkewMicros() {
        return cluster.getLayout().settings().cluster().maxClockOffset().toNanos() / 1_000 * 2 / 5;
    }

    /** Makes one clock at a time wrong by a second to ten years, in either direction. */
    void jumpClock() {
        cluster.drawNode(_ -> !hasWrongClock).ifPresent(node -> {
            double ratio = random.nextBoolean() ? 30 : MAX_CLOCK_JUMP_MICROS / MIN_CLOCK_JUMP_MICROS;
            long jumpMicros = (long) (MIN_CLOCK_JUMP_MICROS * Math.pow(ratio, random.nextDouble()));
            hasWrongClock = true;
            setClockOffset(node, random.nextBoolean() ? jumpMicros : -jumpMicros);
            timer.runLater(() -> correctClock(node));
        });
    }

    /**
     * Makes the wall clocks of all serving nodes wrong by the same second to day. They are corrected before the new time
     * has stood long enough to count as right. A start would make it count at once, so a starting node is left out, and an exit corrects a clock too.
     */
    void stepAllClocks() {
        if (hasWrongClock) {
            return;
        }
        hasWrongClock = true;
        double ratio = random.nextBoolean() ? 60 : 86_400;
        long stepMicros =
                (random.nextBoolean() ? 1 : -1) * (long) (MIN_CLOCK_JUMP_MICROS * Math.pow(ratio, random.nextDouble()));
        var stepEnd = new CompletableFuture<Boolean>();
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            setClockOffset(node, stepMicros);
            var correction = new CompletableFuture<Boolean>();
            var _ = correction.thenRun(() -> setClockOffset(node, 0));
            var _ = stepEnd.thenAccept(correction::complete);
            node.getProcess().addExitListener(() -> correction.complete(true));
        }
        timer.runLater(() -> {
            stepEnd.complete(true);
            hasWrongClock = false;
        });
    }

    /** Makes both clocks of one node at a time run fast or slow until the run heals. */
    void driftClocks() {
        cluster.drawNode(_ -> !hasWrongClock).ifPresent(node -> {
            double rateError = random.nextDouble(MAX_CLOCK_RATE_ERROR / 2, MAX_CLOCK_RATE_ERROR);
            double rate = random.nextInt(3) == 0 ? 1 - rateError : 1 + rateError;
            LOGGER.info("setting the clock rate of {} to {}", node, rate);
            hasWrongClock = true;
            node.getMachine().getClock().setRate(rate, random.nextBoolean());
            timer.runAtHeal(() -> correctClock(node));
        });
    }

    /** Pauses a node with both of its clocks, as a hypervisor does. The wall clock is corrected after it resumes. */
    void pauseNodeWithClocks() {
        cluster.drawNode(node -> !hasWrongClock && node.isRunning()).ifPresent(node -> {
            LOGGER.info("pausing {} with its clocks", node);
            hasWrongClock = true;
            SimulatedProcess process = node.getProcess();
            SimulatedClock clock = node.getMachine().getClock();
            process.pause();
            clock.setRate(0, false);
            // Another fault may resume or end the process first.
            var pauseEnd = new CompletableFuture<Boolean>();
            var _ = pauseEnd.thenRun(() -> clock.setRate(1, false));
            process.getLoop(0).execute(() -> pauseEnd.complete(true));
            process.addExitListener(() -> pauseEnd.complete(true));
            timer.runLater(() -> {
                LOGGER.info("resuming {}", node);
                pauseEnd.complete(true);
                process.resume();
                timer.runLater(() -> correctClock(node));
            });
        });
    }

    private void correctClock(SimulatedNode node) {
        hasWrongClock = false;
        node.getMachine().getClock().setRate(1, false);
        setClockOffset(node, 0);
    }

    private static void setClockOffset(SimulatedNode node, long offsetMicros) {
        LOGGER.info("setting the clock offset of {} to {} µs", node, offsetMicros);
        SimulatedClock clock = node.getMachine().getClock();
        clock.setOffsetMicros(offsetMicros);
    }

    private void injectAtRunningNode(String description, Consumer<SimulatedNode> fault) {
        cluster.drawNode(SimulatedNode::isRunning).ifPresent(node -> {
            LOGGER.info("{} {}", description, node);
            fault.accept(node);
        });
    }
}
