package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.SyncedReplica.ImportCheck;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.util.List;

/** The messages of a {@link ConsistentCut} to its participants.  */
final class CutProtocol {
    /** @param importChecks per range of scope; where one fails, the participant lowers the range's minHlcTime */
    record KeyspaceScope(int keyspaceId, TransferScope scope, List<ImportCheck> importChecks) {}

    /**
     * @param loweredRangeBits per scope, the ranges whose minHlcTime was lowered, as {@link
     *     java.util.BitSet#toByteArray}
     */
    record BeginResponse(List<byte[]> loweredRangeBits) {}

    /** @param minEpoch a participant needs it, in order to refuse the coordinators that do not retain their batches */
    record BeginRequest(long cutId, List<KeyspaceScope> scopes, long suspensionTimeoutNanos, long minEpoch) {}

    record OpenRequest(long cutId, int scopeIndex) {}

    /** Freezes a view of the scopes, and suspends the responses in their ranges. */
    static final RpcMethod<BeginRequest, BeginResponse> BEGIN =
            new RpcMethod<>("cut.begin", BeginRequest.class, BeginResponse.class);

    /** Ends the suspension of the cut with this id, and returns the participant's epoch. Fails if the view is invalid. */
    static final RpcMethod<Long, Long> RESUME = new RpcMethod<>("cut.resume", Long.class, Long.class);

    /** Opens a transfer session over the view of one scope. */
    static final RpcMethod<OpenRequest, OpenedSession> OPEN =
            new RpcMethod<>("cut.open", OpenRequest.class, OpenedSession.class);

    /** Ends the cut with this id, and returns whether it existed. */
    static final RpcMethod<Long, Boolean> CLOSE = new RpcMethod<>("cut.close", Long.class, Boolean.class);

    private CutProtocol() {}
}
