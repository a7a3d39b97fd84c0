package dev.tutti.storage.file;

import java.util.BitSet;
import java.util.List;

/** A block of a sorted file is corrupt or cannot be read. */
public final class DamagedBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long fileId;
    private final transient DamagedBlock block;
    private final BitSet ranges;
    private final transient List<Integer> tableIds;

    DamagedBlockException(
            String message, long fileId, DamagedBlock block, BitSet ranges, List<Integer> tableIds, Exception cause) {
        super(message, cause);
        this.fileId = fileId;
        this.block = block;
        this.ranges = ranges;
        this.tableIds = tableIds;
    }

    public long getFileId() {
        return fileId;
    }

    public DamagedBlock getBlock() {
        return block;
    }

    /** Returns the tables of which the block may have held rows. */
    public List<Integer> getTableIds() {
        return tableIds;
    }

    /** Returns the ranges of which the block may have held rows. */
    public BitSet getRanges() {
        return ranges;
    }
}
