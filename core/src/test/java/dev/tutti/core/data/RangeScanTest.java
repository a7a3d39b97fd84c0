package dev.tutti.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RangeScanTest {
    private static final PartitionKey KEY = PartitionKey.of(1, new byte[] {1});

    /** A replica lists a partition without rows if its header is large, which may hold tombstones that others lack. */
    @Test
    void dropsRowsOfPartitionThatOneReplicaListsWithoutRows() {
        ReadResult withRows = createRangeScan(new ReadResult(new byte[] {1}, null));
        ReadResult withoutRows = createRangeScan(null);

        assertThat(List.of(List.of(withRows, withoutRows), List.of(withoutRows, withRows)))
                .allSatisfy(rangeScans -> assertThat(RangeScan.decode(1, RangeScan.merge(1, rangeScans)))
                        .containsExactly(new ListedPartition(KEY, null)));
        assertThat(withRows.computeHash()).isNotEqualTo(withoutRows.computeHash());
    }

    private static ReadResult createRangeScan(@Nullable ReadResult result) {
        var output = new ByteWriter();
        RangeScan.appendPartition(new ListedPartition(KEY, result), output);
        return RangeScan.finish(output, false);
    }
}
