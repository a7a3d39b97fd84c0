package dev.tutti.replication.request;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The outcome of a coordinated request as a future, which fails with {@link RequestException}. */
public final class RequestFuture<T> implements RequestCallback<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();

    private RequestFuture() {}

    public static <T> CompletableFuture<T> startRequest(Consumer<RequestCallback<T>> request) {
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
        result.completeExceptionally(new RequestException(failure));
    }
}
