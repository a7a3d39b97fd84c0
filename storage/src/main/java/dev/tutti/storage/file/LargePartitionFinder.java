package dev.tutti.storage.file;

import dev.tutti.storage.PartitionSize;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds a file's largest partitions in the indexes that are in memory anyway. The root shows the segments that hold only one
 * partition, and a segment's index shows such blocks. See journal/design/top-usage.md. Thread-safe.
 */
final class LargePartitionFinder {
    /** A smaller part of a partition within one segment is ignored. */
    private static final int MIN_PART_BYTES = 64 << 10;

    private final BitSet countedSegments = new BitSet();
    private volatile List<PartitionSize> largest;

    LargePartitionFinder(BlockIndex root) {
        findContinuations(root).forEach(countedSegments::set);
        largest = PartitionSize.findLargest(countedSegments.stream().mapToObj(segment -> measureEntry(root, segment)));
    }

    synchronized void addSegment(int segment, BlockIndex index) {
        if (!countedSegments.get(segment)) {
            countedSegments.set(segment);
            Stream<PartitionSize> parts =
                    PartitionSize.findLargest(findContinuations(index).mapToObj(entry -> measureEntry(index, entry)))
                            .stream()
                            .filter(part -> part.storedBytes() >= MIN_PART_BYTES);
            largest = PartitionSize.findLargest(Stream.concat(largest.stream(), parts));
        }
    }

    /** Returns the entries that end within the same partition as the previous one, and so hold no other. */
    private static IntStream findContinuations(BlockIndex index) {
        return IntStream.range(1, index.getEntryCount())
                .filter(entry -> index.getToken(entry) == index.getToken(entry - 1)
                        && index.getTableId(entry) == index.getTableId(entry - 1));
    }

    /** A segment's data blocks lie between its index and the previous one. */
    private static PartitionSize measureEntry(BlockIndex index, int entry) {
        long previousEnd = index.getBlockOffset(entry - 1) + index.getBlockLength(entry - 1);
        return new PartitionSize(
                index.getTableId(entry),
                index.getToken(entry),
                index.getBlockOffset(entry) + index.getBlockLength(entry) - previousEnd);
    }

    List<PartitionSize> getLargest() {
        return largest;
    }
}
