package dev.tutti.replication.convergence;

import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard of another node with which this shard shares ranges. Confined to the shard's event loop. */
final class Peer {
    final Endpoint endpoint;
    final int nodeId;
    final long diskId;
    /** Ascending by keyspace and range. */
    final List<Link> links = new ArrayList<>();

    /** Whether the node has been removed for good, so that readiness does not wait for it. */
    boolean isDeclaredDead;

    /** The peer's last reported position. Persisted. */
    @Nullable
    Witness witness;

    /** The bootId of the first start of the peer that this start has seen. */
    @Nullable
    Long firstSeenBootId;

    /** Whether this start has checked its disk against the peer's witness. */
    boolean hasCheckedDisk;

    /** Whether the peer has been running since before this shard last stopped. */
    boolean hasOutlastedRestart;

    /** Whether an operator waits for the peer's watermarks. */
    boolean isRepairing;

    boolean isRoundRunning;
    boolean isRoundRequested;
    boolean isReachable;
    /** When isReachable last changed. */
    long reachabilityChangeNanos;

    /** The ticks since the last round began. */
    int idleTickCount;
    /** Whether the next round must ask for one in return, so that the peer witnesses this start. */
    boolean needsReturnRound;

    int runningPullCount;
    long reportedSeal;

    /** No pull starts before this, after one has failed. */
    long nextPullNanos;
    /** The peer's wall time minus the local monotonic time at the last round. */
    long wallOriginMicros;

    String lastFailure = "";

    Peer(Endpoint endpoint, int nodeId, long diskId, long nowNanos) {
        this.endpoint = endpoint;
        this.nodeId = nodeId;
        this.diskId = diskId;
        reachabilityChangeNanos = nowNanos;

        nextPullNanos = nowNanos;
    }

    /** Raises the witness if position belongs to the same start of the peer, and returns whether it does. */
    boolean advanceWitness(Witness position) {
        if (witness == null || witness.bootId() != position.bootId()) {
            return false;
        }
        witness = position.position() > witness.position() ? position : witness;
        return true;
    }

    void setReachable(boolean newIsReachable, long nowNanos) {
        if (isReachable != newIsReachable) {
            isReachable = newIsReachable;
            reachabilityChangeNanos = nowNanos;
            if (!isReachable) {
                links.forEach(link -> link.hasServedPull = false);
            }
        }
    }
}
