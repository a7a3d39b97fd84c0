package dev.tutti.replication.convergence.pull;

import dev.tutti.core.runtime.Endpoint;

/**
 * The part of a pull that covers one range.
 *
 * @param replicaId see {@link dev.tutti.replication.convergence.state.RangeReplica#getId}
 * @param version that of the replica set at which the range was requested
 * @param startNanos by the receiver's monotonic clock
 * @param sourceRowCount the rows in the source's pages so far, in all ranges of the pull
 */
public record RangePull(long replicaId, long version, Endpoint source, long startNanos, long sourceRowCount) {}
