package dev.tutti.cql.execution;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.SlowReplicas;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the statements that cannot succeed without some slow replicas a {@link SlotPool} for that set of replicas. They
 * then neither hold the slots of the shard's shared pool nor lower its limit, and wait in no queue with other statements.
 * See journal/design/admission-by-cost.md. Confined to the shard's loop.
 */
final class SlowReplicaPools {
    /** With more sets of slow replicas the cluster is overloaded, and further statements stay in the shared pool. */
    private static final int MAX_POOL_COUNT = 16;

    /** The lowest limits of all pools add up to at most this. */
    private static final int TOTAL_MIN_SLOT_COUNT = 2 * ConcurrencyLimit.MIN_COUNT;

    /** This fraction of a connection's stream ids stays free for its other ranges. */
    private static final int FREE_STREAM_ID_DIVISOR = 8;

    /** That applies once the connection's oldest request has waited this long. */
    private static final long MAX_BRIEF_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** What a decoded statement holds besides its body. */
    private static final int STATEMENT_OVERHEAD_BYTES = 1 << 10;

    /** Running statements are examined at most this often, and from this age on. */
    private static final long MOVE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A pool keeps its limit while it is in use, and is dropped if it is idle at the end of such a period. */
    private static final long CLEANUP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final CqlShard shard;
    private final AdmissionGate gate;
    private final SlotPool sharedPool;
    private final SlowReplicas slowReplicas;
    private final long targetQueuedBytes;
    private final Map<Long, SlotPool> poolsBySetId = new LinkedHashMap<>();
    private long lastMoveNanos;

    SlowReplicaPools(CqlShard shard, AdmissionGate gate, SlotPool sharedPool, long targetQueuedBytes) {
        this.shard = shard;
        this.gate = gate;
        this.sharedPool = sharedPool;
        this.targetQueuedBytes = targetQueuedBytes;
        slowReplicas = shard.getDataService().getSlowReplicas();
        lastMoveNanos = getNowNanos();
    }

