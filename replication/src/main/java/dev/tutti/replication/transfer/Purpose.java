package dev.tutti.replication.transfer;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why rows are transferred, which decides their priority and how finely they are compared. */
public enum Purpose {
    READ_REPAIR(8),
    REPAIR(8),
    /** A repair of a replica that was away. */
    CATCH_UP(8),
    /** A repair or a snapshot without which a range has no read quorum. */
    RECOVERY(8),
    @JsonProperty("FILL")
    BOOTSTRAP(64),
    AUDIT(256);

    private final int rowsPerLeaf;

    Purpose(int rowsPerLeaf) {
        this.rowsPerLeaf = rowsPerLeaf;
    }

    /** Returns whether clients wait for the transfer, so that it bypasses the background scheduler. */
    boolean isUrgent() {
        return this == READ_REPAIR || this == RECOVERY;
    }

    /**
     * Returns whether the receiver is unlikely to be serving reads of the ranges, whose cached partitions a file
     * evicts.
     */
    boolean prefersFiles() {
        return this == CATCH_UP || this == RECOVERY || this == BOOTSTRAP;
    }

    /** A leaf costs 8 bytes, and one that differs costs 8 more for each of its rows. */
    int getRowsPerLeaf() {
        return rowsPerLeaf;
    }
}
