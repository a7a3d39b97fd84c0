package dev.tutti.storage;

import java.io.IOException;

/** Receives the outcome of an accepted write, once, on the engine's loop. */
public interface WriteCallback {
    /** The mutation is durable and visible. */
    void onDurable();

    /** The log failed. The outcome is unknown: the mutation may appear after a restart. */
    void onFailure(IOException failure);
}
