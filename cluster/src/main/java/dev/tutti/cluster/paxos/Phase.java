package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.LogEntry;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Counts the responses to one prepare or accept. Confined to the control loop. */
final class Phase {
    /**
     * @param vote the merge of the responses, whose promise a new ballot must exceed
     * @param laterResponse a response from an acceptor that knows the epoch's decision
     */
    record Result(boolean isGranted, Vote vote, @Nullable VoteResponse laterResponse) {}

    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final int majority;
    private int pendingCount;
    private int grantCount;
    private Vote merged;

    private Phase(ClusterMetadata base) {
        majority = PaxosProtocol.getMajority(base);
        pendingCount = base.getAcceptorIds().size();
        merged = Vote.createEmpty(base.getEpoch() + 1);
    }

    /** Runs a prepare, or an accept if entry is not null, for the epoch after base. Never fails. */
    static CompletableFuture<Result> run(
            MemberContext context,
            ClusterMetadata base,
            Ballot ballot,
            @Nullable LogEntry entry,
            List<Integer> lostNodeIds) {
        var phase = new Phase(base);
        PaxosProtocol.callAcceptors(context, base, ballot, entry, lostNodeIds)
                .forEach(call -> context.loop().requireSuccess(call.thenAccept(phase::recordResponse)));
        return phase.result;
    }

    private void recordResponse(Optional<VoteResponse> optionalResponse) {
        pendingCount--;
        boolean isOutbid = false;
        if (optionalResponse.isPresent()) {
            VoteResponse response = optionalResponse.get();
            if (response.headEpoch() >= merged.epoch()) {
                result.complete(new Result(false, merged, response));
                return;
            }
            if (!response.isFenced()) {
                merged = merged.merge(response.vote());
                grantCount += response.isGranted() ? 1 : 0;
                isOutbid = !response.isGranted();
            }
        }
        if (grantCount >= majority || isOutbid || grantCount + pendingCount < majority) {
            result.complete(new Result(grantCount >= majority, merged, null));
        }
    }
}
