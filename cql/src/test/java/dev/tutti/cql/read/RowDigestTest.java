package dev.tutti.cql.read;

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

class RowDigestTest {
    private static final ReadCommand COMMAND = new ReadCommand(
            new PartitionKey(1, 0, new byte[] {1}), List.of(createSlice(2, 6)), false, Integer.MAX_VALUE, 0);

    private record Deletion(int start, int end, long timestamp) {}

    @Test
    void reportsEveryRangeDeleteThatIsTheNewestOverSomeKey() {
        RowDigest digest = computeDigest(new Deletion(2, 3, 1), new Deletion(4, 5, 3));

        assertThat(computeDigest(new Deletion(2, 3, 1), new Deletion(4, 5, 3))).isEqualTo(digest);
        assertThat(computeDigest(new Deletion(2, 3, 1), new Deletion(4, 5, 4))).isNotEqualTo(digest);
        assertThat(computeDigest(new Deletion(2, 3, 2), new Deletion(4, 5, 3)))
                .as("after a delayed delete that is not the newest of the result")
                .isNotEqualTo(digest);
        assertThat(computeDigest(new Deletion(2, 4, 1), new Deletion(4, 5, 3))).isNotEqualTo(digest);
    }

    /** A replica returns or leaves out such tombstones depending on its memory and its compactions. */
    @Test
    void ignoresRangeTombstonesThatAreSupersededOrOutsideTheSlices() {
        assertThat(computeDigest(new Deletion(0, 3, 1), new Deletion(1, 4, 2), new Deletion(6, 9, 3)))
                .isEqualTo(computeDigest(new Deletion(2, 4, 2)));
    }

    @Test
    void reportsTombstonesThatReplicasOnlyHash() {
        assertThat(RowDigest.compute(COMMAND, new ReadResult(Bytes.EMPTY, null, false, 7, 0)))
                .isNotEqualTo(RowDigest.compute(COMMAND, ReadResult.EMPTY));
    }

    private static RowDigest computeDigest(Deletion... deletions) {
        var writer = new RowListWriter();
        for (Deletion deletion : deletions) {
            writer.beginRow(RowKeys.createRangeTombstoneKey(createSlice(deletion.start(), deletion.end())));
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, deletion.timestamp());
            writer.endRow();
        }
        return RowDigest.compute(COMMAND, new ReadResult(writer.output().toByteArray(), null));
    }

    private static RowSlice createSlice(int start, int end) {
        return new RowSlice(
                RowKeys.createRegularKey(new byte[] {(byte) start}), RowKeys.createRegularKey(new byte[] {(byte) end}));
    }
}
