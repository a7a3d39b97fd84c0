package dev.tutti.replication.request.routing;

import dev.tutti.core.runtime.Endpoint;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a coordinator has observed of one replica endpoint; see {@link PeerHealth}. Confined to its event loop. */
public final class CoordinatorPeer {
    /** How desirable a replica is for a read, best first. */
    public enum Rank {
        HEALTHY,
        /** It recently answered late or refused. */
        AVOIDED,
        /** It has not answered any read for longer than the hedge delay, which is most often a short stall. */
        STALLED,
        /** It missed a write above the range's watermark, so its answer may need a repair. */
        BEHIND,
        /** It recently answered a read without a write that was no longer in flight, and is above the range's watermark. */
        STALE,
        /** It is starting, and so slow until its code is compiled, or about to stop. */
        NOT_SERVING,
        /** It lacked a recent write that this read has seen elsewhere, or is joining or leaving the range. */
        LAGGING,
        /** It offered this read an answer that is only provisional. */
        PROVISIONAL,
        /** It has stalled for so long that only a probe, and no read, is sent to learn when that ends. */
        UNRESPONSIVE,
        DOWN
    }

    /** What the peer has reported for one keyspace since its readiness last came into doubt. */
    static final class ReadinessReport {
        BitSet readyRanges = new BitSet();
        long expiryNanos;

        @Nullable
        CompletableFuture<Void> query;

        ReadinessReport(long nowNanos) {
            expiryNanos = nowNanos;
        }
    }

    /** A stall of this many hedge delays makes a peer unresponsive. */
    private static final int SILENCE_FACTOR = 8;

    private static final long MAX_AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MIN_AVOIDANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A watermark also waits for other replicas, so after this long a read tests again whether the peer is stale. */
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After this long, writes are sent again to learn whether a full disk has space. */
    private static final long FULL_DISK_NANOS = TimeUnit.SECONDS.toNanos(1);

    public final int nodeId;
    final long diskId;
    public final Endpoint endpoint;

    /**
     * Breaks ties: zero for this node, then ascending in cyclic order of node id. Reads thus concentrate on few
     * connections, where they batch, while every node still gets its share.
     */
    public final long distance;

    // The state of PeerHealth's queries.
    boolean isBeingProbed;
    boolean hasFailedProbe;
    boolean isDiskBeingQueried;

    /** By keyspace id. Null until the peer has a new disk, has disconnected, or has refused a write as not ready. */
    private @Nullable Map<Integer, ReadinessReport> readinessReports;

    private long lastMissedHlcTime = Long.MIN_VALUE;
    private long lastLackedHlcTime = Long.MIN_VALUE;
    private long staleUntilNanos;
    private boolean isAwaitingResponse;
    private long awaitingSinceNanos;
    private long avoidedUntilNanos;
    private long avoidanceNanos;
    private boolean hasReportedFullDisk;
    private long fullUntilNanos;

    CoordinatorPeer(int nodeId, long diskId, Endpoint endpoint, int localNodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.diskId = diskId;
        this.endpoint = endpoint;
        distance = Integer.toUnsignedLong(nodeId - localNodeId);
        avoidedUntilNanos = nowNanos;
    }

    public void recordReadSent(long nowNanos) {
        if (!isAwaitingResponse) {
            isAwaitingResponse = true;
            awaitingSinceNanos = nowNanos;
        }
    }

    public void recordMissedWrite(long hlcTime) {
        lastMissedHlcTime = Math.max(lastMissedHlcTime, hlcTime);
    }

    /** Records an answer that lacked a write with hlcTime. The peer has probably missed writes to its other ranges too. */
    public void recordStaleAnswer(long hlcTime, long nowNanos) {
        lastLackedHlcTime = Math.max(lastLackedHlcTime, hlcTime);
        staleUntilNanos = nowNanos + STALE_NANOS;
    }

    /**
     * Orders the peers of one rank, best first, by a value of 32 bits. Of two stale peers, reads thus use one until its
     * next stale answer, and so mostly the one that lacks less.
     */
    public long getCostWithinRank(Rank rank, long nowNanos) {
        return rank == Rank.STALE ? TimeUnit.NANOSECONDS.toMicros(staleUntilNanos - nowNanos) : distance;
    }

    void recordFullDisk(long nowNanos) {
        hasReportedFullDisk = true;
        fullUntilNanos = nowNanos + FULL_DISK_NANOS;
    }

    boolean hasFullDisk(long nowNanos) {
        return hasReportedFullDisk && nowNanos - fullUntilNanos < 0;
    }

    void doubtReadiness() {
        readinessReports = new HashMap<>();
    }

    boolean isReadinessInDoubt() {
        return readinessReports != null;
    }

    /** Returns null unless the peer's readiness is in doubt. A new report has no ready range, and has expired. */
    @Nullable
    ReadinessReport getReadinessReport(int keyspaceId, long nowNanos) {
        return readinessReports == null
                ? null
                : readinessReports.computeIfAbsent(keyspaceId, _ -> new ReadinessReport(nowNanos));
    }

    boolean isReady(int keyspaceId, int range, long nowNanos) {
        ReadinessReport report = getReadinessReport(keyspaceId, nowNanos);
        return report == null || report.readyRanges.get(range);
    }

    void recordResponse() {
        isAwaitingResponse = false;
    }

    /** Avoids the peer, for twice as long as the last time if it failed again soon after that. */
    public void recordLateOrRefusedRequest(long nowNanos) {
        long sinceAvoidedNanos = nowNanos - avoidedUntilNanos;
        if (sinceAvoidedNanos >= 0) {
            avoidanceNanos = sinceAvoidedNanos < MIN_AVOIDANCE_NANOS
                    ? Math.clamp(2 * avoidanceNanos, MIN_AVOIDANCE_NANOS, MAX_AVOIDANCE_NANOS)
                    : MIN_AVOIDANCE_NANOS;
            avoidedUntilNanos = nowNanos + avoidanceNanos;
        }
    }

    /** @param watermark the range's, as far as the coordinator knows */
    public Rank getRank(long nowNanos, long hedgeDelayNanos, long watermark) {
        long silenceNanos = isAwaitingResponse ? nowNanos - awaitingSinceNanos : 0;
        if (silenceNanos > SILENCE_FACTOR * hedgeDelayNanos) {
            return Rank.UNRESPONSIVE;
        }
        if (lastLackedHlcTime > watermark && nowNanos - staleUntilNanos < 0) {
            return Rank.STALE;
        }
        if (lastMissedHlcTime > watermark) {
            return Rank.BEHIND;
        }
        if (silenceNanos > hedgeDelayNanos) {
            return Rank.STALLED;
        }
        return nowNanos - avoidedUntilNanos < 0 ? Rank.AVOIDED : Rank.HEALTHY;
    }
}
