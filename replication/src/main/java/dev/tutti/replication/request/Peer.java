package dev.tutti.replication.request;

import dev.tutti.core.runtime.Endpoint;
import java.util.concurrent.TimeUnit;

/** What a coordinator has observed of one replica endpoint, to choose where reads go. Confined to its event loop. */
final class Peer {
    /** How desirable a replica is for a read, best first. */
    enum Rank {
        HEALTHY,
        /** It recently answered late or refused. */
        AVOIDED,
        /** It is starting, and so slow until its code is compiled, or about to stop. */
        NOT_SERVING,
        /** It lacked a recent write that this read has seen elsewhere, or is joining or leaving the range. */
        LAGGING,
        /** It offered this read an answer that is only vouched for. */
        VOUCHED,
        /** It has not answered any read for longer than the hedge delay. */
        SILENT,
        DOWN
    }

    /** After this long, reads probe a silent peer again. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MIN_AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    final int nodeId;
    final Endpoint endpoint;

    /**
     * Breaks ties: zero for this node, then ascending in cyclic order of node id. Reads thus concentrate on few
     * connections, where they batch, while every node still gets its share.
     */
    final long distance;

    private boolean isAwaitingResponse;
    private long awaitingSinceNanos;
    private long avoidedUntilNanos;
    private long avoidanceNanos;

    Peer(int nodeId, Endpoint endpoint, int localNodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.endpoint = endpoint;
        distance = Integer.toUnsignedLong(nodeId - localNodeId);
        avoidedUntilNanos = nowNanos;
    }

    void recordReadSent(long nowNanos) {
        if (!isAwaitingResponse || nowNanos - awaitingSinceNanos > MAX_SILENCE_NANOS) {
            isAwaitingResponse = true;
            awaitingSinceNanos = nowNanos;
        }
    }

    void recordReadResponse() {
        isAwaitingResponse = false;
    }

    /** Avoids the peer, for twice as long as the last time if it failed again soon after that. */
    void recordLateOrRefusedRead(long nowNanos) {
        long sinceAvoidedNanos = nowNanos - avoidedUntilNanos;
        if (sinceAvoidedNanos >= 0) {
            avoidanceNanos = sinceAvoidedNanos < MIN_AVOIDANCE_NANOS
                    ? Math.clamp(2 * avoidanceNanos, MIN_AVOIDANCE_NANOS, MAX_SILENCE_NANOS)
                    : MIN_AVOIDANCE_NANOS;
            avoidedUntilNanos = nowNanos + avoidanceNanos;
        }
    }

    Rank getRank(long nowNanos, long hedgeDelayNanos) {
        long silenceNanos = nowNanos - awaitingSinceNanos;
        if (isAwaitingResponse && silenceNanos > hedgeDelayNanos && silenceNanos <= MAX_SILENCE_NANOS) {
            return Rank.SILENT;
        }
        return nowNanos - avoidedUntilNanos < 0 ? Rank.AVOIDED : Rank.HEALTHY;
    }
}
