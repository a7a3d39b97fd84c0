package dev.tutti.storage.compaction;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.AtomKind;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.PurgeTime;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.RemovalTimes;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.rows.AtomFilter;
import dev.tutti.storage.rows.ExpiredValueFilter;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RetentionPolicy} to a compaction's merged rows, from which shadowed atoms are already gone. Atoms
 * above the watermark go to a file of their own, so that repair never reads the old bulk.
 */
final class RetentionSink implements RowSink {
    private static final int UNKNOWN = -1;

    private final Retention retention;
    private final int rangeCount;

    private final ShadowedDataProbe probe;
    private final RowSink mainWriter;
    private final @Nullable RowSink unrepairedWriter;
    private final AtomFilter filter = new AtomFilter();
    private final ExpiredValueFilter valueFilter = new ExpiredValueFilter();
    private final Predicate<AtomCursor> belongsToMainFile = this::belongsToMainFile;
    private final Predicate<AtomCursor> isUnrepaired = this::isUnrepaired;

    /** For the current table: 1 if the column is dropped, 0 if not. */
    private final Int2IntHashMap droppedColumns = new Int2IntHashMap(UNKNOWN);

    private PartitionKey key = new PartitionKey(UNKNOWN, 0, new byte[0]);
    private int range = UNKNOWN;
    private long watermark;
    private long repairedHlcTime;
    private long purgeHorizon;
    private long expiryHorizon;
    private OptionalLong minOutsideTimestamp = OptionalLong.empty();
    private boolean hasUnrepairedAtom;

    /** What has been reported for the current partition. */
    private RemovalTimes reportedTimes = RemovalTimes.NONE;

    /** @param unrepairedWriter null to write everything to mainWriter */
    RetentionSink(
            Retention retention,
            int rangeCount,
            ShadowedDataProbe probe,
            RowSink mainWriter,
            @Nullable RowSink unrepairedWriter) {
        this.retention = retention;
        this.rangeCount = rangeCount;

        this.probe = probe;
        this.mainWriter = mainWriter;
        this.unrepairedWriter = unrepairedWriter;
    }

    @Override
    public void addRow(PartitionKey rowPartition, RowCursor row) throws IOException {
        if (!rowPartition.equals(key)) {
            beginPartition(rowPartition);
        }
        hasUnrepairedAtom = false;
        writeAtoms(row, belongsToMainFile, mainWriter);
        if (hasUnrepairedAtom && unrepairedWriter != null) {
            writeAtoms(row, isUnrepaired, unrepairedWriter);
        }
    }

    private void writeAtoms(RowCursor row, Predicate<AtomCursor> isAccepted, RowSink writer) throws IOException {
        RowCursor accepted = filter.filterRow(row, isAccepted);
        if (accepted != null) {
            writer.addRow(key, valueFilter.filterRow(accepted, expiryHorizon));
        }
    }

    private void beginPartition(PartitionKey newKey) {
        int newRange = Tokens.getRange(newKey.token(), rangeCount);
        if (newKey.tableId() != key.tableId() || newRange != range) {
            range = newRange;
            watermark = retention.policy().getWatermark(newKey.tableId(), range);
            repairedHlcTime = retention.getRepairedHlcTime(newKey.tableId(), range);
            purgeHorizon = retention.getPurgeHorizon(newKey.tableId(), range);
            expiryHorizon = retention.policy().getExpiryHorizon(newKey.tableId());
            droppedColumns.clear();
        }
        key = newKey;
        reportedTimes = RemovalTimes.NONE;
        minOutsideTimestamp = OptionalLong.empty();
    }

    private boolean isUnrepaired(AtomCursor atom) {
        return atom.hlcTime() > repairedHlcTime;
    }

    private boolean belongsToMainFile(AtomCursor atom) {
        if (atom.expirySeconds() != Atoms.EARLIEST_EXPIRY && PurgeTime.isExpiredAt(atom, expiryHorizon)) {
            recordRemoval(Long.MIN_VALUE, atom.expirySeconds());
        }
        if (isUnrepaired(atom)) {
            hasUnrepairedAtom = true;
            return unrepairedWriter == null;
        }
        return atom.hlcTime() > watermark || (!isColumnDropped(atom.columnId()) && !tryPurge(atom));
    }

    private boolean tryPurge(AtomCursor atom) {
        if (!isPurgeable(atom)) {
            return false;
        }
        recordRemoval(atom.hlcTime(), atom.kind() == AtomKind.EXPIRING ? atom.expirySeconds() : Long.MIN_VALUE);
        return true;
    }

    private void recordRemoval(long hlcTime, long expirySeconds) {
        if (hlcTime > reportedTimes.hlcTime() || expirySeconds > reportedTimes.expirySeconds()) {
            reportedTimes = reportedTimes.merge(new RemovalTimes(hlcTime, expirySeconds));
            retention.policy().recordRemoval(key, reportedTimes);
        }
    }

    private boolean isColumnDropped(int columnId) {
        int isDropped = columnId < Atoms.FIRST_USER_COLUMN ? 0 : droppedColumns.get(columnId);
        if (isDropped == UNKNOWN) {
            isDropped = retention.policy().isColumnDropped(key.tableId(), columnId) ? 1 : 0;
            droppedColumns.put(columnId, isDropped);
        }
        return isDropped == 1;
    }

    private boolean isPurgeable(AtomCursor atom) {
        long purgeTime = PurgeTime.isExpiredAt(atom, expiryHorizon)
                ? Math.max(atom.hlcTime(), atom.timestamp())
                : PurgeTime.compute(atom);
        return purgeTime != PurgeTime.NEVER && purgeTime <= purgeHorizon && !mayShadowOutsideData(atom);
    }

    private boolean mayShadowOutsideData(AtomCursor atom) {
        if (minOutsideTimestamp.isEmpty()) {
            minOutsideTimestamp = OptionalLong.of(probe.findMinTimestamp(key));
        }
        return minOutsideTimestamp.getAsLong() <= atom.timestamp();
    }
}
