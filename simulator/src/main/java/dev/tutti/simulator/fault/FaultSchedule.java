package dev.tutti.simulator.fault;

import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults and operator actions at random times until it is healed. Each run enables a random subset of their
 * kinds, since a run with few kinds goes deeper into each than a run with all of them.
 */
public final class FaultSchedule {
    /** With fewer nodes, no majority outvotes one wrong clock or one lost acceptor. */
    private static final int MIN_REDUNDANT_NODE_COUNT = 3;

    private static final int MIN_REDUNDANT_REPLICATION_FACTOR = 2;

    private static final int RUNS_PER_READ_REPAIR_PHASE = 8;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FaultTimer timer;
    private final ReplicaLossFaults losses;
    private final JoinerFaults joiners;
    private final @Nullable OutageFaults outages;
    private final Duration startDelay;
    private final List<Runnable> enabledFaults = new ArrayList<>();
    private final double enablingProbability;
    private final long meanIntervalNanos;
    private boolean isHealed;

    /** Starts injecting into a cluster that has formed. */
    public FaultSchedule(SimulatedCluster cluster, FaultProfile profile) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        timer = new FaultTimer(cluster.getSimulation(), Duration.ofMillis(random.nextInt(300, 8_000)));
        enablingProbability = random.nextDouble(0.1, 0.6);
        meanIntervalNanos = Duration.ofMillis(random.nextInt(150, 1_200)).toNanos();

        boolean isRedundant =
                canLoseReplica(cluster.getLayout()) && (profile.favoursOldDisks() || random.nextInt(4) > 0);
        var supervisor = new Supervisor(cluster, timer);
        var faults = new TransientFaults(cluster, timer, supervisor);
        boolean isGrowing =
                cluster.getLayout().nodeCount() == 2 && cluster.getLayout().replicationFactor() == 2;
        var operator = isRedundant || isGrowing
                ? new OperatorActions(cluster, MIN_REDUNDANT_NODE_COUNT, MIN_REDUNDANT_REPLICATION_FACTOR)
                : new OperatorActions(cluster, 1, 1);
        enabledFaults.add(atServingNode(operator::compactNode));
        enableSome(operator::repeatFounding);
        enableSome(faults::degradeNetwork, faults::partitionNetwork, faults::blockLinksOneWay, faults::pauseNode);
        var selective = new SelectiveNetworkFaults(cluster, timer);
        enableSome(selective::dropTraffic, selective::dropTraffic, selective::delayTraffic, selective::delayTraffic);
        enableSome(selective::reorderWritesDuringReads);
        enableSome(faults::killNode, faults::stopNodeGracefully, faults::cutNodePower, faults::cutPowerDuringDiskTask);
        enableSome(faults::cutRackPower, faults::cutAllPower, faults::changeShardCount);
        enableSome(faults::slowDisk, faults::fillDisk, faults::failSync, faults::skewClock);
        enableSome(
                operator::flushNode,
                operator::repairNode,
                atServingNode(operator::auditNode),
                operator::changeGracePeriod);
        enableSome(operator::joinNodes, operator::decommissionNode, operator::cancelDecommission);
        enableSome(operator::changeReplicationFactor);
        joiners = new JoinerFaults(cluster, timer, supervisor, faults, operator);
        enableSome(joiners::disturbNextMove);
        var compound = new CompoundFaults(cluster, timer, faults, selective, operator);
        enableSome(
                atServingNode(compound::moveRangesPastStaleNode),
                atServingNode(compound::moveRangesPastStaleNode),
                atServingNode(compound::moveRangesPastLaggingReplica),
                atServingNode(compound::purgeDuringTransfer),
                atServingNode(compound::closeTimestampDuringSlowWrites));
        if (random.nextInt(3) == 0) {
            enableSome(operator::truncateTable, operator::dropColumn, operator::createOrDropKeyspace);
        }
        losses = new ReplicaLossFaults(cluster, timer, supervisor, operator);
        enableSome(losses::confirmRestart);
        if (isGrowing) {
            losses.backUpDisk();
            enabledFaults.addAll(List.of(operator::joinNodes, losses::restoreBackup));
        }
        if (isRedundant) {
            enableSome(losses::backUpDisk, () -> {
                losses.restoreBackup();
                losses.backUpDisk();
            });
            enableSome(faults::driftClocks, faults::pauseNodeWithClocks, faults::stepAllClocks);
            enableSome(faults::jumpClock, losses::restoreOldDisk, losses::flipBit, losses::damageLog);
            enableSome(losses::replaceAtSameAddress, losses::replaceAtNewAddress, losses::removeNode);
            enableSome(losses::excludeRunningNode);
            enableSome(() -> losses.loseRowsInTransit(selective), losses::restoreOldDiskBehindPartition);
        }
        if (isRedundant && profile.favoursOldDisks()) {
            enabledFaults.addAll(List.of(losses::restoreOldDisk, losses::restoreOldDiskBehindPartition));
            enabledFaults.addAll(
                    List.of(losses::restoreOldDiskBesideStoppedNode, losses::restoreOldDiskBesideReshardingNode));
            enableSome(faults::cutNodePower, faults::cutAllPower, faults::changeShardCount);
            enableSome(losses::restoreOldDiskWithMarker, losses::restoreOldDiskWithMarker);
        }
        if (random.nextInt(RUNS_PER_READ_REPAIR_PHASE) == 0) {
            atServingNode(selective::restrictToReadRepairs).run();
        }
        outages = isRedundant ? new OutageFaults(cluster, timer, supervisor, losses) : null;
        startDelay = outages != null && random.nextBoolean() ? outages.startOutage() : Duration.ZERO;
        cluster.getSimulation().schedule(startDelay.toNanos(), this::scheduleFault);
    }

    /** Returns for how long an outage precedes the other faults. */
    public Duration getStartDelay() {
        return startDelay;
    }

    /** See {@link OutageFaults#checkAvailability}. Call it after {@link #heal}. */
    public void checkOutageAvailability() {
        if (outages != null) {
            outages.checkAvailability();
        }
    }

    /** See {@link JoinerFaults#checkAvailability}. Call it after {@link #heal}. */
    public void checkJoinAvailability(Consumer<SimulatedNode> requestCheck) {
        joiners.checkAvailability(requestCheck);
    }

    /** Returns whether the promises hold in the layout when one node loses its data. */
    public static boolean canLoseReplica(ClusterLayout layout) {
        return layout.nodeCount() >= MIN_REDUNDANT_NODE_COUNT
                && layout.replicationFactor() >= MIN_REDUNDANT_REPLICATION_FACTOR;
    }

    /** Ends every fault. Stopped nodes restart, and replacements and removals that have begun are completed. */
    public void heal() {
        isHealed = true;
        timer.heal();
        cluster.getSimulation().getNetwork().setConditions(NetworkConditions.RELIABLE);
    }

    /** Restores a disk from a copy taken during the faults, if the fault model allows. Returns whether it did. */
    public boolean restoreBackup() {
        return losses.restoreBackup();
    }

    private Runnable atServingNode(Consumer<SimulatedNode> fault) {
        return () -> cluster.drawNode(SimulatedNode::isServing).ifPresent(fault);
    }

    private void enableSome(Runnable... faults) {
        for (Runnable fault : faults) {
            if (random.nextDouble() < enablingProbability) {
                enabledFaults.add(fault);
            }
        }
    }

    private void scheduleFault() {
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalNanos), () -> {
            if (!isHealed) {
                enabledFaults.get(random.nextInt(enabledFaults.size())).run();
                scheduleFault();
            }
        });
    }
}
