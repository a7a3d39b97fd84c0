package dev.tutti.replication.convergence.pull;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.purge.PurgeRules;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.Witness;
import dev.tutti.replication.transfer.RowBatch;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that begin a transfer. Arrays are indexed like the scope's ranges. */
final class PullProtocol {
    /**
     * @param incarnation the receiver's; see {@link ReplicaTable#getIncarnation}
     * @param scope its minStamps are those up to which the receiver is complete
     * @param syncedStamps the pair watermarks, which the source uses instead if importTokens are still its own
     * @param maxWatermarks see {@link RangeReplica#getMaxSourceWatermark}
     * @param minShippedBytes see {@link dev.tutti.storage.StorageEngine#openExport}
     * @param acceptsEmptyPages see {@link dev.tutti.replication.transfer.TransferSource#open}
     */
    record PullRequest(
            int keyspaceId,
            long schemaEpoch,
            long seal,
            long incarnation,
            TransferScope scope,
            long[] versions,
            long[] syncedStamps,
            long[] importTokens,
            long[] maxWatermarks,
            long minShippedBytes,
            boolean acceptsEmptyPages) {}

    /**
     * The source's state at the moment of its scan. Exactly one of session and rows is set.
     *
     * @param stamp the source had sealed this stamp, and totals count its writes up to it
     * @param position the source's durable position after it read rows
     * @param restartToken see {@link dev.tutti.replication.convergence.state.RestartTracker}
     * @param ageNanos the time since the source started or began to rebuild the first range
     * @param rows the whole answer, for a small partition
     */
    record PullResponse(
            long stamp,
            long[] minStamps,
            int[] flags,
            long[] totals,
            long[] completeStamps,
            long[] importTokens,
            List<PurgeRules.TimestampFloor> timestampFloors,
            Witness position,
            long restartToken,
            long ageNanos,
            @Nullable OpenedSession session,
            @Nullable RowBatch rows) {}

    record PartitionRepairRequest(Endpoint source, int keyspaceId, PartitionKey key) {}

    static final RpcMethod<PullRequest, PullResponse> OPEN =
            new RpcMethod<>("pull.open", PullRequest.class, PullResponse.class);

    static final RpcMethod<PartitionRepairRequest, Long> REPAIR_PARTITION =
            new RpcMethod<>("pull.partition", PartitionRepairRequest.class, Long.class);

    private PullProtocol() {}
}
