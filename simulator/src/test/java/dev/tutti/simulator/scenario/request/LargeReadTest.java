package dev.tutti.simulator.scenario.request;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Reads whose answers exceed the pools of the memory budget. */
class LargeReadTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode coordinator = scenario.getNode(0);
    private final PartitionKey key = scenario.createKey(0);
    private final ReadCommand command = new ReadCommand(key, List.of(RowSlice.ALL), false, 10, 0);

    @Test
    void stopsWaitingForMergeMemoryAtTheTimeout() {
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);
        var writer = new RowListWriter();
        var value = new byte[5 << 20];
        writer.beginRow(createRowKey(0, 0));
        writer.writeCell(
                Atoms.FIRST_USER_COLUMN, null, scenario.getTimestamp(), Atoms.NO_EXPIRY, value, 0, value.length);
        writer.endRow();
        writeRows(writer, ConsistencyLevel.ONE);
        MemoryAccount memory = coordinator.getProcess().getLoop(0).getMemory();
        memory.createReservation(MemoryPool.SCRATCH).forceResize(memory.getSharedCapacityBytes(MemoryPool.SCRATCH));

        assertThat(readPartition()).isInstanceOf(RequestFailure.TimedOut.class);

        assertThat(memory.hasSharedWaiters(MemoryPool.SCRATCH)).isFalse();
    }

    @Test
    void learnsFromPartialResultThatRangeTombstonesAreRepaired() {
        long timestamp = scenario.getTimestamp() + TimeUnit.SECONDS.toMicros(16);
        scenario.writeToAll(
                key, Atom.ofValue(new Cell(1, Cell.FIRST_COLUMN, Cell.NO_PATH), timestamp + 1, Atoms.NO_EXPIRY, 7));
        assertThat(readPartition()).isInstanceOf(ReadResult.class);
        // Without compaction, no tombstone is purged.
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            MemoryAccount memory = node.getProcess().getLoop(0).getMemory();
            memory.createReservation(MemoryPool.BACKGROUND)
                    .forceResize(memory.getSharedCapacityBytes(MemoryPool.BACKGROUND));
        }
        // Each tombstone is wider and older than the last, so a read cannot leave out any that a replica may lack.
        for (int batch = 0; batch < 3; batch++) {
            var writer = new RowListWriter();
            for (int index = 200 * batch; index < 200 * (batch + 1); index++) {
                writer.beginRow(RowKeys.createRangeTombstoneKey(
                        new RowSlice(RowSlice.ALL.start(), createRowKey(index, 60_000))));
                writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, timestamp - index);
                writer.endRow();
            }
            writeRows(writer, ConsistencyLevel.ALL);
            scenario.simulation.runFor(Duration.ofSeconds(5));
        }

        var first = (ReadResult) readPartition();
        assertThat(RowCodec.decodeLiveAtoms(first.rows(), 0)).isEmpty();

        // With the coordinator's old watermark, the remaining tombstones would take several further reads.
        var second = (ReadResult) readPartition(command.resumeAt(requireNonNull(first.boundary()), 10));
        assertThat(second.boundary()).isNull();
        assertThat(RowCodec.decodeLiveAtoms(second.rows(), 0)).hasSize(1);
    }

    @Test
    void turnsToAnotherReplicaIfEachRefusalHasLaterWatermark() {
        scenario.writeToAll(key, scenario.createValue(1, 7));
        var refusedRequests = new ArrayList<Message>();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            boolean isRefused = message.type() == MessageType.READ_REQUEST
                    && (refusedRequests.isEmpty()
                            || refusedRequests.getFirst().target().equals(message.target()));
            if (isRefused) {
                refusedRequests.add(message);
                scenario.simulation.schedule(10_000, () -> refuseAsTooLarge(message));
            }
            return isRefused;
        });

        assertThat(readPartition()).isInstanceOf(ReadResult.class);
        assertThat(refusedRequests).hasSize(2);
    }

    /** Answers as a replica with a small heap and an advancing watermark does. */
    private void refuseAsTooLarge(Message request) {
        var response = new ByteWriter()
                .writeBytes(request.payload(), 0, Long.BYTES + 1)
                .writeByte(ReplicaStatus.TOO_LARGE.ordinal())
                .writeVarLong(scenario.getTimestamp());
        ReadResult.EMPTY.writeTo(response);
        response.writeLong(scenario.cluster.getTrueWallMicros());
        scenario.simulation
                .getNetwork()
                .deliver(new Message(
                        request.target(), request.sender(), MessageType.READ_RESPONSE, response.toByteArray()));
    }

    private static byte[] createRowKey(int index, int paddingBytes) {
        return new ByteWriter()
                .writeByte(RowKeys.REGULAR)
                .writeInt(index)
                .writeBytes(new byte[paddingBytes])
                .toByteArray();
    }

    private void writeRows(RowListWriter writer, ConsistencyLevel consistency) {
        var mutation = new Mutation(key, writer.output().toByteArray());
        Object outcome = scenario.writeMutation(coordinator, mutation, consistency);
        assertThat(outcome).isInstanceOf(WriteAcknowledgement.class);
    }

    private Object readPartition() {
        return readPartition(command);
    }

    private Object readPartition(ReadCommand read) {
        return scenario.<ReadResult>callDataService(
                coordinator, (service, callback) -> service.read(read, ConsistencyLevel.QUORUM, callback));
    }
}
