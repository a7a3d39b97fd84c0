package dev.tutti.simulator.cluster;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import java.time.Duration;

/**
 * How a simulated cluster starts.
 *
 * @param maxShardCount each node gets from one to this many shards
 * @param settings shared by all nodes, apart from rack, seeds and replaced address
 */
public record ClusterLayout(
        int nodeCount,
        int rackCount,
        int maxShardCount,
        int replicationFactor,
        int graceSeconds,
        Duration maxDiskLatency,
        NodeSettings settings) {
    public ClusterLayout withConvergence(ConvergenceSettings convergence) {
        return withSettings(settings.cluster(), convergence);
    }

    public ClusterLayout withTimedDiskProofs() {
        return withSettings(settings.cluster().withTimedDiskProofs(true), settings.convergence());
    }

    /** Makes every replacement pass {@code --accept-data-loss}. */
    public ClusterLayout withAcceptedDataLoss() {
        return withSettings(
                settings.cluster().withConfirmations(new OperatorConfirmations(true, true)), settings.convergence());
    }

    public ClusterLayout withMaxProtocolVersion(int version) {
        return withSettings(settings.cluster().withMaxProtocolVersion(version), settings.convergence());
    }

    private ClusterLayout withSettings(ClusterSettings cluster, ConvergenceSettings convergence) {
        return new ClusterLayout(
                nodeCount,
                rackCount,
                maxShardCount,
                replicationFactor,
                graceSeconds,
                maxDiskLatency,
                new NodeSettings(cluster, settings.storageByRangeCount(), convergence, settings.request()));
    }
}
