package dev.tutti.testkit.history;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.testkit.history.RegisterHistory.Applied;
import dev.tutti.testkit.history.RegisterHistory.NotApplied;
import dev.tutti.testkit.history.RegisterHistory.Observation;
import dev.tutti.testkit.history.RegisterHistory.Read;
import dev.tutti.testkit.history.RegisterHistory.TimedOut;
import dev.tutti.testkit.history.RegisterHistory.Update;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegisterHistoryTest {
    /** Updates 1 and 2 both claim the free register, and update 3 takes it from the first. */
    private static final Map<Integer, Update> UPDATES =
            Map.of(1, new Update(1, 0, 1, 0), 2, new Update(2, 0, 2, 0), 3, new Update(3, 1, 3, 10));

    private static void checkHistory(Observation... observations) {
        var history = new RegisterHistory();
        List.of(observations).forEach(history::addObservation);
        history.check(UPDATES::get);
    }

    private static void assertViolation(String expectedMessage, Observation... observations) {
        assertThatThrownBy(() -> checkHistory(observations)).hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsOverlappingOperationsInEitherOrder() {
        assertThatCode(() -> checkHistory(
                        new Applied(1, 0, 5),
                        new Read(0, List.of(), 4, 6),
                        new NotApplied(0, 1, 0, 7),
                        new Read(3, List.of(1, 3), 8, 11)))
                .doesNotThrowAnyException();
    }

    @Test
    void reportsTwoWinners() {
        assertViolation("condition did not hold", new Read(2, List.of(1, 2), 5, 6));
        assertViolation(
                "misses an earlier operation",
                new Applied(1, 0, 1),
                new Applied(2, 0, 2),
                new Read(1, List.of(1), 5, 6));
    }

    @Test
    void reportsAFailedConditionOnAnEarlierState() {
        assertViolation(
                "misses an earlier operation",
                new Applied(1, 0, 1),
                new NotApplied(7, 0, 2, 3),
                new Read(1, List.of(1), 5, 6));
    }

    @Test
    void reportsAReadOfAnUpdateThatHasNotBegun() {
        assertViolation("began after its end", new Read(3, List.of(1, 3), 5, 6));
    }

    @Test
    void reportsAnUpdateThatAppearsAfterItsTimeoutAndALaterRead() {
        assertViolation(
                "misses an earlier operation",
                new TimedOut(1, 0, 1),
                new Read(0, List.of(), 2, 3),
                new Read(1, List.of(1), 5, 6));
    }
}
