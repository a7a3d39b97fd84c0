package dev.tutti.replication.convergence.round;

import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.pull.PullScheduler;
import dev.tutti.replication.convergence.round.RoundProtocol.ReplicaReport;
import dev.tutti.replication.convergence.round.RoundProtocol.RoundResponse;
import dev.tutti.replication.convergence.round.RoundProtocol.TotalsRequest;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaQueue;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaState.Step;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import dev.tutti.replication.convergence.state.TotalSamples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one page of a peer's round to the links that it describes. A link whose totals grew equally on both sides
 * advances without reading any data; any other is left for {@link PullScheduler}. Confined to the shard's event loop.
 */
final class Round {
    private final ConvergenceContext context;
    private final ReplicaQueue changedReplicas;
    private final PeerShard peer;
    private final long generation;
    private final RoundResponse response;
    private final ReplicaReport report;
    /** Per row of the report; null where the two sides disagree about the replica set. */
    private final @Nullable ReplicaLink[] links;

    /** @param generation see {@link ReplicaLink#recordSync} */
    Round(ConvergenceContext context, ReplicaTable table, PeerShard peer, long generation, RoundResponse response) {
        this.generation = generation;
        this.context = context;
        this.peer = peer;
        changedReplicas = table.getChangedReplicas();
        this.response = response;
        report = ReplicaReport.decode(response.replicas());
        links = new ReplicaLink[report.ids().length];
        for (int row = 0; row < links.length; row++) {
            ReplicaLink link = table.getLink(report.ids()[row], peer.endpoint);
            if (link != null && link.replica.getReplicaSet().version() == report.versions()[row]) {
                links[row] = link;
            }
        }
    }

    /** Returns the replicas that have lost data, as the peer's watermark is beyond what they can have reported. */
    Set<RangeReplica> findOvertakenReplicas() {
        var overtaken = new HashSet<RangeReplica>();
        for (int row = 0; row < links.length; row++) {
            ReplicaLink link = links[row];
            if (link != null
                    && !link.replica.isDiscarding()
                    && report.watermarks()[row] > link.replica.getMaxSourceWatermark()) {
                // The rebuild must discard up to here, whichever peer answers first.
                link.replica.raiseWatermark(report.watermarks()[row]);
                overtaken.add(link.replica);
            }
        }
        return overtaken;
    }

    /**
     * Returns the replicas that lack a safe closed timestamp, and in whose range the peer's closed timestamp has
     * bounded all completeHlcTimes.
     */
    List<RangeReplica> findReplicasWithUnsafeClosedTimestamp() {
        var replicas = new ArrayList<RangeReplica>();
        for (int row = 0; row < links.length; row++) {
            ReplicaLink link = links[row];
            if (link != null
                    && !link.replica.hasSafeClosedTimestamp()
                    && SourceFlags.has((int) report.flags()[row], SourceFlags.PULLABLE)) {
                replicas.add(link.replica);
            }
        }
        return replicas;
    }

    /** Records the peer's state in the page that starts at firstReplicaId, and compares totals. */
    CompletableFuture<Void> run(long firstReplicaId, long lagHlcTime) {
        int endIndex = response.nextReplicaId() == RoundProtocol.NO_REPLICA_ID
                ? peer.getLinks().size()
                : peer.findLinkIndex(response.nextReplicaId());
        peer.getLinks().subList(peer.findLinkIndex(firstReplicaId), endIndex).forEach(ReplicaLink::clearReportedFlags);
        long nowNanos = context.getNowNanos();
        for (int row = 0; row < links.length; row++) {
            ReplicaLink link = links[row];
            if (link != null) {
                recordReport(link, row);
                changedReplicas.add(link.replica);
                if (link.getReportedCompleteHlcTime() >= lagHlcTime) {
                    link.recordPeerCaughtUp(nowNanos);
                }
            }
        }
        var undecidedGroups = new ArrayList<Integer>();
        for (int group = 0; group < response.groupSums().length; group++) {
            long[] expectedTotals = findExpectedTotals(group);
            if (expectedTotals != null && Arrays.stream(expectedTotals).sum() == response.groupSums()[group]) {
                compareGroup(group, expectedTotals);
            } else if (streamRows(group)
                    .anyMatch(row -> getComparableLink(row) != null || getSampledLink(row) != null)) {
                undecidedGroups.add(group);
            }
        }
        return undecidedGroups.isEmpty() ? CompletableFuture.completedFuture(null) : compareRanges(undecidedGroups);
    }

    private void recordReport(ReplicaLink link, int row) {
        RangeReplica replica = link.replica;

        // Purging follows this schema's grace periods, so only a peer that enforces them may advance the watermark.
        boolean hasSameSchema = response.schemaEpoch() == context.getSchemaEpoch();
        long purgeFence = response.times().purgeFence();
        long completeHlcTime = Convergence.NO_WATERMARK;
        if (hasSameSchema && purgeFence != Long.MAX_VALUE) {
            completeHlcTime = report.completeHlcTimes()[row];
            replica.raisePurgeFence(purgeFence);
        }
        link.recordReport((int) report.flags()[row], completeHlcTime, report.watermarks()[row]);
        replica.inheritWatermark(link);
        if (replica.isDiscarding() && !replica.isBusy() && link.canSupplySnapshot()) {
            raiseDiscardBound(link);
        }
        if (!replica.keyspace.sums.hasTotalAt(response.hlcTime()) && response.hlcTime() > link.getSyncedHlcTime()) {
            link.requirePull();
        }
    }

