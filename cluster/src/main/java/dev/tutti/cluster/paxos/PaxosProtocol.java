package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The one call that acceptors serve. */
final class PaxosProtocol {
    /** A proposer counts a response only within this time of its request. {@link AcceptorFence} relies on it. */
    static final double PHASE_TIMEOUT_INTERVALS = 2;

    /**
     * An inquiry without a ballot, a prepare with a ballot only, or an accept with a ballot and an entry.
     *
     * @param epoch the epoch to decide; the sender holds the one before
     * @param lostNodeIds the members whose disks an operator has declared lost, by replacing or removing them
     */
    record VoteRequest(
            UUID clusterId,
            int acceptorId,
            long epoch,
            @Nullable Ballot ballot,
            @Nullable LogEntry entry,
            List<Integer> lostNodeIds)
            implements MemberContext.Request {}

    /**
     * @param headEpoch the acceptor's latest decided epoch; if it has reached the requested one, vote is empty
     * @param lacksSavedEntry no entry for the requested epoch is durable here, so no proposer has counted one
     */
    record VoteResponse(
            int acceptorId, long headEpoch, boolean isGranted, boolean isFenced, Vote vote, boolean lacksSavedEntry) {}

    static final RpcMethod<VoteRequest, VoteResponse> VOTE =
            new RpcMethod<>("paxos.vote", VoteRequest.class, VoteResponse.class);

    private PaxosProtocol() {}

    static int getMajority(ClusterMetadata base) {
        return QuorumPolicy.getMajorityCount(base.getAcceptorIds().size());
    }

    /** Returns the state of each acceptor that answers, without asking for a vote. */
    static CompletableFuture<List<VoteResponse>> inquireAcceptors(MemberContext context, ClusterMetadata base) {
        return Futures.collect(callAcceptors(context, base, null, null, List.of()))
                .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
    }

    /** Calls every acceptor of the epoch after base. A call that fails or is late yields nothing. */
    static List<CompletableFuture<Optional<VoteResponse>>> callAcceptors(
            MemberContext context,
            ClusterMetadata base,
            @Nullable Ballot ballot,
            @Nullable LogEntry entry,
            List<Integer> lostNodeIds) {
        long timeoutNanos = context.toNanos(PHASE_TIMEOUT_INTERVALS);
        long deadlineNanos = context.getNowNanos() + timeoutNanos;
        return base.getAcceptorIds().stream()
                .map(acceptorId -> context.callMember(
                                base,
                                acceptorId,
                                VOTE,
                                new VoteRequest(
                                        context.getClusterId(),
                                        acceptorId,
                                        base.getEpoch() + 1,
                                        ballot,
                                        entry,
                                        lostNodeIds),
                                timeoutNanos)
                        // After a pause, the loop may deliver a response before it runs the overdue timeout.
                        .handle((response, _) ->
                                Optional.ofNullable(response).filter(_ -> context.getNowNanos() - deadlineNanos < 0)))
                .toList();
    }
}
