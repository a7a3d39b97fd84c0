package dev.tutti.replication.request.counter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import org.junit.jupiter.api.Test;

class LateCounterRowsTest {
    private static final long REFUSED_TIMESTAMP = 100;
    private static final long FOLDABLE_TIMESTAMP = 200;
    private static final long TOMBSTONE_WRITER_ID = -1;

    private record Atom(int columnId, long writerId, long timestamp) {}

    @Test
    void selectsAllOrNoCellsOfWriterOfSeveralCounters() {
        byte[] rows = encodeRow(new Atom(1, 1, 200), new Atom(1, 3, 201), new Atom(2, 1, 300), new Atom(2, 3, 300));

        assertThat(selectAtoms(rows)).isEqualTo(encodeRow(new Atom(1, 3, 201), new Atom(2, 3, 300)));
    }

    @Test
    void selectsFoldableCellsOfWriterOfOneCounter() {
        assertThat(selectAtoms(encodeRow(new Atom(1, 1, 100), new Atom(1, 1, 101))))
                .isEqualTo(encodeRow(new Atom(1, 1, 101)));
    }

    @Test
    void selectsNoCellBelowOmittedTombstone() {
        assertThat(selectAtoms(encodeRow(new Atom(1, 1, 140), new Atom(2, TOMBSTONE_WRITER_ID, 150))))
                .isEmpty();
    }

    @Test
    void selectsBothOrNoAtomsOfFold() {
        assertThat(selectAtoms(encodeFold(201))).isEmpty();
        assertThat(selectAtoms(encodeFold(202))).isEqualTo(encodeFold(202));
    }

    private static byte[] selectAtoms(byte[] rows) {
        return LateCounterRows.selectAtoms(rows, REFUSED_TIMESTAMP, FOLDABLE_TIMESTAMP);
    }

    private static byte[] encodeFold(long timestamp) {
        return encodeRow(
                new Atom(1, TOMBSTONE_WRITER_ID, timestamp - 1), new Atom(1, CounterCells.FOLD_WRITER_ID, timestamp));
    }

    private static byte[] encodeRow(Atom... atoms) {
        var rows = new RowListWriter();
        rows.beginRow(RowKeys.getStaticKey());
        for (Atom atom : atoms) {
            if (atom.writerId() == TOMBSTONE_WRITER_ID) {
                rows.writeTombstone(atom.columnId(), null, atom.timestamp());
            } else {
                CounterCells.writeCell(
                        rows, atom.columnId(), atom.writerId(), atom.timestamp(), 1, 1, CounterCells.NO_FIRST_UPDATE);
            }
        }
        rows.endRow();
        return rows.output().toByteArray();
    }
}
