package dev.tutti.replication.request.attempt;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts expensive requests in order, while the weight of the running ones is below a limit. A burst of them then waits
 * instead of exhausting memory or a replica's backlog. Confined to the shard's event loop.
 *
 * @param <T> the result of a request
 */
public final class AdmissionQueue<T> {
    private static final double MAX_EXPECTED_TIMEOUT_SHARE = 0.5;
    private static final long STALL_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final long maxStartedWeight;
    private final long timeoutNanos;
    private final Queue<Entry> waitingEntries = new ArrayDeque<>();

    /** The running requests whose weight counts. */
    private final Set<Entry> countedEntries = new LinkedHashSet<>();

    private boolean isStallCheckScheduled;
    private long waitingWeight;
    private long startedWeight;

    /** The time that the last request to leave the queue waited, per unit of the weight that was ahead of it. */
    private double waitNanosPerWeight;

    /** @param timeout a request that has waited longer is refused, and so at once is one that is expected to come close */
    public AdmissionQueue(EventLoop loop, long maxStartedWeight, Duration timeout) {
        this.loop = loop;
        this.maxStartedWeight = maxStartedWeight;
        timeoutNanos = timeout.toNanos();
    }

    /** The caller bounds the queue by this. */
    public long getWaitingWeight() {
        return waitingWeight;
    }

    /** @param starter starts the request, which must report its outcome to the callback that starter receives */
    public void add(int weight, RequestCallback<T> callback, Consumer<RequestCallback<T>> starter) {
        add(weight, () -> false, callback, starter);
    }

    /**
     * The same for a request whose weight stops counting once it needs a slow replica, so that it delays none for other
     * replicas. The caller bounds such requests.
     */
    public void add(
            int weight,
            BooleanSupplier needsSlowReplica,
            RequestCallback<T> callback,
            Consumer<RequestCallback<T>> starter) {
        if (waitingWeight * waitNanosPerWeight > MAX_EXPECTED_TIMEOUT_SHARE * timeoutNanos) {
            callback.onFailure(new RequestFailure.Overloaded("the request would wait too long for earlier ones"));
            return;
        }
        waitingEntries.add(new Entry(weight, needsSlowReplica, callback, starter));
        waitingWeight += weight;
        startRequests();
    }

    private void startRequests() {
        while (!waitingEntries.isEmpty() && startedWeight < maxStartedWeight) {
            Entry entry = waitingEntries.remove();
            waitingWeight -= entry.weight;
            long waitNanos = loop.getClock().getMonotonicNanos() - entry.arrivalNanos;
            waitNanosPerWeight = (double) waitNanos / (entry.precedingWeight + maxStartedWeight);
            if (waitNanos > timeoutNanos) {
                entry.callback.onFailure(
                        new RequestFailure.Overloaded("the request waited for earlier ones until its timeout"));
            } else {
                if (!entry.needsSlowReplica.getAsBoolean()) {
                    countedEntries.add(entry);
                    startedWeight += entry.weight;
                }
                entry.starter.accept(entry);
            }
        }
        if (!waitingEntries.isEmpty() && !isStallCheckScheduled) {
            isStallCheckScheduled = true;
            loop.schedule(STALL_CHECK_PERIOD_NANOS, this::releaseStalledRequests);
        }
    }

    private void releaseStalledRequests() {
        isStallCheckScheduled = false;
        countedEntries.stream()
                .filter(entry -> entry.needsSlowReplica.getAsBoolean())
                .toList()
                .forEach(Entry::release);
        startRequests();
    }

    private final class Entry implements RequestCallback<T> {
        private final long arrivalNanos = loop.getClock().getMonotonicNanos();
        private final long precedingWeight = waitingWeight;
        private final int weight;
        private final BooleanSupplier needsSlowReplica;
        private final RequestCallback<T> callback;
        private final Consumer<RequestCallback<T>> starter;

        Entry(
                int weight,
                BooleanSupplier needsSlowReplica,
                RequestCallback<T> callback,
                Consumer<RequestCallback<T>> starter) {
            this.weight = weight;
            this.needsSlowReplica = needsSlowReplica;
            this.callback = callback;
            this.starter = starter;
        }

        @Override
        public void onSuccess(T result) {
            release();
            callback.onSuccess(result);
        }

        @Override
        public void onFailure(RequestFailure failure) {
            release();
            callback.onFailure(failure);
        }

        @Override
        public boolean isBackground() {
            return callback.isBackground();
        }

        @Override
        public @Nullable RequestTrace getTrace() {
            return callback.getTrace();
        }

        private void release() {
            startedWeight -= countedEntries.remove(this) ? weight : 0;
            if (!waitingEntries.isEmpty()) {
                loop.execute(AdmissionQueue.this::startRequests);
            }
        }
    }
}
