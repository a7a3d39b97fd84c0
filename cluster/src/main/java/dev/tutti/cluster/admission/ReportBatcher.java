package dev.tutti.cluster.admission;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.RingChange.IncludeNode;
import dev.tutti.cluster.change.RingChange.ReportBootstrapped;
import dev.tutti.cluster.log.EpochFetcher;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcMethod;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Collects the bootstrap reports and inclusions of all nodes at one acceptor, which proposes them together. Every member applies and
 * stores every epoch, so one epoch per report would cost the square of the cluster's size. Reports are idempotent, so a
 * node whose report goes unanswered proposes it itself. Confined to the control loop.
 */
public final class ReportBatcher {
    private static final double MIN_BATCH_INTERVALS = 1;
    private static final double BATCH_INTERVALS_PER_MEMBER = 0.002;
    private static final double FORWARD_TIMEOUT_INTERVALS = 4;

    record ForwardedReport(UUID clusterId, ReportBootstrapped report) implements MemberContext.Request {}

    /** The response is an epoch that contains the report. */
    private static final RpcMethod<ForwardedReport, Long> FORWARD =
            new RpcMethod<>("cluster.reportFilled", ForwardedReport.class, Long.class);

    record ForwardedInclusion(UUID clusterId, IncludeNode inclusion) implements MemberContext.Request {}

    private static final RpcMethod<ForwardedInclusion, Long> FORWARD_INCLUSION =
            new RpcMethod<>("cluster.include", ForwardedInclusion.class, Long.class);

    private final MemberContext context;
    private final Proposer proposer;
    private final EpochFetcher fetcher;
    private CompletableFuture<Void> batchDelay = CompletableFuture.completedFuture(null);

    public ReportBatcher(MemberContext context, Proposer proposer, EpochFetcher fetcher) {
        this.context = context;
        this.proposer = proposer;
        this.fetcher = fetcher;
        context.register(FORWARD, (_, request) -> proposeWithBatch(request.report()));
        context.register(FORWARD_INCLUSION, (_, request) -> proposeWithBatch(request.inclusion()));
    }

    /** Has the report decided, like {@link Proposer#propose}. */
    public CompletableFuture<ClusterMetadata> submitReport(ReportBootstrapped report) {
        return submitChange(report, FORWARD, new ForwardedReport(context.getClusterId(), report));
    }

    /** The same for an inclusion. All nodes of a rack submit one when it returns. */
    public CompletableFuture<ClusterMetadata> submitInclusion(IncludeNode inclusion) {
        return submitChange(inclusion, FORWARD_INCLUSION, new ForwardedInclusion(context.getClusterId(), inclusion));
    }

    private <Q> CompletableFuture<ClusterMetadata> submitChange(
            RingChange report, RpcMethod<Q, Long> method, Q request) {
        ClusterMetadata metadata = context.getMetadata();
        Endpoint collector = context.findFirstLiveAcceptor()
                .map(metadata::getControlEndpoint)
                .orElse(context.rpc().getLocalEndpoint());
        long timeoutNanos = context.toNanos(getBatchIntervals() + FORWARD_TIMEOUT_INTERVALS);
        return context.rpc()
                .call(collector, method, request, timeoutNanos)
                .thenCompose(epoch -> fetcher.fetchEpoch(epoch, collector.address()))
                .exceptionallyCompose(_ -> proposer.propose(report));
    }

    private CompletableFuture<Long> proposeWithBatch(RingChange report) {
        if (batchDelay.isDone()) {
            batchDelay = context.loop().delay(context.toNanos(getBatchIntervals()));
        }
        return batchDelay.thenCompose(_ -> proposer.propose(report)).thenApply(ClusterMetadata::getEpoch);
    }

    private double getBatchIntervals() {
        return Math.max(
                MIN_BATCH_INTERVALS,
                BATCH_INTERVALS_PER_MEMBER * context.getMetadata().getNodes().size());
    }
}
