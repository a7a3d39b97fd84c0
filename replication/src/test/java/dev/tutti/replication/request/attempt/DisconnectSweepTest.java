package dev.tutti.replication.request.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DisconnectSweepTest {
    private static final List<Endpoint> ENDPOINTS =
            List.of(new Endpoint("127.0.11.2", 0), new Endpoint("127.0.11.2", 1));
    private static final int ATTEMPT_COUNT = 10 * DisconnectSweep.MAX_IDS_PER_STEP + 1;

    private static final class RecordingAttempt {
        final Set<Endpoint> failedEndpoints = new HashSet<>();
        int visitCount;
        Runnable visitListener = () -> {};

        void visit(Predicate<Endpoint> isDisconnected) {
            visitCount++;
            ENDPOINTS.stream().filter(isDisconnected).forEach(failedEndpoints::add);
            visitListener.run();
        }
    }

    private final Simulation simulation = new Simulation(1);
    private final SequenceTable<RecordingAttempt> table = new SequenceTable<>(1_000);
    private final DisconnectSweep<RecordingAttempt> sweep = new DisconnectSweep<>(
            simulation.addMachine("127.0.11.1").startProcess().getLoop(0), table, RecordingAttempt::visit);

    @Test
    void visitsEachAttemptOnceForSimultaneousDisconnects() {
        List<RecordingAttempt> attempts = addAttempts();
        Stream.concat(ENDPOINTS.stream(), ENDPOINTS.stream()).forEach(sweep::addEndpoint);

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(attempts).allSatisfy(attempt -> {
            assertThat(attempt.visitCount).isEqualTo(1);
            assertThat(attempt.failedEndpoints).containsExactlyInAnyOrderElementsOf(ENDPOINTS);
        });
    }

    @Test
    void ignoresDisconnectThatPrecededAttempt() {
        sweep.addEndpoint(ENDPOINTS.getFirst());
        List<RecordingAttempt> attempts = addAttempts();
        sweep.addEndpoint(ENDPOINTS.getLast());

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(attempts).allMatch(attempt -> attempt.failedEndpoints.equals(Set.of(ENDPOINTS.getLast())));
    }

    @Test
    void reportsDisconnectDuringPassToAttemptsAlreadyVisited() {
        List<RecordingAttempt> attempts = addAttempts();
        RecordingAttempt middle = attempts.get(ATTEMPT_COUNT / 2);
        middle.visitListener = () -> {
            middle.visitListener = () -> {};
            sweep.addEndpoint(ENDPOINTS.getLast());
        };
        sweep.addEndpoint(ENDPOINTS.getFirst());

        simulation.runFor(Duration.ofSeconds(1));

        assertThat(attempts).allMatch(attempt -> attempt.failedEndpoints.equals(Set.copyOf(ENDPOINTS)));
    }

    private List<RecordingAttempt> addAttempts() {
        var attempts = new ArrayList<RecordingAttempt>();
        while (attempts.size() < ATTEMPT_COUNT) {
            attempts.add(new RecordingAttempt());
            table.add(attempts.getLast());
        }
        return attempts;
    }
}
