package dev.tutti.cluster;

import dev.tutti.cluster.version.ProtocolVersions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's membership settings.
 *
 * @param seeds addresses to join through; all must be empty for one of them to found a cluster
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
 * @param autoFound whether the first seed founds a cluster without {@code tutti found}, which saves that step. Off by
 *     default, because seeds that have lost their disks would found a second cluster; turn it on only for tests and
 *     throwaway clusters. See journal/design/explicit-founding.md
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
        boolean autoFound,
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

    /** Returns the duration of a number of probe intervals. */
    public long toNanos(double intervalCount) {
        return (long) (intervalCount * probeInterval.toNanos());
    }

    /** Returns these settings for one node. An empty seed list means that the node is its own seed. */
    public ClusterSettings withNode(
            String newRack,
            List<String> newSeeds,
            @Nullable String newReplacedAddress,
            boolean newTrustsTimedDiskProofs,
            OperatorConfirmations newConfirmations) {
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
                newTrustsTimedDiskProofs,
                autoFound,
                newConfirmations);
    }
}
