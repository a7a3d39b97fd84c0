package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.counter.CounterStatistics;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica shows a part of a statement that has changed several counters of a partition. */
class CounterAtomicityTest extends CounterScenario {
    private static final String INCREMENT_BOTH = "UPDATE music.plays SET n += 100, m += 100" + ROW;

    @ParameterizedTest
    @ValueSource(ints = {0, 1_200, 6_000})
    void sendsWholeStatementToLiveReplicaThatMissedIt(int delayMillis) {
        bypassedNodes = List.of(third);
        execute(first, QUORUM, INCREMENT_BOTH);
        isRepairPaused = true;
        scenario.simulation.runFor(Duration.ofMillis(10));
        bypassedNodes = List.of();
        scenario.simulation.runFor(Duration.ofMillis(delayMillis));

        increment(first, QUORUM, 1);

        assertThat(readReplica(third, "n, m")).isIn(List.of(1), List.of(101, 100));
        assertThat(readConverged()).containsExactly(101);
    }

    @Test
    void keepsStatementWholeThatChangesTwoRows() {
        bypassedNodes = List.of(third);
        execute(first, QUORUM, "UPDATE music.plays SET n += 100, total += 100" + ROW);
        isRepairPaused = true;
        scenario.simulation.runFor(Duration.ofMillis(10));
        bypassedNodes = List.of();

        increment(first, QUORUM, 1);

        assertThat(readReplica(third, "n, total")).isIn(List.of(1), List.of(101, 100));
    }

    @Test
    void sendsNoLaterVersionToReplicaThatWasDown() {
        isRepairPaused = true;
        scenario.isolateNode(third);
        scenario.simulation.runFor(Duration.ofSeconds(6));
        execute(first, QUORUM, INCREMENT_BOTH);
        increment(first, QUORUM, 1);
        scenario.simulation.getNetwork().heal();

        int sum = 101;
        int writeCount = sentWriteCount;
        for (int count = 0; count < 100; count++) {
            increment(first, QUORUM, 1);
            sum++;
            List<Integer> values = readReplica(third, "n, m");
            assertThat(values.size() == 2).isEqualTo(!values.isEmpty() && values.getFirst() > 100);
        }

        assertThat(sentWriteCount - writeCount).isGreaterThan(100);
        assertThat(readConverged()).containsExactly(sum);
    }

    @Test
    void keepsStatementWholeWhoseWriterHasMissedDeleteAndHasNoQuorum() {
        increment(third, ALL, 1);

        requireWholeStatementAfterMissedDelete();
    }

    @Test
    @ExpectedFailure("the statement")
    void keepsStatementWholeWhoseWriterHadNoQuorumBeforeAndAfterMissedDelete() {
        scenario.isolateNode(third);
        increment(third, ONE, 1);
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofMillis(500));

