package dev.tutti.replication.convergence;

/**
 * Counts the transfers into one range, or from one peer, whose rows may still become visible. Rows already handed to
 * storage cannot be recalled, so that of a range outlives the range's replica.
 * Confined to the shard's event loop.
 */
final class RunningImports {
    private int count;
    private int staleCount;

    void recordStart() {
        count++;
    }

    /** @param isStale whether {@link #markAllStale} was called since the import started */
    void recordEnd(boolean isStale) {
        count--;
        staleCount -= isStale ? 1 : 0;
    }

    /** Records that the links or the incarnation from which the running imports began have been replaced. */
    void markAllStale() {
        staleCount = count;
    }

    boolean isEmpty() {
        return count == 0;
    }

    boolean hasStale() {
        return staleCount > 0;
    }
}
