package dev.tutti.replication.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReconcilerTest {
    private static final long ABSENT = 0;

    private final Reconciler reconciler = new Reconciler();
    private final Reconciler.Merge merge = reconciler.merge(
            new ReadCommand(PartitionKey.of(1, Bytes.EMPTY), List.of(RowSlice.ALL), false, 10, 0),
            List.of(createAnswer(ABSENT, 20, 10), createAnswer(ABSENT, 10, 20)));

    @Test
    void countsReplicaThatHasEveryMergedAtom() {
        assertThat(reconciler.contains(createAnswer(ABSENT, 20, 20), merge)).isTrue();
        assertThat(reconciler.contains(createAnswer(30, 20, 20, 30), merge)).isTrue();
    }

    @Test
    void doesNotCountReplicaThatLacksAnAtom() {
        assertThat(reconciler.contains(createAnswer(ABSENT, 20, 10), merge)).isFalse();
        assertThat(reconciler.contains(createAnswer(ABSENT, 20), merge)).isFalse();
    }

    @Test
    void doesNotCountReplicaThatOnlySupersedesAnAtom() {
        assertThat(reconciler.contains(createAnswer(ABSENT, 20, 30), merge)).isFalse();
    }

    /** Returns one row for each index of timestamps that is not {@link #ABSENT}. */
    private static ReadResult createAnswer(long... timestamps) {
        var writer = new RowListWriter();
        for (int row = 0; row < timestamps.length; row++) {
            if (timestamps[row] != ABSENT) {
                writer.beginRow(RowKeys.createRegularKey(new byte[] {(byte) row}));
                writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, timestamps[row], Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
                writer.endRow();
            }
        }
        return new ReadResult(writer.output().toByteArray(), null);
    }
}
