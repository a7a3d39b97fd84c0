package dev.tutti.core.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * One shard's access to the node's budget for background work. A job submits one slice at a time; the scheduler
 * delays slices while live latency is high, but never starves a job. Confined to the shard's event loop, on which the
 * futures complete.
 */
public interface BackgroundScheduler {
    enum JobKind {
        /** Frees memory that writes wait for, so it is never delayed. */
        FLUSH,
        COMPACTION,
        HINTS,
        REPAIR,
        MOVE,
        AUDIT,
        SNAPSHOT,
        /** A part of a client's background scan. The client waits, so its delay is bounded. */
        SCAN
    }

    /** Runs a slice of about 1 to 5 ms, which may block, as {@link WorkClass#BACKGROUND}. */
    <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice);

    /** Like {@link #runBlocking}, for a slice that waits for another machine. Only its processor time delays other slices. */
    default <T> CompletableFuture<T> runRemote(JobKind kind, Callable<T> slice) {
        return runBlocking(kind, slice);
    }

    /** Records how long a log write or a block load took, for which a client waited. */
    default void recordDiskLatency(long nowNanos, long latencyNanos) {}

    /** Runs a slice of at most about 0.3 ms on the event loop, never inline. */
    <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice);
}
