package dev.tutti.replication.request;

/** Receives a request's outcome exactly once, on the loop that made the request, possibly before the call returns. */
public interface RequestCallback<T> {
    void onSuccess(T result);

    void onFailure(RequestFailure failure);
}
