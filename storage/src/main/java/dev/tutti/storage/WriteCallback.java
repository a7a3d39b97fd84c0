package dev.tutti.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Receives the outcome of an accepted write, once, on the engine's loop. */
public interface WriteCallback {
    /** The mutation is durable and visible. */
    void onDurable();

    /** The log failed. The outcome is unknown: the mutation may appear after a restart. */
    void onFailure(IOException failure);

    /** Returns a callback that completes future. */
    static WriteCallback completing(CompletableFuture<Void> future) {
        return new WriteCallback() {
            @Override
            public void onDurable() {
                future.complete(null);
            }

            @Override
            public void onFailure(IOException failure) {
                future.completeExceptionally(failure);
            }
        };
    }
}
