package dev.tutti.replication.transfer;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A discard of local atoms that waits until a transfer has staged all the rows that replace them.
 *
 * @param maxHlcTimes per index of the scope's ranges: the discard drops the atoms up to this time
 * @param action runs the discard. The staged rows are committed once it has succeeded.
 */
public record DeferredDiscard(long[] maxHlcTimes, Supplier<CompletableFuture<Void>> action) {}
