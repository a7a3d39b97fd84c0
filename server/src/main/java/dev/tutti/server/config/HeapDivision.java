package dev.tutti.server.config;

import dev.tutti.cluster.ClusterSettings;
import dev.tutti.core.memory.MemoryBudget;
import dev.tutti.cql.CqlSettings;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.storage.StorageSettings;
import java.time.Duration;

/**
 * Derives the default memory limits from the heap. They sum to about 70% of it at most, because a concurrent collector
 * stalls allocation unless it has room to work in.
 */
public record HeapDivision(long heapBytes, int shardCount) {
    private static final double STORAGE_SHARE = 0.4;
    private static final double HINT_SHARE = 0.04;
    private static final double STATEMENT_CACHE_SHARE = 0.02;

    /** For writes that wait for replicas, most of which the budget counts too. */
    private static final double IN_FLIGHT_SHARE = 0.06;

    private static final double BUDGET_SHARE = 0.25;

    /** Values of the largest size exceed the pools of a smaller budget, so storage then yields up to half of its share. */
    private static final long MIN_WORKING_BYTES = 256L << 20;

    /** A shard's memtables, log frames and loop buffers do not shrink below what the largest request needs. */
    private static final long MIN_HEAP_BYTES_PER_SHARD = 512L << 20;

    public static HeapDivision ofThisProcess(int shardCount) {
        return new HeapDivision(Runtime.getRuntime().maxMemory(), shardCount);
    }

    /** Returns three shards per four processors, as far as the heap suffices. */
    static int computeDefaultShardCount(int processorCount, long heapBytes, int maxShardCount) {
        return Math.clamp(Math.min(processorCount * 3L / 4, heapBytes / MIN_HEAP_BYTES_PER_SHARD), 1, maxShardCount);
    }

    public MemoryBudget createMemoryBudget() {
        return new MemoryBudget(computeBudgetBytes(), shardCount);
    }

    long computeBudgetBytes() {
        return (long) (heapBytes * BUDGET_SHARE);
    }

    StorageSettings createStorageSettings(int rangeCount) {
        return StorageSettings.createDefault(
                rangeCount,
                computeShardBytes(Math.clamp(
                        STORAGE_SHARE + BUDGET_SHARE - (double) MIN_WORKING_BYTES / heapBytes,
                        STORAGE_SHARE / 2,
                        STORAGE_SHARE)));
    }

    long computeHintBytes() {
        return Math.min(RequestSettings.DEFAULT.maxHintBytes(), computeShardBytes(HINT_SHARE));
    }

    RequestSettings createRequestSettings(long maxHintBytes) {
        RequestSettings base = RequestSettings.DEFAULT;
        return new RequestSettings(
                base.timeout(),
                base.minHedgeDelay(),
                base.maxInFlightCount(),
                limitInFlightBytes(base.maxInFlightBytes()),
                maxHintBytes);
    }

    /** The limits on timestamps grow with maxClockOffset, since a trusted node's own clock may be that wrong. */
    CqlSettings createCqlSettings(Duration maxClockOffset) {
        CqlSettings base = CqlSettings.DEFAULTS;
        Duration excessOffset = maxClockOffset.minus(ClusterSettings.DEFAULT.maxClockOffset());
        Duration allowance = excessOffset.isPositive() ? excessOffset : Duration.ZERO;
        return new CqlSettings(
                base.clientPort(),
                base.maxRequestBytes(),
                base.maxUnauthenticatedBytes(),
                base.maxInFlightRequestsPerShard(),
                base.maxPageBytes(),
                Math.min(base.statementCacheBytes(), (long) (heapBytes * STATEMENT_CACHE_SHARE)),
                base.maxTimestampLead().plus(allowance),
                base.maxTimestampLag().plus(allowance),
                base.statementOrderTolerance(),
                base.allowChangesWithSilentNodes(),
                base.allowPartialWritesInLargeResults());
    }

    /** The result always admits one request of the largest size. */
    private long limitInFlightBytes(long maxBytes) {
        return Math.clamp(
                computeShardBytes(IN_FLIGHT_SHARE), CqlSettings.DEFAULTS.maxRequestBytes() * 5L / 4, maxBytes);
    }

    private long computeShardBytes(double heapShare) {
        return (long) (heapBytes * heapShare / shardCount);
    }
}
