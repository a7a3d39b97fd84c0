package dev.tutti.cql.execution;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.concurrent.CompletableFuture;

/** Starts every attempt of a statement, and is the only code that runs one again. Confined to the shard's loop. */
public final class StatementRunner {
    private static final int MAX_OUTDATED_PLAN_COUNT = 8;
    private static final CompletableFuture<Void> NO_WAIT = CompletableFuture.completedFuture(null);

    private StatementRunner() {}

    /** Runs planner with a first attempt, and with a new one after each retry, until an attempt responds. */
    public static void run(StatementContext context, Planner planner) {
        start(new StatementAttempt(context, planner), context.getStartNanos());
        context.recordStep(context.getStartNanos());
    }

    private static void start(StatementAttempt attempt, long nowNanos) {
        CqlShard shard = attempt.getShard();
        if (shard.getCluster().hasMetadataLease(nowNanos)) {
            attempt.plan(nowNanos);
        } else {
            attempt.continueAfter(shard.waitForMetadataLease(), _ -> attempt.plan(nowNanos));
        }
    }

    /** The next attempt starts in a later task, since the code that ended this one is still on the stack. */
    static void retry(StatementAttempt attempt, RetryReason reason) {
        if (attempt.mayBeApplied()) {
            attempt.failWithUnknownOutcome(
                    "it may have been applied, so it was not run again after " + reason, Failures.WriteType.SIMPLE);
            return;
        }
        StatementAttempt next = attempt.endAndCreateNext();
        CompletableFuture<Void> precondition = switch (reason) {
            case RetryReason.OutdatedPlan _ -> countOutdatedPlan(next.getContext());
            // The next attempt waits for a larger reservation before it reads.
            case RetryReason.MemoryShortage _ -> NO_WAIT;
            case RetryReason.UnconfirmedClock(RequestTime time, long maxLagMicros) ->
                confirmClock(next, time, maxLagMicros);
            case RetryReason.BackgroundTurn(var turn) -> turn;
            case RetryReason.SlowReplica(var turn) -> turn;
            case RetryReason.IntentConflict(var intentsEnd) -> waitUntilIntentsEnd(next, intentsEnd);
        };
        next.continueAfter(
                precondition,
                _ -> start(next, next.getShard().getLoop().getClock().getMonotonicNanos()));
    }

    private static CompletableFuture<Void> countOutdatedPlan(StatementContext context) {
        return context.incrementOutdatedPlanCount() < MAX_OUTDATED_PLAN_COUNT
                ? NO_WAIT
                : CompletableFuture.failedFuture(new CqlException(
                        ErrorCode.OVERLOADED,
                        "The schema changed " + MAX_OUTDATED_PLAN_COUNT + " times during the statement"));
    }

    private static CompletableFuture<Void> confirmClock(StatementAttempt next, RequestTime time, long maxLagMicros) {
        var confirmation = new CompletableFuture<Void>();
        next.getDataService().confirmClock(time, maxLagMicros, new RequestCallback<>() {
            @Override
            public void onSuccess(Boolean isConfirmed) {
                next.getContext().recordPassedClockCheck();
                confirmation.complete(null);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                confirmation.completeExceptionally(Failures.toReadError(next, failure));
            }
        });
        return confirmation;
    }

    private static CompletableFuture<Void> waitUntilIntentsEnd(
            StatementAttempt next, CompletableFuture<Boolean> intentsEnd) {
        return intentsEnd.thenAccept(haveEnded -> {
            if (!haveEnded) {
                String message = "nothing was written: this node does not know the outcome of a TRUNCATE or DROP that"
                        + " would delete the write; it needs a majority of the metadata acceptors";
                throw Failures.toReadError(next, new RequestFailure.Unavailable(1, 0, message));
            }
        });
    }
}
