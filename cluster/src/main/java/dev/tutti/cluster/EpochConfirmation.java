package dev.tutti.cluster;

import java.util.function.IntPredicate;

/** The acceptors' responses to the question whether an epoch is the latest. Immutable. */
@FunctionalInterface
public interface EpochConfirmation {
    /**
     * Returns whether the responses confirm the epoch. A fenced acceptor may have an old disk that lacks a vote, so its
     * response counts only if hasIntactDisk accepts its node id, or if all acceptors have responded.
     */
    boolean isConfirmed(IntPredicate hasIntactDisk);
}
