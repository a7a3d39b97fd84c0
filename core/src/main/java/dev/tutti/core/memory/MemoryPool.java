package dev.tutti.core.memory;

/**
 * The parts of a node's {@link MemoryBudget}. Work that holds memory waits only for a later pool, on its own node or
 * another, so no cycle of waits can form. A read repair, which holds SCRATCH on two nodes, waits with a timeout.
 * So does work that holds RESULT, REPLICA or TRANSFER_SOURCE, since the {@link OverdraftLimiter} may make it wait for any pool.
 */
public enum MemoryPool {
    /** Incomplete frames of connections that have not logged in. It is never waited for. */
    LOGIN(1, Integer.MAX_VALUE),
    /** Large frames from other nodes, until their handlers return. No holder waits for anything but its peer. */
    PEER_INPUT(20, 0),
    /** Statements, from their first byte to their response, and the mutations made from them. */
    REQUEST(25, 8 << 10),
    /** The answers that a coordinator has asked for, and the responses made from them. */
    RESULT(28, 256 << 10),
    /** A replica's answers to other nodes, until their connections take them. */
    REPLICA(6, 128 << 10),
    /** Short tasks on worker threads: reads of large blocks or many tombstones, read repairs, and compilations of long statements. */
    SCRATCH(15, 0),
    /** The pages that a background transfer sends. */
    TRANSFER_SOURCE(8, 8 << 20),
    /** The pages that a background transfer or a restore receives. */
    TRANSFER_TARGET(7, 8 << 20),
    /** Compactions, and scans that wait for nothing but the disk. */
    BACKGROUND(10, 0),
    /** The statements that other nodes have forwarded, and the unfinished proposals that their rounds find. It is never waited for. */
    FORWARDED(15, 8 << 10),
    /** The Paxos votes in progress, with the proposals that they hold. It is never waited for. */
    VOTE(8, 8 << 10),
    /** The reads and writes that wait at a replica for an epoch, a sync or a bootstrap. It is never waited for. */
    DEFERRED(8, 0);

    final int budgetPercent;

    /** Reservations up to this size come from a part of the pool that their loop owns, and take no lock. */
    final int maxLocalBytes;

    MemoryPool(int budgetPercent, int maxLocalBytes) {
        this.budgetPercent = budgetPercent;
        this.maxLocalBytes = maxLocalBytes;
    }

    /** Returns whether an oversize reservation is about one message, and so needs no {@link OverdraftLimiter}. */
    boolean holdsOnlyMessages() {
        return this == LOGIN || this == PEER_INPUT || this == REQUEST || this == REPLICA;
    }

    /** Returns whether a client waits for each reservation. */
    boolean holdsAnswers() {
        return this == RESULT || this == REPLICA;
    }

    /** Returns the size up to which a reservation never waits behind a larger one. */
    public int getMaxLocalBytes() {
        return maxLocalBytes;
    }
}
