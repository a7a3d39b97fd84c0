package dev.tutti.cluster.paxos;

import dev.tutti.cluster.EpochConfirmation;
import dev.tutti.cluster.MetadataTrust;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.AcceptorQuorum;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteRequest;
import dev.tutti.cluster.paxos.PaxosProtocol.VoteResponse;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Votes on the epoch after this node's latest. It keeps one instance only, which it leaves once that epoch is durable
 * here, and from then on answers with the decision instead. Confined to the control loop.
 */
public final class Acceptor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
    /** Exceeds the phase timeout by a margin for differing clock rates. */
    private static final double RECOVERY_DELAY_INTERVALS = 1.1 * PaxosProtocol.PHASE_TIMEOUT_INTERVALS;

    private static final double RECOVERY_RETRY_INTERVALS = 0.5;
    /** How long absent acceptors get to return before the weaker evidence of an attester is accepted. */
    private static final double ATTESTATION_DELAY_INTERVALS = 60;
    /** How long an accepted entry may stay undecided before this node takes over from its proposer. */
    private static final double ORPHAN_DELAY_INTERVALS = 4;

    private final MemberContext context;
    private final EpochFetcher fetcher;
    private final Proposer proposer;
    private final VoteStore store;
    private final boolean trustsTimedDiskProofs;
    private final AcceptorFence fence;
    private final SoleAcceptorGuard guard;

    private final long startNanos;
    /** Declared by proposers since the last recovery attempt. */
    private final Set<Integer> lostNodeIds = new HashSet<>();

    private Vote vote;
    private ClusterMetadata lastPublished;
    private boolean hasLostVote;
    private boolean isRolledBack;
    private boolean isWatchingEntry;
    private boolean isRecovering;
    private boolean hasRefusedBallot;

    /** @param isNewDisk whether this process created the disk's identity, so that no earlier start can have voted */
    public Acceptor(
            MemberContext context,
            EpochFetcher fetcher,
            Proposer proposer,
            VoteStore store,
            SoleAcceptorGuard guard,
            boolean isNewDisk,
            boolean trustsTimedDiskProofs) {
        this.context = context;
        this.fetcher = fetcher;
        this.proposer = proposer;
        this.store = store;
        this.guard = guard;
        this.trustsTimedDiskProofs = trustsTimedDiskProofs;
        fence = new AcceptorFence(store::recordCompleteEpoch);
        if (isNewDisk) {
            trustVotes(true);
        }
        vote = store.getRecoveredVote();
        startNanos = context.getNowNanos();
        context.register(PaxosProtocol.VOTE, this::handleRequest);
        lastPublished = context.getMetadata();
        context.log().addListener(this::handleMetadata);
        maybeStartRecovery();
        watchAcceptedEntry();
    }

    /** An only acceptor confirms its own votes. A successor of its epoch that it has not accepted refutes that. */
    private void handleMetadata(ClusterMetadata metadata) {
        if (guard.isSoleAcceptor(lastPublished) && !store.hasSavedEntry(lastPublished.getEpoch() + 1)) {
            hasLostVote = true;
            fence.revokeProofs();
        }
        lastPublished = metadata;
        maybeStartRecovery();
    }

    /** Returns whether this node is an acceptor of the next epoch, but may not vote yet. */
    public boolean isFenced() {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getAcceptorIds().contains(context.localNodeId()) && fence.isFenced(metadata.getEpoch() + 1);
    }

    /** See {@link dev.tutti.cluster.marker.DiskMarkerVoter#confirmVotes}. */
    public void confirmVotes(BooleanSupplier isProofValid) {
        if (!hasLostVote) {
            fence.setMarkerProof(store.getInheritedCompleteEpoch(), isProofValid);
        }
    }

    /** See {@link dev.tutti.cluster.marker.DiskMarkerVoter#revokeVotes}. */
    public void revokeVotes() {
        isRolledBack = true;
        fence.setMarkerProof(VoteStore.NO_EPOCH, () -> false);
        maybeStartRecovery();
    }

    /** See {@link dev.tutti.cluster.ClusterMember#trustVotes}. */
    public void trustVotes(boolean acceptsDataLoss) {
        if (acceptsDataLoss || !hasEvidenceOfLoss()) {
            fence.liftFrom(0);
            guard.trustEpoch();
        }
    }

    public MetadataTrust inspectVotes() {
        if (!isFenced()) {
            return MetadataTrust.CONFIRMED;
        }
        return hasEvidenceOfLoss() ? MetadataTrust.INCOMPLETE : MetadataTrust.UNCONFIRMED;
    }

    private boolean hasEvidenceOfLoss() {
        return isRolledBack || hasLostVote || store.isDamaged() || guard.lacksMarkedEpoch();
    }

    /** See {@link dev.tutti.cluster.ClusterService#confirmLatestEpoch}. */
    public CompletableFuture<Boolean> confirmLatestEpoch(long epoch) {
        return confirmExclusions(epoch).thenApply(confirmation -> confirmation.isConfirmed(_ -> true));
    }

    /** See {@link dev.tutti.cluster.ClusterService#confirmExclusions}. */
    public CompletableFuture<EpochConfirmation> confirmExclusions(long epoch) {
        ClusterMetadata base = context.getMetadata();
        if (base.getEpoch() != epoch || guard.mayLackLaterEpoch()) {
            return CompletableFuture.completedFuture(_ -> false);
        }
        return PaxosProtocol.inquireAcceptors(context, base).thenApply(responses -> {
            EpochConfirmation confirmation = createConfirmation(base, responses);
            if (confirmation.isConfirmed(_ -> true)) {
                guard.recordConfirmation();
            }
            return confirmation;
        });
    }

    /** Any response can refute the epoch of base, including one that does not count as a confirmation. */
    private EpochConfirmation createConfirmation(ClusterMetadata base, List<VoteResponse> responses) {
        // A full disk keeps an entry pending indefinitely. Without a majority of saved copies it is not decided.
        boolean hasPendingEntry =
                responses.stream().anyMatch(response -> response.vote().entry() != null);
        if (!hasNoLaterHead(base, responses) || (hasPendingEntry && guard.isSoleAcceptor(base))) {
            return _ -> false;
        }
        int localId = context.localNodeId();
        boolean haveAllResponded = base.getAcceptorIds().stream()
                .allMatch(id -> id == localId || responses.stream().anyMatch(response -> response.acceptorId() == id));
        return hasIntactDisk -> {
            List<Integer> confirmingIds = responses.stream()
                    .filter(response ->
                            haveAllResponded || !response.isFenced() || hasIntactDisk.test(response.acceptorId()))
                    .filter(response -> !hasPendingEntry || (response.lacksSavedEntry() && !response.isFenced()))
                    .map(VoteResponse::acceptorId)
                    .toList();
            return AcceptorQuorum.canConfirmEpoch(base, id -> id == localId, confirmingIds::contains);
        };
    }

    /**
     * Confirms that no other acceptor has a later epoch than this node's head, for the disk that has lost its metadata.
     * A pending vote does not count, since deciding it may need that disk's node.
     */
    public CompletableFuture<Boolean> confirmHeadForDisk(long diskId) {
        if (guard.mayLackLaterEpoch()) {
            return CompletableFuture.completedFuture(false);
        }
        ClusterMetadata base = context.log().getHead();
        NodeInfo node = base.getNodeByDiskId(diskId);
        return PaxosProtocol.inquireAcceptors(context, base)
                .thenCombine(findAcceptorsWithoutMetadata(base), (responses, waitingIds) -> {
                    List<Integer> confirmingIds = Stream.concat(
                                    responses.stream().map(VoteResponse::acceptorId), waitingIds.stream())
                            .toList();
                    return hasNoLaterHead(base, responses)
                            && AcceptorQuorum.canConfirmEpoch(
                                    base, id -> node != null && id == node.id(), confirmingIds::contains);
                });
    }

    /** Returns the acceptors that wait for their lost metadata, and have evidence that they took no part in an epoch after base. */
    private CompletableFuture<List<Integer>> findAcceptorsWithoutMetadata(ClusterMetadata base) {
        return Futures.collect(base.getAcceptorIds().stream()
                        .map(id -> context.callMember(
                                        base,
                                        id,
                                        EpochEvidence.GET_LATEST_EPOCH,
                                        base.requireNode(id).diskId(),
                                        context.toNanos(PaxosProtocol.PHASE_TIMEOUT_INTERVALS))
                                .exceptionally(_ -> 0L)
                                .thenApply(epoch -> Optional.of(id).filter(_ -> epoch > 0 && epoch <= base.getEpoch())))
                        .toList())
                .thenApply(ids -> ids.stream().flatMap(Optional::stream).toList());
    }

    private static boolean hasNoLaterHead(ClusterMetadata base, List<VoteResponse> responses) {
        return responses.stream().allMatch(response -> response.headEpoch() <= base.getEpoch());
    }

    private CompletableFuture<VoteResponse> handleRequest(Endpoint sender, VoteRequest request) {
        if (request.acceptorId() != context.localNodeId()) {
            return MemberContext.refuse("the node has nodeId=" + context.localNodeId());
        }
        long headEpoch = context.log().getHeadEpoch();
        // A full disk delays the head indefinitely. An acceptor needs no write to report that it has not voted.
        if (request.ballot() == null
                && headEpoch > context.getMetadata().getEpoch()
                && vote.epoch() < request.epoch()) {
            return CompletableFuture.completedFuture(
                    createResponse(false, fence.isFenced(request.epoch()), Vote.createEmpty(request.epoch())));
        }
        return fetcher.fetchEpoch(request.epoch() - 1, sender.address()).thenCompose(_ -> castVote(request));
    }

    private CompletableFuture<VoteResponse> castVote(VoteRequest request) {
        long epoch = request.epoch();
        long headEpoch = context.log().getHeadEpoch();
        if (headEpoch >= epoch || vote.epoch() > epoch) {
            return CompletableFuture.completedFuture(createResponse(false, true, Vote.createEmpty(epoch)));
        }
        enterInstance(epoch);
        Ballot ballot = request.ballot();
        if (ballot == null && guard.mayLackLaterEpoch()) {
            // The sender would count any answer as a confirmation of its epoch.
            return MemberContext.refuse("epoch=" + headEpoch + " may be obsolete");
        }
        boolean isFenced = fence.isFenced(epoch);
        if (ballot == null || isFenced || vote.promised().isAbove(ballot)) {
            if (isFenced && ballot != null) {
                hasRefusedBallot = true;
                lostNodeIds.addAll(request.lostNodeIds());
                // The marker's proof may have been withdrawn since the last attempt.
                maybeStartRecovery();
            }
            return CompletableFuture.completedFuture(createResponse(false, isFenced, vote));
        }
        vote = vote.merge(new Vote(epoch, ballot, request.entry() == null ? Ballot.NONE : ballot, request.entry()));
        watchAcceptedEntry();
        VoteResponse response = createResponse(true, false, vote);
        return store.saveVote(vote).thenApply(_ -> response);
    }

    private VoteResponse createResponse(boolean isGranted, boolean isFenced, Vote reported) {
        return new VoteResponse(
                context.localNodeId(),
                context.log().getHeadEpoch(),
                isGranted,
                isFenced,
                reported,
                !store.hasSavedEntry(reported.epoch()));
    }

    /** A proposer may die between the decision and its broadcast. Any later proposal completes its entry first. */
    private void watchAcceptedEntry() {
        long epoch = vote.epoch();
        if (isWatchingEntry || vote.entry() == null || context.log().getHeadEpoch() >= epoch) {
            return;
        }
        isWatchingEntry = true;
        double delayIntervals =
                ORPHAN_DELAY_INTERVALS * context.loop().getRandom().nextDouble(1, 2);
        var _ = context.loop()
                .delay(context.toNanos(delayIntervals))
                .thenCompose(_ -> context.log().getHeadEpoch() >= epoch
                        ? context.log().waitUntilPublished()
                        : proposer.propose(new RingChange.RefreshAcceptors()).<Void>thenApply(_ -> null))
                .whenComplete((_, _) -> {
                    isWatchingEntry = false;
                    watchAcceptedEntry();
                });
    }

    private void enterInstance(long epoch) {
        if (vote.epoch() < epoch) {
            vote = Vote.createEmpty(epoch);
        }
    }

    private void maybeStartRecovery() {
        if (!isRecovering && isFenced()) {
            isRecovering = true;
            boolean hasPeers = context.getMetadata().getAcceptorIds().size() > 1;
            long delayNanos = startNanos + context.toNanos(RECOVERY_DELAY_INTERVALS) - context.getNowNanos();
            context.loop().schedule(hasPeers ? Math.max(0, delayNanos) : 0, this::recoverVotes);
        }
    }

    private void recoverVotes() {
        ClusterMetadata base = context.getMetadata();
        boolean isEarly = context.getNowNanos() - startNanos < context.toNanos(RECOVERY_DELAY_INTERVALS);
        if (!isFenced() || (isEarly && base.getAcceptorIds().size() > 1)) {
            endRecoveryAttempt();
            return;
        }
        guard.fetchLaterEpoch();
        context.loop()
                .requireSuccess(PaxosProtocol.inquireAcceptors(context, base)
                        .thenCompose(responses -> mergePeerVotes(
                                base,
                                responses.stream()
                                        .filter(response -> response.acceptorId() != context.localNodeId())
                                        .toList()))
                        .thenCompose(_ -> context.loop().delay(context.toNanos(RECOVERY_RETRY_INTERVALS)))
                        .thenRun(this::endRecoveryAttempt));
    }

    private void endRecoveryAttempt() {
        isRecovering = false;
        maybeStartRecovery();
    }

    private CompletableFuture<Void> mergePeerVotes(ClusterMetadata base, List<VoteResponse> responses) {
        long epoch = base.getEpoch() + 1;
        responses.forEach(response -> fetcher.noticeEpoch(
                response.headEpoch(),
                context.getControlEndpoint(base, response.acceptorId()).address()));
        enterInstance(epoch);
        boolean isDecided = vote.epoch() > epoch || responses.stream().anyMatch(peer -> peer.headEpoch() >= epoch);
        if (isDecided || guard.mayLackLaterEpoch() || !isEvidenceSufficient(base, responses)) {
            return CompletableFuture.completedFuture(null);
        }
        responses.forEach(response -> vote = vote.merge(response.vote()));
        watchAcceptedEntry();
        Vote recovered = vote;
        return store.saveVote(recovered).thenRun(() -> {
            // An epoch that arrived meanwhile refutes an only acceptor's own confirmation.
            if (!guard.isSoleAcceptor(base) || context.log().getHeadEpoch() == base.getEpoch()) {
                fence.lift(recovered);
                guard.recordConfirmation();
            }
        });
    }

    private boolean isEvidenceSufficient(ClusterMetadata base, List<VoteResponse> responses) {
        int acceptorCount = base.getAcceptorIds().size();
        long lostCount = base.getAcceptorIds().stream()
                .filter(id -> lostNodeIds.contains(id) && !context.isAlive(id))
                .filter(id -> responses.stream().noneMatch(response -> response.acceptorId() == id))
                .count();
        lostNodeIds.clear();
        if (!base.requireNode(context.localNodeId())
                .address()
                .equals(context.rpc().getLocalEndpoint().address())) {
            long unmovedCount = responses.stream()
                    .map(response -> base.requireNode(response.acceptorId()))
                    .filter(peer -> context.addresses().getAddress(peer).equals(peer.address()))
                    .count();
            return AcceptorFence.mayVoteAtNewAddress(acceptorCount, lostCount, unmovedCount, responses);
        }
        if (AcceptorFence.coversEveryMajority(acceptorCount, lostCount, responses)) {
            return true;
        }
        boolean isAttested = trustsTimedDiskProofs
                && hasRefusedBallot
                && !store.isDamaged()
                && context.getNowNanos() - startNanos >= context.toNanos(ATTESTATION_DELAY_INTERVALS)
                && base.getAcceptorIds().stream().filter(context::isAlive).count() <= responses.size() + 1
                && AcceptorFence.canBeAttested(acceptorCount, responses);
        if (isAttested) {
            LOGGER.warn("voting on epoch {} without confirmation by the acceptors that are down", base.getEpoch() + 1);
        }
        return isAttested;
    }
}
