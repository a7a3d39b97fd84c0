package dev.tutti.replication.convergence.round;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.state.ColumnCodec;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of a round, by which a shard learns whether a peer has admitted a write that it has not. A round has one
 * exchange per page of shared ranges, each valid by itself, so that none holds a loop for long.
 */
final class RoundProtocol {
    /**
     * @param incarnation see {@link ReplicaTable#getIncarnation}
     * @param position the sender's durable position, so that even an idle peer observes its writes soon
     * @param asksForRound whether the peer should start a round in return, because the sender has started or applied a
     *     new version
     * @param isRepairing whether an operator waits for the sender's watermarks, which need the peer's pulls too
     * @param firstReplicaId the start of the page of shared ranges to compare; {@link #NO_REPLICA_ID} for the first
     * @param senderDiskId names the disk whose observed log position is asked for, since the receiver's epoch may have
     *     another one at the sender's address
     * @param receiverDiskId any other disk refuses the request
     * @param minPageRangeCount raises the size of the page above the receiver's choice, or is 0
     */
    record RoundRequest(
            @JsonProperty("seal") long closedTimestamp,
            long incarnation,
            ObservedLogPosition position,
            boolean asksForRound,
            boolean isRepairing,
            long firstReplicaId,
            long senderDiskId,
            long receiverDiskId,
            int minPageRangeCount) {}

    /**
     * What two shards know of each other's disks.
     *
     * @param position the sender's durable position
     * @param observedPosition the receiver's position as the sender last saw it
     * @param hasCheckedDisk whether the sender has durably acted on the receiver's observed log position, which may
     *     then be replaced
     * @param restartToken see {@link dev.tutti.replication.convergence.state.RestartTracker}
     * @param isObservedPositionUnlogged whether the start in observedPosition may not be durable yet
     */
    record DiskEvidence(
            long incarnation,
            ObservedLogPosition position,
            @JsonProperty("witness") @Nullable ObservedLogPosition observedPosition,
            boolean hasCheckedDisk,
            long restartToken,
            @JsonProperty("isWitnessUnlogged") boolean isObservedPositionUnlogged) {}

    /** The sender's clocks, in microseconds; see {@link dev.tutti.cluster.time.ClusterClock}. */
    record Times(long estimate, @JsonProperty("seal") long closedTimestamp, long purgeFence) {}

    /**
     * @param hlcTime the closed timestamp up to which the sums count writes
     * @param replicas the page of shared ranges, as a {@link ReplicaReport}
     * @param groupSums the Merkle level above the ranges: the sum of the totals of each {@link #GROUP_SIZE} of them
     * @param nextReplicaId the start of the next page, or {@link #NO_REPLICA_ID} after the last
     * @param enforcedEpoch see {@link dev.tutti.replication.convergence.state.ExclusionState#getEnforcedEpoch}
     */
    record RoundResponse(
            DiskEvidence disk,
            Times times,
            long epoch,
            long schemaEpoch,
            @JsonProperty("stamp") long hlcTime,
            byte[] replicas,
            long[] groupSums,
            long nextReplicaId,
            long enforcedEpoch) {}

    record TotalsRequest(@JsonProperty("stamp") long hlcTime, long[] replicaIds) {}

    /** @param totals per requested range; arbitrary for one that the sender cannot answer */
    record TotalsResponse(long[] totals) {}

    /** The state of the sender's replicas, by row. */
    record ReplicaReport(long[] ids, long[] versions, long[] flags, long[] completeHlcTimes, long[] watermarks) {
        private static final int COLUMN_COUNT = 5;

        static byte[] encode(List<ReplicaLink> links, ResponderContext shard) {
            return ColumnCodec.encode(links, COLUMN_COUNT, (link, values) -> {
                values[0] = link.replica.getId();
                values[1] = link.replica.getReplicaSet().version();
                values[2] = shard.eligibility().getSourceFlags(link.replica);
                values[3] = link.replica.getDurableCompleteHlcTime();
                values[4] = link.replica.getDurableWatermark();
            });
        }

        static ReplicaReport decode(byte[] encoded) {
            long[][] columns = ColumnCodec.decode(encoded, COLUMN_COUNT);
            return new ReplicaReport(columns[0], columns[1], columns[2], columns[3], columns[4]);
        }
    }

    static final RpcMethod<RoundRequest, RoundResponse> ROUND =
            new RpcMethod<>("round", RoundRequest.class, RoundResponse.class);

    static final RpcMethod<TotalsRequest, TotalsResponse> GET_TOTALS =
            new RpcMethod<>("round.totals", TotalsRequest.class, TotalsResponse.class);

    /** Below every replica id. */
    static final long NO_REPLICA_ID = -1;

    static final int GROUP_SIZE = 16;

    private RoundProtocol() {}
}
