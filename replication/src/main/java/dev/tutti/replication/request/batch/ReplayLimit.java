package dev.tutti.replication.request.batch;

/**
 * The number of replays that one shard may run at once. A refused replay has used capacity for its other writes, so too many
 * at once can make all of them fail.
 *
 * <p>The limit rises with time, not with successes: replays that time out in an unavailable range would keep it low.
 */
final class ReplayLimit {
    private static final int MAX_COUNT = 32;

    private int count = MAX_COUNT;

    int getCount() {
        return count;
    }

    void increase() {
        count = Math.min(count + 1, MAX_COUNT);
    }

    /** @param startCount the limit when the refused replay started, so that replays that fail together halve it once */
    void recordOverload(int startCount) {
        count = Math.clamp(startCount / 2, 1, count);
    }
}
