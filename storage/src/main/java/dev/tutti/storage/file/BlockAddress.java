package dev.tutti.storage.file;

/** Where a block is stored. */
public record BlockAddress(SortedFile file, long offset, int length) {
    boolean isAt(SortedFile otherFile, long otherOffset, int otherLength) {
        return offset == otherOffset && file.equals(otherFile) && length == otherLength;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof BlockAddress block && isAt(block.file, block.offset, block.length);
    }

    /** The generated method would load the file's identity hash, through method handles. */
    @Override
    public int hashCode() {
        return Long.hashCode(offset) + length;
    }
}
