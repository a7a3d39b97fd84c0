package dev.tutti.replication.convergence.state;

/** The bits by which a replica tells its peers what its data is good for. Without PULLABLE, it may not be read at all. The values are sent. */
public final class SourceFlags {
    /** It sends no obsolete atom, so its rows may be pulled. */
    public static final int PULLABLE = 1;

    /** It has lost nothing that it admitted, as far as every peer's observed log position shows. */
    public static final int INTACT = 1 << 1;

    /** It is neither bootstrapping nor rebuilding, so it can supply a snapshot. */
    public static final int WHOLE = 1 << 2;

    /** It is whole and answers reads, at least when a quorum needs it. */
    public static final int READABLE = 1 << 3;

    /** It is whole and has been confirmed by every peer since it started. */
    public static final int CONFIRMED = 1 << 4;

    /**
     * It is bootstrapping, or waits for the snapshot of a rebuild. The absence of {@link #WHOLE} does not show that: a
     * whole replica may report no bit for a while, and a link has none before its first round.
     */
    public static final int NO_SOURCE = 1 << 5;

    /** It is rebuilding, and has yet to discard the rows from before the rebuild. */
    public static final int HAS_OLD_ROWS = 1 << 6;

    /** See {@link RangeReplica#isCovered}. */
    public static final int COVERED = 1 << 7;

    /** See {@link RebuildMark#UNMERGED}. No peer may discard its old rows for this replica's. */
    public static final int UNMERGED = 1 << 8;

    /** It is rebuilding, but has every write that a quorum acknowledged, so it can supply another rebuild's snapshot. */
    public static final int HAS_QUORUM_WRITES = 1 << 9;

    /** It is rebuilding and provisional since its start, so its closed timestamp is safe, and it can supply a bootstrap too. */
    public static final int PROVEN_REBUILD = 1 << 10;

    private SourceFlags() {}

    /** Returns whether a peer with flags can supply the discard bound and the snapshot of receiver. */
    public static boolean canSupplySnapshot(int flags, RangeReplica receiver) {
        return has(flags, WHOLE)
                || has(flags, PROVEN_REBUILD)
                || (has(flags, HAS_QUORUM_WRITES) && receiver.getPhase() == ReplicaState.Phase.REBUILDING);
    }

    /** Returns whether flags has every bit of flag. */
    public static boolean has(int flags, int flag) {
        return (flags & flag) == flag;
    }
}
