package dev.tutti.replication.convergence.state;

import dev.tutti.replication.convergence.Convergence;

/**
 * For the import tokens that one peer may hold, bounds the HLC times of the atoms that this replica has imported from
 * third replicas since it sent the token. The peer holds the token of its last completed pull: that of the last response,
 * or, if that pull failed, the one that it sent in the request. Confined to the shard's event loop.
 */
final class ImportHistory {
    private long sentToken = ReplicaLink.NO_TOKEN;
    private long sentMinHlcTime;
    private long receivedToken = ReplicaLink.NO_TOKEN;
    private long receivedMinHlcTime;

    /** Returns an HLC time at or below which no atom was imported since token was sent; NO_WATERMARK if it is unknown. */
    long getUnchangedHlcTime(long token) {
        if (token == ReplicaLink.NO_TOKEN || (token != sentToken && token != receivedToken)) {
            return Convergence.NO_WATERMARK;
        }
        return (token == sentToken ? sentMinHlcTime : receivedMinHlcTime) - 1;
    }

    /** Records that a pull whose request had requestToken is answered with responseToken. */
    void recordPull(long requestToken, long responseToken) {
        if (requestToken == sentToken) {
            receivedToken = sentToken;
            receivedMinHlcTime = sentMinHlcTime;
        }
        if (responseToken != ReplicaLink.NO_TOKEN && responseToken != sentToken) {
            sentToken = responseToken;
            sentMinHlcTime = Long.MAX_VALUE;
        }
    }

    void recordImport(long minHlcTime) {
        sentMinHlcTime = Math.min(sentMinHlcTime, minHlcTime);
        receivedMinHlcTime = Math.min(receivedMinHlcTime, minHlcTime);
    }

    void clear() {
        sentToken = ReplicaLink.NO_TOKEN;
        receivedToken = ReplicaLink.NO_TOKEN;
    }
}
