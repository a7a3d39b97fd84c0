package dev.tutti.cql.execution;

import dev.tutti.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Resumes the reads that have used up a step of their {@link EvaluationBudget}, one at a time and in FIFO order. Other
 * requests therefore wait for one such step, however many reads are queued. Confined to the shard's loop.
 */
public final class EvaluationQueue {
    private static final long MAX_UNPAUSED_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A longer step is followed by a pause of its duration divided by this, since a request needs several iterations. */
    private static final int PAUSE_DIVISOR = 4;

    private final EventLoop loop;

    /** The first one is scheduled or running. */
    private final ArrayDeque<Runnable> steps = new ArrayDeque<>();

    EvaluationQueue(EventLoop loop) {
        this.loop = loop;
    }

    public void addStep(Runnable step) {
        steps.addLast(step);
        if (steps.size() == 1) {
            loop.execute(this::runStep);
        }
    }

    private void runStep() {
        long startNanos = loop.getClock().getMonotonicNanos();
        steps.getFirst().run();
        steps.removeFirst();
        if (steps.isEmpty()) {
            return;
        }
        long stepNanos = loop.getClock().getMonotonicNanos() - startNanos;
        if (stepNanos > MAX_UNPAUSED_STEP_NANOS) {
            var _ = loop.schedule(stepNanos / PAUSE_DIVISOR, this::runStep);
        } else {
            loop.execute(this::runStep);
        }
    }
}
