package dev.tutti.replication.request.attempt;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that wait for replicas, by id. Ids ascend with start time, so one timer per kind of deadline serves all
 * attempts. Confined to the shard's event loop.
 */
public final class AttemptTable {
    /** An unresponsive replica's unanswered writes are due together, by the thousand. */
    private static final int MAX_IDS_PER_STEP = 128;

    private final EventLoop loop;
    private final SequenceTable<Attempt> attempts;
    private final List<Deadline> deadlines;
    private final DisconnectSweep<Attempt> disconnects;

    AttemptTable(EventLoop loop, long timeoutNanos, LongSupplier hedgeDelayNanos, long lateAgeNanos) {
        this.loop = loop;
        // Ids start at a random value, so that a response to an earlier start of this node matches no attempt.
        attempts = new SequenceTable<>(loop.getRandom().nextLong(Long.MAX_VALUE / 2));
        disconnects = new DisconnectSweep<>(loop, attempts, Attempt::failRequestsTo);
        deadlines = List.of(
                new Deadline(hedgeDelayNanos, attempt -> attempt.hedge(false)),
                new Deadline(() -> lateAgeNanos, Attempt::handleLate),
                new Deadline(() -> timeoutNanos / 8, Attempt::handleOverdue),
                new Deadline(() -> timeoutNanos, Attempt::expire));
    }

    /** Returns the attempt's id. */
    long add(Attempt attempt) {
        for (int index = 0; index < deadlines.size(); index++) {
            deadlines.get(index).ensureScheduled();
        }
        return attempts.add(attempt);
    }

    @Nullable
    public Attempt get(long id) {
        return attempts.get(id);
    }

    void remove(long id) {
        attempts.remove(id);
    }

    public int size() {
        return attempts.size();
    }

    /** Fails, from the background queue, what the present attempts await from the endpoint. */
    void failRequestsTo(Endpoint endpoint) {
        disconnects.addEndpoint(endpoint);
    }

    /** Applies an action once to every attempt that reaches an age. */
    private final class Deadline {
        private final LongSupplier ageNanos;
        private final Consumer<Attempt> action;
        private long unvisitedId;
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
            unvisitedId = Math.max(unvisitedId, attempts.getOldestId());
            for (long endId = unvisitedId + MAX_IDS_PER_STEP; unvisitedId < attempts.getNextId(); unvisitedId++) {
                if (unvisitedId == endId) {
                    loop.executeBackground("request deadlines", this::visitDueAttempts);
                    return;
                }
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
    }
}
