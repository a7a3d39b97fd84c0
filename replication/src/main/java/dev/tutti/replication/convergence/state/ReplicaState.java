package dev.tutti.replication.convergence.state;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.replication.convergence.ReadReadiness;
import java.util.List;

/**
 * What a copy of a range may be used for, and what it waits for. {@link RangeReplica} checks every transition.
 *
 * <pre>
 * Kept its data:    UNCONFIRMED ──► PROVISIONAL ──────────────────────────────────► READY
 *                        └────────────────────────────────────────────────────► READY
 * New in a move:    BOOTSTRAP_DISCARDING ─────► BOOTSTRAP_SNAPSHOT ─────► BOOTSTRAP_ROUNDS ────► READY
 * Has lost data:    REBUILD_DISCARDING ──► REBUILD_SNAPSHOT ──► REBUILD_ROUNDS ─► READY
 *                                                                    └─► REBUILD_PROVISIONAL ─► READY
 * </pre>
 *
 * Damage or a rollback leads from any state to REBUILD_DISCARDING, and the operator's override from any step of a
 * rebuild to READY.
 */
public enum ReplicaState {
    /** Restarted, and its disk may be an old copy. It acknowledges writes once it has a safe closed timestamp. */
    UNCONFIRMED(Phase.WHOLE, Step.ROUNDS),
    /**
     * Restarted with a proof of its disk, which may be withdrawn for a while; see {@link ReadReadiness#PROVISIONAL}.
     */
    PROVISIONAL(Phase.WHOLE, Step.ROUNDS),
    READY(Phase.WHOLE, Step.ROUNDS),
    BOOTSTRAP_DISCARDING(Phase.BOOTSTRAPPING, Step.DISCARD),
    BOOTSTRAP_SNAPSHOT(Phase.BOOTSTRAPPING, Step.SNAPSHOT),
    BOOTSTRAP_ROUNDS(Phase.BOOTSTRAPPING, Step.ROUNDS),
    REBUILD_DISCARDING(Phase.REBUILDING, Step.DISCARD),
    REBUILD_SNAPSHOT(Phase.REBUILDING, Step.SNAPSHOT),
    REBUILD_ROUNDS(Phase.REBUILDING, Step.ROUNDS),

    /** Has every write that a majority acknowledged, and so votes, but has yet to pull an excluded peer. */
    REBUILD_PROVISIONAL(Phase.REBUILDING, Step.ROUNDS);

    /** The codes are stored. */
    public enum Phase {
        WHOLE(0),
        /** New in a move. It votes, because joint quorums do not rely on it. */
        BOOTSTRAPPING(1),
        /** Has lost data. It votes only as {@link #REBUILD_PROVISIONAL}. */
        REBUILDING(2);

        final int code;

        Phase(int code) {
            this.code = code;
        }
    }

    /** The codes are stored. */
    public enum Step {
        /** Waits to drop the atoms that could undo a purge. */
        DISCARD(0),
        /** Waits for everything that a whole replica has. */
        SNAPSHOT(1),
        /** Takes part in rounds. */
        ROUNDS(2);

        final int code;

        Step(int code) {
            this.code = code;
        }
    }

    public static final List<ReplicaState> ALL = List.of(values());

    private final Phase phase;
    private final Step step;

    ReplicaState(Phase phase, Step step) {
        this.phase = phase;
        this.step = step;
    }

    public boolean isProvisional() {
        return this == PROVISIONAL || this == REBUILD_PROVISIONAL;
    }

    public Phase getPhase() {
        return phase;
    }

    public Step getStep() {
        return step;
    }

    /**
     * Returns the state in which a copy with the stored codes restarts. No confirmation outlasts a start.
     *
     * @throws MalformedDataException if no state has these codes
     */
    static ReplicaState restore(long phaseCode, long stepCode) {
        ReplicaState state = phaseCode == Phase.WHOLE.code ? UNCONFIRMED : null;
        for (ReplicaState candidate : ALL) {
            if (candidate.phase != Phase.WHOLE
                    && !candidate.isProvisional()
                    && candidate.phase.code == phaseCode
                    && candidate.step.code == stepCode) {
                state = candidate;
            }
        }
        if (state == null) {
            throw new MalformedDataException("no replica state has phase=" + phaseCode + " and step=" + stepCode);
        }
        return state;
    }

    boolean canTransitionTo(ReplicaState next) {
        return next == REBUILD_DISCARDING
                || switch (this) {
                    case UNCONFIRMED -> next == PROVISIONAL || next == READY;
                    case PROVISIONAL, BOOTSTRAP_ROUNDS, REBUILD_PROVISIONAL -> next == READY;
                    case REBUILD_ROUNDS -> next == REBUILD_PROVISIONAL || next == READY;
                    case READY -> false;
                    case BOOTSTRAP_DISCARDING -> next == BOOTSTRAP_SNAPSHOT;
                    case BOOTSTRAP_SNAPSHOT -> next == BOOTSTRAP_ROUNDS;
                    case REBUILD_DISCARDING -> next == REBUILD_SNAPSHOT || next == READY;
                    case REBUILD_SNAPSHOT -> next == REBUILD_ROUNDS || next == READY;
                };
    }
}
