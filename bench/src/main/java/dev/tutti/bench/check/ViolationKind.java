package dev.tutti.bench.check;

/** The ways in which an answer can break a promise. */
public enum ViolationKind {
    /** An acknowledged write is absent, or is still superseded by an older one in the final read-back. */
    LOST_WRITE,
    /** A read returned an older value than a write acknowledged before it began. */
    STALE_READ,
    /** A read returned a value that an acknowledged delete supersedes. */
    UNDONE_DELETE,
    /** A read returned an older state than a read that completed before it began. */
    NON_MONOTONIC_READ,
    /** A read returned a write that was refused. */
    REFUSED_WRITE_VISIBLE,
    /** A write was acknowledged while the required replicas were unreachable. */
    FALSE_ACKNOWLEDGEMENT,
    /** A read returned only some cells of one write. */
    PARTIAL_WRITE,
    /** Replicas returned different states after the cluster was declared converged. */
    DIVERGENT_REPLICAS,
    /** A read returned content that was never written, or rows that are out of order or out of range. */
    INVALID_RESULT
}
