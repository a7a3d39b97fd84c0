package dev.tutti.cluster.absence;

import dev.tutti.cluster.admission.RemovalGuard;
import dev.tutti.cluster.admission.RemovalGuard.HeldRanges;
import dev.tutti.cluster.admission.ReportBatcher;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.RingChange.IncludedRanges;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has this node included again in the ranges for which it can answer reads. In the others it stays excluded, so that a
 * covered peer alone can confirm or rebuild it. Confined to the control loop.
 */
public final class InclusionProposer {
    private static final Logger LOGGER = LoggerFactory.getLogger(InclusionProposer.class);
    private static final double CHECK_INTERVALS = 0.5;

    /** A long rebuild ends range by range, and every member stores every epoch. */
    private static final double PARTIAL_INCLUSION_INTERVALS = 30;

    /** The same while another node is down, whose ranges may have no quorum until then. */
    private static final double URGENT_PARTIAL_INCLUSION_INTERVALS = 2;

    private final MemberContext context;
    private final ReportBatcher batcher;
    private final RemovalGuard removals;
    private boolean isChecking;
    private long lastProposalNanos;

    public InclusionProposer(MemberContext context, ReportBatcher batcher, RemovalGuard removals) {
        this.context = context;
        this.batcher = batcher;
        this.removals = removals;
        lastProposalNanos = context.getNowNanos();
    }

    public void start() {
        context.log().addListener(_ -> startCheckIfExcluded());
        startCheckIfExcluded();
    }

    private void startCheckIfExcluded() {
        ClusterMetadata metadata = context.getMetadata();
        if (isChecking || countExcludedRanges(metadata) == 0) {
            return;
        }
        isChecking = true;
        var _ = removals.listHeldRanges(metadata, context.localNodeId())
                .thenCompose(this::includeReadableRanges)
                .whenComplete((_, _) -> context.loop().schedule(context.toNanos(CHECK_INTERVALS), () -> {
                    isChecking = false;
                    startCheckIfExcluded();
                }));
    }

    private int countExcludedRanges(ClusterMetadata metadata) {
        return metadata.countRanges(replicas -> replicas.isExcluded(context.localNodeId()));
    }

    private CompletableFuture<?> includeReadableRanges(List<HeldRanges> reports) {
        ClusterMetadata metadata = context.getMetadata();
        List<IncludedRanges> included = metadata.getKeyspaces().stream()
                .map(keyspace -> new IncludedRanges(
                        keyspace.id(), selectRanges(keyspace, reports).toByteArray()))
                .filter(ranges -> ranges.ranges().length > 0)
                .toList();
        int rangeCount = included.stream()
                .mapToInt(ranges -> BitSet.valueOf(ranges.ranges()).cardinality())
                .sum();
        if (reports.isEmpty()
                || rangeCount == 0
                || (rangeCount < countExcludedRanges(metadata) && !isPartialInclusionDue())) {
            return CompletableFuture.completedFuture(null);
        }
        lastProposalNanos = context.getNowNanos();
        return batcher.submitInclusion(new RingChange.IncludeNode(context.localNodeId(), included))
                .thenAccept(result ->
                        LOGGER.info("epoch {} includes this node in {} ranges again", result.getEpoch(), rangeCount));
    }

    /** A replica that is new in a move has nothing to confirm. */
    private BitSet selectRanges(KeyspaceMetadata keyspace, List<HeldRanges> reports) {
        var held = new BitSet();
        reports.stream()
                .filter(report -> report.keyspaceId() == keyspace.id())
                .forEach(report -> held.or(BitSet.valueOf(report.ranges())));
        var selected = new BitSet();
        int nodeId = context.localNodeId();
        for (int range = 0; range < keyspace.replicaSets().getRangeCount(); range++) {
            ReplicaSet replicas = keyspace.replicaSets().get(range);
            selected.set(range, replicas.isExcluded(nodeId) && (held.get(range) || !replicas.isCurrent(nodeId)));
        }
        return selected;
    }

    private boolean isPartialInclusionDue() {
        double delayIntervals = context.liveness().getDownNodeIds().isEmpty()
                ? PARTIAL_INCLUSION_INTERVALS
                : URGENT_PARTIAL_INCLUSION_INTERVALS;
        return context.getNowNanos() - lastProposalNanos >= context.toNanos(delayIntervals);
    }
}
