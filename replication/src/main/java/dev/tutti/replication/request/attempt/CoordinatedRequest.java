package dev.tutti.replication.request.attempt;

import static dev.tutti.replication.request.RequestFailure.NotCoordinating.UNTRUSTED_CLOCK;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import dev.tutti.replication.request.clock.PauseGuard;
import dev.tutti.replication.request.routing.Route;
import org.jspecify.annotations.Nullable;

/**
 * A client request at its coordinator: admission, retries and the single outcome. Only a refusal before the first
 * attempt says that nothing was sent. Confined to the coordinator's event loop.
 */
public abstract class CoordinatedRequest<T> {

    private static final RequestFailure CLOCK_CHECK_TIMEOUT = new RequestFailure.NotCoordinating(
            "the write was not sent: requests.timeout expired while it waited for a peer's time, which it needs for a TTL,"
                    + " a time function or a timestamp that the client did not give");

    private static final int MAX_ATTEMPT_COUNT = 4;

    protected final CoordinatorContext context;
    public final ConsistencyLevel consistency;
    public final int range;

    /** See {@link PauseGuard#readWallOriginMicros}. */
    protected final long wallOriginMicros;

    protected final long startNanos;

    /** Whether a remote replica has answered whose clock could not check wallOriginMicros. */
    protected boolean hasAnswerWithoutTime;

    /** See {@link RequestCallback#isBackground}. */
    public final boolean isBackground;

    final @Nullable RequestTrace trace;

    private final PartitionKey key;
    private int attemptCount;
    private boolean hasPassedClockCheck;
    private boolean isAwaitingClockCheck;
    private @Nullable Attempt lastAttempt;

    /** The failure that the request has postponed for a demotion, which it does once at most. */
    private @Nullable RequestFailure postponedFailure;

    private @Nullable Cancellable deadlineTimer;

    /** Null once finished: a replica's read may retain this request for long, and must not retain its caller's rows. */
    private @Nullable RequestCallback<T> callback;

    protected CoordinatedRequest(
            CoordinatorContext context,
            PartitionKey key,
            long wallOriginMicros,
            ConsistencyLevel consistency,
            RequestCallback<T> callback) {
        this(context, key, wallOriginMicros, context.shard.getMonotonicNanos(), consistency, callback);
    }

    protected CoordinatedRequest(
            CoordinatorContext context,
            PartitionKey key,
            long wallOriginMicros,
            long startNanos,
            ConsistencyLevel consistency,
            RequestCallback<T> callback) {
        this.context = context;
        this.key = key;
        this.wallOriginMicros = wallOriginMicros;
        this.consistency = consistency;
        this.callback = callback;
        trace = callback.getTrace();
        isBackground = callback.isBackground();
        range = Tokens.getRange(key.token(), context.rangeCount);
        this.startNanos = startNanos;
    }

    /** Starts an attempt, or returns why none may start. aliveMask holds the replicas that are not known down. */
    protected abstract @Nullable RequestFailure startAttempt(
            TableMetadata table, Route route, int aliveMask, long nowNanos);

    /** Returns the client's message for a consistency level that was not met for the given cause. */
    protected abstract String describeShortfall(String cause);

    /** Returns whether the request, to which a replica has answered with result, could end differently at a later time. */
    protected abstract boolean dependsOnTime(ReadResult result);

    /** Returns the failure of a request that was sent by a clock that peers have since refuted. */
    protected abstract RequestFailure describeUntrustedClock();

    /** Returns the failure of a request that {@link #dependsOnTime} and gets no peer's time, or null if it may succeed. */
    protected abstract @Nullable RequestFailure describeUnconfirmedClock();

    /** Returns whether sending the request on route would do harm if this node had been paused with its clocks. */
    protected boolean needsClockCheck(Route route) {
        return false;
    }

    protected int getMaxAttemptCount() {
        return MAX_ATTEMPT_COUNT;
    }

    protected final boolean hasPassedClockCheck() {
        return hasPassedClockCheck;
    }

    public final void start() {
        int maxInFlightCount = context.settings.maxInFlightCount();
        RequestFailure refusal = ++context.inFlightCount <= maxInFlightCount
                ? tryAttempt(startNanos)
                : new RequestFailure.Overloaded(
                        "the coordinator has reached its limit of " + maxInFlightCount + " requests in flight");
        if (refusal != null) {
            fail(refusal);
        }
    }

    /** Starts a further attempt, or ends the request with lastFailure or, if nothing was sent, with a new refusal. */
    public final void retry(RequestFailure lastFailure) {
        long nowNanos = context.shard.getMonotonicNanos();
        boolean mayRetry = attemptCount < getMaxAttemptCount() && nowNanos - startNanos < context.timeoutNanos;
        RequestFailure refusal = mayRetry && !isFinished() ? tryAttempt(nowNanos) : lastFailure;
        if (refusal != null) {
            fail(lastFailure.isOutcomeUnknown() ? lastFailure : refusal);
        }
    }

