package dev.tutti.replication.request;

import org.jspecify.annotations.Nullable;

/** Receives a request's outcome exactly once, on the loop that made the request, possibly before the call returns. */
public interface RequestCallback<T> {
    void onSuccess(T result);

    void onFailure(RequestFailure failure);

    /** Returns whether a read yields to live requests. May be called on any loop. */
    default boolean isBackground() {
        return false;
    }

    /** Returns null unless the request is traced. May be called on any loop. */
    default @Nullable RequestTrace getTrace() {
        return null;
    }
}
