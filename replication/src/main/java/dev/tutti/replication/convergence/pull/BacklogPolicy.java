package dev.tutti.replication.convergence.pull;

import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides when and from which peer a replica pulls a backlog. No decision changes what a pull scans or proves. Confined to
 * the shard's event loop.
 */
final class BacklogPolicy {
    /** A source is slow if the receiver waits longer than this part of a tick for its mean response. */
    private static final int SLOW_RESPONSES_PER_TICK = 2;

    /** A cancelled pull drops the rows that it has staged, which pays only for a source that is this much faster. */
    private static final int MIN_CANCEL_SPEEDUP = 4;

    private static final long NANOS_PER_MICRO = 1000;

    private final ConvergenceSettings settings;

    BacklogPolicy(ConvergenceSettings settings) {
        this.settings = settings;
    }

    /**
     * A replica that was away lets its peers pull first, while it has few recent rows. They are then complete past the
     * outage, so pulling from one of them completes this replica too, and no other pair scans the backlog. It waits for
     * as long as they make progress, but for no peer much longer than twice the time that another one needed.
     */
    boolean isAwaitingPeerPulls(RangeReplica replica, long nowNanos) {
        long timeoutNanos = settings.getPeerPullTimeoutNanos();
        boolean isAwaiting = false;
        for (ReplicaLink link : replica.getLinks()) {
            if (link.hasPeerCaughtUp()) {
                long neededNanos = link.getCaughtUpNanos() - link.peer.getReachabilityChangeNanos();
                if (nowNanos - link.getCaughtUpNanos() >= Math.max(timeoutNanos, neededNanos)) {
                    return false;
                }
            } else if (!replica.getReplicaSet().isLearner(link.peer.nodeId)) {
                isAwaiting |= nowNanos - link.peer.getCatchUpProgressNanos() < timeoutNanos;
            }
        }
        return isAwaiting;
    }

    /**
     * Returns whether a pull over another link would raise completeHlcTime sooner. A pull may compare every row above that
     * time, so each one that leaves it unchanged can cost a further pass over the backlog.
     *
     * @param isPullable tells the links that could be pulled now, which include link
     */
    boolean isPostponed(ReplicaLink link, Predicate<ReplicaLink> isPullable, long nowNanos) {
        List<ReplicaLink> candidates =
                link.replica.getLinks().stream().filter(isPullable).toList();
        long thresholdMicros = settings.getLagThresholdMicros();
        long maxCompleteHlcTime = findMaxCompleteHlcTime(candidates);
        if (maxCompleteHlcTime - link.replica.getCompleteHlcTime() > thresholdMicros) {
            // The replica takes its source's completeHlcTime, which spares it the backlogs of the other peers.
            return maxCompleteHlcTime - link.getReportedCompleteHlcTime() > thresholdMicros
                    || (link.peer.wasSlowSourceSince(nowNanos - thresholdMicros * NANOS_PER_MICRO)
                            && hasFasterSource(link, isPullable, Long.MAX_VALUE));
        }
        // Otherwise completeHlcTime follows the link that is furthest behind.
        return candidates.stream()
                .anyMatch(other ->
                        link.getVerifiedProgressHlcTime() - other.getVerifiedProgressHlcTime() > thresholdMicros);
    }

    /**
     * Cancels the pulls that should leave their ranges to other sources. Those sources' last pulls were neither slow nor failed,
     * so two slow sources cannot cancel each other's pulls in turn, and a failing source cannot keep cancelling a slow one.
     */
    void cancelSlowPulls(List<Pull> runningPulls, Predicate<ReplicaLink> isPullable, long nowNanos) {
        List<Pull> longPulls = runningPulls.stream()
                .filter(pull -> nowNanos - pull.getStartNanos() >= settings.getStallThresholdMicros() * NANOS_PER_MICRO)
                .toList();
        longPulls.forEach(pull -> recordSourceSpeed(pull, nowNanos));
        for (Pull pull : longPulls) {
            long maxResponseNanos = pull.getMeanResponseNanos() / MIN_CANCEL_SPEEDUP;
            if (isSlow(pull)
                    && 2
                                    * pull.getLinks().stream()
                                            .filter(link -> hasFasterSource(link, isPullable, maxResponseNanos))
                                            .count()
                            > pull.getLinks().size()) {
                pull.cancel();
            }
        }
    }

    private boolean isSlow(Pull pull) {
        return pull.getMeanResponseNanos() > settings.getTickNanos() / SLOW_RESPONSES_PER_TICK;
    }

    void recordSourceSpeed(Pull pull, long nowNanos) {
        // A source that had no row to read may still be slow.
        if (isSlow(pull) || pull.getTally().sourceRowCount() > 0) {
            pull.getSource().recordSourceSpeed(isSlow(pull), pull.getMeanResponseNanos(), nowNanos);
        }
    }

    /** Returns whether another peer that is neither slow nor failing can supply the backlog, so that link need not. */
    private boolean hasFasterSource(ReplicaLink link, Predicate<ReplicaLink> isPullable, long maxResponseNanos) {
        List<ReplicaLink> candidates =
                link.replica.getLinks().stream().filter(isPullable).toList();
        long thresholdMicros = settings.getLagThresholdMicros();
        long minCompleteHlcTime = Math.max(
                link.replica.getCompleteHlcTime() + thresholdMicros,
                findMaxCompleteHlcTime(candidates) - thresholdMicros);
        return candidates.stream()
                .anyMatch(other -> !other.peer.isSlowSource()
                        && !other.equals(link)
                        && other.peer.getMeanResponseNanos() <= maxResponseNanos
                        && !other.peer.hasLastBacklogPullFailed()
                        && other.getReportedCompleteHlcTime() > minCompleteHlcTime);
    }

    private static long findMaxCompleteHlcTime(List<ReplicaLink> links) {
        return links.stream()
                .mapToLong(ReplicaLink::getReportedCompleteHlcTime)
                .max()
                .orElse(0);
    }
}
