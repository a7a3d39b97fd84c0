package dev.tutti.replication.handover;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.handover.HandoverProtocol.Outcome;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Hands over a partition that exceeds one write, in slices of whole writes. The slices go in descending order of their
 * timestamps, so whatever supersedes an atom of a write arrives no later than that write, at every replica that gets it. Each slice takes two scans of
 * the partition. They apply all its tombstones, so a backdated partition of any size is read this way too. Confined to the control loop.
 */
final class LargePartitionHandover {
    private static final int SLICE_BYTES = UnrepairedScan.MAX_PARTITION_BYTES / 2;

    /** Bounds the memory for choosing a slice. */
    private static final int MAX_TRACKED_WRITE_COUNT = 1 << 18;

    /** More than the encoding of an atom's column, times and lengths. */
    private static final int ATOM_OVERHEAD_BYTES = 32;

    private interface PartitionTask<T> {
        T readPartition(PartitionScanner scanner) throws StorageException;
    }

    private final EventLoop controlLoop;
    private final EventLoop shardLoop;
    private final StorageEngine storage;
    private final HandoverClient client;
    private final UnrepairedPartition partition;
    private final ScanRequest request;
    private final boolean discardsWithheldRows;

    /** The nodes that have all slices so far; empty before the first. */
    private List<Integer> recipientIds = List.of();

    /** The atoms above this have been handed over. */
    private long maxTimestamp = Long.MAX_VALUE;

    /** Whether a cut may lie below a write with mixed timestamps, which then shows in part until the last slice has arrived. */
    private boolean ignoresMixedWrites;

    private Outcome outcome = Outcome.WRITTEN;

    LargePartitionHandover(
            EventLoop controlLoop,
            EventLoop shardLoop,
            StorageEngine storage,
            HandoverClient client,
            UnrepairedPartition partition,
            int rangeCount,
            boolean discardsWithheldRows) {
        this.discardsWithheldRows = discardsWithheldRows;
        this.controlLoop = controlLoop;
        this.shardLoop = shardLoop;
        this.storage = storage;
        this.client = client;
        this.partition = partition;
        var ranges = new BitSet();
        ranges.set(Tokens.getRange(partition.key().token(), rangeCount));
        PartitionKey key = partition.key();
        PartitionKey afterKey =
                key.bytes().length == 0 ? null : new PartitionKey(key.tableId(), key.token(), Bytes.EMPTY);
        request = new ScanRequest(List.of(key.tableId()), ranges, ScanRequest.ALL_HLC_TIMES, afterKey);
    }

    /** Returns the outcome of the first slice that is not written, or WRITTEN. */
    CompletableFuture<Outcome> run() {
        return Futures.repeatWhile(
                        controlLoop, () -> scanPartition(this::chooseCut).thenCompose(this::sendSlice))
                .thenApply(_ -> outcome);
    }

    private long chooseCut(PartitionScanner scanner) throws StorageException {
        var intervals = new WriteIntervals(MAX_TRACKED_WRITE_COUNT, partition.unmarkedHlcTime());
        var atom = new AtomCursor();
        while (scanner.nextRow()) {
            long keyBytes = scanner.getRow().keyLength();
            for (atom.reset(scanner.getRow()); atom.next(); ) {
                if (isPending(atom)) {
                    long byteCount = ATOM_OVERHEAD_BYTES + keyBytes + atom.valueLength();
                    intervals.addAtom(
                            atom.hlcTime(), atom.timestamp(), byteCount + (atom.hasPath() ? atom.pathLength() : 0));
                }
            }
        }
        // Any older write may have superseded a part of a write with mixed timestamps, so all those share its slice.
        long cut = intervals.findCut(
                ignoresMixedWrites ? WriteIntervals.NO_CUT : intervals.getMaxMixedTimestamp(), SLICE_BYTES);
        return cut == Long.MAX_VALUE ? WriteIntervals.NO_CUT : cut;
    }

    private boolean isPending(AtomCursor atom) {
        return atom.hlcTime() > partition.hlcTimeBound() && atom.timestamp() <= maxTimestamp;
    }

    /** Returns whether another slice follows. */
    private CompletableFuture<Boolean> sendSlice(long cut) {
        return scanPartition(
                        scanner -> UnrepairedScan.readRows(scanner, atom -> atom.timestamp() > cut && isPending(atom)))
                .thenCompose(rows -> {
                    if (rows.length > UnrepairedScan.MAX_PARTITION_BYTES) {
                        if (discardsWithheldRows && !ignoresMixedWrites) {
                            ignoresMixedWrites = true;
                            return CompletableFuture.completedFuture(true);
                        }
                        outcome = Outcome.TOO_LARGE;
                        return CompletableFuture.completedFuture(false);
                    }
                    maxTimestamp = cut;
                    if (rows.length == 0) {
                        // Tombstones that the members have cover its atoms, or a member's compaction has just removed
                        // them.
                        return CompletableFuture.completedFuture(cut != WriteIntervals.NO_CUT);
                    }
                    var slice = new UnrepairedRows(partition, rows, true);
                    boolean isOnlySlice = recipientIds.isEmpty() && cut == WriteIntervals.NO_CUT;
                    return client.sendPartitions(
                                    List.of(slice),
                                    isOnlySlice ? null : recipientIds,
                                    (_, sliceOutcome) -> outcome = sliceOutcome,
                                    response -> recipientIds =
                                            Objects.requireNonNullElse(response.acknowledgedIds(), List.of()))
                            .thenApply(_ -> outcome == Outcome.WRITTEN && cut != WriteIntervals.NO_CUT);
                });
    }

    private <T> CompletableFuture<T> scanPartition(PartitionTask<T> task) {
        return CompletableFuture.supplyAsync(() -> storage.openScanner(request), shardLoop)
                .thenComposeAsync(
                        scanner -> controlLoop
                                .submitBlocking(WorkClass.READ, () -> task.readPartition(seekPartition(scanner)))
                                .whenComplete((_, _) -> scanner.close()),
                        controlLoop);
    }

    private PartitionScanner seekPartition(PartitionScanner scanner) throws StorageException {
        while (scanner.nextPartition()) {
            if (scanner.getPartitionKey().equals(partition.key())) {
                return scanner;
            }
        }
        throw new IllegalStateException(
                "the partition with token=" + partition.key().token() + " can no longer be read");
    }
}
