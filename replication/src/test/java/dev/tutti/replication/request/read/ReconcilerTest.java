package dev.tutti.replication.request.read;

import static dev.tutti.replication.TestRows.ABSENT;
import static dev.tutti.replication.TestRows.createAnswer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReconcilerTest {

    private final Reconciler reconciler = new Reconciler();
    private final Reconciler.Merge merge = reconciler.merge(
            new ReadCommand(PartitionKey.of(1, Bytes.EMPTY), List.of(RowSlice.ALL), false, 10, 0),
            List.of(createAnswer(ABSENT, 20, 10), createAnswer(ABSENT, 10, 20)));

    @Test
    void keepsHashOfOmittedAtoms() {
        var command = new ReadCommand(PartitionKey.of(1, Bytes.EMPTY), List.of(RowSlice.ALL), false, 10, 0);
        List<ReadResult> answers = List.of(
                new ReadResult(createAnswer(10).rows(), null, false, 7, 0),
                new ReadResult(createAnswer(20).rows(), null, false, 7, 0));

        assertThat(reconciler.merge(command, answers).result().omittedHash()).isEqualTo(7);
    }

    @Test
    void countsReplicaThatHasEveryMergedAtom() {
        assertThat(reconciler.findMissingRows(createAnswer(ABSENT, 20, 20), merge))
                .isEmpty();
        assertThat(reconciler.findMissingRows(createAnswer(30, 20, 20, 30), merge))
                .isEmpty();
    }

    @Test
    void doesNotCountReplicaThatLacksAnAtom() {
        assertThat(reconciler.findMissingRows(createAnswer(ABSENT, 20, 10), merge))
                .isEqualTo(createAnswer(ABSENT, ABSENT, 20).rows());
        assertThat(reconciler.findMissingRows(createAnswer(ABSENT, 20), merge))
                .isEqualTo(createAnswer(ABSENT, ABSENT, 20).rows());
    }

    @Test
    void doesNotCountReplicaThatOnlySupersedesAnAtom() {
        assertThat(reconciler.findMissingRows(createAnswer(ABSENT, 20, 30), merge))
                .isEqualTo(createAnswer(ABSENT, ABSENT, 20).rows());
    }
}
