package dev.tutti.simulator.cluster;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.replication.transfer.TransferSettings;
import dev.tutti.storage.StorageSettings;
import java.time.Duration;
import java.util.function.IntFunction;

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

    public ClusterLayout withTransferTimeout(Duration timeout) {
        return withTransferLimits(settings.convergence().transfer().pageBytes(), timeout);
    }

    public ClusterLayout withPageBytes(int pageBytes) {
        return withTransferLimits(pageBytes, settings.convergence().transfer().timeout());
    }

    private ClusterLayout withTransferLimits(int pageBytes, Duration timeout) {
        ConvergenceSettings old = settings.convergence();
        TransferSettings limits = old.transfer();
        var transfer = new TransferSettings(
                pageBytes,
                limits.minIngestBytes(),
                limits.maxLoggedBytes(),
                limits.maxIngestBytes(),
                limits.maxMessageBytes(),
                limits.maxRangeCount(),
                limits.maxSessionCount(),
                timeout);
        return withConvergence(new ConvergenceSettings(
                old.isEnabled(),
                old.tickInterval(),
                old.sealMargin(),
                old.maxClockOffset(),
                old.auditPeriod(),
                transfer));
    }

    public ClusterLayout withTimedDiskProofs() {
        return withClusterOptions(
                settings.cluster().maxProtocolVersion(),
                true,
                settings.cluster().confirmations());
    }

    /** Makes every replacement pass {@code --accept-data-loss}. */
    public ClusterLayout withAcceptedDataLoss() {
        return withClusterOptions(
                settings.cluster().maxProtocolVersion(),
                settings.cluster().trustsTimedDiskProofs(),
                new OperatorConfirmations(true, true));
    }

    public ClusterLayout withMaxProtocolVersion(int version) {
        return withClusterOptions(
                version,
                settings.cluster().trustsTimedDiskProofs(),
                settings.cluster().confirmations());
    }

    public ClusterLayout withRequestTimeout(Duration timeout) {
        RequestSettings old = settings.request();
        return withRequestSettings(new RequestSettings(
                timeout, old.minHedgeDelay(), old.maxInFlightCount(), old.maxInFlightBytes(), old.maxHintBytes()));
    }

    public ClusterLayout withRequestSettings(RequestSettings request) {
        return withSettings(settings.storageByRangeCount(), request);
    }

    public ClusterLayout withStorage(IntFunction<StorageSettings> storageByRangeCount) {
        return withSettings(storageByRangeCount, settings.request());
    }

    private ClusterLayout withSettings(IntFunction<StorageSettings> storageByRangeCount, RequestSettings request) {
        return new ClusterLayout(
                nodeCount,
                rackCount,
                maxShardCount,
                replicationFactor,
                graceSeconds,
                maxDiskLatency,
                new NodeSettings(settings.cluster(), storageByRangeCount, settings.convergence(), request));
    }

    private ClusterLayout withClusterOptions(
            int maxProtocolVersion, boolean trustsTimedDiskProofs, OperatorConfirmations confirmations) {
        ClusterSettings old = settings.cluster();
        var cluster = new ClusterSettings(
                old.clusterName(),
                old.dataCenter(),
                old.rack(),
                old.seeds(),
                old.replacedAddress(),
                old.rangeCount(),
                old.minGraceSeconds(),
                old.probeInterval(),
                old.maxClockOffset(),
                maxProtocolVersion,
                trustsTimedDiskProofs,
                old.autoFound(),
                confirmations);
        return withSettings(cluster, settings.convergence());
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
