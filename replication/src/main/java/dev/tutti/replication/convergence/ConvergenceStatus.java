package dev.tutti.replication.convergence;

import java.util.BitSet;
import java.util.List;

/**
 * A snapshot of one shard's convergence state. Counters start at zero when the node starts.
 *
 * @param epoch that of the metadata which the shard has applied
 * @param rangeCount the (keyspace, range) units that the shard replicates
 * @param uncoveredRangeCount those from which a peer is excluded, and for which the log does not have this replica's covered mark yet
 * @param minWatermarkMicros the lowest range watermark as a wall time, or the present if rangeCount is zero
 * @param watermarkLagMillis the age of minWatermarkMicros
 * @param laggingPeers the peers that hold watermarks, and so tombstone purging, back
 * @param moves the bootstraps and rebuilds
 * @param catchUps the pulls of what this shard missed during an absence
 */
public record ConvergenceStatus(
        long epoch,
        int rangeCount,
        int uncoveredRangeCount,
        long minWatermarkMicros,
        long watermarkLagMillis,

        List<LaggingPeer> laggingPeers,
        List<UnreadyRanges> unreadyRanges,
        List<UnavailableRanges> unavailableRanges,
        List<Move> moves,
        List<Move> catchUps,
        Counters counters) {
    /** @param lastFailure why the last round failed; empty if it did not */
    public record LaggingPeer(String address, int shard, int rangeCount, long lagMillis, String lastFailure) {}

    /** Ranges of one keyspace that are not {@link ReadReadiness#READY} for the same reason. */
    public record UnreadyRanges(String keyspace, int rangeCount, String reason) {}

    /**
     * The ranges of one keyspace for which this shard does not count toward a quorum.
     *
     * @param readableWithAllPeers those of unreadable for which it answers a read that all replicas answer
     */
    public record UnavailableRanges(
            int keyspaceId, BitSet unreadable, BitSet unwritable, BitSet readableWithAllPeers) {}

    /**
     * The progress of bootstraps and rebuilds, or of a catch-up, in one keyspace.
     *
     * @param remainingSeconds an estimate, or -1 before the first range has completed and after the last
     * @param idleSeconds the time since the last range or byte arrived
     */
    public record Move(
            String keyspace,
            int completedRangeCount,
            int totalRangeCount,
            long receivedBytes,
            long remainingSeconds,
            long idleSeconds) {}

    /**
     * @param scannedBytes row bytes read from storage for comparisons and transfers, the audit excluded
     * @param sentRowBytes compressed rows sent
     * @param sentDigestBytes hashes sent to find the rows that differ
     * @param auditRepairedRowCount rows below the watermark that the audit found missing, in partitions without
     *     recent writes; above zero, it indicates a damaged disk or a bug
     */
    public record Counters(
            long roundCount,
            long scannedRangeCount,
            long scannedBytes,
            long sentRowBytes,
            long sentDigestBytes,
            long receivedRowCount,
            long readRepairCount,
            long rebuiltRangeCount,
            long auditedRangeCount,
            long auditRepairedRowCount) {}
}
