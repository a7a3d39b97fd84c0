package dev.tutti.cql.execution;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Decides when a shard starts a request. It waits undecoded while the shard's {@link SlotPool} has no slot for it, or the
 * loop's iteration has no time left, which slows every client that bounds its requests in flight. A request that has
 * waited for {@link #TIMEOUT_NANOS} is refused, unless the backlog is small or a burst. See journal/design/overload.md and admission-by-cost.md. Confined to the
 * shard's loop.
 */
public final class AdmissionGate {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The timeout while the backlog is small or a burst, and of the few requests of a control connection. */
    private static final long LONG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A PREPARE outlasts the requests before it. Drivers repeat no statement on this node after its PREPARE has failed. */
    private static final long PREPARE_TIMEOUT_NANOS = 2 * LONG_TIMEOUT_NANOS;

    /** The stock Java driver's limit for a connection, so that a single session is not refused for its own backlog. */
    private static final int MAX_SMALL_BACKLOG_COUNT = 1024;

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An iteration starts requests for this long. Then messages from other nodes, and the running requests, get the loop. */
    private static final long START_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The same while the shard is overloaded, where longer iterations would delay the clients that do not wait. */
    private static final long OVERLOADED_START_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /**
     * Cheap reads and writes that take longer than this were interpreted or preempted. An iteration of only such statements
     * starts as many as fit its budget at this cost, or it would start too few to batch their messages and syncs.
     */
    private static final long MAX_CHEAP_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(16);

    /** Such an iteration still ends after this many times its budget. Beside expensive statements it has only the budget. */
    private static final int MAX_BUDGET_FACTOR = 16;

    /** A shorter wait for the loop alone is a burst, and no sign of overload. */
    private static final long MAX_BURST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The queues of all shards aim at this fraction of the request pool's shared part, and a large backlog stays within 2.5 times that. */
    private static final int POOL_SHARE_DIVISOR = 4;

    /** After its channel has paused, a connection's queue may still grow by this fraction of the target. */
    private static final int READ_AHEAD_DIVISOR = 8;

    /** A PREPARE may wait until the queues hold this many times their target. */
    private static final int PREPARE_TARGET_FACTOR = 3;

    private static final int REQUEST_OVERHEAD_BYTES = 96;

    /** The reservation grows in steps of this fraction of the target, since each takes a lock. */
    private static final int RESERVATION_STEP_DIVISOR = 64;

    /** Under overload most responses are this one, so it is encoded once. */
    private static final byte[] REFUSAL_BODY = encodeRefusal();

    /** A connection that was idle for this long has not turned to expensive statements. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final SlotPool pool;
    private final SlowReplicaPools slowReplicaPools;
    private final ShapeCosts shapeCosts = new ShapeCosts();
    private final Reservation reservation;
    private final long targetQueuedBytes;
    private final Runnable startTask = this::startRequests;

    /** The connections whose further requests wait in their sockets. Each has a waiting request. */
    private final Map<Session, PausedChannel> pausedChannels = new LinkedHashMap<>();

    /** The time that statements have run on the loop since startTask began last. */
    private long usedNanos;

    private long stepCount;
    private boolean hasRunExpensiveStep;
    private boolean isStartScheduled;
    private boolean isExpiryScheduled;

    AdmissionGate(CqlShard shard, int shardCount) {
        loop = shard.getLoop();
        reservation = loop.getMemory().createReservation(MemoryPool.REQUEST);
        targetQueuedBytes =
                loop.getMemory().getSharedCapacityBytes(MemoryPool.REQUEST) / POOL_SHARE_DIVISOR / shardCount;
        pool = new SlotPool(
                shard,
                shapeCosts,
                targetQueuedBytes,
                new ConcurrencyLimit(shard.getSettings().maxInFlightRequestsPerShard(), getNowNanos()));
        slowReplicaPools = new SlowReplicaPools(shard, this, pool, targetQueuedBytes);
    }

    SlotPool getPool() {
        return pool;
    }

    ShapeCosts getShapeCosts() {
        return shapeCosts;
    }

    SlowReplicaPools getSlowReplicaPools() {
        return slowReplicaPools;
    }

    /** Returns whether a request that session has just received may start. If not, pass it to {@link #enqueue}. */
    public boolean mayStart(Session session, int shape) {
        return hasTimeLeft()
                && pool.mayStart(session.getAccount(), shape)
                && !session.getAccount().isHeld()
                && session.getResponses().waitUntilWritable().isDone();
    }

    private long getBudgetNanos() {
        return pool.limit.isOverloaded() ? OVERLOADED_START_BUDGET_NANOS : START_BUDGET_NANOS;
    }

    private boolean hasTimeLeft() {
        long budgetNanos = getBudgetNanos();
        return usedNanos < budgetNanos
                || (!hasRunExpensiveStep
                        && stepCount * MAX_CHEAP_STEP_NANOS < budgetNanos
                        && usedNanos < MAX_BUDGET_FACTOR * budgetNanos
                        && !pool.hasExpensiveRequests()
                        && !slowReplicaPools.hasExpensiveRequests());
    }

    /** Records that a statement has run on the loop for nanos. */
    void recordLoopTime(int classIndex, boolean isDataStatement, long nanos) {
        pool.chargeClass(classIndex, nanos);
        stepCount++;
        hasRunExpensiveStep |= !isDataStatement || classIndex != CostEstimate.CHEAP_CLASS_INDEX;
        usedNanos += nanos;
        // Renewing the budget costs a timer, so it waits until half is used, which may take many iterations.
        if (usedNanos >= getBudgetNanos() / 2) {
            scheduleIteration();
        }
    }

    /**
     * Answers Overloaded and returns false unless the queue of session has memory for a request of bodyBytes. If that fills
     * the queue, channel may not be read until it has room again.
     */
    public boolean tryReserve(Session session, ClientChannel channel, int streamId, int shape, int bodyBytes) {
        if (!pool.hasFreeSlot()) {
            pool.limit.recordWait();
        }
        long addedBytes = (long) bodyBytes + REQUEST_OVERHEAD_BYTES;
        long totalBytes = pool.getQueuedBytes() + addedBytes;
        long nowNanos = getNowNanos();
        if (!isExpiryScheduled) {
            pool.updateBurstDetector(nowNanos);
        }
        boolean isFull = !pool.hasRoom(session.getAccount(), addedBytes, targetQueuedBytes);
        if (isFull) {
            pool.burstDetector.recordHiddenBacklog(nowNanos);
        }
        boolean shouldPause = isFull && mayPauseReading();
        boolean hasRoom = (!isFull
                        || isBacklogSmall(pool)
                        || (shape == RequestShape.PREPARE && totalBytes <= PREPARE_TARGET_FACTOR * targetQueuedBytes)
                        || (shouldPause && hasRoomForReadBytes(session, addedBytes)))
                && (totalBytes <= reservation.getByteCount()
                        || reservation.tryResize(totalBytes + targetQueuedBytes / RESERVATION_STEP_DIVISOR));
        if (!hasRoom) {
            refuseFrame(session, streamId, 0);
        } else if (shouldPause && !pausedChannels.containsKey(session)) {
            long maxQueuedBytes =
                    session.getAccount().queuedBytes + addedBytes + targetQueuedBytes / READ_AHEAD_DIVISOR;
            pausedChannels.put(session, new PausedChannel(channel, maxQueuedBytes));
            channel.setReadingPaused(true);
        }
        return hasRoom;
    }

    private record PausedChannel(ClientChannel channel, long maxQueuedBytes) {}

    /** Returns whether a full queue takes a request that its channel has read before it could pause. */
    private boolean hasRoomForReadBytes(Session session, long addedBytes) {
        PausedChannel paused = pausedChannels.get(session);
        return pool.getQueuedBytes() + addedBytes <= 2 * targetQueuedBytes
                && (paused == null || session.getAccount().queuedBytes + addedBytes <= paused.maxQueuedBytes());
    }

    /** Nothing bounds a request's time in its socket, so a lasting lack of slots leads to refusals instead. */
    private boolean mayPauseReading() {
        return pool.burstDetector.isBurst() || pool.hasFreeSlot();
    }

    private void resumeReading() {
        if (pausedChannels.isEmpty()) {
            return;
        }
        for (Session session : List.copyOf(pausedChannels.keySet())) {
            SlotPool.Account account = session.getAccount();
            if (account.requests.isEmpty() || pool.getQueuedBytes() < targetQueuedBytes || !mayPauseReading()) {
                requireNonNull(pausedChannels.remove(session)).channel().setReadingPaused(false);
            }
        }
    }

    private boolean isBacklogSmall(SlotPool slotPool) {
        return slotPool.getRequestCount() <= Math.min(MAX_SMALL_BACKLOG_COUNT, pool.limit.getMaxCount());
    }

    /**
     * Starts or refuses a request later, unless session closes. Call {@link #tryReserve} first.
     *
     * @param starter runs the request, and takes the nanoseconds that it has waited
     */
    public void enqueue(Session session, int streamId, int shape, int bodyBytes, LongConsumer starter) {
        long nowNanos = getNowNanos();
        if (session.getInFlightCount() == 0 && nowNanos - session.getAccount().lastSuccessNanos > MIN_IDLE_NANOS) {
            session.getCost().discardOutlier();
        }
        session.addInFlightCount(1);
        pool.enqueue(session.getAccount(), new QueuedFrame(session, streamId, shape, bodyBytes, nowNanos, starter));
        scheduleStart();
    }

    private record QueuedFrame(
            Session session, int streamId, int shape, int bodyBytes, long receivedNanos, LongConsumer starter)
            implements WaitingRequest {
        @Override
        public long getQueuedBytes() {
            return (long) bodyBytes + REQUEST_OVERHEAD_BYTES;
        }

        @Override
        public void start(long waitNanos) {
            session.addInFlightCount(-1);
            starter.accept(waitNanos);
        }

        @Override
        public void refuse(long waitNanos) {
            session.addInFlightCount(-1);
            if (!session.isClosed()) {
                refuseFrame(session, streamId, waitNanos);
            }
        }
    }

    /** Call this when a request has begun to wait, or slots have become free. */
    void scheduleStart() {
        if (pool.hasWaitingRequests() || slowReplicaPools.hasWaitingRequests()) {
            scheduleIteration();
            if (!isExpiryScheduled) {
                isExpiryScheduled = true;
                loop.schedule(EXPIRY_PERIOD_NANOS, this::refuseExpiredRequests);
            }
        }
    }

    /** A timer, unlike a task, runs only after the loop has polled its sockets again. */
    private void scheduleIteration() {
        if (!isStartScheduled) {
            isStartScheduled = true;
            loop.schedule(0, startTask);
        }
    }

    private void startRequests() {
        isStartScheduled = false;
        usedNanos = 0;
        stepCount = 0;
        hasRunExpensiveStep = false;
        slowReplicaPools.forEachPool(this::startRequests);
        startRequests(pool);
        resumeReading();
    }

    private void startRequests(SlotPool slotPool) {
        slotPool.beginTurns();
        for (SlotPool.Account account; hasTimeLeft() && (account = slotPool.pollTurn()) != null; ) {
            long nowNanos = getNowNanos();
            do {
                WaitingRequest request = slotPool.removeOldest(account);
                if (account.session.isClosed()) {
                    request.refuse(nowNanos - request.receivedNanos());
                } else {
                    request.start(nowNanos - request.receivedNanos());
                }
            } while (account.session.isClosed() && !account.requests.isEmpty());
            slotPool.awaitTurn(account);
        }
    }

    private void refuseExpiredRequests() {
        isExpiryScheduled = false;
        long nowNanos = getNowNanos();
        if (pool.hasWaitingRequests()) {
            slowReplicaPools.moveStalledStatements(nowNanos);
        }
        refuseExpiredRequests(pool, nowNanos);
        slowReplicaPools.forEachPool(slotPool -> refuseExpiredRequests(slotPool, nowNanos));
        reservation.forceResize(pool.getQueuedBytes());
        if (!pausedChannels.isEmpty()) {
            pool.burstDetector.recordHiddenBacklog(nowNanos);
            resumeReading();
        }
        // A client may have resumed reading its responses, or a limit may have risen.
        scheduleStart();
    }

    private void refuseExpiredRequests(SlotPool slotPool, long nowNanos) {
        slotPool.updateBurstDetector(nowNanos);
        slotPool.refuseRequests(
                account -> {
                    long waitNanos = nowNanos - account.requests.getFirst().receivedNanos();
                    if (waitNanos > MAX_BURST_WAIT_NANOS || !slotPool.hasFreeSlot()) {
                        slotPool.limit.recordWait();
                    }
                    return account.session.isClosed() || waitNanos >= getTimeoutNanos(account);
                },
                nowNanos);
    }

    private long getTimeoutNanos(SlotPool.Account account) {
        if (account.requests.getFirst().shape() == RequestShape.PREPARE) {
            return PREPARE_TIMEOUT_NANOS;
        }
        return account.hasControlRequests() || isBacklogSmall(account.pool) || account.pool.burstDetector.isBurst()
                ? LONG_TIMEOUT_NANOS
                : TIMEOUT_NANOS;
    }

    private long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }

    private static void refuseFrame(Session session, int streamId, long waitNanos) {
        session.getResponses()
                .beginFrame(streamId, Frame.ERROR, null, List.of())
                .writeBytes(REFUSAL_BODY);
        session.getResponses().endFrame();
        session.getShard().recordRefusal(waitNanos);
    }

    private static byte[] encodeRefusal() {
        var body = new ByteWriter();
        new CqlException(ErrorCode.OVERLOADED, "Too many requests in flight; nothing was executed").writeBody(body);
        return body.toByteArray();
    }
}
