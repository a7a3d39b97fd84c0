package dev.tutti.replication.request.batch;

import dev.tutti.replication.request.RequestSettings;

/**
 * The number of replays that one shard may run at once. A refused replay has used capacity for its other writes, so too many
 * at once can make all of them fail.
 *
 * <p>All replays together use at most half of a coordinator's requests in flight, so they displace neither each other nor all
 * clients.
 *
 * <p>The limit rises with time, not with successes: replays that time out in an unavailable range would keep it low.
 */
final class ReplayLimit {
    private static final int MAX_COUNT = 32;

    private final int maxCount;
    private int count;

    ReplayLimit(RequestSettings settings) {
        maxCount = computeMaxCount(settings);
        count = maxCount;
    }

    private static int computeMaxCount(RequestSettings settings) {
        return Math.clamp(settings.maxInFlightCount() / 2, 1, MAX_COUNT);
    }

    /** Returns the number of requests that one replay may have in flight. */
    static int computeMaxRequestCount(RequestSettings settings) {
        return Math.max(1, settings.maxInFlightCount() / 2 / computeMaxCount(settings));
    }

    int getCount() {
        return count;
    }

    void increase() {
        count = Math.min(count + 1, maxCount);
    }

    /** @param startCount the limit when the refused replay started, so that replays that fail together halve it once */
    void recordOverload(int startCount) {
        count = Math.clamp(startCount / 2, 1, count);
    }
}
