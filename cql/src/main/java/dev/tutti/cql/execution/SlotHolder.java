package dev.tutti.cql.execution;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import org.jspecify.annotations.Nullable;

/**
 * What admission knows of one statement. {@link StatementContext} extends this class, which saves an allocation per
 * request. Confined to the shard's loop.
 */
abstract class SlotHolder {
    /** The most slots of one statement, and so the most requests that it has in flight. */
    static final int MAX_SLOT_COUNT = 256;

    /** Null unless the statement holds slots. */
    SlotPool.@Nullable Account account;

    /** See {@link RequestShape}. */
    int shape;

    int slotCount;
    int classIndex;

    /** When the statement got its slots. */
    long grantNanos;

    /** How many times over the statement's requests fill its slots. Its latency is judged per round. */
    int roundCount = 1;

    /** The partition that the statement has accessed last, by which it can move to the pool of a slow replica. */
    @Nullable
    PartitionKey lastKey;

    ConsistencyLevel lastConsistency = ConsistencyLevel.ONE;

    // The links of the pool's list of running statements.
    @Nullable
    SlotHolder previous;

    @Nullable
    SlotHolder next;

    /** Returns the size of a request that {@link RequestShape#isLarge} once it is reserved, or else 0. */
    abstract int getLargeBodyBytes();
}
