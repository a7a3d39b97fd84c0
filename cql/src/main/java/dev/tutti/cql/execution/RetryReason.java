package dev.tutti.cql.execution;

import dev.tutti.cluster.time.RequestTime;
import java.util.concurrent.CompletableFuture;

/** Why an attempt ended without a response. {@link StatementRunner} decides what the next attempt waits for. */
public sealed interface RetryReason {
    RetryReason OUTDATED_PLAN = new OutdatedPlan();
    RetryReason MEMORY_SHORTAGE = new MemoryShortage();

    /** A table or the role's permissions changed after the attempt was planned. */
    record OutdatedPlan() implements RetryReason {}

    /** The result needs more memory than is free, and an attempt never waits while it holds some. */
    record MemoryShortage() implements RetryReason {}

    /** The attempt needs the current time, and only a peer can reveal that this machine was paused with its clocks. */
    record UnconfirmedClock(RequestTime time, long maxLagMicros) implements RetryReason {}

    /** A TRUNCATE or DROP would delete the write; see {@link dev.tutti.cluster.schema.WriteGate.Delayed}. */
    record IntentConflict(CompletableFuture<Boolean> intentsEnd) implements RetryReason {}

    /** The statement waits in the {@link BackgroundQueue} until turn completes. */
    record BackgroundTurn(CompletableFuture<Void> turn) implements RetryReason {}

    /** The statement waits in one of the {@link SlowReplicaPools} until turn completes. */
    record SlowReplica(CompletableFuture<Void> turn) implements RetryReason {}
}
