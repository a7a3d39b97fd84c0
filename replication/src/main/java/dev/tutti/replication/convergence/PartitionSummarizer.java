package dev.tutti.replication.convergence;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.convergence.round.ClosedTimestampPublisher;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.RebuildMark;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SummaryIndex;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Captures {@link PartitionSummary PartitionSummaries} from a shard's memory. Confined to the shard's event loop. */
public final class PartitionSummarizer {
    /** Rounds under writes are two ticks apart, and the replicas of a range run theirs at different moments. */
    private static final int BOUND_SKEW_TICKS = 3;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final ClosedTimestampPublisher closedTimestampPublisher;
    private final long stallThresholdMicros;
    private final long boundSkewMicros;

    PartitionSummarizer(
            ConvergenceContext context, ReplicaTable table, ClosedTimestampPublisher closedTimestampPublisher) {
        this.context = context;
        this.table = table;
        this.closedTimestampPublisher = closedTimestampPublisher;
        stallThresholdMicros = context.settings().getStallThresholdMicros();
        boundSkewMicros = BOUND_SKEW_TICKS * context.settings().getTickMicros();
    }

    /** Returns by how much the bounds of two healthy replicas differ at most while they take writes. */
    public long getBoundSkewMicros() {
        return boundSkewMicros;
    }

    /** Describes what a read of storage in the current task sees. The replica of the range must be readable. */
    public PartitionSummary summarizePartition(int keyspaceId, int range, PartitionKey key) {
        long maxHlcTime = context.storage().getMaxHlcTime(key);
        // No bound has passed the closed timestamp yet, so a hot partition is spared the cache misses below.
        if (maxHlcTime > closedTimestampPublisher.getDurableClosedTimestamp()) {
            return maxHlcTime == Long.MAX_VALUE ? PartitionSummary.UNKNOWN : PartitionSummary.RECENTLY_WRITTEN;
        }
        return summarizeRange(keyspaceId, range, maxHlcTime);
    }

    /** Returns the summary of any partition of the range whose greatest HLC time is maxHlcTime. */
    public PartitionSummary summarizeRange(int keyspaceId, int range, long maxHlcTime) {
        KeyspaceReplicas keyspace = table.getKeyspace(keyspaceId);
        // An override counts a copy as complete although it may lack rows, which only a merge then restores.
        if (keyspace == null || context.cluster().hasAcceptedDataLoss()) {
            return PartitionSummary.UNKNOWN;
        }
        PartitionSummary summary = keyspace.summaries.findSummary(range, maxHlcTime);
        return summary != null ? summary : summarizeReplica(keyspace.getReplica(range), maxHlcTime);
    }

    /** Updates the replica's entry in the {@link SummaryIndex}. Call this when its bounds may have risen. */
    void indexReplica(RangeReplica replica) {
        replica.keyspace.summaries.putBounds(replica.range, summarizeReplica(replica, 0));
    }

    private PartitionSummary summarizeReplica(@Nullable RangeReplica replica, long maxHlcTime) {
        if (replica == null
                || replica.getReplicaSet().isJoint()
                || replica.getReplicaSet().isLearner(table.getNodeId())
                || replica.hasMark(RebuildMark.UNMERGED)) {
            return PartitionSummary.UNKNOWN;
        }
        long completeHlcTime = replica.getCompleteHlcTime();
        boolean isStalled =
                closedTimestampPublisher.getDurableClosedTimestamp() - completeHlcTime > stallThresholdMicros;
        return new PartitionSummary(
                maxHlcTime,
                completeHlcTime,
                isStalled ? collectPairBounds(replica.getLinks(), completeHlcTime) : PartitionSummary.NO_PAIR_BOUNDS);
    }

    private static long[] collectPairBounds(List<ReplicaLink> links, long completeHlcTime) {
        var pairBounds = new long[2 * links.size()];
        int length = 0;
        for (int index = 0; index < links.size(); index++) {
            ReplicaLink link = links.get(index);
            if (link.getSyncedHlcTime() > completeHlcTime
                    && link.getImportToken() != ReplicaLink.NO_TOKEN
                    && link.getPulledImportToken() != ReplicaLink.NO_TOKEN) {
                pairBounds[length++] = computePairToken(link.getImportToken(), link.getPulledImportToken());
                pairBounds[length++] = link.getSyncedHlcTime();
            }
        }
        return length == pairBounds.length ? pairBounds : Arrays.copyOf(pairBounds, length);
    }

    /** Tokens are counters, so a sum would also match after both replicas have imported equally often. */
    private static long computePairToken(long token, long pulledToken) {
        return Bytes.combineHashes(Math.min(token, pulledToken), Math.max(token, pulledToken));
    }
}
