package dev.tutti.replication.request;

import dev.tutti.core.data.Mutation;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one request per item, and no further one after a failure. It stays well within a coordinator's limits, so that a
 * group of any size can succeed. Its failure leaves the outcome unknown if any request may have had an effect. Confined to
 * one event loop.
 */
public final class RequestGroup<I, T> {
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final int IN_FLIGHT_LIMIT_DIVISOR = 4;

    private final int maxInFlightCount;
    private final long maxInFlightBytes;
    private final Iterator<I> items;
    private final BiConsumer<I, RequestCallback<T>> starter;
    private final Runnable successHandler;
    private final Consumer<RequestFailure> failureHandler;
    private int inFlightCount;
    private long inFlightBytes;
    private boolean isStarting;
    private boolean hasSuccess;
    private @Nullable RequestFailure failure;

    public RequestGroup(
            RequestSettings settings,
            List<I> items,
            BiConsumer<I, RequestCallback<T>> starter,
            Runnable successHandler,
            Consumer<RequestFailure> failureHandler) {
        this(settings, Integer.MAX_VALUE, items, starter, successHandler, failureHandler);
    }

    /** @param maxRequestCount a further limit on the requests in flight, for a caller that runs several groups at once */
    public RequestGroup(
            RequestSettings settings,
            int maxRequestCount,
            List<I> items,
            BiConsumer<I, RequestCallback<T>> starter,
            Runnable successHandler,
            Consumer<RequestFailure> failureHandler) {
        maxInFlightCount = Math.clamp(
                Math.min(maxRequestCount, settings.maxInFlightCount() / IN_FLIGHT_LIMIT_DIVISOR),
                1,
                MAX_IN_FLIGHT_COUNT);
        maxInFlightBytes = settings.getMaxStartedBytes();
        this.items = items.iterator();
        this.starter = starter;
        this.successHandler = successHandler;
        this.failureHandler = failureHandler;
    }

    public void start() {
        if (isStarting) {
            return;
        }
        // Callbacks may run inside starter; this loop then continues in their place, in constant stack.
        isStarting = true;
        while (failure == null
                && items.hasNext()
                && inFlightCount < maxInFlightCount
                && inFlightBytes < maxInFlightBytes) {
            I item = items.next();
            starter.accept(item, new Request(item instanceof Mutation mutation ? mutation.rows().length : 0));
        }
        isStarting = false;
        if (inFlightCount > 0) {
            return;
        }
        if (failure == null) {
            successHandler.run();
        } else {
            failureHandler.accept(hasSuccess ? failure.toUnknownOutcome("some partitions were written") : failure);
        }
    }

    private final class Request implements RequestCallback<T> {
        private final int byteCount;

        Request(int byteCount) {
            this.byteCount = byteCount;
            inFlightCount++;
            inFlightBytes += byteCount;
        }

        @Override
        public void onSuccess(T result) {
            hasSuccess = true;
            finish();
        }

        @Override
        public void onFailure(RequestFailure newFailure) {
            if (failure == null || newFailure.isOutcomeUnknown()) {
                failure = newFailure;
            }
            finish();
        }

        private void finish() {
            inFlightCount--;
            inFlightBytes -= byteCount;
            start();
        }
    }
}
