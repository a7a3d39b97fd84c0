package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of replicas that differ while hints and repair are paused, after public bugs of Cassandra and ScyllaDB. */
class DivergentReadTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final SimulatedNode third = scenario.getNode(2);
    private final PartitionKey key = scenario.createKey(0);

    @BeforeEach
    void pauseRepair() {
        scenario.pauseRepair();
    }

    /** CASSANDRA-8933. */
    @Test
    void seesDeleteBeyondOneReplicasLimit() {
        writeRows(3);
        scenario.writeOnlyTo(List.of(first, third), key, scenario.createDelete(1));
        scenario.writeOnlyTo(List.of(second, third), key, scenario.createDelete(2));
        assertThat(scenario.readFrom(List.of(first, second), key, RowSlice.ALL, false, 1))
                .containsExactly(3);
    }

    /** CASSANDRA-13595. */
    @Test
    void scansPastPartitionsDeletedOnAlternateReplicas() {
        List<PartitionKey> keys =
                IntStream.range(0, 10).mapToObj(scenario::createKey).sorted().toList();
        keys.forEach(written -> scenario.writeToAll(written, scenario.createValue(0, 1)));
        for (int index = 0; index < 9; index++) {
            Atom delete = Atom.ofPartitionTombstone(scenario.getTimestamp());
            scenario.writeOnlyTo(List.of(index % 2 == 0 ? first : second), keys.get(index), delete);
        }
        List<PartitionKey> listedKeys =
                scenario.request(first, client -> client.listPartitions(key.tableId(), ConsistencyLevel.ALL, 1, keys));
        assertThat(listedKeys)
                .filteredOn(listed -> !scenario.readAtAll(listed).isEmpty())
                .containsExactly(keys.getLast());
    }

    /** ScyllaDB 10598. */
    @Test
    void appliesRangeTombstoneOfOneReplicaInReversedRead() {
        writeRows(10);
        scenario.writeOnlyTo(List.of(first, second), key, Atom.ofRowTombstone(3, 7, scenario.getTimestamp()));
        assertThat(scenario.readFrom(List.of(third, second), key, RowSlice.ALL, true, 1))
                .containsExactly(10, 9, 8, 2, 1);
    }

    @Test
    void repairsWholeValueThatReadDidNotSelect() {
        int largeValue = RowCodec.LARGE_VALUE_PERIOD;
        scenario.writeOnlyTo(List.of(second), key, scenario.createValue(1, largeValue));
        var selectNothing = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0, -1);

        var result = (ReadResult) scenario.<ReadResult>callDataService(
                first, (service, callback) -> service.read(selectNothing, ConsistencyLevel.ALL, callback));

        assertThat(result.rows()).hasSizeBetween(1, ReadCommand.MIN_OMITTED_VALUE_BYTES);
        scenario.requireAllReplicas(key, largeValue);
    }

    /** The first replica leaves out the row's last element, which it alone has; the others have deleted the first. */
    @Test
    void findsRowThatExistsOnlyByAtomThatAnAnswerLeftOut() {
        var firstElement = new Cell(1, Cell.COLLECTION_COLUMN, 0);
        var lastElement = new Cell(1, Cell.COLLECTION_COLUMN, 1);
        scenario.writeToAll(key, Atom.ofValue(firstElement, scenario.getTimestamp(), Atoms.NO_EXPIRY, 1));
        scenario.writeOnlyTo(
                List.of(first), key, Atom.ofValue(lastElement, scenario.getTimestamp(), Atoms.NO_EXPIRY, 2));
        scenario.writeOnlyTo(List.of(second, third), key, Atom.ofCellTombstone(firstElement, scenario.getTimestamp()));
        ReadCommand selectNothing = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0, -1).withLimits(10, 64);

        var result = (ReadResult) scenario.<ReadResult>callDataService(
                first, (service, callback) -> service.read(selectNothing, ConsistencyLevel.ALL, callback));

        assertThat(RowCodec.decodeLiveAtoms(result.rows(), 0))
                .extracting(Atom::value)
                .containsExactly(2);
    }

    /** Each attempt meets another write in flight, which moves the only live element beyond an answer's last one. */
    @Test
    void readsRowWhoseElementsAreReplacedDuringEveryAttempt() {
        long timestamp = scenario.getTimestamp();
        scenario.writeToAll(
                key,
                Atom.ofValue(createElement(0), timestamp, Atoms.NO_EXPIRY, 1),
                Atom.ofValue(createElement(1), timestamp, Atoms.NO_EXPIRY, 1));
        ReadCommand selectNothing = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0, -1).withLimits(10, 64);
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);
        for (int index = 1; index < Byte.MAX_VALUE; index++) {
            int path = index;
            second.getProcess().getLoop(0).schedule(300_000L * index, () -> replaceElements(path));
        }
        scenario.simulation.runFor(Duration.ofMillis(5));

        Object result = scenario.<ReadResult>callDataService(
                first, (service, callback) -> service.read(selectNothing, ConsistencyLevel.ALL, callback));

        assertThat(result).isInstanceOf(ReadResult.class);
        assertThat(RowCodec.decodeLiveAtoms(((ReadResult) result).rows(), 0)).isNotEmpty();
    }

    private void replaceElements(int firstPath) {
        long timestamp = scenario.getTimestamp();
        List<Atom> atoms = List.of(
                Atom.ofCellTombstone(createElement(Cell.NO_PATH), timestamp - 1),
                Atom.ofValue(createElement(firstPath), timestamp, Atoms.NO_EXPIRY, 1),
                Atom.ofValue(createElement(firstPath + 1), timestamp, Atoms.NO_EXPIRY, 1));
        var _ = new Client(scenario.cluster, second, 0).write(key, ConsistencyLevel.ONE, _ -> atoms);
    }

    private static Cell createElement(int path) {
        return new Cell(1, Cell.COLLECTION_COLUMN, path);
    }

    @Test
    void omitsOldTombstonesThatBothReplicasHave() {
        writeRows(3);
        scenario.writeOnlyTo(List.of(first, second), key, scenario.createDelete(1), scenario.createDelete(2));
        third.getMachine().losePower();
        stallWatermark();
        var command = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, scenario.getTimestamp() / 1_000_000);

        var result = (ReadResult) scenario.<ReadResult>callDataService(
                first, (service, callback) -> service.read(command, ConsistencyLevel.QUORUM, callback));

        assertThat(RowCodec.decodeLiveAtoms(result.rows(), 0))
                .extracting(Atom::value)
                .containsExactly(3);
        assertThat(new RowCursor().reset(result.rows())).matches(row -> row.next() && !row.next(), "has one row");
    }

    @Test
    void appliesOldTombstoneThatOneReplicaLacks() {
        writeRows(2);
        scenario.writeOnlyTo(List.of(first, third), key, scenario.createDelete(1));
        stallWatermark();

        assertThat(scenario.readFrom(List.of(first, second), key)).containsExactly(2);
    }

    /** The two replicas return the same rows, since the second lacks both the value and its tombstone. */
    @Test
    void repairsOldTombstoneThatDecidedAnEmptyAnswer() {
        scenario.writeOnlyTo(List.of(first, third), key, scenario.createValue(1, 1));
        scenario.writeOnlyTo(List.of(first), key, scenario.createDelete(1));
        stallWatermark();

        assertThat(scenario.readFrom(List.of(first, second), key)).isEmpty();
        assertThat(scenario.readFrom(List.of(second, third), key)).isEmpty();
    }

    /** Waits, and lets the first node learn that the watermark stands still without repairing a row. */
    private void stallWatermark() {
        scenario.simulation.runFor(Duration.ofSeconds(35));
        scenario.readFrom(List.of(first, second), key, RowCodec.createSlice(9, 9), false, 1);
    }

    /** CASSANDRA-2494. */
    @Test
    void repairsBeforeAnswering() {
        writeRows(1);
        scenario.writeOnlyTo(List.of(first), key, scenario.createValue(1, 2));
        assertThat(scenario.readFrom(List.of(first, second), key)).containsExactly(2);
        first.getMachine().losePower();
        assertThat(scenario.readFrom(List.of(second, third), key)).containsExactly(2);
    }

    /** CASSANDRA-14635. Replicas always return whole rows, so the write spans two rows instead of two columns. */
    @Test
    void repairsWholeWriteWhenReadSelectsPartOfIt() {
        writeRows(2);
        scenario.writeOnlyTo(List.of(first), key, scenario.createValue(1, 3), scenario.createValue(2, 4));
        assertThat(scenario.readFrom(List.of(first, second), key, RowCodec.createSlice(1, 1), false, 10))
                .containsExactly(3);
        assertThat(scenario.readFrom(List.of(second, third), key)).containsExactly(3, 4);
    }

    private void writeRows(int rowCount) {
        for (int row = 1; row <= rowCount; row++) {
            scenario.writeToAll(key, scenario.createValue(row, row));
        }
    }

    @Test
    void resultAboveItsReservationDoesNotConfirmAnEmptyAnswer() {
        PartitionKey wideKey = scenario.createKey(0);
        scenario.pauseRepair();
        scenario.writeOnlyTo(
                List.of(scenario.getNode(1), scenario.getNode(2)),
                wideKey,
                IntStream.range(0, 50)
                        .mapToObj(row -> scenario.createValue(row, row))
                        .toArray(Atom[]::new));
        ReadCommand command = new ReadCommand(wideKey, List.of(RowSlice.ALL), false, 100, 0).withReservedBytes(100);

        Object outcome = scenario.<ReadResult>callDataService(
                scenario.getNode(0), (service, callback) -> service.read(command, ConsistencyLevel.QUORUM, callback));

        assertThat(outcome).isInstanceOf(RequestFailure.ExceedsReservation.class);
    }
}
