package dev.tutti.cluster.admission;

import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionRequest;
import dev.tutti.cluster.admission.AdmissionProtocol.AdmissionResponse;
import dev.tutti.cluster.admission.AdmissionProtocol.Verdict;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.RingChange.Candidate;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.paxos.Acceptor;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.cluster.paxos.SoleAcceptorGuard;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A member's side of joining: proposes candidates, many per epoch. Confined to the control loop. */
public final class AdmissionService {
    private static final double MIN_BATCH_INTERVALS = 0.1;
    /** Every member replans the ring in each epoch, so a larger cluster collects candidates for longer. */
    private static final double BATCH_INTERVALS_PER_MEMBER = 0.02;

    private static final double MAX_BATCH_INTERVALS = 3;
    private static final double CONFIRMATION_TIMEOUT_INTERVALS = 2;

    private final MemberContext context;
    private final Proposer proposer;
    private final Acceptor acceptor;
    private final SoleAcceptorGuard guard;
    private final RemovalGuard removals;
    private final AdmissionBarrier barrier;
    private CompletableFuture<Void> batchDelay = CompletableFuture.completedFuture(null);

    public AdmissionService(
            MemberContext context,
            Proposer proposer,
            Acceptor acceptor,
            SoleAcceptorGuard guard,
            RemovalGuard removals,
            EpochBroadcaster broadcaster) {
        this.context = context;
        this.proposer = proposer;
        this.acceptor = acceptor;
        this.guard = guard;
        this.removals = removals;
        barrier = new AdmissionBarrier(context, broadcaster);
    }

    public void start() {
        AdmissionProtocol.registerAdmission(context.rpc(), (_, request) -> handleRequest(request));
    }

    private CompletableFuture<AdmissionResponse> handleRequest(AdmissionRequest request) {
        ClusterMetadata metadata = context.getMetadata();
        ClusterIdentity identity = metadata.getIdentity();
        if (!identity.name().equals(request.clusterName())
                || !identity.dataCenter().equals(request.dataCenter())) {
            return refuse("it belongs to clusterName=" + identity.name() + " in dataCenter=" + identity.dataCenter()
                    + ", not to clusterName=" + request.clusterName() + " in dataCenter=" + request.dataCenter());
        }
        boolean isMember = metadata.getNodeByDiskId(request.candidate().diskId()) != null;
        // Another disk at a member's address says nothing of the epochs that the member has held.
        if (isMember
                || (request.formerClusterId() == null
                        && request.replacedAddress() == null
                        && metadata.getNodeByAddress(request.candidate().address()) == null)) {
            guard.recordAnswer(request.candidate().address());
        }
        if (request.formerClusterId() != null) {
            return supplyLostMetadata(request.candidate().diskId());
        }
        if (isMember) {
            return createResponse(request.candidate(), CompletableFuture.completedFuture(metadata));
        }
        if (request.replacedAddress() == null) {
            return proposeJoin(request.candidate());
        }
        NodeInfo replaced = metadata.getNodeByAddress(request.replacedAddress());
        if (replaced == null) {
            return refuseUnknownAddress(request.replacedAddress());
        }
        return createResponse(
                request.candidate(),
                confirmCandidate(request.candidate())
                        .thenCompose(_ -> removals.proposeReplacement(
                                replaced,
                                request.candidate(),
                                request.acceptsDataLoss(),
                                createCertificateCheck(request.candidate()))));
    }

    /** Call it after {@link #confirmCandidate}, whose connection has shown the candidate's certificate. */
    private Consumer<ClusterMetadata> createCertificateCheck(Candidate candidate) {
        Optional<String> fingerprint = context.rpc().findCertificateFingerprint(candidate.address());
        return base -> {
            if (fingerprint.isPresent() && MemberHistory.of(base).isOfFormerMember(fingerprint.get(), base)) {
                throw new ChangeFailedException(
                        ChangeFailedException.Reason.INVALID,
                        "its certificate, with SHA-256 fingerprint " + fingerprint.get()
                                + ", belongs to a node that has left the cluster. Issue a new one with `tutti init --hosts "
                                + candidate.address() + "`, and copy its node.pem to this node");
            }
        };
    }

    /** By a stale epoch, the disk would discard the ranges that it has gained since, or count as no member's. */
    private CompletableFuture<AdmissionResponse> supplyLostMetadata(long diskId) {
        return acceptor.confirmHeadForDisk(diskId).thenCompose(isConfirmed -> {
            if (!isConfirmed) {
                return CompletableFuture.completedFuture(AdmissionResponse.of(
                        Verdict.RETRY, "the other metadata acceptors have not confirmed its epoch; start them"));
            }
            return context.log().getHead().getNodeByDiskId(diskId) == null
                    ? refuse("this data directory is no longer a member's; empty it to join as a new node")
                    : CompletableFuture.completedFuture(createAdmission());
        });
    }

