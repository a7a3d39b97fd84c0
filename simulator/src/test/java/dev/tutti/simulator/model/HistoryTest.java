package dev.tutti.simulator.model;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.model.Operation.Span;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the checker rejects each kind of wrong history, and accepts its nearest legal neighbour. */
class HistoryTest {
    private static final PartitionKey KEY = PartitionKey.of(1, new byte[] {1});
    private static final Atom OLD_VALUE = createValue(0, 10, 1);
    private static final Atom NEW_VALUE = createValue(0, 20, 2);

    private final Simulation simulation = new Simulation(1);
    private final History history = new History(simulation);

    @Test
    void rejectsStaleQuorumRead() {
        write(QUORUM, Outcome.ACKNOWLEDGED, OLD_VALUE);
        write(QUORUM, Outcome.ACKNOWLEDGED, NEW_VALUE);
        read(ONE, OLD_VALUE);
        requireAcceptance();
        read(QUORUM, OLD_VALUE);
        requireRejection("acknowledged write missing");
    }

    @Test
    void acceptsOldValueFromReadThatOverlapsWrite() {
        Supplier<Span> span = history.beginSpan("node", QUORUM);
        write(QUORUM, Outcome.ACKNOWLEDGED, NEW_VALUE);
        history.add(new Operation.Read(KEY, span.get(), _ -> true, 0, List.of(), true));
        requireAcceptance();
    }

    @Test
    void rejectsValueOfRefusedWrite() {
        write(QUORUM, Outcome.REFUSED, NEW_VALUE);
        read(ONE, NEW_VALUE);
        requireRejection("refused");
    }

    @Test
    void rejectsReadThatGoesBackwards() {
        write(QUORUM, Outcome.UNKNOWN, NEW_VALUE);
        read(QUORUM);
        read(QUORUM, NEW_VALUE);
        requireAcceptance();
        read(QUORUM);
        requireRejection("read went backwards");
    }

    @Test
    void rejectsReturnOfValueWhoseUnacknowledgedDeleteWasSeen() {
        write(ALL, Outcome.ACKNOWLEDGED, OLD_VALUE);
        write(QUORUM, Outcome.UNKNOWN, Atom.ofRowTombstone(0, 3, OLD_VALUE.timestamp()));
        read(QUORUM, OLD_VALUE);
        read(QUORUM);
        requireAcceptance();
        read(QUORUM, OLD_VALUE);
        requireRejection("read went backwards");
    }

    @Test
    void rejectsPartOfWrite() {
        write(ONE, Outcome.UNKNOWN, NEW_VALUE, createValue(1, 20, 3));
        read(ONE, NEW_VALUE);
        requireRejection("write partly visible");
    }

    @Test
    void rejectsLoserOfTie() {
        write(QUORUM, Outcome.ACKNOWLEDGED, createValue(0, 10, -1));
        write(QUORUM, Outcome.ACKNOWLEDGED, OLD_VALUE);
        read(QUORUM, OLD_VALUE);
        requireRejection("acknowledged write missing");
    }

    @Test
    void rejectsLossOfWriteAtOneWithoutLossOfCopy() {
        write(ONE, Outcome.ACKNOWLEDGED, OLD_VALUE);
        history.recordReplicaLoss();
        read(ALL);
        history.recordReplicaRecovery();
        requireAcceptance();
        write(ONE, Outcome.ACKNOWLEDGED, NEW_VALUE);
        read(ALL);
        requireRejection("acknowledged write missing");
    }

    /** The image is taken at second 2 and restored at second 4. */
    @ParameterizedTest
    @CsvSource({"1, QUORUM, false", "3, QUORUM, true", "3, ALL, false", "5, QUORUM, false"})
    void letsUnnoticedOldDiskHideOnlyWritesThatItLost(int writeSecond, ConsistencyLevel consistency, boolean isLegal) {
        var rollback = new Rollback(
                Duration.ofSeconds(2).toNanos(), Duration.ofSeconds(4).toNanos());
        simulation.runFor(Duration.ofSeconds(writeSecond));
        write(consistency, Outcome.ACKNOWLEDGED, NEW_VALUE);
        read(QUORUM, NEW_VALUE);
        simulation.runFor(Duration.ofSeconds(5));

        Span span = history.beginSpan("node", QUORUM).get().withUnnoticedRollback(rollback);
        history.add(new Operation.Read(KEY, span, _ -> true, 0, List.of(), true));

        if (isLegal) {
            requireAcceptance();
        } else {
            requireRejection("acknowledged write missing");
        }
    }

    private void write(ConsistencyLevel consistency, Outcome outcome, Atom... atoms) {
        history.add(
                new Operation.Write(KEY, history.beginSpan("node", consistency).get(), List.of(atoms), outcome));
    }

    private void read(ConsistencyLevel consistency, Atom... atoms) {
        Span span = history.beginSpan("node", consistency).get();
        history.add(new Operation.Read(KEY, span, _ -> true, 0, List.of(atoms), true));
    }

    private void requireAcceptance() {
        assertThatCode(history::check).doesNotThrowAnyException();
    }

    private void requireRejection(String expectedMessage) {
        assertThatThrownBy(history::check).hasMessageContaining(expectedMessage);
    }

    private static Atom createValue(int row, long timestamp, int value) {
        return Atom.ofValue(new Cell(row, Cell.FIRST_COLUMN, Cell.NO_PATH), timestamp, Atoms.NO_EXPIRY, value);
    }
}
