package dev.tutti.cluster;

import dev.tutti.cluster.version.ProtocolVersions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership settings.
 *
 * @param seeds addresses to join through; the first founds the cluster once all the others report that they are empty
 * @param replacedAddress if not null, an empty disk takes over the member last seen at this address, which may be the
 *     node's own; ignored once the disk belongs to a member
 * @param rangeCount a power of two; only the founder's value counts
 * @param minGraceSeconds only the founder's value counts
 * @param probeInterval the period of liveness probes, of which all of the module's timeouts are multiples
 * @param maxClockOffset how far the wall clock may be from the peers' before it is distrusted
 * @param maxProtocolVersion the newest version that this node offers; a lower one keeps the cluster from switching
 * @param trustsTimedDiskProofs whether a peer's recent log position, or a minute's wait for absent acceptors, proves a
 *     restarted disk. A rebooted node then serves and votes while another replica is down. Off by default, because an
 *     old disk image passes these proofs; turn it on only where none is ever restored. See journal/bugs/disk-proofs/unnoticed-old-disk.md
 */
public record ClusterSettings(
        String clusterName,
        String dataCenter,
        String rack,
        List<String> seeds,
        @Nullable String replacedAddress,
        int rangeCount,
        int minGraceSeconds,
        Duration probeInterval,
        Duration maxClockOffset,
        int maxProtocolVersion,
        boolean trustsTimedDiskProofs,
        OperatorConfirmations confirmations) {
    public static final int MAX_RANGE_COUNT = 1 << 16;

    public static final ClusterSettings DEFAULT = new ClusterSettings(
            "Tutti",
            "dc1",
            "rack1",
            List.of(),
            null,
            4096,
            30,
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            ProtocolVersions.SUPPORTED.newest(),
            false,
            OperatorConfirmations.NONE);

    public ClusterSettings {
        if (Integer.bitCount(rangeCount) != 1 || rangeCount < 2 || rangeCount > MAX_RANGE_COUNT) {
            throw new IllegalArgumentException(
                    "rangeCount=" + rangeCount + " must be a power of two from 2 to " + MAX_RANGE_COUNT);
        }
        if (minGraceSeconds < 0 || !probeInterval.isPositive() || !maxClockOffset.isPositive()) {
            throw new IllegalArgumentException("minGraceSeconds=" + minGraceSeconds + " must not be negative, and "
                    + "probeInterval=" + probeInterval + " and maxClockOffset=" + maxClockOffset + " must be positive");
        }
        seeds = List.copyOf(seeds);
    }

    /** Returns these settings for one node. An empty seed list means that the node is its own seed. */
    public ClusterSettings withNode(String newRack, List<String> newSeeds, @Nullable String newReplacedAddress) {
        return new ClusterSettings(
                clusterName,
                dataCenter,
                newRack,
                newSeeds,
                newReplacedAddress,
                rangeCount,
                minGraceSeconds,
                probeInterval,
                maxClockOffset,
                maxProtocolVersion,
                trustsTimedDiskProofs,
                confirmations);
    }

    public ClusterSettings withTimedDiskProofs(boolean newTrustsTimedDiskProofs) {
        return new ClusterSettings(
                clusterName,
                dataCenter,
                rack,
                seeds,
                replacedAddress,
                rangeCount,
                minGraceSeconds,
                probeInterval,
                maxClockOffset,
                maxProtocolVersion,
                newTrustsTimedDiskProofs,
                confirmations);
    }

    public ClusterSettings withMaxProtocolVersion(int newMaxProtocolVersion) {
        return new ClusterSettings(
                clusterName,
                dataCenter,
                rack,
                seeds,
                replacedAddress,
                rangeCount,
                minGraceSeconds,
                probeInterval,
                maxClockOffset,
                newMaxProtocolVersion,
                trustsTimedDiskProofs,
                confirmations);
    }

    public ClusterSettings withConfirmations(OperatorConfirmations newConfirmations) {
        return new ClusterSettings(
                clusterName,
                dataCenter,
                rack,
                seeds,
                replacedAddress,
                rangeCount,
                minGraceSeconds,
                probeInterval,
                maxClockOffset,
                maxProtocolVersion,
                trustsTimedDiskProofs,
                newConfirmations);
    }
}
