package dev.tutti.cluster.paxos;

import java.util.Comparator;

/** @param nonce random per attempt, so that not even a proposer with a rolled-back disk uses a ballot twice */
record Ballot(long round, long nonce) implements Comparable<Ballot> {
    static final Ballot NONE = new Ballot(0, 0);

    private static final Comparator<Ballot> ORDER =
            Comparator.comparingLong(Ballot::round).thenComparingLong(Ballot::nonce);

    @Override
    public int compareTo(Ballot other) {
        return ORDER.compare(this, other);
    }

    boolean isAbove(Ballot other) {
        return compareTo(other) > 0;
    }
}
