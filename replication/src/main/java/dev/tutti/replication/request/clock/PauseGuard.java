package dev.tutti.replication.request.clock;

import dev.tutti.cluster.gossip.Overlay;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.replication.ShardContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator that was paused with all its clocks, as a virtual machine can be, from answering by the old time.
 * Only a peer can reveal such a pause. Every remote replica's response carries a time, and the requests that get none
 * share one exchange with a peer. Confined to the shard's event loop.
 */
public final class PauseGuard {
    public enum Verdict {
        CONFIRMED,
        BEHIND,
        UNANSWERED
    }

    public interface Waiter {
        void handleVerdict(Verdict verdict);
    }

    /** The answer to an exchange before minExchangeIndex may be from before a pause. */
    private record Check(Waiter waiter, long minExchangeIndex, long lastStep, long wallOriginMicros) {}

    /** Within a request's timeout, this many nodes can be asked in turn. */
    private static final int STEPS_PER_TIMEOUT = 40;

    /** After half of that, the node counts as cut off. */
    private static final int MAX_AWAITED_STEP_COUNT = STEPS_PER_TIMEOUT / 2;

    private final ShardContext shard;
    private final long timeoutNanos;
    private final long maxLagMicros;
    private final long creationNanos;
    private final ClockReportService reports;

    private final Queue<Check> checks = new ArrayDeque<>();

    /** Racks alternate in this list, so that the loss of one leaves no long run of dead peers. */
    private List<NodeInfo> peers = List.of();

    private long peersEpoch = -1;
    private int nodeIndex;
    private long exchangeCount;
    private long lastAnsweredIndex = -1;
    private long stepCount;

    /** Null unless an answer is awaited. */
    private @Nullable Cancellable nextStep;

    /** A check has ended unanswered since the last answer. */
    private boolean isCutOff;

