package dev.tutti.replication.convergence;

import dev.tutti.replication.convergence.RangeReplica.Step;
import dev.tutti.replication.convergence.RoundProtocol.ReplicaReport;
import dev.tutti.replication.convergence.RoundProtocol.RoundResponse;
import dev.tutti.replication.convergence.RoundProtocol.TotalsRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies one page of a peer's round to the links that it describes. A link whose totals grew equally on both sides
 * advances without reading any data; any other is left for {@link PullScheduler}. Confined to the shard's event loop.
 */
final class Round {
    private final ConvergenceContext context;
    private final Peer peer;
    private final RoundResponse response;
    private final ReplicaReport report;
    /** Per row of the report; null where the two sides disagree about the replica set. */
    private final @Nullable Link[] links;

    Round(ConvergenceContext context, ReplicaTable table, Peer peer, RoundResponse response) {
        this.context = context;
        this.peer = peer;
        this.response = response;
        report = ReplicaReport.decode(response.replicas());
        links = new Link[report.ids().length];
        for (int row = 0; row < links.length; row++) {
            Link link = table.getLink(report.ids()[row], peer.endpoint);
            if (link != null && link.replica.replicaSet.version() == report.versions()[row]) {
                links[row] = link;
            }
        }
    }

    /** Returns the replicas that have lost data, as the peer's watermark is beyond what they can have reported. */
    Set<RangeReplica> findOvertakenReplicas() {
        var overtaken = new HashSet<RangeReplica>();
        for (int row = 0; row < links.length; row++) {
            Link link = links[row];
            if (link != null
                    && link.replica.step != Step.DISCARD
                    && report.watermarks()[row] > link.replica.getMaxSourceWatermark()) {
                // The rebuild must discard up to here, whichever peer answers first.
                link.replica.watermark = Math.max(link.replica.watermark, report.watermarks()[row]);
                overtaken.add(link.replica);
            }
        }
        return overtaken;
    }

    /** Records the peer's state in the page that starts at firstReplicaId, and compares totals. */
    CompletableFuture<Void> run(long firstReplicaId, long lagStamp) {
        peer.getLinks(firstReplicaId, response.nextReplicaId()).forEach(link -> link.reportedFlags = 0);
        long nowNanos = context.getNowNanos();
        for (int row = 0; row < links.length; row++) {
            Link link = links[row];
            if (link != null) {
                recordReport(link, row);
                if (!link.hasPeerCaughtUp && link.reportedCompleteStamp >= lagStamp) {
                    link.hasPeerCaughtUp = true;
                    peer.catchUpProgressNanos = nowNanos;
                }
            }
        }
        var undecidedRows = new ArrayList<Integer>();
        int groupSize = RoundProtocol.getGroupSize(links.length);
        for (int group = 0; group < response.groupSums().length; group++) {
            int firstRow = group * groupSize;
            int endRow = Math.min(firstRow + groupSize, links.length);
            boolean isEqual = isGroupEqual(firstRow, endRow, response.groupSums()[group]);
            for (int row = firstRow; row < endRow; row++) {
                Link link = getComparableLink(row);
                if (link != null && isEqual) {
                    link.recordSync(response.stamp(), (int) report.flags()[row]);
                } else if (link != null) {
                    undecidedRows.add(row);
                }
            }
        }
        return undecidedRows.isEmpty() ? CompletableFuture.completedFuture(null) : compareRanges(undecidedRows);
    }

    private void recordReport(Link link, int row) {
        RangeReplica replica = link.replica;
        link.reportedFlags = (int) report.flags()[row];
        link.reportedWatermark = report.watermarks()[row];
        // Purging follows this schema's grace periods, so only a peer that enforces them may advance the watermark.
        boolean hasSameSchema = response.schemaEpoch() == context.getSchemaEpoch();
        long purgeFence = response.times().purgeFence();
        if (hasSameSchema && purgeFence != Long.MAX_VALUE) {
            link.reportedCompleteStamp = report.completeStamps()[row];
            replica.purgeFenceStamp = Math.max(replica.purgeFenceStamp, purgeFence);
        } else {
            link.reportedCompleteStamp = Convergence.NO_WATERMARK;
        }
        if (replica.step == Step.DISCARD && !replica.isBusy && SourceFlags.has(link.reportedFlags, SourceFlags.WHOLE)) {
            raiseDiscardBound(replica, link.reportedWatermark);
        }
        if (link.hasTotalOffset && !replica.keyspace.sums.hasTotalAt(response.stamp())) {
            link.hasTotalOffset = response.stamp() <= link.syncedStamp;
        }
    }

    private void raiseDiscardBound(RangeReplica replica, long peerWatermark) {
        if (!replica.isNewMember) {
            replica.watermark = Math.max(replica.watermark, peerWatermark);
            replica.discardBound = replica.watermark;
        } else if (replica.discardBound == RangeReplica.NO_DISCARD_BOUND) {
            // No replica's completeStamp from before the new member's admission exceeds the peer's seal.
            replica.discardBound = response.times().seal();
        }
    }

    /** Returns the row's link if the totals at the response's stamp can advance it. */
    private @Nullable Link getComparableLink(int row) {
        Link link = links[row];
        return link != null
                        && link.hasTotalOffset
                        && link.isCurrent()
                        && SourceFlags.has((int) report.flags()[row], SourceFlags.PULLABLE)
                        && response.stamp() >= link.syncedStamp
                        && link.replica.keyspace.sums.hasTotalAt(response.stamp())
                ? link
                : null;
    }

    private boolean isGroupEqual(int firstRow, int endRow, long groupSum) {
        long expectedSum = 0;
        for (int row = firstRow; row < endRow; row++) {
            Link link = getComparableLink(row);
            if (link == null) {
                return false;
            }
            expectedSum += getExpectedTotal(link);
        }
        return expectedSum == groupSum;
    }

    private CompletableFuture<Void> compareRanges(List<Integer> rows) {
        long[] replicaIds = rows.stream().mapToLong(row -> report.ids()[row]).toArray();
        var request = new TotalsRequest(response.stamp(), replicaIds);
        return context.rpc()
                .call(
                        peer.endpoint,
                        RoundProtocol.GET_TOTALS,
                        request,
                        context.settings().getRoundTimeoutNanos())
                .thenAccept(totals -> {
                    for (int index = 0; index < rows.size(); index++) {
                        compareRange(rows.get(index), totals.totals()[index]);
                    }
                });
    }

    private void compareRange(int row, long peerTotal) {
        Link link = getComparableLink(row);
        if (link == null) {
            return;
        }
        if (peerTotal == getExpectedTotal(link)) {
            link.recordSync(response.stamp(), (int) report.flags()[row]);
        } else {
            link.hasTotalOffset = false;
        }
    }

    private long getExpectedTotal(Link link) {
        return link.replica.getTotal(response.stamp()) + link.totalOffset;
    }
}
