package dev.tutti.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowOrderTest {
    @Test
    void acceptsAscendingRowsAndCells() {
        assertThat(new RowOrder().isAscending(encodeRows("1:2,3,4 2:2 3:3,4"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2:2 1:2", "1:2 1:3", "1:2 3:2 2:2", "1:3,2", "1:2 2:2,3,3"})
    void rejectsDescendingOrRepeatedRowsAndCells(String rows) {
        assertThat(new RowOrder().isAscending(encodeRows(rows))).isFalse();
    }

    /** Each row is its clustering byte, a colon and its column ids. */
    private static byte[] encodeRows(String rows) {
        var writer = new RowListWriter();
        for (String row : rows.split(" ", -1)) {
            writer.beginRow(new byte[] {RowKeys.REGULAR, (byte) row.charAt(0)});
            for (String columnId : row.substring(2).split(",", -1)) {
                writer.writeCell(Integer.parseInt(columnId), null, 1, Atoms.NO_EXPIRY, new byte[1], 0, 1);
            }
            writer.endRow();
        }
        return writer.output().toByteArray();
    }
}