    public PauseGuard(ShardContext shard, long timeoutNanos, long maxClockOffsetMicros) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        creationNanos = shard.getMonotonicNanos();
        // Each of two trusted clocks may be off by the allowed offset.
        maxLagMicros = 2 * maxClockOffsetMicros;
        reports = new ClockReportService(shard, timeoutNanos, this::handleReport);
    }

    /**
     * Returns the wall time minus the monotonic time. A request is judged by the value at its start, since a later
     * correction of the clock does not reach the request's times. During a shared step forward it is the new time, which
     * the first peers to end their hold report.
     */
    public long readWallOriginMicros() {
        // In this order, a stall between the two readings cannot make the clock look behind.
        long monotonicMicros = toMonotonicMicros(shard.getMonotonicNanos());
        return shard.cluster().getTimeService().readMaxSharedWallMicros() - monotonicMicros;
    }

    /** The same for a request that has read its time already. */
    public long toWallOriginMicros(RequestTime time) {
        return time.getMaxSharedWallMicros() - toMonotonicMicros(time.monotonicNanos());
    }

    /** Returns an origin that a peer also refutes if time is more than lagLimitMicros behind its own. */
    public long toWallOriginMicros(RequestTime time, long lagLimitMicros) {
        return toWallOriginMicros(time) - Math.max(0, maxLagMicros - lagLimitMicros);
    }

    private long toMonotonicMicros(long monotonicNanos) {
        return (monotonicNanos - creationNanos) / 1000;
    }

    /** Returns whether a peer's reported time, which is Long.MIN_VALUE if it has none, refutes wallOriginMicros. */
    public boolean isClockBehind(long wallOriginMicros, long peerMinWallMicros) {
        return peerMinWallMicros > computeMaxPeerWallMicros(wallOriginMicros);
    }

    /** The same, but reads no clock if the peer's time was no refutation even at earlierNanos, which is in the past. */
    public boolean isClockBehind(long wallOriginMicros, long peerMinWallMicros, long earlierNanos) {
        return peerMinWallMicros > computeMaxPeerWallMicros(wallOriginMicros, earlierNanos)
                && isClockBehind(wallOriginMicros, peerMinWallMicros);
    }

    /** Returns the latest time that a peer can report now without refuting wallOriginMicros. */
    public long computeMaxPeerWallMicros(long wallOriginMicros) {
        return computeMaxPeerWallMicros(wallOriginMicros, shard.getMonotonicNanos());
    }

    private long computeMaxPeerWallMicros(long wallOriginMicros, long monotonicNanos) {
        return wallOriginMicros + toMonotonicMicros(monotonicNanos) + maxLagMicros;
    }

    public boolean isCutOff() {
        return isCutOff;
    }

    /** An admitted node does not count: it has no ranges, and may not answer yet. */
    public boolean hasPeers() {
        return shard.metadata().get().getNodes().stream()
                .anyMatch(node -> node.id() != shard.cluster().getLocalNodeId() && node.state() != NodeState.ADMITTED);
    }

    /** Calls waiter once a peer has answered a request that was sent after this call, or after half of the timeout. */
    public void checkClock(long wallOriginMicros, Waiter waiter) {
        checks.add(new Check(waiter, exchangeCount, stepCount + MAX_AWAITED_STEP_COUNT, wallOriginMicros));
        startExchangeIfNeeded();
    }

    /** Like {@link #checkClock}, but calls waiter at once if there is no peer, or all are down and have failed a check. */
    public void checkClockUnlessIsolated(long wallOriginMicros, Waiter waiter) {
        if (!hasPeers()) {
            waiter.handleVerdict(Verdict.CONFIRMED);
        } else if (isCutOff && selectLivePeer() == null) {
            waiter.handleVerdict(Verdict.UNANSWERED);
        } else {
            checkClock(wallOriginMicros, waiter);
        }
    }

    /**
     * Judges a request that the local replica alone has answered, so that no response has brought a peer's time.
     *
     * @param requiresPeer whether the request fails without a peer's time, and so waits even if none is likely to come
     */
    public void checkLocalAnswer(long wallOriginMicros, boolean requiresPeer, Waiter waiter) {
        if (!shard.cluster().getTimeService().canCoordinate()) {
            waiter.handleVerdict(Verdict.BEHIND);
        } else if (requiresPeer || (!isCutOff && selectLivePeer() != null)) {
            checkClockUnlessIsolated(wallOriginMicros, waiter);
        } else {
            waiter.handleVerdict(Verdict.UNANSWERED);
        }
    }

    /** Asks two peers, so that a slow one delays no request. The next exchange asks the same two. */
    private void startExchangeIfNeeded() {
        if (nextStep == null && !checks.isEmpty()) {
            scheduleStep();
            long exchangeIndex = exchangeCount++;
            sendRequest(selectLivePeer(), exchangeIndex);
            int firstIndex = nodeIndex++;
            sendRequest(selectLivePeer(), exchangeIndex);
            nodeIndex = firstIndex;
        }
    }

    private void scheduleStep() {
        nextStep = shard.loop().schedule(timeoutNanos / STEPS_PER_TIMEOUT, this::runStep);
    }

    /** Asks one more peer. The steps go on until one answers, also when no check is left. */
    private void runStep() {
        scheduleStep();
        stepCount++;
        nodeIndex++;
        NodeInfo peer = selectLivePeer();
        // That all peers are down may be from before a pause, too.
        sendRequest(peer == null && !checks.isEmpty() ? getSelectedPeer() : peer, exchangeCount++);
        while (!checks.isEmpty() && checks.element().lastStep() <= stepCount) {
            isCutOff = true;
            completeCheck(checks.remove(), shard.getWallMicros(), Verdict.UNANSWERED);
        }
    }

    /** Returns the live peer at or after nodeIndex, and moves that index to it. */
    private @Nullable NodeInfo selectLivePeer() {
        ClusterMetadata metadata = shard.metadata().get();
        if (peersEpoch != metadata.getEpoch()) {
            peersEpoch = metadata.getEpoch();
            peers = Overlay.listSuccessorIds(
                            metadata.getNodes(), shard.cluster().getLocalNodeId())
                    .stream()
                    .map(metadata::requireNode)
                    .toList();
        }
        for (int count = 0; count < peers.size(); count++, nodeIndex++) {
            NodeInfo peer = getSelectedPeer();
            if (peer != null && shard.cluster().getLiveness().isAlive(peer.id())) {
                return peer;
            }
        }
        return null;
    }

    private @Nullable NodeInfo getSelectedPeer() {
        return peers.isEmpty() ? null : peers.get(Math.floorMod(nodeIndex, peers.size()));
    }

    private void sendRequest(@Nullable NodeInfo peer, long exchangeIndex) {
        if (peer == null) {
            return;
        }
        // The range with the shard's own index belongs to this shard, and spreads the shards over the peer's.
        int range = shard.rpc().getLocalEndpoint().shard();
        reports.requestReport(shard.metadata().get().getEndpoint(peer.id(), range), exchangeIndex);
    }

    private void handleReport(long exchangeIndex, long peerMinWallMicros, boolean isUncertain) {
        if (peerMinWallMicros == Long.MIN_VALUE) {
            return;
        }
        if (isUncertain) {
            completeRefutedChecks(peerMinWallMicros);
        } else {
            handleAnswer(exchangeIndex, peerMinWallMicros);
        }
    }

    private void completeRefutedChecks(long peerMinWallMicros) {
        // A waiter may add a check, which goes behind these.
        for (int remainingCount = checks.size();
                remainingCount > 0 && isClockBehind(checks.element().wallOriginMicros(), peerMinWallMicros);
                remainingCount--) {
            checks.remove().waiter().handleVerdict(Verdict.BEHIND);
        }
    }

    private void handleAnswer(long exchangeIndex, long peerMinWallMicros) {
        if (exchangeIndex <= lastAnsweredIndex) {
            return;
        }
        lastAnsweredIndex = exchangeIndex;
        isCutOff = false;
        while (!checks.isEmpty() && checks.element().minExchangeIndex() <= exchangeIndex) {
            completeCheck(checks.remove(), peerMinWallMicros, Verdict.CONFIRMED);
        }
        if (nextStep != null) {
            nextStep.cancel();
            nextStep = null;
        }
        startExchangeIfNeeded();
    }

    private void completeCheck(Check check, long referenceWallMicros, Verdict verdictUnlessBehind) {
        boolean wasClockBehind = isClockBehind(check.wallOriginMicros(), referenceWallMicros);
        check.waiter().handleVerdict(wasClockBehind ? Verdict.BEHIND : verdictUnlessBehind);
    }
}
