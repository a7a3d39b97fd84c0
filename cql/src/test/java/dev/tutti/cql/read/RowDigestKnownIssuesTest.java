package dev.tutti.cql.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** See journal/bug-range-tombstones-unreadable.md. */
class RowDigestKnownIssuesTest {
    private static final PartitionKey KEY = new PartitionKey(1, 0, new byte[] {1});

    @Test
    @ExpectedFailure("identical results with the newest tombstone in the second")
    void reportsNoChangeForNewerRangeTombstoneInLaterResult() {
        assertThat(computeDigest(2, 1).isUnchangedSince(computeDigest(2, 1)))
                .as("identical results with the newest tombstone in the first")
                .isTrue();
        assertThat(computeDigest(1, 3).isUnchangedSince(computeDigest(1, 2)))
                .as("results after another range delete")
                .isFalse();

        assertThat(computeDigest(1, 2).isUnchangedSince(computeDigest(1, 2)))
                .as("identical results with the newest tombstone in the second")
                .isTrue();
    }

    /** Adds two results, each with only the range tombstone on its side of the boundary, as TombstoneWindow selects. */
    private static RowDigest computeDigest(long firstStamp, long secondStamp) {
        byte[] firstKey = RowKeys.createRegularKey(new byte[] {1});
        byte[] boundary = RowKeys.createRegularKey(new byte[] {2});
        var command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, 0);
        var digest = new RowDigest(null);
        digest.addRows(command, encodeRangeTombstone(firstKey, firstStamp));
        digest.addRows(command.resumeAt(boundary, Integer.MAX_VALUE), encodeRangeTombstone(boundary, secondStamp));
        return digest;
    }

    private static byte[] encodeRangeTombstone(byte[] prefix, long stamp) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRangeTombstoneKey(RowSlice.ofPrefix(prefix)));
        writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, stamp);
        writer.endRow();
        var mutation = new Mutation(KEY, writer.output().toByteArray());
        mutation.assignStamp(stamp);
        return mutation.rows();
    }
}
