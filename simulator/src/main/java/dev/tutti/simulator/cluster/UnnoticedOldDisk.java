package dev.tutti.simulator.cluster;

import dev.tutti.core.data.Shards;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.simulator.model.Rollback;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the one restore that trust_timed_disk_proofs excludes from the guarantees: a block-level image across a
 * reboot, when some peer has observed nothing later. Until all peers have confirmed that disk, a QUORUM request may
 * miss what it has lost, and nothing else.
 */
public final class UnnoticedOldDisk {
    private record Restore(SimulatedNode node, Rollback rollback) {}

    private final SimulatedCluster cluster;
    private @Nullable Restore restore;

    UnnoticedOldDisk(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public void recordRestore(SimulatedNode node, long imageNanos) {
        restore = new Restore(
                node, new Rollback(imageNanos, cluster.getSimulation().getNowNanos()));
    }

    public void recordRecovery() {
        restore = null;
    }

    /** Records an invocation. At the response, the result is the rollback if its disk answered reads at either moment. */
    public Supplier<@Nullable Rollback> watchRead() {
        return watchRequest((convergence, range) -> getReadiness(convergence, range) == ReadReadiness.PROVISIONAL);
    }

    /** The same for a disk that acknowledged writes, and so may have acted by a lost schema. */
    public Supplier<@Nullable Rollback> watchStatement() {
        return watchRequest((convergence, range) -> convergence
                        .getEligibility()
                        .canAcknowledge(cluster.getKeyspace().id(), range)
                && getReadiness(convergence, range) != ReadReadiness.READY);
    }

    private ReadReadiness getReadiness(Convergence convergence, int range) {
        return convergence
                .getEligibility()
                .getReadReadiness(cluster.getKeyspace().id(), range);
    }

    private Supplier<@Nullable Rollback> watchRequest(BiPredicate<Convergence, Integer> rangeCondition) {
        Rollback atInvocation = findRollback(rangeCondition);
        return () -> atInvocation == null ? findRollback(rangeCondition) : atInvocation;
    }

    private @Nullable Rollback findRollback(BiPredicate<Convergence, Integer> rangeCondition) {
        if (restore == null || !restore.node().isServing()) {
            return null;
        }
        SimulatedNode node = restore.node();
        boolean holdsInSomeRange = IntStream.range(0, node.getMetadata().getRangeCount())
                .anyMatch(range -> rangeCondition.test(
                        node.getDataNode()
                                .getShard(Shards.getShard(range, node.getShardCount()))
                                .convergence(),
                        range));
        return holdsInSomeRange ? restore.rollback() : null;
    }
}
