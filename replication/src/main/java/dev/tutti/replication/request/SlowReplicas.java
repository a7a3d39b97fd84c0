package dev.tutti.replication.request;

import dev.tutti.core.data.PartitionKey;

/** Tells which requests have to wait for a replica that has recently been late or overloaded. Confined to one loop. */
public interface SlowReplicas {
    long NONE = 0;

    SlowReplicas EMPTY = new SlowReplicas() {
        @Override
        public boolean isEmpty() {
            return true;
        }

        @Override
        public long findRequiredSet(PartitionKey key, ConsistencyLevel consistency) {
            return NONE;
        }
    };

    /** Returns true if no replica is slow. */
    boolean isEmpty();

    /**
     * Returns {@link #NONE} if the other live replicas of key suffice for consistency, or else an id of the set of its
     * slow replicas, which is the same for all keys that have that set.
     */
    long findRequiredSet(PartitionKey key, ConsistencyLevel consistency);
}
