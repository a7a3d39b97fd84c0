package dev.tutti.replication.request;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.storage.RemovalTimes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ties consecutive reads of one partition together, so that no change that reaches its replicas can disappear between two
 * of them. The first read chooses the replicas, and the dead atoms that results omit. A later read fails unless it gets
 * the same, from replicas that have neither lost data nor purged a tombstone that arrived since the first. See
 * journal/design/large-responses.md.
 *
 * <p>Pass it to one read at a time. After a failure other than {@link RequestFailure.ExceedsReservation}, discard it. During
 * a read, only its coordinator accesses the state.
 */
public final class ReplicaBinding {
    private final Map<Integer, Long> incarnationsBySlot = new HashMap<>();
    private boolean hasIncarnationChanged;

    /** The slots that answered the first read; 0 before that. */
    private int replicaMask;

    private long replicaSetVersion;
    private long tableEpoch;
    private long repairedHlcTime;
    private long hashedHlcTime;

    /** A range watermark from before the first read. Every atom that arrives later is above it. */
    private long initialWatermark;

    /** The reads see a cell with a later expiry as live, although a compaction may remove it once it has expired. */
    private long nowSeconds;

    /** What the replicas may have removed from the partition, by their reports. */
    private RemovalTimes removalTimes = RemovalTimes.NONE;

    public boolean hasReplicas() {
        return replicaMask != 0;
    }

    public boolean hasAllReplicas(int allMask) {
        return replicaMask == allMask;
    }

    /** Starts an attempt of the first read, whose command has the visibility of all reads. */
    public void begin(TableMetadata table, long version, long watermark, ReadCommand command) {
        incarnationsBySlot.clear();
        hasIncarnationChanged = false;
        replicaMask = 0;
        replicaSetVersion = version;
        tableEpoch = table.modificationEpoch();
        repairedHlcTime = command.repairedHlcTime();
        hashedHlcTime = command.hashedHlcTime();
        initialWatermark = watermark;
        nowSeconds = command.nowSeconds();
        removalTimes = RemovalTimes.NONE;
    }

    public ReadCommand applyVisibility(ReadCommand command) {
        return command.withVisibility(command.hiddenColumnIds(), repairedHlcTime, hashedHlcTime);
    }

    /** Makes later reads return the unrepaired dead atoms that earlier ones only hashed. Call it between two reads. */
    public void stopHashing() {
        hashedHlcTime = repairedHlcTime;
    }

    /** Returns the policy of a read after the first. It needs all of that read's replicas, which may exceed a quorum in a move. */
    public QuorumPolicy createPolicy() {
        return new QuorumPolicy(new QuorumPolicy.Group(replicaMask, Integer.bitCount(replicaMask)));
    }

    /** Records what a replica reports with its answer. It must have determined reportedTimes after it read the rows. */
    public void recordReplicaState(int slot, long incarnation, RemovalTimes reportedTimes) {
        removalTimes = removalTimes.merge(reportedTimes);
        hasIncarnationChanged |= incarnationsBySlot.computeIfAbsent(slot, _ -> incarnation) != incarnation;
    }

    public void setReplicas(int answeredMask) {
        replicaMask = answeredMask;
    }

    /**
     * Returns why a read after the first cannot be joined with it, or null.
     *
     * @param policy that of the read's consistency level. An exclusion changes it without a new version.
     * @param availableMask the replicas that may answer the read, or that have
     * @param watermark the highest that they have reported
     */
    @Nullable
    public String findViolation(
            @Nullable TableMetadata table, long version, QuorumPolicy policy, int availableMask, long watermark) {
        if (table == null
                || table.modificationEpoch() != tableEpoch
                || version != replicaSetVersion
                || !policy.isQuorum(replicaMask)) {
            return "the table or its replicas changed";
        }
        if ((replicaMask & ~availableMask) != 0 || hasIncarnationChanged) {
            return "a replica stopped, restarted or began a rebuild";
        }
        return table.gracePolicy().getPurgeHorizonMicros(watermark) > initialWatermark
                        && removalTimes.exceeds(initialWatermark, nowSeconds)
                ? "a replica may have purged a delete or an expired value after the table's grace period"
                : null;
    }
}
