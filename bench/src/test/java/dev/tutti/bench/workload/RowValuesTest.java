package dev.tutti.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.bench.check.Versions;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RowValuesTest {
    private static final long VERSION = 1_800_000_000_000_000L;

    private final RowValues values = new RowValues(1, 65_536);

    @ParameterizedTest
    @EnumSource
    void decodesOnlyUnchangedCellsOfSameRow(BenchTable table) {
        assertThat(values.decodeVersion(table, 5, 3, column -> encodeCell(table, column, VERSION)))
                .isEqualTo(VERSION);
        assertThat(values.decodeVersion(table, 5, 4, column -> encodeCell(table, column, VERSION)))
                .isEqualTo(Versions.CORRUPT);
        assertThat(values.decodeVersion(table, 5, 3, _ -> null)).isEqualTo(Versions.CORRUPT);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESUME", "PLAYLIST"})
    void rejectsCellsOfDifferentWrites(BenchTable table) {
        assertThat(values.decodeVersion(table, 5, 3, column -> encodeCell(table, column, VERSION + 2L * column)))
                .isEqualTo(Versions.CORRUPT);
    }

    private ByteBuffer encodeCell(BenchTable table, int column, long version) {
        return values.encodeCell(table.columns.get(column).content(), version, RowValues.hashRow(5, 3, version));
    }
}
