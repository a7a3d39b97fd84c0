package dev.tutti.storage.file;

import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of loaded segment indexes, evicting the oldest. A hit is one read of the file's {@link SegmentTable} and does
 * not come here. The roots of the open files cannot be evicted, and take their memory from the same capacity. Thread-safe.
 * {@link #add} takes no lock, because a loop would wait for as long as a background thread that held it had no processor.
 */
final class IndexCache {
    private record Slot(SegmentTable segments, int segment) {}

    /** A root keeps its keys on the heap only while all roots fit in this part of the capacity. */
    private static final int ROOT_SHARE_DIVISOR = 4;

    private final long capacityBytes;
    private final Map<SegmentTable, Integer> rootBytesByFile = new ConcurrentHashMap<>();
    private final AtomicLong rootBytes = new AtomicLong();
    private final Queue<Slot> slots = new ConcurrentLinkedQueue<>();

    private final AtomicLong sizeBytes = new AtomicLong();

    IndexCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    void add(SegmentTable segments, int segment, BlockIndex index) {
        if (segments.tryAddIndex(segment, index)) {
            sizeBytes.addAndGet(index.getSizeBytes());
            slots.add(new Slot(segments, segment));
        }
        evictExcess();
    }

    /** Returns whether a further root of storedBytes may keep its keys on the heap. */
    boolean admitsRootKeys(int storedBytes) {
        return rootBytes.get() + storedBytes <= capacityBytes / ROOT_SHARE_DIVISOR;
    }

    /** Counts the root of the file that has those segments, until {@link #removeAll}. */
    void addRoot(SegmentTable segments, int heapBytes) {
        rootBytesByFile.put(segments, heapBytes);
        rootBytes.addAndGet(heapBytes);
        evictExcess();
    }

    private void evictExcess() {
        for (Slot slot; sizeBytes.get() > getSegmentCapacityBytes() && (slot = slots.poll()) != null; ) {
            evict(slot);
        }
    }

    /** Segments keep at least half of the capacity, since every read needs one. */
    private long getSegmentCapacityBytes() {
        return Math.max(capacityBytes / 2, capacityBytes - rootBytes.get());
    }

    /** Releases the indexes of a closed file. */
    void removeAll(SegmentTable segments) {
        for (int segment = 0; segment < segments.getSegmentCount(); segment++) {
            evict(new Slot(segments, segment));
        }
        slots.removeIf(slot -> slot.segments().equals(segments));
        rootBytes.addAndGet(-Objects.requireNonNullElse(rootBytesByFile.remove(segments), 0));
    }

    private void evict(Slot slot) {
        BlockIndex index = slot.segments().removeIndex(slot.segment());
        if (index != null) {
            sizeBytes.addAndGet(-index.getSizeBytes());
        }
    }

    boolean isHalfFull() {
        return sizeBytes.get() >= getSegmentCapacityBytes() / 2;
    }

    /** Includes the roots. */
    long getSizeBytes() {
        return sizeBytes.get() + rootBytes.get();
    }
}
