package dev.tutti.storage.file;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of loaded segment indexes, evicting the oldest. A hit is one read of the file's own array and does
 * not come here. Thread-safe.
 */
final class IndexCache {
    private record Slot(AtomicReferenceArray<@Nullable BlockIndex> segments, int segment) {}

    private final long capacityBytes;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();

    private final AtomicLong sizeBytes = new AtomicLong();

    IndexCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    synchronized void add(AtomicReferenceArray<@Nullable BlockIndex> segments, int segment, BlockIndex index) {
        if (segments.compareAndSet(segment, null, index)) {
            slots.add(new Slot(segments, segment));
            sizeBytes.addAndGet(index.getSizeBytes());
        }
        while (sizeBytes.get() > capacityBytes) {
            evict(slots.remove());
        }
    }

    /** Releases the indexes of a closed file. */
    synchronized void removeAll(AtomicReferenceArray<@Nullable BlockIndex> segments) {
        for (int segment = 0; segment < segments.length(); segment++) {
            evict(new Slot(segments, segment));
        }
        slots.removeIf(slot -> slot.segments().equals(segments));
    }

    private void evict(Slot slot) {
        BlockIndex index = slot.segments().getAndSet(slot.segment(), null);
        if (index != null) {
            sizeBytes.addAndGet(-index.getSizeBytes());
        }
    }

    boolean isHalfFull() {
        return sizeBytes.get() >= capacityBytes / 2;
    }

    long getSizeBytes() {
        return sizeBytes.get();
    }
}
