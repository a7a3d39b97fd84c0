package dev.tutti.simulator.workload;

import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;

/** Marks a read as background work. */
public record BackgroundCallback<T>(RequestCallback<T> delegate) implements RequestCallback<T> {
    @Override
    public void onSuccess(T result) {
        delegate.onSuccess(result);
    }

    @Override
    public void onFailure(RequestFailure failure) {
        delegate.onFailure(failure);
    }

    @Override
    public boolean isBackground() {
        return true;
    }
}
