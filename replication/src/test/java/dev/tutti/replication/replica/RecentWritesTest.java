package dev.tutti.replication.replica;

import static dev.tutti.replication.TestRows.ABSENT;
import static dev.tutti.replication.TestRows.createAnswer;
import static dev.tutti.replication.TestRows.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
    private static final PartitionKey KEY = PartitionKey.of(1, Bytes.EMPTY);
    private static final PartitionKey OTHER_TABLE_KEY = PartitionKey.of(2, Bytes.EMPTY);
    private static final ReadCommand COMMAND = new ReadCommand(KEY, List.of(RowSlice.ALL), false, 10, 0);
    private static final Mutation.Times TIMES = new Mutation(KEY, createRows(20, 20)).computeTimes();
    private static final int MANY_WRITES = 10_000;

    private final RecentWrites writes = new RecentWrites();

    @Test
    void confirmsAtomsThatTheAnswerHas() {
        assertThat(writes.hasApplied(createRows(ABSENT, 20), COMMAND, createAnswer(10, 20)))
                .isTrue();
    }

    @Test
    void confirmsOverwrittenAtomOnlyAfterItsWriteIsDurable() {
        writes.recordAdmission(KEY, TIMES);
        assertThat(writes.mayHavePendingWrite(KEY, createRows(20))).isTrue();
        assertThat(writes.hasApplied(createRows(20), COMMAND, createAnswer(30))).isFalse();

        writes.recordCompletion(new Mutation(KEY, createRows(20, 20)));
        assertThat(writes.mayHavePendingWrite(KEY, createRows(20))).isFalse();
        assertThat(writes.hasApplied(createRows(20), COMMAND, createAnswer(30))).isTrue();
    }

    @Test
    void waitsOnlyForPendingWriteThatHasExpectedAtom() {
        long hlcTime = TIMES.maxHlcTime();
        writes.recordAdmission(KEY, TIMES);
        writes.recordAdmission(KEY, new Mutation.Times(30, hlcTime + 1, hlcTime + 1));
        assertThat(writes.mayHavePendingWrite(KEY, createRows(20))).isTrue();

        writes.recordCompletion(new Mutation(KEY, createRows(20, 20)));

        assertThat(writes.mayHavePendingWrite(KEY, createRows(20))).isFalse();
    }

    @Test
    void doesNotConfirmAtomOfAnotherWriteOrTable() {
        applyWrite(KEY, 30);
        applyWrite(OTHER_TABLE_KEY, 20);
        assertThat(writes.hasApplied(createRows(20), COMMAND, createAnswer(30))).isFalse();
    }

    @Test
    void doesNotConfirmWriteThatWasDiscarded() {
        applyWrite(KEY, 20);
        assertThat(writes.hasApplied(createRows(20), COMMAND, createAnswer(10))).isFalse();
        assertThat(writes.hasApplied(createRows(20), COMMAND, createAnswer())).isFalse();
    }

    @Test
    void reportsPendingWriteThatLaterOnesDisplaced() {
        writes.recordAdmission(KEY, TIMES);
        for (int i = 0; i < MANY_WRITES; i++) {
            writes.recordAdmission(PartitionKey.of(1, new byte[] {1}), TIMES);
        }
        assertThat(writes.mayHavePendingWrite(KEY, createRows(20))).isTrue();
    }

    private void applyWrite(PartitionKey key, long timestamp) {
        var write = new Mutation(key, createRows(timestamp));
        writes.recordAdmission(key, write.computeTimes());
        writes.recordCompletion(write);
    }
}