        requireWholeStatementAfterMissedDelete();
    }

    private void requireWholeStatementAfterMissedDelete() {
        bypassedNodes = List.of(third);
        execute(first, QUORUM, "DELETE FROM music.plays" + ROW);
        first.getMachine().killProcess();
        second.getMachine().killProcess();
        scenario.simulation.runFor(Duration.ofMillis(100));

        execute(third, ONE, INCREMENT_BOTH);

        first.start();
        second.start();
        bypassedNodes = List.of();
        scenario.converge();
        assertThat(readReplica(third, "n, m")).as("the statement").isIn(List.of(), List.of(100, 100));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE n FROM music.plays" + ROW,
                "DELETE FROM music.plays" + ROW,
                "DELETE FROM music.plays WHERE k = 1 AND c > 0"
            })
    void keepsStatementWholeBesideDeleteOfPartitionBelowEarlierDelete(String earlierDelete) {
        deleteWithFastClock(earlierDelete);

        incrementBesideDeleteOfPartition(third, () -> {});

        assertThat(readReplica(first, "n, total")).isIn(List.of(), List.of(1, 1));
    }

    @Test
    void keepsStatementWholeBesideOverlappingDeletesOfTwoCoordinators() {
        incrementBesideDeleteOfPartition(second, () -> deleteWithFastClock("DELETE FROM music.plays" + ROW));

        assertThat(readReplica(first, "n, total")).isIn(List.of(), List.of(1, 1));
    }

    @Test
    void keepsStatementWholeBesideOverlappingDeletesOfTwoWriters() {
        isForwardingBlocked = true;

        incrementBesideDeleteOfPartition(third, () -> deleteWithFastClock("DELETE FROM music.plays" + ROW));

        assertThat(readReplica(first, "n, total")).as("the statement").isIn(List.of(), List.of(1, 1));
    }

    /** The static counter has a cell above the row's tombstone by then, which the second statement must not use. */
    @Test
    void keepsLaterStatementOfAnotherRowWholeBesideOverlappingDeletes() {
        isForwardingBlocked = true;

        incrementBesideDeleteOfPartition(third, () -> {
            deleteWithFastClock("DELETE FROM music.plays" + ROW);
            execute(first, QUORUM, "UPDATE music.plays SET n += 1, total += 1" + ROW);
            execute(first, QUORUM, "UPDATE music.plays SET m += 1, total += 1 WHERE k = 1 AND c = 2");
        });

        int total = execute(first, QUORUM, "SELECT DISTINCT total FROM music.plays WHERE k = 1")
                .getFirst();
        assertThat(execute(first, QUORUM, "SELECT sum(n), sum(m) FROM music.plays WHERE k = 1").stream()
                        .mapToInt(Integer::intValue)
                        .sum())
                .isEqualTo(total);
    }

    /** Each delete needs one new cell of n. */
    @Test
    @ExpectedFailure("the opened cells")
    void opensFewCellsOfStaticCounterBetweenDeletesOfRow() {
        int deleteCount = 20;
        for (int index = 0; index < deleteCount; index++) {
            execute(third, QUORUM, "DELETE FROM music.plays" + ROW);
            execute(third, QUORUM, "UPDATE music.plays SET n += 1, total += 1" + ROW);
        }

        assertThat(sumStatistics(CounterStatistics::openedCellCount) - deleteCount)
                .as("the opened cells")
                .isLessThan(5);
    }

    private void deleteWithFastClock(String delete) {
        CqlResponse response =
                scenario.simulation.await(send(first, QUORUM, delete, scenario.getTimestamp() + 500_000));
        assertThat(response.message()).isEmpty();
    }

    /** Runs beforeIncrement and an increment of two rows while the delete's coordinator is paused after its reads. */
    private void incrementBesideDeleteOfPartition(SimulatedNode coordinator, Runnable beforeIncrement) {
        int readCount = answeredReadCount;
        CompletableFuture<CqlResponse> delete =
                send(coordinator, QUORUM, "DELETE FROM music.plays WHERE k = 1", scenario.getTimestamp());
        scenario.simulation.runUntil(() -> answeredReadCount >= readCount + 2);
        coordinator.getProcess().pause();
        beforeIncrement.run();
        execute(first, QUORUM, "UPDATE music.plays SET n += 1, total += 1" + ROW);
        coordinator.getProcess().resume();
        scenario.simulation.await(delete);
        scenario.converge();
    }

    @Test
    void opensFewCellsWhileLiveReplicaMissesManyStatements() {
        bypassedNodes = List.of(third);

        for (int index = 0; index < 20; index++) {
            String rows = IntStream.range(100 * index, 100 * index + 400)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(","));
            execute(first, QUORUM, "UPDATE music.plays SET m += 1 WHERE k = 1 AND c IN (" + rows + ")");
        }

        // The statements select 2,300 rows, and 8,000 with their repetitions.
        assertThat(sumStatistics(CounterStatistics::openedCellCount)).isLessThan(3_000);
    }

    @Test
    void opensNoFurtherCellsWithoutFaults() {
        IntStream.range(0, 50).forEach(_ -> execute(first, QUORUM, INCREMENT_BOTH));

        assertThat(sumStatistics(CounterStatistics::openedCellCount)).isEqualTo(2);
        assertThat(readConverged()).containsExactly(5_000);
    }

    private List<Integer> readReplica(SimulatedNode node, String columns) {
        scenario.simulation.runFor(Duration.ofMillis(10));
        return execute(node, ONE, "SELECT " + columns + " FROM music.plays" + ROW);
    }
}
