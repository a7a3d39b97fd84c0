package dev.tutti.simulator.fault;

import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.NetworkConditions;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stalls one node's disk, or pauses its process, for longer than any timeout or window of the protocols. It runs apart
 * from {@link FaultSchedule}, whose crashes would end it early.
 */
public final class LongStall {
    private static final Logger LOGGER = LoggerFactory.getLogger(LongStall.class);
    private static final Duration MIN_DURATION = Duration.ofSeconds(10);
    private static final Duration MAX_DURATION = Duration.ofMinutes(5);
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(4);
    private static final double MAX_LOSS_PROBABILITY = 0.3;

    private LongStall() {}

    /** Runs the simulation until the stall and the recovery from it are over. */
    public static void run(SimulatedCluster cluster) {
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> stallNode(cluster, node));
    }

    private static void stallNode(SimulatedCluster cluster, SimulatedNode node) {
        Simulation simulation = cluster.getSimulation();
        RandomGenerator random = simulation.createRandom();
        double maxRatio = (double) MAX_DURATION.dividedBy(MIN_DURATION);
        var duration = Duration.ofMillis((long) (MIN_DURATION.toMillis() * Math.pow(maxRatio, random.nextDouble())));
        SimulatedProcess process = node.getProcess();
        if (random.nextBoolean()) {
            LOGGER.info("pausing {} for {}", node, duration);
            process.pause();
        } else {
            LOGGER.info("stalling the disk of {} for {}", node, duration);
            process.stallDisk(duration.toNanos());
        }
        simulation.runFor(duration);

        // Writes that only this replica admits then overlap the slow sync of the closed timestamp that catches up.
        LOGGER.info("ending the stall of {} with a slow disk and lost messages", node);
        process.setMaxDiskLatencyNanos(
                Duration.ofMillis(random.nextInt(20, 1_000)).toNanos());
        simulation
                .getNetwork()
                .setConditions(
                        new NetworkConditions(random.nextDouble(MAX_LOSS_PROBABILITY), 0, 0, Duration.ofMillis(50)));
        process.resume();
        simulation.runFor(RECOVERY_DURATION);
        process.setMaxDiskLatencyNanos(cluster.getLayout().maxDiskLatency().toNanos());
        simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    }
}
