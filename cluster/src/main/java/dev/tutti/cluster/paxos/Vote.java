package dev.tutti.cluster.paxos;

import dev.tutti.cluster.change.LogEntry;
import org.jspecify.annotations.Nullable;

/** An acceptor's state in the Paxos instance that decides epoch. */
record Vote(
        long epoch,
        Ballot promised,
        Ballot accepted,
        @Nullable LogEntry entry) {
    static Vote createEmpty(long epoch) {
        return new Vote(epoch, Ballot.NONE, Ballot.NONE, null);
    }

    /** Returns the higher promise and the higher acceptance of two votes in one instance. */
    Vote merge(Vote other) {
        Vote latest = other.accepted.isAbove(accepted) ? other : this;
        return new Vote(
                epoch, other.promised.isAbove(promised) ? other.promised : promised, latest.accepted, latest.entry);
    }
}
