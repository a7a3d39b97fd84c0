package dev.tutti.core.bytes;

/** The stored formats, each with the oldest version that is read and the one that is written. See docs/internals/formats.md. */
public enum FormatVersion {
    DATA_DIRECTORY(1, 2),
    /** The files in {@code cluster/}. */
    CLUSTER_FILE(1, 1),
    /** A shard's manifest, and the log that it describes. */
    SHARD_MANIFEST(1, 2),
    SORTED_FILE(1, 3),
    SNAPSHOT(1, 2),
    SNAPSHOT_PART(1, 1),
    /** The index of a bucket's snapshots, and their inventories. */
    BUCKET_INDEX(1, 1),
    DISK_MARKER(1, 1);

    private final int oldest;
    private final int current;

    FormatVersion(int oldest, int current) {
        this.oldest = oldest;
        this.current = current;
    }

    public int getOldest() {
        return oldest;
    }

    public int getCurrent() {
        return current;
    }

    public boolean isReadable(int version) {
        return version >= oldest && version <= current;
    }
}
