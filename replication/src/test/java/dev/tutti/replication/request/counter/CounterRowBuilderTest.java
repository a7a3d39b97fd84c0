package dev.tutti.replication.request.counter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.testkit.junit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The simulator cannot resume a process from a snapshot of its memory, so each history here is a round on the snapshot's rows. */
class CounterRowBuilderTest {
    private static final long WRITER_ID = 1;

    private final RowMerger merger = new RowMerger();

    @Test
    void keepsIncrementsOfBothHistoriesWhenMemorySnapshotFollowsQuorumRead() {
        assertThat(sumHistories(true)).isEqualTo(7);
    }

    @Test
    @ExpectedFailure("the acknowledged increments")
    void keepsIncrementsOfBothHistoriesWhenMemorySnapshotIsBetweenRoundsWithoutQuorum() {
        assertThat(sumHistories(false)).as("the acknowledged increments").isEqualTo(7);
    }

    /** Adds 1 before the snapshot, 2 in the lost history, and 4 without a quorum after the rollback. */
    private long sumHistories(boolean hasQuorumReadBeforeRollback) {
        byte[] snapshotRows = incrementCounter(Bytes.EMPTY, 1, 1_000, hasQuorumReadBeforeRollback);
        byte[] lostRows = incrementCounter(snapshotRows, 2, 2_000, hasQuorumReadBeforeRollback);
        byte[] resumedRows = incrementCounter(snapshotRows, 4, 3_000, false);
        long sum = 0;
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(merger.mergeRowLists(lostRows, resumedRows)); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                sum += CounterCells.getSum(atom);
            }
        }
        return sum;
    }

    private byte[] incrementCounter(byte[] storedRows, long delta, long timestamp, boolean hasQuorumRead) {
        var value = new byte[Long.BYTES];
        Bytes.putLong(value, 0, delta);
        var update = new RowListWriter();
        update.beginRow(RowKeys.getStaticKey());
        update.writeCell(1, Bytes.EMPTY, timestamp, Atoms.NO_EXPIRY, value, 0, value.length);
        update.endRow();
        var parameters = new CounterRowBuilder.Parameters(
                CounterWriter.deriveWriterId(WRITER_ID, hasQuorumRead),
                timestamp,
                0,
                CounterRowBuilder.NO_FOLD,
                Atoms.NO_DELETION);
        return merger.mergeRowLists(
                storedRows, new CounterRowBuilder().buildRows(update.output().toByteArray(), storedRows, parameters));
    }
}
