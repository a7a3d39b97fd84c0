package dev.tutti.replication.convergence.pull;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.replication.transfer.RowBatch;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that begin a transfer. Arrays are indexed like the scope's ranges. */
final class PullProtocol {
    /**
     * @param incarnation the receiver's; see {@link ReplicaTable#getIncarnation}
     * @param scope its minHlcTimes are those up to which the receiver is complete
     * @param syncedHlcTimes the pair watermarks, which the source uses instead if importTokens are still its own
     * @param maxWatermarks see {@link RangeReplica#getMaxSourceWatermark}
     * @param minShippedBytes see {@link dev.tutti.storage.TransferStore#openExport}
     * @param acceptsEmptyPages always true. Protocol version 5 requires it, and does not read it.
     */
    record PullRequest(
            int keyspaceId,
            long schemaEpoch,
            @JsonProperty("seal") long closedTimestamp,
            long incarnation,
            TransferScope scope,
            long[] versions,
            @JsonProperty("syncedStamps") long[] syncedHlcTimes,
            long[] importTokens,
            long[] maxWatermarks,
            long minShippedBytes,
            boolean acceptsEmptyPages,
            @Nullable EqualTimes equalTimes) {}

    /** @param times the HLC times at which the receiver has every write that sourceIncarnation has admitted */
    record EqualTimes(long sourceIncarnation, List<HlcIntervals> times) {}

    /**
     * The source's state at the moment of its scan. Exactly one of session and rows is set.
     *
     * @param hlcTime the source had closed this HLC time, and totals count its writes up to it
     * @param skippedTimes the part of the request's equalTimes that the scan leaves out, or null if there is none
     * @param position the source's durable position after it read rows
     * @param restartToken see {@link dev.tutti.replication.convergence.state.RestartTracker}
     * @param ageNanos the time since the source started or began to rebuild the first range
     * @param enforcedEpoch the scan sees every write that the source admitted before it enforced this epoch
     * @param rows the whole answer, for a small partition
     */
    record PullResponse(
            @JsonProperty("stamp") long hlcTime,
            @JsonProperty("minStamps") long[] minHlcTimes,
            @Nullable List<HlcIntervals> skippedTimes,
            int[] flags,
            long[] totals,
            @JsonProperty("completeStamps") long[] completeHlcTimes,
            long[] importTokens,
            List<PurgeRules.TimestampFloor> timestampFloors,
            ObservedLogPosition position,
            long restartToken,
            long ageNanos,
            long enforcedEpoch,
            @Nullable OpenedSession session,
            @Nullable RowBatch rows) {}

    /** @param epoch the one by which the read chose its quorum */
    record PartitionRepairRequest(Endpoint source, int keyspaceId, PartitionKey key, long epoch) {}

    static final RpcMethod<PullRequest, PullResponse> OPEN =
            new RpcMethod<>("pull.open", PullRequest.class, PullResponse.class);

    static final RpcMethod<PartitionRepairRequest, Long> REPAIR_PARTITION =
            new RpcMethod<>("pull.partition", PartitionRepairRequest.class, Long.class);

    private PullProtocol() {}
}
