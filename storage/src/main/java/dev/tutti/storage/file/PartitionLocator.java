package dev.tutti.storage.file;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that may hold a partition, with the filters that are in memory and without I/O. The search of one layer
 * for one key, a <i>probe</i>, is a chain of misses in the processor's cache, and 16 concurrent misses take little longer than
 * one. Each step is therefore one short loop over all probes of a batch of keys. Reusable; not thread-safe.
 */
public final class PartitionLocator {
    public static final PartitionLocation[] NO_LOCATIONS = {};

    /** The keys of the last batch, and the locations of each until they are taken. */
    private final List<PartitionKey> keys = new ArrayList<>();

    private final List<PartitionLocation @Nullable []> results = new ArrayList<>();
    private long viewSequence;

    // By probe, in the order of the keys. They hold no references, which would retain closed files.
    private int[] keyIndexes = {};
    private int[] pieces = {};
    private long[] hashes = {};

    /** First a position in the file, and then its segment. */
    private int[] segments = {};

    private int probeCount;

    /** Keeps the compiler from removing the loads that only fill the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /**
     * Returns a new location for each file that may hold the partition.
     *
     * @param newViewSequence differs whenever files does
     */
    @SuppressWarnings("ReferenceEquality")
    public PartitionLocation[] locatePartition(FileSet files, long newViewSequence, PartitionKey key) {
        for (int index = 0; index < keys.size() && newViewSequence == viewSequence; index++) {
            PartitionLocation[] locations = keys.get(index) == key ? results.set(index, null) : null;
            if (locations != null) {
                return locations;
            }
        }
        keys.clear();
        keys.add(key);
        locateKeys(files, newViewSequence);
        return requireNonNull(results.set(0, null));
    }

    /** Searches ahead for the next calls of {@link #locatePartition} with these key objects. */
    public void locateBatch(FileSet files, long newViewSequence, List<PartitionKey> newKeys) {
        keys.clear();
        for (int index = 0; index < newKeys.size(); index++) {
            keys.add(newKeys.get(index));
        }
        locateKeys(files, newViewSequence);
    }

    private void locateKeys(FileSet files, long newViewSequence) {
        viewSequence = newViewSequence;
        findPieces(files);
        findSegments(files);
        removeExcludedProbes(files);
        checkRangesAndPrefetchIndexes(files);
        results.clear();
        for (int keyIndex = 0, start = 0; keyIndex < keys.size(); keyIndex++) {
            int end = start;
            while (end < probeCount && keyIndexes[end] == keyIndex) {
                end++;
            }
            PartitionLocation[] locations = end == start ? NO_LOCATIONS : new PartitionLocation[end - start];
            for (int probe = start; probe < end; probe++) {
                locations[probe - start] = new PartitionLocation(files.getSource(pieces[probe]), segments[probe]);
            }
            results.add(locations);
            start = end;
        }
    }

    private void findPieces(FileSet files) {
        int maxProbeCount = files.getLayerCount() * keys.size();
        if (pieces.length < maxProbeCount) {
            keyIndexes = new int[maxProbeCount];
            pieces = new int[maxProbeCount];
            hashes = new long[maxProbeCount];
            segments = new int[maxProbeCount];
        }
        probeCount = 0;
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            PartitionKey key = keys.get(keyIndex);
            long hash = KeyHash.compute(key);
            for (int layer = 0; layer < files.getLayerCount(); layer++) {
                int piece = files.findPiece(layer, key);
                if (piece != FileSet.NO_PIECE) {
                    keyIndexes[probeCount] = keyIndex;
                    hashes[probeCount] = hash;
                    pieces[probeCount++] = piece;
                }
            }
        }
    }

    private void findSegments(FileSet files) {
        int sum = 0;
        for (int probe = 0; probe < probeCount; probe++) {
            sum += files.getSegments(pieces[probe]).getSegmentCount();
        }
        for (int probe = 0; probe < probeCount; probe++) {
            SegmentTable table = files.getSegments(pieces[probe]);
            segments[probe] = table.computePosition(keys.get(keyIndexes[probe]));
            sum += table.prefetchSegment(segments[probe]);
        }
        for (int probe = 0; probe < probeCount; probe++) {
            segments[probe] = files.getSegments(pieces[probe]).findSegment(segments[probe]);
        }
        for (int probe = 0; probe < probeCount; probe++) {
            SegmentTable table = files.getSegments(pieces[probe]);
            byte[] content = getFilterContent(table, segments[probe]);
            sum += content == null
                    ? 0
                    : RibbonFilter.prefetchWords(table.getPackedFilter(segments[probe]), content, hashes[probe]);
        }
        prefetchSum = sum;
    }

    private static byte @Nullable [] getFilterContent(SegmentTable table, int segment) {
        return segment == SegmentTable.UNKNOWN ? null : table.getFilterContent(segment);
    }

    private void removeExcludedProbes(FileSet files) {
        int keptCount = 0;
        for (int probe = 0; probe < probeCount; probe++) {
            SegmentTable table = files.getSegments(pieces[probe]);
            byte[] content = getFilterContent(table, segments[probe]);
            if (content == null
                    || RibbonFilter.mightContain(table.getPackedFilter(segments[probe]), content, hashes[probe])) {
                moveProbe(probe, keptCount++);
            }
        }
        probeCount = keptCount;
    }

    private void moveProbe(int sourceIndex, int targetIndex) {
        keyIndexes[targetIndex] = keyIndexes[sourceIndex];
        pieces[targetIndex] = pieces[sourceIndex];
        hashes[targetIndex] = hashes[sourceIndex];
        segments[targetIndex] = segments[sourceIndex];
    }

    /**
     * Removes the probes of files that lack the key's range. Only the base run's entries are loaded, since the filter of rows
     * spares most searches of the other runs.
     */
    private void checkRangesAndPrefetchIndexes(FileSet files) {
        int sum = 0;
        for (int probe = 0; probe < probeCount; probe++) {
            BlockIndex index = getIndex(files, probe);
            LiveFile source = files.getSource(pieces[probe]);
            sum += (index == null ? 0 : index.prefetchFields())
                    + source.prefetchFile()
                    + source.getRanges().size();
        }
        int keptCount = 0;
        for (int probe = 0; probe < probeCount; probe++) {
            BlockIndex index = getBaseIndex(files, probe);
            sum += index == null ? 0 : index.prefetchPivots();
            if (files.getSource(pieces[probe]).hasRangeOf(keys.get(keyIndexes[probe]))) {
                moveProbe(probe, keptCount++);
            }
        }
        probeCount = keptCount;
        for (int probe = 0; probe < probeCount; probe++) {
            BlockIndex index = getBaseIndex(files, probe);
            sum += index == null ? 0 : index.prefetchEntries(keys.get(keyIndexes[probe]));
        }
        prefetchSum += sum;
    }

    private @Nullable BlockIndex getIndex(FileSet files, int probe) {
        return segments[probe] == SegmentTable.UNKNOWN
                ? null
                : files.getSegments(pieces[probe]).getIndex(segments[probe]);
    }

    private @Nullable BlockIndex getBaseIndex(FileSet files, int probe) {
        return files.getSource(pieces[probe]).getRunId() == LiveFile.BASE_RUN ? getIndex(files, probe) : null;
    }
}
