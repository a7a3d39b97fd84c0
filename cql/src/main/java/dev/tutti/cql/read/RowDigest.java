package dev.tutti.cql.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Summarizes the results of consecutive reads of one partition, wherever their boundaries fall, so that later reads of
 * the same rows show whether a write has changed what a statement sees of them. Not thread-safe.
 */
final class RowDigest {
    /** Covers the difference between two clocks, and writes that were in flight when the statement began. */
    private static final long RECENT_SECONDS = 2;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final byte @Nullable [] boundary;
    private long hash;

    /** The part of hash that the recent tombstones contribute, and their number. */
    private long tombstoneHash;

    private long tombstoneCount;
    private boolean isEmpty = true;

    /** The newest partition or range tombstone of the first result. It may lack those beyond its boundary. */
    private long firstDeletionHlcTime = Long.MIN_VALUE;

    /** The newest such tombstone of all results that is not recent. */
    private long maxOldDeletionHlcTime = Long.MIN_VALUE;

    /** Recent deletions may arrive in any order, so the newest does not stand for the others. */
    private final LongHashSet recentDeletionHlcTimes = new LongHashSet();

    /** @param boundary if not null, the rows that a read passes before it are left out */
    RowDigest(byte @Nullable [] boundary) {
        this.boundary = boundary;
    }

    void addRows(ReadCommand command, byte[] rows) {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.isRegular()) {
                if (boundary == null || (row.compareKey(boundary) < 0) == command.isReversed()) {
                    addRow(command, row, atom);
                }
            } else if (row.keyKind() != RowKeys.STATIC
                    && deletesBeyondBoundary(command, row)
                    && atom.reset(row).next()) {
                addDeletion(command, atom.hlcTime());
            }
        }
        isEmpty = false;
    }

    private void addDeletion(ReadCommand command, long hlcTime) {
        if (isEmpty) {
            firstDeletionHlcTime = Math.max(firstDeletionHlcTime, hlcTime);
        }
        if (hlcTime > computeRecentHlcTime(command)) {
            recentDeletionHlcTimes.add(hlcTime);
        } else {
            maxOldDeletionHlcTime = Math.max(maxOldDeletionHlcTime, hlcTime);
        }
    }

    private static long computeRecentHlcTime(ReadCommand command) {
        return (command.nowSeconds() - RECENT_SECONDS) * MICROS_PER_SECOND;
    }

    private boolean deletesBeyondBoundary(ReadCommand command, RowCursor tombstone) {
        return boundary == null
                || tombstone.keyKind() != RowKeys.RANGE_TOMBSTONE
                || RowKeys.overlapsRangeTombstone(
                        tombstone,
                        command.isReversed()
                                ? new RowSlice(RowSlice.ALL.start(), boundary)
                                : new RowSlice(boundary, RowSlice.ALL.end()));
    }

    /** Recent tombstones count, since they reveal a row that came and went. Repair omits older ones at any time. */
    private void addRow(ReadCommand command, RowCursor row, AtomCursor atom) {
        long recentHlcTime = computeRecentHlcTime(command);
        long keyHash = row.computeKeyHash();
        boolean hasMarker = false;
        for (atom.reset(row); atom.next(); ) {
            boolean isLive = atom.isLive(command.nowSeconds());
            // Behind a live marker, unselected cells do not even decide whether the row exists.
            if ((isLive || atom.hlcTime() > recentHlcTime) && !(hasMarker && command.isUnselected(atom.columnId()))) {
                long atomHash = atom.computeHash(keyHash);
                hash += atomHash;
                if (!isLive) {
                    tombstoneHash += atomHash;
                    tombstoneCount++;
                }
            }
            hasMarker |= isLive && atom.columnId() == Atoms.ROW_MARKER_COLUMN;
        }
    }

    /** Returns a hash of the selected static cells, and of whether any static cell is live. */
    static long computeStaticHash(ReadCommand command, byte[] rows) {
        long cellHash = 0;
        boolean isLive = false;
        for (RowCursor row = new RowCursor().reset(rows); row.next() && !row.isRegular(); ) {
            for (AtomCursor atom = new AtomCursor().reset(row); row.keyKind() == RowKeys.STATIC && atom.next(); ) {
                if (atom.isLive(command.nowSeconds())) {
                    isLive = true;
                    cellHash += command.isUnselected(atom.columnId()) ? 0 : atom.computeHash(0);
                }
            }
        }
        return Bytes.combineHashes(cellHash, isLive ? 1 : 0);
    }

    boolean hasOnlyLostTombstonesSince(RowDigest earlier) {
        return tombstoneCount < earlier.tombstoneCount && hash - tombstoneHash == earlier.hash - earlier.tombstoneHash;
    }

    boolean isUnchangedSince(RowDigest earlier) {
        return hash == earlier.hash
                && maxOldDeletionHlcTime <= Math.max(earlier.maxOldDeletionHlcTime, earlier.firstDeletionHlcTime)
                && recentDeletionHlcTimes.stream()
                        .allMatch(hlcTime -> hlcTime <= earlier.firstDeletionHlcTime
                                || earlier.recentDeletionHlcTimes.contains(hlcTime));
    }
}
