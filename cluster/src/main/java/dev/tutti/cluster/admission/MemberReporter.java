package dev.tutti.cluster.admission;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.log.DataLossRecorder;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.paxos.Proposer;
import dev.tutti.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Proposes what only this member knows and {@link MemberHistory} lacks: its certificate, the end of its rebuild as a
 * replacement, and the data loss accepted through it. Confined to the control loop.
 */
public record MemberReporter(
        MemberContext context, Proposer proposer, RemovalGuard removals, DataLossRecorder dataLosses) {
    /** All members have a certificate to report after a founding, an upgrade or a renewal, and would compete. */
    private static final double MAX_DELAY_INTERVALS_PER_MEMBER = 0.1;

    /** Checks now, and then once per interval. A report that fails is repeated by the next check. */
    public void runCheck() {
        var _ = listReports()
                .thenCompose(this::proposeReports)
                .whenCompleteAsync(
                        (_, _) -> context.loop().schedule(context.intervalNanos(), this::runCheck), context.loop());
    }

    private CompletableFuture<List<RingChange>> listReports() {
        ClusterMetadata metadata = context.getMetadata();
        NodeInfo node = metadata.getNode(context.localNodeId());
        if (node == null) {
            return CompletableFuture.completedFuture(List.of());
        }
        MemberHistory history = MemberHistory.of(metadata);
        var reports = new ArrayList<RingChange>();
        dataLosses.listPendingLosses().forEach(loss -> reports.add(new RingChange.RecordDataLoss(loss)));
        context.rpc()
                .findCertificateFingerprint(node.address())
                .map(fingerprint -> new MemberHistory.Certificate(node.id(), node.address(), fingerprint))
                .filter(certificate -> !history.certificates().contains(certificate))
                .ifPresent(certificate -> reports.add(new RingChange.RecordCertificate(certificate)));
        if (!history.mayBeRebuilding(node)) {
            return CompletableFuture.completedFuture(reports);
        }
        return removals.isLocalNodeRebuilt()
                .thenApplyAsync(
                        isRebuilt -> {
                            if (isRebuilt) {
                                reports.add(new RingChange.ReportRebuilt(node.diskId()));
                            }
                            return reports;
                        },
                        context.loop());
    }

    private CompletableFuture<?> proposeReports(List<RingChange> reports) {
        if (reports.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        double maxDelayIntervals = MAX_DELAY_INTERVALS_PER_MEMBER
                * context.getMetadata().getNodes().size();
        return context.loop()
                .delay(context.toNanos(context.loop().getRandom().nextDouble(maxDelayIntervals)))
                .thenCompose(_ ->
                        Futures.collect(reports.stream().map(proposer::propose).toList()));
    }
}
