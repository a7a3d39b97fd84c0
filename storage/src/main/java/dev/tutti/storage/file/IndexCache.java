package dev.tutti.storage.file;

import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of loaded segment indexes, evicting the oldest. A hit is one read of the file's {@link SegmentTable} and does
 * not come here. The roots of the open files cannot be evicted, and take their memory from the same capacity. Thread-safe.
 */
final class IndexCache {
    private record Slot(SegmentTable segments, int segment) {}

    /** A root keeps its keys on the heap only while all roots fit in this part of the capacity. */
    private static final int ROOT_SHARE_DIVISOR = 4;

    private final long capacityBytes;
    private final IdentityHashMap<Object, Integer> rootBytesByFile = new IdentityHashMap<>();
    private final AtomicLong rootBytes = new AtomicLong();
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();

    private final AtomicLong sizeBytes = new AtomicLong();

    IndexCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized void add(SegmentTable segments, int segment, BlockIndex index) {
        if (segments.getIndex(segment) == null) {
            segments.setIndex(segment, index);
            slots.add(new Slot(segments, segment));
            sizeBytes.addAndGet(index.getSizeBytes());
        }
        evictExcess();
    }

    /** Returns whether a further root of storedBytes may keep its keys on the heap. */
    boolean admitsRootKeys(int storedBytes) {
        return rootBytes.get() + storedBytes <= capacityBytes / ROOT_SHARE_DIVISOR;
    }

    /** Counts the root of the file that has those segments, until {@link #removeAll}. */
    synchronized void addRoot(SegmentTable segments, int heapBytes) {
        rootBytesByFile.put(segments, heapBytes);
        rootBytes.addAndGet(heapBytes);
        evictExcess();
    }

    private void evictExcess() {
        while (sizeBytes.get() > getSegmentCapacityBytes()) {
            evict(slots.remove());
        }
    }

    /** Segments keep at least half of the capacity, since every read needs one. */
    private long getSegmentCapacityBytes() {
        return Math.max(capacityBytes / 2, capacityBytes - rootBytes.get());
    }

    /** Releases the indexes of a closed file. */
    synchronized void removeAll(SegmentTable segments) {
        for (int segment = 0; segment < segments.getSegmentCount(); segment++) {
            evict(new Slot(segments, segment));
        }
        slots.removeIf(slot -> slot.segments().equals(segments));
        rootBytes.addAndGet(-Objects.requireNonNullElse(rootBytesByFile.remove(segments), 0));
    }

    private void evict(Slot slot) {
        BlockIndex index = slot.segments().getIndex(slot.segment());
        if (index != null) {
            slot.segments().setIndex(slot.segment(), null);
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
