package dev.tutti.replication.request.attempt;

import dev.tutti.cluster.metadata.QuorumPolicy;

/**
 * Counts the responses of a range's replicas toward a {@link QuorumPolicy}. It does no I/O: the caller sends what
 * {@link #getStatus} asks for. A response from a replica that is not awaited, such as a duplicate, changes nothing.
 * {@link Attempt} extends this class, which saves an allocation per request.
 *
 * <pre>
 * idle ── recordRequest ──► awaited ── recordSuccess ──► succeeded
 *  ▲                         │    └─── recordFailure ──► failed
 *  └──── recordRetryable ────┘
 * </pre>
 *
 * <p>After {@link #recordConditional}, a replica is no longer awaited, but keeps those three transitions.
 */
public class QuorumTracker {
    protected enum Status {
        /** The replicas that have succeeded are a quorum. No later response changes this status. */
        SUCCEEDED,
        /** A replica of {@link #getCandidateMask} should be asked. */
        NEEDS_REQUEST,
        /** The awaited replicas can complete a quorum. */
        WAITING,
        /** No quorum can succeed any more. */
        FAILED
    }

    protected final QuorumPolicy policy;

    private int awaitedMask;
    private int succeededMask;
    private int failedMask;
    private int conditionalMask;

    /** The awaited replicas for which others are asked too. */
    private int slowMask;

    /** @param succeededMask the replicas that count without a request */
    QuorumTracker(QuorumPolicy policy, int succeededMask) {
        this.policy = policy;
        this.succeededMask = succeededMask;
    }

    protected final Status getStatus() {
        if (policy.isQuorum(succeededMask)) {
            return Status.SUCCEEDED;
        }
        if (getCandidateMask() != 0) {
            return Status.NEEDS_REQUEST;
        }
        return policy.isQuorum(succeededMask | conditionalMask | awaitedMask) ? Status.WAITING : Status.FAILED;
    }

    /** Returns the idle replicas that would help to complete a quorum without the slow ones. */
    protected final int getCandidateMask() {
        return policy.getUsefulMask(getExpectedMask()) & getIdleMask();
    }

    /** Returns the replicas that have succeeded, or that are relied on to succeed. */
    protected final int getExpectedMask() {
        return succeededMask | conditionalMask | (awaitedMask & ~slowMask);
    }

    /** Awaits the idle replicas in mask. */
    protected final void recordRequest(int mask) {
        awaitedMask |= mask & getIdleMask();
    }

    /** Stops relying on the replicas that are awaited now. Their responses still count. */
    protected final void markAwaitedSlow() {
        slowMask = awaitedMask;
    }

    protected final Status recordSuccess(int slot) {
        succeededMask |= stopAwaiting(slot);
        return getStatus();
    }

    final Status recordFailure(int slot) {
        failedMask |= stopAwaiting(slot);
        return getStatus();
    }

    /** Records a response that does not count, after which the replica may be asked again. */
    protected final void recordRetryable(int slot) {
        stopAwaiting(slot);
    }

    /** Records a response that can count only together with that of another replica. */
    protected final void recordConditional(int slot) {
        int slotBit = stopAwaiting(slot);
        conditionalMask |= slotBit;
    }

    /** Returns the bit of slot if it was awaited or conditional, or else 0. */
    private int stopAwaiting(int slot) {
        int slotBit = (awaitedMask | conditionalMask) & (1 << slot);
        conditionalMask &= ~slotBit;
        awaitedMask &= ~slotBit;
        slowMask &= ~slotBit;
        return slotBit;
    }

    /** The result also has the bits above the last slot. */
    protected final int getIdleMask() {
        return ~(awaitedMask | conditionalMask | succeededMask | failedMask);
    }

    protected final int getAwaitedMask() {
        return awaitedMask;
    }

    protected final int getConditionalMask() {
        return conditionalMask;
    }

    public final int getSucceededMask() {
        return succeededMask;
    }

    protected final int getFailedMask() {
        return failedMask;
    }
}
