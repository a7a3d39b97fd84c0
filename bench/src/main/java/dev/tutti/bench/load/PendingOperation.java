package dev.tutti.bench.load;

import java.util.concurrent.CompletionStage;

/** A request that has been sent; {@code completion} finishes after its answer was checked. */
public record PendingOperation(boolean isWrite, CompletionStage<?> completion) {}
