package dev.tutti.replication.request.batch;

import dev.tutti.core.data.PartitionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished entries of one shard's batch logs, up to a limit. Further ones are dropped from memory, and successive scans
 * bring them back in rotation. Confined to the shard's event loop.
 */
final class OpenEntries {
    static final class OpenEntry {
        final PartitionKey key;
        final BatchReplay.Progress progress = new BatchReplay.Progress();
        long timestamp;
        boolean wasAttempted;
        private long sinceNanos;

        private OpenEntry(PartitionKey key, long timestamp) {
            this.key = key;
            this.timestamp = timestamp;
        }
    }

    private final int maxCount;

    // An entry is in one of these three. The first two are ascending by sinceNanos.
    private final SequencedMap<PartitionKey, OpenEntry> newEntries = new LinkedHashMap<>();
    private final SequencedMap<PartitionKey, OpenEntry> failedEntries = new LinkedHashMap<>();
    private final Map<PartitionKey, OpenEntry> runningEntries = new HashMap<>();

    /** Also counts the attempts whose entries have been removed meanwhile. */
    private int inFlightCount;

    private boolean isNewEntryNext;
    private long minDroppedTimestamp = Long.MAX_VALUE;
    private long minDroppedTimestampOfScan = Long.MAX_VALUE;
    private int skippedCount;
    private int skippedCountOfScan;

    /** The running scan skips the keys before this one, which have had their turn. */
    private @Nullable PartitionKey scanStartKey;

    /** The first key for which the running scan has had no room. */
    private @Nullable PartitionKey nextScanStartKey;

    OpenEntries(int maxCount) {
        this.maxCount = maxCount;
    }

    int getCount() {
        return newEntries.size() + failedEntries.size() + runningEntries.size();
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    /** Counts the entries whose replay has failed so far, and those that the last scan had to skip. */
    int countOverdue() {
        return skippedCount
                + (int) streamEntries().filter(entry -> entry.wasAttempted).count();
    }

    /** Covers the dropped entries too. Returns {@link Long#MAX_VALUE} if there is none. */
    long findMinTimestamp() {
        return streamEntries().mapToLong(entry -> entry.timestamp).reduce(minDroppedTimestamp, Math::min);
    }

    private Stream<OpenEntry> streamEntries() {
        return Stream.of(newEntries, failedEntries, runningEntries).flatMap(entries -> entries.values().stream());
    }

    boolean hasDroppedEntries() {
        return minDroppedTimestamp != Long.MAX_VALUE;
    }

    /** Returns whether dropped entries wait although half of the capacity is free. */
    boolean needsRefill() {
        return hasDroppedEntries() && getCount() <= maxCount / 2;
    }

    private @Nullable OpenEntry findEntry(PartitionKey key) {
        OpenEntry entry = newEntries.get(key);
        entry = entry != null ? entry : failedEntries.get(key);
        return entry != null ? entry : runningEntries.get(key);
    }

    void recordWrite(PartitionKey key, long timestamp, long nowNanos) {
        OpenEntry entry = findEntry(key);
        if (entry == null) {
            var _ = tryAdd(key, timestamp, nowNanos);
        } else if (timestamp >= entry.timestamp) {
            entry.timestamp = timestamp;
            if (!runningEntries.containsKey(key)) {
                enqueue(entry, nowNanos);
            }
        }
    }

    /** A scan must report its keys in ascending order. */
    void recordScanned(PartitionKey key, long timestamp, long nowNanos) {
        OpenEntry entry = findEntry(key);
        if (entry != null) {
            entry.timestamp = Math.max(entry.timestamp, timestamp);
        } else if (nextScanStartKey != null || (scanStartKey != null && key.compareTo(scanStartKey) < 0)) {
            skippedCountOfScan++;
            recordDropped(timestamp);
        } else if (!tryAdd(key, timestamp, nowNanos)) {
            skippedCountOfScan++;
            nextScanStartKey = key;
        }
    }

    /** An entry whose replay has failed makes room for one that has had no attempt. */
    private boolean tryAdd(PartitionKey key, long timestamp, long nowNanos) {
        if (getCount() >= maxCount) {
            if (failedEntries.isEmpty()) {
                recordDropped(timestamp);
                return false;
            }
            recordDropped(failedEntries.pollLastEntry().getValue().timestamp);
        }
        enqueue(new OpenEntry(key, timestamp), nowNanos);
        return true;
    }

    private void enqueue(OpenEntry entry, long nowNanos) {
        entry.sinceNanos = nowNanos;
        (entry.wasAttempted ? failedEntries : newEntries).putLast(entry.key, entry);
    }

    private void recordDropped(long timestamp) {
        minDroppedTimestamp = Math.min(minDroppedTimestamp, timestamp);
        minDroppedTimestampOfScan = Math.min(minDroppedTimestampOfScan, timestamp);
    }

    void beginScan() {
        minDroppedTimestampOfScan = Long.MAX_VALUE;
        skippedCountOfScan = 0;
        nextScanStartKey = null;
    }

    void completeScan() {
        minDroppedTimestamp = minDroppedTimestampOfScan;
        skippedCount = skippedCountOfScan;
        scanStartKey = nextScanStartKey;
    }

    /** Removes the entry unless it has been written with a later timestamp. */
    void removeUpTo(PartitionKey key, long timestamp) {
        OpenEntry entry = findEntry(key);
        if (entry != null && entry.timestamp <= timestamp) {
            newEntries.remove(key);
            failedEntries.remove(key);
            runningEntries.remove(key);
        }
    }

    /**
     * Returns the entries whose attempts begin now. New and failed entries alternate, so a backlog that cannot be finished does
     * not delay the others.
     *
     * @param maxSinceNanos an entry is due if it has waited since this time, less the delay of its key
     */
    List<OpenEntry> startDueEntries(
            int maxInFlightCount, long maxSinceNanos, ToLongFunction<PartitionKey> getDelayNanos) {
        Iterator<OpenEntry> dueNew = iterateDue(newEntries, maxSinceNanos, getDelayNanos);
        Iterator<OpenEntry> dueFailed = iterateDue(failedEntries, maxSinceNanos, getDelayNanos);
        var started = new ArrayList<OpenEntry>();
        while (inFlightCount < maxInFlightCount && (dueNew.hasNext() || dueFailed.hasNext())) {
            boolean isNew = dueNew.hasNext() && (isNewEntryNext || !dueFailed.hasNext());
            started.add(isNew ? dueNew.next() : dueFailed.next());
            isNewEntryNext = !isNew;
            inFlightCount++;
        }
        for (OpenEntry entry : started) {
            newEntries.remove(entry.key);
            failedEntries.remove(entry.key);
            runningEntries.put(entry.key, entry);
        }
        return started;
    }

    private static Iterator<OpenEntry> iterateDue(
            Map<PartitionKey, OpenEntry> entries, long maxSinceNanos, ToLongFunction<PartitionKey> getDelayNanos) {
        return entries.values().stream()
                .takeWhile(entry -> maxSinceNanos - entry.sinceNanos >= 0)
                .filter(entry -> maxSinceNanos - entry.sinceNanos >= getDelayNanos.applyAsLong(entry.key))
                .iterator();
    }

    void finishAttempt(OpenEntry entry, long nowNanos) {
        inFlightCount--;
        if (runningEntries.remove(entry.key, entry)) {
            enqueue(entry, nowNanos);
        }
    }
}
