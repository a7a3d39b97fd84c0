package dev.tutti.replication.snapshot;

import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The outcome of a coordinated request as a future, which fails with {@link SnapshotException}. */
final class RequestFuture<T> implements RequestCallback<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();

    private RequestFuture() {}

    static <T> CompletableFuture<T> startRequest(Consumer<RequestCallback<T>> request) {
        var callback = new RequestFuture<T>();
        request.accept(callback);
        return callback.result;
    }

    @Override
    public void onSuccess(T value) {
        result.complete(value);
    }

    @Override
    public void onFailure(RequestFailure failure) {
        result.completeExceptionally(new SnapshotException(failure.message()));
    }
}
