package dev.tutti.storage;

import dev.tutti.core.data.ReadResult;

/** Receives the outcome of a read, once, on the engine's loop. */
public interface ReadCallback {
    void onResult(ReadResult result);

    void onFailure(StorageException failure);
}
