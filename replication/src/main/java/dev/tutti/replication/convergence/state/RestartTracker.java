package dev.tutti.replication.convergence.state;

/**
 * Tells which pair watermarks may be combined into a completeHlcTime. Confined to the shard's event loop.
 *
 * <p>A replica that restarts from an old disk admits writes above the closed timestamp of one peer, which can be below
 * a pair watermark that a third replica still has from before the restart. That peer saw the restart before it closed
 * any further, and its token says so. The third replica then counts only the exchanges that it begins afterwards.
 */
public final class RestartTracker {
    private long token;
    private long generation;

    /** @param initialToken random per start */
    RestartTracker(long initialToken) {
        token = initialToken;
    }

    /** Returns what peers are told. It changes when this shard starts, and when it sees a new incarnation of a peer. */
    public long getToken() {
        return token;
    }

    /** Returns a number that rises when this shard's token or that of a peer changes. */
    public long getGeneration() {
        return generation;
    }

    void recordPeerIncarnationChange() {
        token++;
        generation++;
    }

    void recordPeerTokenChange() {
        generation++;
    }
}
