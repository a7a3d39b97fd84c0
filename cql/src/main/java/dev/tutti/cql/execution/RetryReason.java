package dev.tutti.cql.execution;

import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.time.RequestTime;
import java.util.List;

/** Why an attempt ended without a response. {@link StatementRunner} decides what the next attempt waits for. */
public sealed interface RetryReason {
    RetryReason OUTDATED_PLAN = new OutdatedPlan();
    RetryReason MEMORY_SHORTAGE = new MemoryShortage();

    /** A table or the role's permissions changed after the attempt was planned. */
    record OutdatedPlan() implements RetryReason {}

    /** The result needs more memory than is free, and an attempt never waits while it holds some. */
    record MemoryShortage() implements RetryReason {}

    /** The attempt needs the current time, and only a peer can reveal that this machine was paused with its clocks. */
    record UnconfirmedClock(RequestTime time) implements RetryReason {}

    /** The changes that intents announce would invalidate the write. */
    record IntentConflict(List<ChangeIntent> intents) implements RetryReason {}
}
