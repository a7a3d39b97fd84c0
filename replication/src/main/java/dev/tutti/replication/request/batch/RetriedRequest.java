package dev.tutti.replication.request.batch;

import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Repeats a request while it is refused as {@link RequestFailure.Overloaded}, which has no effect, for up to one request
 * timeout. A batch needs several requests in a row, so under load it would rarely finish if one refusal ended it. Confined to
 * the shard's event loop.
 */
final class RetriedRequest<T> implements RequestCallback<T> {
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_DELAYS_PER_TIMEOUT = 32;

    private final CoordinatorContext context;
    private final Consumer<RequestCallback<T>> starter;
    private final RequestCallback<T> callback;
    private final long startNanos;

    /** @param starter starts the request, which must report its outcome to the callback that starter receives */
    RetriedRequest(CoordinatorContext context, Consumer<RequestCallback<T>> starter, RequestCallback<T> callback) {
        this.context = context;
        this.starter = starter;
        this.callback = callback;
        startNanos = context.shard.getMonotonicNanos();
    }

    void start() {
        starter.accept(this);
    }

    @Override
    public void onSuccess(T result) {
        callback.onSuccess(result);
    }

    @Override
    public void onFailure(RequestFailure failure) {
        long elapsedNanos = context.shard.getMonotonicNanos() - startNanos;
        if (failure instanceof RequestFailure.Overloaded && elapsedNanos < context.timeoutNanos) {
            long delayNanos = Math.min(elapsedNanos, context.timeoutNanos / MAX_DELAYS_PER_TIMEOUT);
            context.shard.loop().schedule(Math.max(MIN_DELAY_NANOS, delayNanos), this::start);
        } else {
            callback.onFailure(failure);
        }
    }
}
