package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.counter.CounterStatistics;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule that keeps a counter exact; see docs/internals/counters.md. */
class CounterScenarioTest extends CounterScenario {
    private static final long CLOCK_LEAD_MICROS = 150_000;

    @Test
    void combinesIncrementsThatWaitForTheirPartition() {
        List<CompletableFuture<CqlResponse>> responses = IntStream.range(0, 30)
                .mapToObj(_ -> send(first, QUORUM, formatIncrement(1)))
                .toList();

        responses.forEach(response ->
                assertThat(scenario.simulation.await(response).message()).isEmpty());
        assertThat(readConverged()).containsExactly(30);
        assertThat(sumStatistics(CounterStatistics::writeCount)).isLessThan(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ONE", "QUORUM"})
    void keepsIncrementOfWriterThatMissedDelete(ConsistencyLevel consistency) {
        increment(first, ALL, 1);
        bypassedNodes = List.of(first);
        execute(second, consistency, "DELETE FROM music.plays" + ROW);

        increment(first, consistency, 2);

        assertThat(readConverged()).containsExactly(2);
    }

    @Test
    void refusesDeleteAtOneWithoutQuorum() {
        increment(first, ALL, 1);
        first.getMachine().killProcess();
        second.getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofSeconds(3));

        CqlResponse response = scenario.simulation.await(send(third, ONE, "DELETE FROM music.plays" + ROW));
        increment(third, ONE, 2);

        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        first.start();
        second.start();
        assertThat(readConverged()).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "n FROM music.plays" + ROW,
                "FROM music.plays" + ROW,
                "FROM music.plays WHERE k = 1 AND c > 0",
                "FROM music.plays WHERE k = 1"
            })
    void ordersDeletesAndIncrementsWhateverTheirClocks(String deleted) {
        second.getMachine().getClock().setOffsetMicros(CLOCK_LEAD_MICROS);
        scenario.simulation.runFor(Duration.ofSeconds(2));

        increment(second, QUORUM, 1);
        execute(first, QUORUM, "DELETE " + deleted);
        assertThat(execute(third, QUORUM, "SELECT n FROM music.plays" + ROW)).isEmpty();
        execute(second, QUORUM, "DELETE " + deleted);
        increment(first, QUORUM, 2);

        assertThat(readConverged()).containsExactly(2);
    }

    @Test
    void overwritesNoVersionThatRestartedWriterHasLost() {
        increment(first, ALL, 1);
        bypassedNodes = List.of(third);
        int writeCount = sentWriteCount;
        var _ = send(first, QUORUM, formatIncrement(2));
        scenario.simulation.runUntil(() -> sentWriteCount > writeCount);
        // The network has the write to the second node, and the first has not logged it.
        first.getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofMillis(50));
        assertThat(execute(second, ONE, "SELECT n FROM music.plays" + ROW)).containsExactly(3);
        second.getMachine().killProcess();
        bypassedNodes = List.of();
        first.start();
        scenario.simulation.runUntil(first::isServing);
        scenario.cluster.waitUntilNone(() -> Optional.of(scenario.simulation
                        .await(send(first, QUORUM, "SELECT n FROM music.plays" + ROW))
                        .message())
                .filter(error -> !error.isEmpty()));

        increment(first, QUORUM, 4);

        second.start();
        assertThat(readConverged()).containsExactly(7);
    }

    @Test
    void passesIncrementToAnotherWriterIfLocalReplicaRefusesIt() {
        increment(first, ALL, 1);
        first.getMachine().getDisk().setCapacityBytes(0);
        scenario.simulation.runFor(Duration.ofSeconds(2));

        increment(first, QUORUM, 2);
        increment(first, QUORUM, 4);

        first.getMachine().getDisk().clearFaults();
        assertThat(readConverged()).containsExactly(7);
    }

    @Test
    void foldsOldCellsOfAllWriters() {
        scenario.cluster.getNodes().forEach(node -> increment(node, ALL, 1));
        passWriteWindow();

        increment(first, ALL, 4);

        assertThat(sumStatistics(CounterStatistics::foldedCellCount)).isEqualTo(3);
        assertThat(readConverged()).containsExactly(7);
    }

    @Test
    void foldsNothingWhileReplicaHasUnrepairedIncrement() {
        increment(first, ALL, 1);
        increment(second, ALL, 2);
        passWriteWindow();
        bypassedNodes = List.of(first, second);
        increment(third, ONE, 4);
        bypassedNodes = List.of(third);
        scenario.simulation.runFor(getWriteWindow().multipliedBy(2));

        increment(first, QUORUM, 8);

        assertThat(readConverged()).containsExactly(15);
    }

    @Test
    void addsToNoCellThatAnotherWriterMayHaveFolded() {
        increment(first, ALL, 1);
        // A writer folds only some time after it has first used a version of the table.
        execute(first, ALL, "ALTER TABLE music.plays WITH comment = 'changed'");
        increment(second, ALL, 2);
        passWriteWindow();
        bypassedNodes = List.of(first, third);
        increment(second, ONE, 4);
        assertThat(sumStatistics(CounterStatistics::foldedCellCount)).isEqualTo(2);
        bypassedNodes = List.of(second);

        increment(first, QUORUM, 8);

        assertThat(readConverged()).containsExactly(15);
    }

    @Test
    void readsNothingUntilMemoryIsReserved() {
        MemoryAccount memory = first.getProcess().getLoop(0).getMemory();
        List<Reservation> reservations = Stream.generate(() -> memory.createReservation(MemoryPool.RESULT))
                .takeWhile(reservation -> reservation.tryResize(1 << 10))
                .toList();
        int readCount = answeredReadCount;

        CompletableFuture<CqlResponse> response = send(first, QUORUM, formatIncrement(1));
        scenario.simulation.runFor(Duration.ofMillis(100));

        assertThat(answeredReadCount).isEqualTo(readCount);
        reservations.forEach(Reservation::release);
        assertThat(scenario.simulation.await(response).message()).isEmpty();
        assertThat(memory.getReservedBytes(MemoryPool.RESULT)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsOnceWhenDriverRepeatsRequestOnAnotherNode(boolean breaksConnection) {
        execute(first, ALL, "CREATE TABLE music.queues (k int PRIMARY KEY, tracks list<int>)");
        long timestamp = scenario.getTimestamp();

        for (SimulatedNode node : scenario.cluster.getNodes()) {
            CqlClient client = frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR);
            scenario.simulation.await(
                    client.execute(QUORUM, "UPDATE music.queues SET tracks = tracks + [1, 1] WHERE k = 1", timestamp));
            if (breaksConnection) {
                client.breakConnection(0);
            }
        }

        assertThat(execute(first, ALL, "SELECT tracks FROM music.queues WHERE k = 1"))
                .containsExactly(1, 1);
    }
}