    private CompletableFuture<AdmissionResponse> proposeJoin(Candidate candidate) {
        int firstNodeId = context.getMetadata().getCheckpoint().topology().nextNodeId();
        return createResponse(
                candidate,
                confirmCandidate(candidate)
                        .thenCompose(_ -> requireReachablePeer(candidate))
                        .thenCompose(_ -> waitForBatch())
                        .thenCompose(_ -> proposer.propose(
                                new RingChange.Join(candidate),
                                createCertificateCheck(candidate)
                                        .andThen(base -> requireNoDeparture(base, firstNodeId)))));
    }

    /**
     * Another seed may have admitted the candidate since it confirmed its request. If that member has departed too, the
     * join would admit a disk that has no process, and the metadata keeps no disk ids of former members to tell.
     */
    private static void requireNoDeparture(ClusterMetadata base, int firstNodeId) {
        for (int nodeId = firstNodeId; nodeId < base.getCheckpoint().topology().nextNodeId(); nodeId++) {
            NodeInfo node = base.getNode(nodeId);
            if (node == null || node.isReplacement()) {
                throw new ChangeFailedException(
                        ChangeFailedException.Reason.UNAVAILABLE,
                        "nodeId=" + nodeId + " has joined and departed while the request waited");
            }
        }
    }

    /** This seed's metadata may be stale, so the refusal is final only once an empty change has been decided. */
    private CompletableFuture<AdmissionResponse> refuseUnknownAddress(String address) {
        return proposer.propose(new RingChange.RefreshAcceptors()).handle((metadata, failure) -> {
            boolean isFinal = failure == null && metadata.getNodeByAddress(address) == null;
            return isFinal
                    ? AdmissionResponse.of(
                            Verdict.REFUSED, "no member has address=" + address + "; start without --replace to join")
                    : AdmissionResponse.of(Verdict.RETRY, "it knows no member with address=" + address + " yet");
        });
    }

    private CompletableFuture<Void> waitForBatch() {
        if (batchDelay.isDone()) {
            double intervals = BATCH_INTERVALS_PER_MEMBER
                    * context.getMetadata().getNodes().size();
            batchDelay = context.loop()
                    .delay(context.toNanos(Math.clamp(intervals, MIN_BATCH_INTERVALS, MAX_BATCH_INTERVALS)));
        }
        return batchDelay;
    }

    /** Rejects the delayed request of a process that has since been admitted, and may have left or been replaced. */
    private CompletableFuture<Void> confirmCandidate(Candidate candidate) {
        return context.rpc()
                .call(
                        Endpoint.ofControl(candidate.address()),
                        AdmissionProtocol.CONFIRM_DISK,
                        candidate.diskId(),
                        context.toNanos(CONFIRMATION_TIMEOUT_INTERVALS))
                .thenCompose(isConfirmed -> isConfirmed
                        ? CompletableFuture.completedFuture(null)
                        : MemberContext.refuse(
                                "diskId=" + candidate.diskId() + " no longer waits at address=" + candidate.address()));
    }

    /** An empty disk at a member's address is refused by the proposal, which names the remedy. */
    private CompletableFuture<Void> requireReachablePeer(Candidate candidate) {
        return context.getMetadata().getNodeByAddress(candidate.address()) == null
                ? barrier.requireReachablePeer()
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<AdmissionResponse> createResponse(
            Candidate candidate, CompletableFuture<ClusterMetadata> proposal) {
        return proposal.thenCompose(metadata -> Optional.ofNullable(metadata.getNodeByDiskId(candidate.diskId()))
                        .map(barrier::requireStoredAdmission)
                        .orElseGet(() -> MemberContext.refuse("the node has departed since its admission")))
                .handle((_, failure) -> failure == null ? createAdmission() : explainFailure(Futures.unwrap(failure)));
    }

    private AdmissionResponse createAdmission() {
        return AdmissionResponse.ofAdmission(context.log().getEncodedHead());
    }

    private static AdmissionResponse explainFailure(Throwable failure) {
        boolean isFinal = failure instanceof ChangeFailedException rejection
                && rejection.getReason() != ChangeFailedException.Reason.UNAVAILABLE
                && rejection.getReason() != ChangeFailedException.Reason.OUTCOME_UNKNOWN;
        return AdmissionResponse.of(isFinal ? Verdict.REFUSED : Verdict.RETRY, String.valueOf(failure.getMessage()));
    }

    private static CompletableFuture<AdmissionResponse> refuse(String reason) {
        return CompletableFuture.completedFuture(AdmissionResponse.of(Verdict.REFUSED, reason));
    }
}
