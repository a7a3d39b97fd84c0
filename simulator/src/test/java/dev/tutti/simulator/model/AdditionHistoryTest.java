package dev.tutti.simulator.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.testkit.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdditionHistoryTest {
    private final History clock = new History(new Simulation(1));
    private final AdditionHistory history = new AdditionHistory("counter");

    @Test
    void acceptsUnknownAdditionUntilReadHasShownIt() {
        history.recordAddition(createWrite(0, Outcome.UNKNOWN));
        read();
        read(0);
        assertThatCode(() -> history.check(true)).doesNotThrowAnyException();

        read();
        requireViolation("is lost");
    }

    @Test
    void findsAdditionThatEarlierDeleteHides() {
        history.recordDelete(createWrite(AdditionHistory.ALL_IDS, Outcome.ACKNOWLEDGED));
        history.recordAddition(createWrite(0, Outcome.ACKNOWLEDGED));
        read();

        requireViolation("is lost");
    }

    @Test
    void findsDeletedAddition() {
        history.recordAddition(createWrite(0, Outcome.ACKNOWLEDGED));
        history.recordDelete(createWrite(AdditionHistory.ALL_IDS, Outcome.ACKNOWLEDGED));
        read(0);

        requireViolation("has returned");
    }

    @Test
    void findsRepeatedAddition() {
        history.recordAddition(createWrite(0, Outcome.UNKNOWN));
        read(0, 0);

        requireViolation("counted twice");
    }

    @Test
    void findsRefusedAddition() {
        history.recordAddition(createWrite(0, Outcome.REFUSED));
        read(0);

        requireViolation("was refused");
    }

    @Test
    void findsStatementThatShowsInOnlyOneCounter() {
        history.recordPairedAddition(0);
        history.recordAddition(createWrite(0, Outcome.ACKNOWLEDGED));
        read(0);

        requireViolation("partly visible");
    }

    private AdditionHistory.Write createWrite(int id, Outcome outcome) {
        return new AdditionHistory.Write(id, createSpan(), outcome, _ -> false);
    }

    private void read(Integer... ids) {
        history.recordRead(new AdditionHistory.Read(createSpan(), List.of(ids), List.of(), false));
    }

    private Operation.Span createSpan() {
        return clock.beginSpan("a client", ConsistencyLevel.QUORUM).get();
    }

    private void requireViolation(String description) {
        assertThatThrownBy(() -> history.check(true)).hasMessageContaining(description);
    }
}