    boolean hasWaitingRequests() {
        if (!poolsBySetId.isEmpty()) {
            for (SlotPool pool : poolsBySetId.values()) {
                if (pool.hasWaitingRequests()) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean hasExpensiveRequests() {
        return !poolsBySetId.isEmpty() && poolsBySetId.values().stream().anyMatch(SlotPool::hasExpensiveRequests);
    }

    void forEachPool(Consumer<SlotPool> action) {
        if (!poolsBySetId.isEmpty()) {
            List.copyOf(poolsBySetId.values()).forEach(action);
        }
    }

    /** Returns the pool for the last partition of holder, or null if holder stays in its pool. */
    @Nullable
    SlotPool findPool(SlotHolder holder) {
        PartitionKey key = holder.lastKey;
        if (key == null || holder.account == null || holder.account.pool != sharedPool) {
            return null;
        }
        long setId = slowReplicas.findRequiredSet(key, holder.lastConsistency);
        if (setId == SlowReplicas.NONE) {
            return null;
        }
        SlotPool pool = poolsBySetId.get(setId);
        if (pool == null && poolsBySetId.size() < MAX_POOL_COUNT) {
            pool = new SlotPool(
                    shard,
                    gate.getShapeCosts(),
                    targetQueuedBytes,
                    ConcurrencyLimit.createWithoutBursts(sharedPool.limit.getMaxCount(), getNowNanos()));
            poolsBySetId.put(setId, pool);
            updateMinCounts();
            scheduleCleanup(setId, pool);
        }
        return pool;
    }

    private void updateMinCounts() {
        for (SlotPool pool : poolsBySetId.values()) {
            pool.limit.setMinCount(Math.min(ConcurrencyLimit.MIN_COUNT, TOTAL_MIN_SLOT_COUNT / poolsBySetId.size()));
        }
    }

    private void scheduleCleanup(long setId, SlotPool pool) {
        shard.getLoop().schedule(CLEANUP_PERIOD_NANOS, () -> {
            if (pool.getRequestCount() > 0) {
                scheduleCleanup(setId, pool);
            } else {
                poolsBySetId.remove(setId);
                updateMinCounts();
            }
        });
    }

    /**
     * Exchanges the shared slots of statement for those of pool. Returns null if it has them now, or else a future that
     * completes when it has them, or fails with a {@link CqlException}.
     */
    @Nullable
    CompletableFuture<Void> acquireSlots(StatementContext statement, SlotPool pool) {
        long nowNanos = getNowNanos();
        sharedPool.releaseSlots(statement);
        SlotPool.Account account = pool.getAccount(statement.getSession());
        CompletableFuture<Void> turn = null;
        if (pool.mayStart(account, statement.shape)) {
            pool.grantSlots(account, statement, nowNanos);
        } else {
            turn = new CompletableFuture<>();
            var request = new QueuedStatement(statement, pool, nowNanos, turn);
            pool.limit.recordWait();
            if (hasRoom(account, request, nowNanos)) {
                pool.enqueue(account, request);
            } else if (shouldHoldConnection(account) && pool.getQueuedBytes() < 2 * targetQueuedBytes) {
                pool.enqueue(account, request);
                statement.getSession().getAccount().holdCondition = () -> shouldHoldConnection(account);
            } else {
                pool.forgetAccountIfUnused(account);
                request.refuse(0);
            }
        }
        gate.scheduleStart();
        return turn;
    }

    private boolean hasRoom(SlotPool.Account account, WaitingRequest request, long nowNanos) {
        return !isExhaustingStreamIds(account, nowNanos)
                && (!account.pool.hasWaitingRequests()
                        || account.pool.hasRoom(account, request.getQueuedBytes(), targetQueuedBytes));
    }

    /**
     * Returns whether the connection's further requests should wait at the gate, and then in its socket, because the queue
     * is full. That would delay its other ranges, so it takes a burst that succeeds, and no recent request for those.
     */
    private boolean shouldHoldConnection(SlotPool.Account account) {
        WaitingRequest oldest = account.requests.peek();
        return oldest != null
                && !account.pool.hasRoom(account, oldest.getQueuedBytes(), targetQueuedBytes)
                && account.pool.burstDetector.isBurst()
                && getNowNanos() - account.lastSuccessNanos < MAX_BRIEF_WAIT_NANOS
                && account.session.getAccount().lastSuccessNanos - oldest.receivedNanos() <= 0;
    }

    /** Returns whether the statements for slow replicas are about to take the stream ids that other ranges are using. */
    private static boolean isExhaustingStreamIds(SlotPool.Account account, long nowNanos) {
        WaitingRequest oldest = account.requests.peek();
        SlotPool.Account sharedAccount = account.session.getAccount();
        int streamIdCount = account.session.getStreamIdCount();
        int inFlightCount = account.session.getInFlightCount();
        return oldest != null
                && inFlightCount > streamIdCount - streamIdCount / FREE_STREAM_ID_DIVISOR
                && inFlightCount - sharedAccount.getRequestCount() > streamIdCount / 2
                && nowNanos - oldest.receivedNanos() > MAX_BRIEF_WAIT_NANOS
                && sharedAccount.lastSuccessNanos - oldest.receivedNanos() > 0;
    }

    private record QueuedStatement(
            StatementContext statement, SlotPool pool, long receivedNanos, CompletableFuture<Void> turn)
            implements WaitingRequest {
        @Override
        public long getQueuedBytes() {
            return (long) statement.getMemory().getBodyBytes() + STATEMENT_OVERHEAD_BYTES;
        }

        @Override
        public int shape() {
            return statement.shape;
        }

        @Override
        public void start(long waitNanos) {
            pool.grantSlots(pool.getAccount(statement.getSession()), statement, receivedNanos + waitNanos);
            turn.complete(null);
        }

        @Override
        public void refuse(long waitNanos) {
            turn.completeExceptionally(new CqlException(
                    ErrorCode.OVERLOADED,
                    "Too many requests are waiting for a slow replica of this partition; nothing was executed"));
        }
    }

    /** Frees the shared slots of the statements that started before their replica was known to be slow. */
    void moveStalledStatements(long nowNanos) {
        if (slowReplicas.isEmpty() || nowNanos - lastMoveNanos < MOVE_PERIOD_NANOS) {
            return;
        }
        lastMoveNanos = nowNanos;
        sharedPool.listHoldersBefore(nowNanos - MOVE_PERIOD_NANOS).forEach(this::moveIfReplicaIsSlow);
    }

    /** Moves a running statement to the pool of its slow replicas, if it has any, whether or not that has a free slot. */
    void moveIfReplicaIsSlow(SlotHolder holder) {
        SlotPool.Account account = holder.account;
        SlotPool pool = findPool(holder);
        if (account != null && pool != null) {
            sharedPool.releaseSlots(holder);
            pool.grantSlots(pool.getAccount(account.session), holder, holder.grantNanos);
        }
    }

    private long getNowNanos() {
        return shard.getLoop().getClock().getMonotonicNanos();
    }
}