    /** Makes attempt the one that the deadline ends. */
    final void recordAttempt(Attempt attempt) {
        if (attempt.startNanos != startNanos) {
            enforceDeadline();
        }
        lastAttempt = isFinished() ? null : attempt;
    }

    /**
     * Ends the request one timeout after its start. Call it once the request outlives its first attempt, whose own
     * deadline is the same and needs no timer.
     */
    public final void enforceDeadline() {
        if (deadlineTimer == null && !isFinished()) {
            long remainingNanos = startNanos + context.timeoutNanos - context.shard.getMonotonicNanos();
            EventLoop loop = context.shard.loop();
            deadlineTimer = loop.schedule(Math.max(0, remainingNanos), () -> loop.runAfterBatch(this::expire));
        }
    }

    private void expire() {
        if (lastAttempt != null) {
            lastAttempt.expire();
        } else if (isAwaitingClockCheck) {
            fail(CLOCK_CHECK_TIMEOUT);
        } else if (postponedFailure != null) {
            fail(postponedFailure);
        }
    }

    private @Nullable RequestFailure tryAttempt(long nowNanos) {
        TableMetadata table = context.shard.metadata().refresh().getTable(key.tableId());
        if (table == null) {
            return new RequestFailure.Invalid("the table was dropped or truncated during the request");
        }
        Route route = context.routes.getRoute(table.keyspaceId(), range);
        int aliveMask = context.peerHealth.findAliveMask(route);
        RequestFailure refusal = route.checkQuorum(consistency, aliveMask);
        if (refusal != null) {
            return refuseOrAwaitDemotion(route, aliveMask, refusal);
        }
        if (attemptCount == 0 && !hasPassedClockCheck && needsClockCheck(route) && context.pauseGuard.hasPeers()) {
            awaitClockCheck(route);
            return null;
        }
        attemptCount++;
        return startAttempt(table, route, aliveMask, nowNanos);
    }

    /**
     * Returns refusal, or else null if the replicas in usableMask suffice once the incoming ones are learners again. The
     * request then starts over after that demotion.
     */
    protected final @Nullable RequestFailure refuseOrAwaitDemotion(
            Route route, int usableMask, RequestFailure refusal) {
        // An earlier attempt may have been applied, which a refusal would deny.
        return tryAwaitDemotion(route, usableMask, lastAttempt == null ? refusal : lastAttempt.describeFailure())
                ? null
                : refusal;
    }

    private boolean tryAwaitDemotion(Route route, int usableMask, RequestFailure failure) {
        if (postponedFailure != null || !route.needsDemotion(consistency, usableMask)) {
            return false;
        }
        postponedFailure = failure;
        enforceDeadline();
        context.shard
                .loop()
                .requireSuccess(
                        context.demotions.demoteIncomingReplicas(route, range).thenRun(() -> retry(failure)));
        return true;
    }

    /** Starts over with the verdict. It waits even if this node counts as cut off, which may be from before a pause. */
    private void awaitClockCheck(Route route) {
        isAwaitingClockCheck = true;
        enforceDeadline();
        context.pauseGuard.checkClock(wallOriginMicros, verdict -> {
            isAwaitingClockCheck = false;
            switch (verdict) {
                case BEHIND -> fail(UNTRUSTED_CLOCK);
                case CONFIRMED -> hasPassedClockCheck = true;
                case UNANSWERED -> context.peerHealth.suspectReplicas(route, route.allMask);
            }
            retry(CLOCK_CHECK_TIMEOUT);
        });
    }

    public final boolean isFinished() {
        return callback == null;
    }

    public final void succeed(T result, long nowNanos) {
        RequestCallback<T> recipient = finish();
        if (recipient != null) {
            if (!isBackground) {
                context.shard.scheduler().recordLatency(nowNanos, nowNanos - startNanos);
            }
            recipient.onSuccess(result);
        }
    }

    /** Records no latency, since no replica has worked. */
    protected final void succeedUnsent(T result) {
        RequestCallback<T> recipient = finish();
        if (recipient != null) {
            recipient.onSuccess(result);
        }
    }

    /** Ends the request, unless its last attempt has failed only because of a promoted replica. */
    public final void fail(RequestFailure failure) {
        Attempt attempt = lastAttempt;
        if (attempt != null && tryAwaitDemotion(attempt.route, ~attempt.getFailedMask(), failure)) {
            attempt.deactivateIfActive();
            return;
        }
        RequestCallback<T> recipient = finish();
        if (recipient != null) {
            recipient.onFailure(failure);
        }
    }

    /** Returns the callback, or null if the request had finished already. */
    private @Nullable RequestCallback<T> finish() {
        RequestCallback<T> recipient = callback;
        if (recipient != null) {
            callback = null;
            lastAttempt = null;
            if (deadlineTimer != null) {
                deadlineTimer.cancel();
            }
            context.inFlightCount--;
        }
        return recipient;
    }
}
