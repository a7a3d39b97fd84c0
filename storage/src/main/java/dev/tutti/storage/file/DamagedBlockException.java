package dev.tutti.storage.file;

import java.util.BitSet;

/** A block of a sorted file is corrupt or cannot be read. */
public final class DamagedBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long fileId;
    private final long blockOffset;
    private final BitSet ranges;

    DamagedBlockException(String message, long fileId, long blockOffset, BitSet ranges, Exception cause) {
        super(message, cause);
        this.fileId = fileId;
        this.blockOffset = blockOffset;
        this.ranges = ranges;
    }

    public long getFileId() {
        return fileId;
    }

    public long getBlockOffset() {
        return blockOffset;
    }

    /** Returns the ranges of which the block may have held rows. */
    public BitSet getRanges() {
        return ranges;
    }
}
