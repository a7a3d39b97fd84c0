package dev.tutti.replication.request;

import dev.tutti.core.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that wait for replicas, by id. Ids ascend with start time, so one timer per kind of deadline serves all
 * attempts. Confined to the shard's event loop.
 */
final class AttemptTable {
    private final EventLoop loop;
    private final Long2ObjectHashMap<Attempt> attempts = new Long2ObjectHashMap<>();
    private final List<Deadline> deadlines;

    /** Starts at a random value, so that a response to an earlier start of this node matches no attempt. */
    private long nextId;

    AttemptTable(EventLoop loop, long timeoutNanos, LongSupplier hedgeDelayNanos) {
        this.loop = loop;
        nextId = loop.getRandom().nextLong();
        deadlines = List.of(
                new Deadline(hedgeDelayNanos, attempt -> attempt.hedge(false)),
                new Deadline(() -> timeoutNanos / 8, Attempt::handleOverdue),
                new Deadline(() -> timeoutNanos, Attempt::expire));
    }

    /** Returns the attempt's id. */
    long add(Attempt attempt) {
        attempts.put(nextId, attempt);
        for (int index = 0; index < deadlines.size(); index++) {
            deadlines.get(index).ensureScheduled();
        }
        return nextId++;
    }

    @Nullable
    Attempt get(long id) {
        return attempts.get(id);
    }

    /** Returns whether the attempt was still present. */
    boolean remove(long id) {
        return attempts.remove(id) != null;
    }

    int size() {
        return attempts.size();
    }

    List<Attempt> copyAll() {
        return List.copyOf(attempts.values());
    }

    /** Applies an action once to every attempt that reaches an age. */
    private final class Deadline {
        private final LongSupplier ageNanos;
        private final Consumer<Attempt> action;
        private long unvisitedId = nextId;
        private boolean isScheduled;

        Deadline(LongSupplier ageNanos, Consumer<Attempt> action) {
            this.ageNanos = ageNanos;
            this.action = action;
        }

        void ensureScheduled() {
            if (!isScheduled) {
                isScheduled = true;
                schedule(ageNanos.getAsLong());
            }
        }

        /** Responses that arrived while the loop was stalled are handled before their attempts are judged late. */
        private void schedule(long delayNanos) {
            loop.schedule(delayNanos, () -> loop.runAfterBatch(this::visitDueAttempts));
        }

        private void visitDueAttempts() {
            long nowNanos = loop.getClock().getMonotonicNanos();
            long dueAgeNanos = ageNanos.getAsLong();
            unvisitedId = skipFinishedAttempts();
            for (; unvisitedId != nextId; unvisitedId++) {
                Attempt attempt = attempts.get(unvisitedId);
                if (attempt != null) {
                    long remainingNanos = attempt.startNanos + dueAgeNanos - nowNanos;
                    if (remainingNanos > 0) {
                        schedule(Math.max(remainingNanos, dueAgeNanos / 4));
                        return;
                    }
                    action.accept(attempt);
                }
            }
            isScheduled = false;
        }

        /** Returns the lowest unvisited id worth probing. A long deadline finds most ids finished. */
        private long skipFinishedAttempts() {
            long maxAge = nextId - unvisitedId;
            if (maxAge <= attempts.capacity()) {
                return unvisitedId;
            }
            long age = 0;
            for (var ids = attempts.keySet().iterator(); ids.hasNext(); ) {
                long candidate = nextId - ids.nextLong();
                age = candidate <= maxAge ? Math.max(age, candidate) : age;
            }
            return nextId - age;
        }
    }
}
