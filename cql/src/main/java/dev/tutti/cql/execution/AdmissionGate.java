package dev.tutti.cql.execution;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a shard starts a request. Beyond the {@link ConcurrencyLimit}, requests wait undecoded in a queue per
 * connection, which slows every client that bounds its requests in flight. Connections take turns, and one that runs less than
 * an equal share of the limit does not wait. A request that has waited for {@link #TIMEOUT_NANOS} is refused. See
 * journal/design/overload.md. Confined to the shard's loop.
 */
public final class AdmissionGate {
    /** A request that has been received and not decoded. */
    public interface WaitingRequest {
        int streamId();

        int getBodyBytes();

        long receivedNanos();

        /** Runs the request, which has waited for waitNanos. */
        void start(long waitNanos);
    }

    /** The waiting requests of one connection, oldest first. */
    static final class Queue {
        private final ArrayDeque<WaitingRequest> requests = new ArrayDeque<>(0);
        private long byteCount;
    }

    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The timeout while the backlog is small. */
    private static final long LONG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The stock Java driver's limit for a connection, so that a single session is not refused for its own backlog. */
    private static final int MAX_SMALL_BACKLOG_COUNT = 1024;

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An iteration starts waiting requests for this long. Longer iterations would delay the clients that do not wait. */
    private static final long START_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A connection that has carried no read or write, such as a driver's control connection, may always run this many. */
    private static final int MAX_EXEMPT_REQUEST_COUNT = 16;

    /** The queues of all shards aim at this fraction of the request pool's shared part, and a large backlog stays within twice that. */
    private static final int POOL_SHARE_DIVISOR = 4;

    private static final int REQUEST_OVERHEAD_BYTES = 64;

    /** The reservation grows in steps of this fraction of the target, since each takes a lock. */
    private static final int RESERVATION_STEP_DIVISOR = 64;

    /** Under overload most responses are this one, so it is encoded once. */
    private static final byte[] REFUSAL_BODY = encodeRefusal();

    private final CqlShard shard;
    private final EventLoop loop;
    private final ConcurrencyLimit limit;
    private final Reservation reservation;
    private final long targetQueuedBytes;
    private final Runnable startTask = this::startRequests;

    /** The sessions whose queue is not empty, in the order of their turns. */
    private final ArrayDeque<Session> waitingSessions = new ArrayDeque<>();

    private int queuedCount;
    private long queuedBytes;
    private boolean isStartScheduled;
    private boolean isExpiryScheduled;

    AdmissionGate(CqlShard shard, ConcurrencyLimit limit, int shardCount) {
        this.shard = shard;
        this.limit = limit;
        loop = shard.getLoop();
        reservation = loop.getMemory().createReservation(MemoryPool.REQUEST);
        targetQueuedBytes =
                loop.getMemory().getSharedCapacityBytes(MemoryPool.REQUEST) / POOL_SHARE_DIVISOR / shardCount;
    }

    /** Returns whether a request that session has just received may start. If not, pass it to {@link #enqueue}. */
    public boolean mayStart(Session session) {
        return session.getAdmissionQueue().requests.isEmpty()
                && ((waitingSessions.isEmpty() && getRunningCount() < limit.getCount())
                        || isBelowEqualShare(session)
                        || (!session.hasAccessedData() && session.getInFlightCount() < MAX_EXEMPT_REQUEST_COUNT));
    }

    private int getRunningCount() {
        return shard.getInFlightCount() - queuedCount;
    }

    /** The bound on the total leaves out the reads that wait for memory, or clients that do not read could exhaust it. */
    private boolean isBelowEqualShare(Session session) {
        int runningCount = session.getInFlightCount()
                - session.getAdmissionQueue().requests.size();
        int connectionCount = shard.getBusyConnectionCount() + (session.getInFlightCount() == 0 ? 1 : 0);
        return (runningCount + 1L) * connectionCount <= limit.getCount()
                && getRunningCount() - shard.getWaitingCount() < limit.getMaxCount() + limit.getCount();
    }

    /** Answers Overloaded and returns false unless the queue of session has memory for a request of bodyBytes. */
    public boolean tryReserve(Session session, int streamId, int bodyBytes) {
        limit.recordWait();
        long addedBytes = (long) bodyBytes + REQUEST_OVERHEAD_BYTES;
        long totalBytes = queuedBytes + addedBytes;
        long equalizedBytes = (session.getAdmissionQueue().byteCount + addedBytes) * (waitingSessions.size() + 1);
        long maxBytes = (equalizedBytes <= targetQueuedBytes ? 2 : 1) * targetQueuedBytes;
        boolean hasRoom = (totalBytes <= maxBytes || isBacklogSmall())
                && (totalBytes <= reservation.getByteCount()
                        || reservation.tryResize(totalBytes + targetQueuedBytes / RESERVATION_STEP_DIVISOR));
        if (!hasRoom) {
            refuse(session, streamId, 0);
        }
        return hasRoom;
    }

    private boolean isBacklogSmall() {
        return shard.getInFlightCount() <= Math.min(MAX_SMALL_BACKLOG_COUNT, limit.getMaxCount());
    }

    /** Starts or refuses request later, unless session closes. Call {@link #tryReserve} first. */
    public void enqueue(Session session, WaitingRequest request) {
        Queue queue = session.getAdmissionQueue();
        if (queue.requests.isEmpty()) {
            waitingSessions.add(session);
        }
        queue.requests.add(request);
        addQueuedCount(session, request, 1);
        scheduleStart();
        scheduleExpiry();
    }

    private void addQueuedCount(Session session, WaitingRequest request, int delta) {
        long byteCount = (long) delta * (request.getBodyBytes() + REQUEST_OVERHEAD_BYTES);
        session.getAdmissionQueue().byteCount += byteCount;
        queuedBytes += byteCount;
        queuedCount += delta;
        session.addInFlightCount(delta);
    }

    private WaitingRequest removeOldest(Session session) {
        WaitingRequest request = session.getAdmissionQueue().requests.remove();
        addQueuedCount(session, request, -1);
        return request;
    }

    /** Call this when the count of running requests has fallen. */
    void scheduleStart() {
        if (!waitingSessions.isEmpty() && !isStartScheduled) {
            isStartScheduled = true;
            loop.schedule(0, startTask);
        }
    }

    private void startRequests() {
        isStartScheduled = false;
        long startNanos = loop.getClock().getMonotonicNanos();
        int skippedCount = 0;
        while (skippedCount < waitingSessions.size()) {
            long nowNanos = loop.getClock().getMonotonicNanos();
            if (nowNanos - startNanos > START_BUDGET_NANOS) {
                scheduleStart();
                return;
            }
            boolean hasFreeSlot = getRunningCount() < limit.getCount();
            if (!hasFreeSlot && shard.getBusyConnectionCount() > limit.getCount()) {
                return;
            }
            Session session = waitingSessions.remove();
            if (session.isClosed()) {
                discardRequests(session);
            } else if ((hasFreeSlot || isBelowEqualShare(session))
                    && session.getResponses().waitUntilWritable().isDone()) {
                WaitingRequest request = removeOldest(session);
                if (!session.getAdmissionQueue().requests.isEmpty()) {
                    waitingSessions.add(session);
                }
                request.start(nowNanos - request.receivedNanos());
                skippedCount = 0;
            } else {
                waitingSessions.add(session);
                skippedCount++;
            }
        }
    }

    private void discardRequests(Session session) {
        while (!session.getAdmissionQueue().requests.isEmpty()) {
            removeOldest(session);
        }
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled) {
            isExpiryScheduled = true;
            loop.schedule(EXPIRY_PERIOD_NANOS, this::refuseExpiredRequests);
        }
    }

    private void refuseExpiredRequests() {
        isExpiryScheduled = false;
        long nowNanos = loop.getClock().getMonotonicNanos();
        for (int count = waitingSessions.size(); count > 0; count--) {
            Session session = waitingSessions.remove();
            ArrayDeque<WaitingRequest> requests = session.getAdmissionQueue().requests;
            while (!requests.isEmpty()
                    && nowNanos - requests.getFirst().receivedNanos()
                            >= (isBacklogSmall() ? LONG_TIMEOUT_NANOS : TIMEOUT_NANOS)) {
                WaitingRequest request = removeOldest(session);
                refuse(session, request.streamId(), nowNanos - request.receivedNanos());
            }
            if (!requests.isEmpty()) {
                waitingSessions.add(session);
            }
        }
        reservation.forceResize(queuedBytes);
        if (!waitingSessions.isEmpty()) {
            limit.recordWait();
            // A client may have resumed reading its responses, or the limit may have risen.
            scheduleStart();
            scheduleExpiry();
        }
    }

    private void refuse(Session session, int streamId, long waitNanos) {
        session.getResponses()
                .beginFrame(streamId, Frame.ERROR, null, List.of())
                .writeBytes(REFUSAL_BODY);
        session.getResponses().endFrame();
        shard.recordRefusal(waitNanos);
    }

    private static byte[] encodeRefusal() {
        var body = new ByteWriter();
        new CqlException(ErrorCode.OVERLOADED, "Too many requests in flight; nothing was executed").writeBody(body);
        return body.toByteArray();
    }
}
