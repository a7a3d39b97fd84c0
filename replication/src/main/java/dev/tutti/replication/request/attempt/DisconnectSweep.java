package dev.tutti.replication.request.attempt;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Tells each attempt which endpoints have disconnected since it started. A killed process is unresponsive for a while
 * first, so tens of thousands of writes may wait for it, and then each of its shards disconnects several times. One
 * pass in background steps therefore serves all endpoints. Confined to the shard's event loop.
 */
final class DisconnectSweep<T> {
    static final int MAX_IDS_PER_STEP = 32;

    private final EventLoop loop;
    private final SequenceTable<T> attempts;
    private final BiConsumer<T, Predicate<Endpoint>> visitor;
    private final Runnable step = this::runStep;
    private final Predicate<Endpoint> isDisconnected = this::hasDisconnectedSinceStart;

    /** Per endpoint of the running pass, the id of the first attempt that started after its disconnect. */
    private final Map<Endpoint, Long> endIds = new HashMap<>();

    /** Likewise for the next pass. Restarting the running one at each disconnect could keep it from ending. */
    private final Map<Endpoint, Long> nextEndIds = new HashMap<>();

    private long visitedId;
    private long passEndId;
    private boolean isStepQueued;

    DisconnectSweep(EventLoop loop, SequenceTable<T> attempts, BiConsumer<T, Predicate<Endpoint>> visitor) {
        this.loop = loop;
        this.attempts = attempts;
        this.visitor = visitor;
    }

    void addEndpoint(Endpoint endpoint) {
        nextEndIds.put(endpoint, attempts.getNextId());
        queueStep();
    }

    private void queueStep() {
        if (!isStepQueued) {
            isStepQueued = true;
            loop.executeBackground("fail attempts", step);
        }
    }

    private void runStep() {
        isStepQueued = false;
        if (endIds.isEmpty()) {
            endIds.putAll(nextEndIds);
            nextEndIds.clear();
            visitedId = attempts.getOldestId();
            passEndId = attempts.getNextId();
        }
        for (long stepEndId = Math.min(visitedId + MAX_IDS_PER_STEP, passEndId); visitedId < stepEndId; visitedId++) {
            T attempt = attempts.get(visitedId);
            if (attempt != null) {
                visitor.accept(attempt, isDisconnected);
            }
        }
        if (visitedId == passEndId) {
            endIds.clear();
        }
        if (!endIds.isEmpty() || !nextEndIds.isEmpty()) {
            queueStep();
        }
    }

    private boolean hasDisconnectedSinceStart(Endpoint endpoint) {
        Long endId = endIds.get(endpoint);
        return endId != null && visitedId < endId;
    }
}
