package dev.tutti.cluster.paxos;

import dev.tutti.cluster.Liveness;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.MetadataEditor;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import dev.tutti.cluster.placement.AcceptorSelector;
import dev.tutti.core.bytes.Cbor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a majority of acceptors alive, by Paxos or on the operator's order. Confined to the control loop. */
public final class AcceptorMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(AcceptorMaintenance.class);
    /** Long enough for a routine restart to pass without an epoch. */
    private static final double REFRESH_DELAY_INTERVALS = 30;
    /** A forced epoch skips this many, to outrank any that only the lost nodes knew. */
    private static final long RECOVERY_EPOCH_GAP = 1_000_000;

    private static final double WRITE_TIMEOUT_INTERVALS = 4;

    private final MemberContext context;
    private final Proposer proposer;
    private final EpochBroadcaster broadcaster;
    private final Liveness liveness;
    private boolean isCheckScheduled;

    public AcceptorMaintenance(
            MemberContext context, Proposer proposer, EpochBroadcaster broadcaster, Liveness liveness) {
        this.context = context;
        this.proposer = proposer;
        this.broadcaster = broadcaster;
        this.liveness = liveness;
    }

    /** Schedules a check of the acceptors. Call it when liveness or membership changes. */
    public void scheduleCheck() {
        if (!isCheckScheduled && context.getMetadata().getAcceptorIds().contains(context.localNodeId())) {
            isCheckScheduled = true;
            double delayIntervals =
                    REFRESH_DELAY_INTERVALS * context.loop().getRandom().nextDouble(1, 1.5);
            context.loop().schedule(context.toNanos(delayIntervals), this::checkAcceptors);
        }
    }

    private void checkAcceptors() {
        isCheckScheduled = false;
        ClusterMetadata metadata = context.getMetadata();
        List<Integer> preferredIds = AcceptorSelector.selectAcceptors(
                metadata.getNodes(), metadata.getAcceptorIds(), node -> !liveness.isAlive(node.id()));
        if (!preferredIds.equals(metadata.getAcceptorIds())) {
            var _ = proposer.propose(new RingChange.RefreshAcceptors()).whenComplete((_, _) -> scheduleCheck());
        }
    }

    /** Starts a new epoch with live acceptors, without Paxos. Refused while Paxos can work, or this node is behind. */
    public CompletableFuture<ClusterMetadata> forceNewAcceptors() {
        ClusterMetadata base = context.getMetadata();
        return requireWritableLog()
                .thenCompose(_ -> PaxosProtocol.inquireAcceptors(context, base))
                .thenCompose(responses -> {
                    requireLostMajority(base, responses);
                    // The node id keeps two simultaneous recoveries from producing equal epochs.
                    long epoch = base.getEpoch() + RECOVERY_EPOCH_GAP * context.localNodeId();
                    ClusterMetadata recovered =
                            MetadataEditor.recover(base, epoch, liveness.getDownNodeIds(), context.localNodeId());
                    LOGGER.warn("forcing epoch {} with acceptors {}", epoch, recovered.getAcceptorIds());
                    context.log().installCheckpoint(Cbor.encode(recovered.getCheckpoint()));
                    return context.log().waitUntilPublished().thenCompose(_ -> broadcaster.broadcast(epoch));
                })
                .thenApply(_ -> context.getMetadata());
    }

    /** Peers would fetch a forced epoch that this node cannot store, and it may name this node as the only acceptor. */
    private CompletableFuture<Void> requireWritableLog() {
        CompletableFuture<Void> write = context.log().rewriteHead();
        return CompletableFuture.anyOf(write, context.loop().delay(context.toNanos(WRITE_TIMEOUT_INTERVALS)))
                .thenRun(() -> {
                    if (!write.isDone()) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.UNAVAILABLE,
                                "this node cannot store metadata; free space on its disk, or use another node");
                    }
                });
    }

    private void requireLostMajority(ClusterMetadata base, List<VoteResponse> responses) {
        boolean isBehind = context.log().getHeadEpoch() > base.getEpoch()
                || responses.stream().anyMatch(response -> response.headEpoch() > base.getEpoch());
        long liveCount =
                base.getAcceptorIds().stream().filter(liveness::isAlive).count();
        if (isBehind || liveCount != responses.size()) {
            throw new ChangeFailedException(
                    ChangeFailedException.Reason.UNAVAILABLE,
                    "metadata or liveness is still changing; try again in 15 seconds");
        }
        long votingCount =
                responses.stream().filter(response -> !response.isFenced()).count();
        if (votingCount >= PaxosProtocol.getMajority(base)
                || liveCount == base.getAcceptorIds().size()) {
            throw new ChangeFailedException(
                    ChangeFailedException.Reason.INVALID,
                    "liveAcceptorCount=" + liveCount + " of "
                            + base.getAcceptorIds().size() + " needs no recovery");
        }
    }
}
