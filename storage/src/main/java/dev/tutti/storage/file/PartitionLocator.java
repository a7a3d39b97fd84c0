package dev.tutti.storage.file;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.rows.KeyHash;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files that may hold a partition, with the indexes that are in memory and without I/O. The search of a layer
 * is a chain of misses in the processor's cache. Each step is therefore one short loop over all layers, in which those
 * misses overlap. Reusable; not thread-safe.
 */
public final class PartitionLocator {
    public static final PartitionLocation[] NO_LOCATIONS = {};

    // By layer.
    private @Nullable LiveFile[] sources = {};
    private int[] segments = {};
    private @Nullable BlockIndex[] indexes = {};
    private PartitionLocation[] locations = NO_LOCATIONS;

    /** Keeps the compiler from removing the loads that only fill the processor's cache. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Returns a location for each file that may hold the partition. */
    public PartitionLocation[] locatePartition(FileSet files, PartitionKey key) {
        int layerCount = files.getLayerCount();
        if (sources.length < layerCount) {
            sources = new LiveFile[layerCount];
            segments = new int[layerCount];
            indexes = new BlockIndex[layerCount];
            locations = new PartitionLocation[layerCount];
        }
        for (int layer = 0; layer < layerCount; layer++) {
            sources[layer] = files.findSource(layer, key);
        }
        for (int layer = 0; layer < layerCount; layer++) {
            LiveFile source = sources[layer];
            segments[layer] = source == null ? PartitionLocation.UNKNOWN : findSegment(source.file(), key);
        }
        for (int layer = 0; layer < layerCount; layer++) {
            LiveFile source = sources[layer];
            indexes[layer] = source == null || segments[layer] == PartitionLocation.UNKNOWN
                    ? null
                    : source.file().getCachedSegment(segments[layer]);
        }
        long hash = KeyHash.compute(key);
        int sum = 0;
        for (int layer = 0; layer < layerCount; layer++) {
            BlockIndex index = indexes[layer];
            sum += index == null ? 0 : index.prefetchFilter(hash);
        }
        prefetchSum = sum;
        return collectLocations(layerCount, hash);
    }

    private static int findSegment(SortedFile file, PartitionKey key) {
        FullKeyIndex root = file.getRoot();
        int segment = root.hasDetachedKeys() ? root.getEntryCount() : root.findCeiling(key, Bytes.EMPTY);
        return segment == root.getEntryCount() ? PartitionLocation.UNKNOWN : segment;
    }

    /** Clears the arrays, since an idle locator must not retain closed files or evicted indexes. */
    @SuppressWarnings("NullAway")
    private PartitionLocation[] collectLocations(int layerCount, long hash) {
        int locationCount = 0;
        for (int layer = 0; layer < layerCount; layer++) {
            LiveFile source = sources[layer];
            BlockIndex index = indexes[layer];
            sources[layer] = null;
            indexes[layer] = null;
            if (source != null && (index == null || index.mightHavePartition(hash))) {
                locations[locationCount++] = new PartitionLocation(source, segments[layer]);
            }
        }
        if (locationCount == 0) {
            return NO_LOCATIONS;
        }
        var found = new PartitionLocation[locationCount];
        for (int index = 0; index < locationCount; index++) {
            found[index] = locations[index];
            locations[index] = null;
        }
        return found;
    }
}
