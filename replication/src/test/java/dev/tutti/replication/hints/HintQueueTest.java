package dev.tutti.replication.hints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import java.util.List;
import org.junit.jupiter.api.Test;

class HintQueueTest {
    private static final int VALUE_BYTES = 1_000;

    private final HintQueue queue = new HintQueue();
    private final RowMerger merger = new RowMerger();

    @Test
    void keepsOnlyWinnerOfOverwrittenCell() {
        Mutation newest = createMutation(1, 0, 30);
        addAll(createMutation(1, 0, 10), newest, createMutation(1, 0, 20));

        assertThat(queue.removeBatch(Integer.MAX_VALUE))
                .singleElement()
                .satisfies(hint -> assertThat(hint.rows()).isEqualTo(newest.rows()));
        assertThat(queue.getSizeBytes()).isZero();
    }

    @Test
    void removesOldestPartitionsUntilBatchIsFull() {
        addAll(createMutation(3, 0, 10), createMutation(1, 0, 10), createMutation(2, 0, 10), createMutation(3, 0, 20));

        assertThat(queue.removeBatch(VALUE_BYTES * 3 / 2))
                .extracting(Mutation::key)
                .containsExactly(createKey(3), createKey(1));
        assertThat(queue.removeBatch(1)).extracting(Mutation::key).containsExactly(createKey(2));
        assertThat(queue.removeBatch(1)).isEmpty();
    }

    @Test
    void refusesToMergeIntoLargeHintButAcceptsOtherPartitions() {
        int rowCount = 0;
        while (rowCount < Byte.MAX_VALUE && queue.add(createMutation(1, rowCount, 10), merger)) {
            rowCount++;
        }
        assertThat(rowCount).isStrictlyBetween(1, (int) Byte.MAX_VALUE);
        assertThat(queue.getSizeBytes()).isBetween((long) rowCount * VALUE_BYTES, (rowCount + 1L) * VALUE_BYTES);

        addAll(createMutation(2, 0, 10));
        assertThat(queue.removeBatch(Integer.MAX_VALUE)).hasSize(2);
        assertThat(queue.getSizeBytes()).isZero();
    }

    private void addAll(Mutation... mutations) {
        assertThat(List.of(mutations)).allMatch(mutation -> queue.add(mutation, merger));
    }

    private static PartitionKey createKey(int keyIndex) {
        return PartitionKey.of(1, new byte[] {(byte) keyIndex});
    }

    private static Mutation createMutation(int keyIndex, int row, long timestamp) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRegularKey(new byte[] {(byte) row}));
        writer.writeCell(
                Atoms.FIRST_USER_COLUMN, null, timestamp, Atoms.NO_EXPIRY, new byte[VALUE_BYTES], 0, VALUE_BYTES);
        writer.endRow();
        var mutation = new Mutation(createKey(keyIndex), writer.output().toByteArray());
        mutation.assignHlcTime(timestamp);
        return mutation;
    }
}
