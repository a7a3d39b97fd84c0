package dev.tutti.replication.convergence.state;

/**
 * Counts the transfers into one range, or from one peer, whose rows may still become visible. Rows already handed to
 * storage cannot be recalled, so that of a range outlives the range's replica.
 * Confined to the shard's event loop.
 */
public final class RunningImports {
    private int count;
    private int staleCount;
    private long startCount;

    public void recordStart() {
        count++;
        startCount++;
    }

    /** Returns a number that changes with every import, or {@link ReplicaLink#NO_TOKEN} while one is running. */
    public long getToken() {
        return isEmpty() ? ReplicaLink.NO_TOKEN + 1 + startCount : ReplicaLink.NO_TOKEN;
    }

    /** @param isStale whether the import has been marked stale */
    public void recordEnd(boolean isStale) {
        count--;
        staleCount -= isStale ? 1 : 0;
    }

    /** Records that the link from which importCount of the running imports began has been replaced. */
    void markStale(int importCount) {
        staleCount += importCount;
    }

    int getCount() {
        return count;
    }

    /** Records that the incarnation from which the running imports began has been replaced. */
    void markAllStale() {
        staleCount = count;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public boolean hasStale() {
        return staleCount > 0;
    }
}
