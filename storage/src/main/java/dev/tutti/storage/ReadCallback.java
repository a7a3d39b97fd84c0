package dev.tutti.storage;

import dev.tutti.core.data.ReadResult;
import java.util.concurrent.CompletableFuture;

/** Receives the outcome of a read, once, on the engine's loop. */
public interface ReadCallback {
    void onResult(ReadResult result);

    void onFailure(StorageException failure);

    /** Returns a callback that completes future. */
    static ReadCallback completing(CompletableFuture<ReadResult> future) {
        return new ReadCallback() {
            @Override
            public void onResult(ReadResult result) {
                future.complete(result);
            }

            @Override
            public void onFailure(StorageException failure) {
                future.completeExceptionally(failure);
            }
        };
    }
}
