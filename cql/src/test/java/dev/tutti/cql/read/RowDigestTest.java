package dev.tutti.cql.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowDigestTest {
    private static final PartitionKey KEY = new PartitionKey(1, 0, new byte[] {1});

    /** At nowSeconds = 0 the tombstones are recent. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60})
    void reportsNoChangeForNewerRangeTombstoneInLaterResult(long nowSeconds) {
        assertThat(computeDigest(nowSeconds, 2, 1).isUnchangedSince(computeDigest(nowSeconds, 2, 1)))
                .as("identical results with the newest tombstone in the first")
                .isTrue();
        assertThat(computeDigest(nowSeconds, 1, 3).isUnchangedSince(computeDigest(nowSeconds, 1, 2)))
                .as("results after another range delete")
                .isFalse();

        assertThat(computeDigest(nowSeconds, 1, 2).isUnchangedSince(computeDigest(nowSeconds, 1, 2)))
                .as("identical results with the newest tombstone in the second")
                .isTrue();
    }

    @Test
    void reportsDelayedRangeDeleteThatIsNotTheNewest() {
        assertThat(computeDigest(0, 2, 3).isUnchangedSince(computeDigest(0, 1, 3)))
                .isFalse();
    }

    /** Adds two results, each with only the range tombstone on its side of the boundary, as TombstoneWindow selects. */
    private static RowDigest computeDigest(long nowSeconds, long firstHlcTime, long secondHlcTime) {
        byte[] firstKey = RowKeys.createRegularKey(new byte[] {1});
        byte[] boundary = RowKeys.createRegularKey(new byte[] {2});
        var command = new ReadCommand(KEY, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, nowSeconds);
        var digest = new RowDigest(null);
        digest.addRows(command, encodeRangeTombstone(firstKey, firstHlcTime));
        digest.addRows(command.resumeAt(boundary, Integer.MAX_VALUE), encodeRangeTombstone(boundary, secondHlcTime));
        return digest;
    }

    private static byte[] encodeRangeTombstone(byte[] prefix, long hlcTime) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRangeTombstoneKey(RowSlice.ofPrefix(prefix)));
        writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, hlcTime);
        writer.endRow();
        var mutation = new Mutation(KEY, writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation.rows();
    }
}