    private void raiseDiscardBound(ReplicaLink link) {
        RangeReplica replica = link.replica;
        if (!replica.isNewMember()) {
            replica.raiseWatermark(link.getReportedWatermark());
            replica.raiseDiscardBound(replica.getWatermark());
        } else if (replica.getDiscardBound() == RangeReplica.NO_DISCARD_BOUND && !mayHaveOldClosedTimestamp(link)) {
            // No replica's completeHlcTime from before the new member's admission exceeds the peer's closed timestamp.
            replica.raiseDiscardBound(response.times().closedTimestamp());
        }
    }

    /** A bootstrap must tolerate a source with an old disk. For a rebuild that would be the second lost copy. */
    private static boolean mayHaveOldClosedTimestamp(ReplicaLink link) {
        return link.replica.getPhase() == Phase.BOOTSTRAPPING
                && !link.isReportedAs(SourceFlags.READABLE)
                && !link.isReportedAs(SourceFlags.PROVEN_REBUILD)
                && !link.isReportedAs(SourceFlags.INTACT);
    }

    /** Returns the row's link if the totals at the response's HLC time can advance it. */
    private @Nullable ReplicaLink getComparableLink(int row) {
        ReplicaLink link = links[row];
        return link != null
                        && !link.needsPull()
                        && link.isCurrent()
                        && SourceFlags.has((int) report.flags()[row], SourceFlags.PULLABLE)
                        && response.hlcTime() >= link.getSyncedHlcTime()
                        && link.replica.keyspace.sums.hasTotalAt(response.hlcTime())
                ? link
                : null;
    }

    /** Returns the row's link if it waits long for a pull, which its {@link TotalSamples} can shorten. */
    private @Nullable ReplicaLink getSampledLink(int row) {
        ReplicaLink link = links[row];
        long hlcTime = response.hlcTime();
        return link != null
                        && link.needsPull()
                        && link.isCurrent()
                        && (link.getSamples() != null
                                || hlcTime - link.getProgressHlcTime()
                                        > context.settings().getStallThresholdMicros())
                        // A discard drops writes that the total counts.
                        && link.replica.getStep() == Step.ROUNDS
                        && hlcTime >= link.replica.getDiscardBound()
                        && link.replica.total.canCompareFrom(hlcTime)
                ? link
                : null;
    }

    private IntStream streamRows(int group) {
        return IntStream.range(
                group * RoundProtocol.GROUP_SIZE, Math.min((group + 1) * RoundProtocol.GROUP_SIZE, links.length));
    }

    /** Returns the peer's totals if both sides have admitted the same writes since the last round; null if any is unknown. */
    private long @Nullable [] findExpectedTotals(int group) {
        int[] rows = streamRows(group).toArray();
        var totals = new long[rows.length];
        for (int index = 0; index < rows.length; index++) {
            ReplicaLink comparable = getComparableLink(rows[index]);
            if (comparable != null) {
                totals[index] = getExpectedTotal(comparable);
                continue;
            }
            ReplicaLink sampled = getSampledLink(rows[index]);
            TotalSamples samples = sampled == null ? null : sampled.getSamples();
            if (sampled == null || samples == null) {
                return null;
            }
            totals[index] = sampled.replica.total.getValue(response.hlcTime()) + samples.getLastOffset();
        }
        return totals;
    }

    private CompletableFuture<Void> compareRanges(List<Integer> groups) {
        long[] replicaIds = groups.stream()
                .flatMapToInt(this::streamRows)
                .mapToLong(row -> report.ids()[row])
                .toArray();
        var request = new TotalsRequest(response.hlcTime(), replicaIds);
        return context.callPeer(peer.endpoint, RoundProtocol.GET_TOTALS, request)
                .thenAccept(totals -> {
                    // Only the last group of a page can be short.
                    for (int index = 0; index < groups.size(); index++) {
                        int start = index * RoundProtocol.GROUP_SIZE;
                        int end = Math.min(start + RoundProtocol.GROUP_SIZE, replicaIds.length);
                        compareGroup(groups.get(index), Arrays.copyOfRange(totals.totals(), start, end));
                    }
                });
    }

    /**
     * The totals count only if they add up to the round's sum. A peer that no longer has them at the HLC time returns
     * zero, which is also the total of a range without writes.
     */
    private void compareGroup(int group, long[] peerTotals) {
        boolean areValid = Arrays.stream(peerTotals).sum() == response.groupSums()[group];
        for (int index = 0; index < peerTotals.length; index++) {
            int row = group * RoundProtocol.GROUP_SIZE + index;
            ReplicaLink link = getComparableLink(row);
            if (link != null) {
                changedReplicas.add(link.replica);
                if (areValid && peerTotals[index] == getExpectedTotal(link)) {
                    link.recordSync(response.hlcTime(), (int) report.flags()[row], generation);
                    link.clearSamples();
                } else {
                    link.requirePull();
                }
            }
            ReplicaLink sampled = areValid ? getSampledLink(row) : null;
            if (sampled != null) {
                sampled.addSample(response.disk().incarnation(), response.hlcTime(), peerTotals[index]);
            }
        }
    }

    private long getExpectedTotal(ReplicaLink link) {
        return link.getExpectedTotal(response.hlcTime());
    }
}
