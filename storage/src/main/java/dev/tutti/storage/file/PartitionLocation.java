package dev.tutti.storage.file;

import org.jspecify.annotations.Nullable;

/**
 * What one read has learned from the indexes of one file about its partition, so that a later attempt of that read does
 * not search them again. It refers to no index, since a waiting read must not retain what the {@link IndexCache} has
 * evicted. {@link FilePartition} fills it. Not thread-safe.
 */
public final class PartitionLocation {
    static final int UNKNOWN = SegmentTable.UNKNOWN;

    final LiveFile source;

    /** The segment in which the partition would start, or {@link #UNKNOWN}. */
    int segment;

    /** Whether the partition continues in the next segment. Valid once segment is known. */
    boolean spansSegments;

    /** Whether the filter has been searched, which sets the next two fields. */
    boolean isFiltered;

    boolean mightHavePartition;
    boolean mightHaveHeader;

    /** The last row key for which the filter was searched, compared by identity, and the result. */
    byte @Nullable [] filteredRowKey;

    boolean mightHaveRow;

    /** The entry of the only block that can hold the partition; {@link #UNKNOWN} before a seek, or if there are several. */
    int onlyEntry = UNKNOWN;

    long onlyBlockOffset;
    int onlyBlockLength;

    /** @param segment the only one that can hold the partition, or {@link #UNKNOWN} */
    PartitionLocation(LiveFile source, int segment) {
        this.source = source;
        this.segment = segment;
    }

    public LiveFile getSource() {
        return source;
    }
}
