package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica answers the requests beyond its memory instead of holding them while it waits. */
class DeferredRequestTest {
    private static final int REQUEST_COUNT = 200;
    private static final int REQUEST_BYTES = 200 << 10;

    enum Wait {
        EPOCH,
        SYNC
    }

    private final Scenario scenario = new Scenario(1, 3, 3);
    private int responseCount;

    @ParameterizedTest
    @EnumSource
    void holdsAtMostAnEighthOfTheBudget(Wait wait) {
        SimulatedNode replica = scenario.getNode(1);
        PartitionKey key = scenario.createKey(0);
        Atom atom = scenario.createValue(0, 1);
        var mutation = new Mutation(key, RowCodec.encodeAtoms(List.of(atom)));
        replica.getProcess().stallDisk(Duration.ofSeconds(5).toNanos());
        var _ = scenario.writeMutation(scenario.getNode(0), mutation, ConsistencyLevel.QUORUM);
        scenario.simulation.runFor(Duration.ofMillis(10));
        scenario.simulation.getNetwork().setDropFilter(message -> {
            responseCount += message.type() == MessageType.READ_RESPONSE ? 1 : 0;
            return message.sender().equals(new Endpoint(replica.getAddress(), Endpoint.CONTROL_SHARD))
                    && wait == Wait.EPOCH;
        });
        long epoch = replica.getMetadata().getEpoch() + (wait == Wait.EPOCH ? 1 : 0);
        int range = Tokens.getRange(key.token(), replica.getMetadata().getRangeCount());
        ByteWriter request = new ByteWriter().writeLong(-1).writeByte(0);
        new Fence(epoch, scenario.cluster.getKeyspace().replicaSets().get(range).version(), epoch).writeTo(request);
        var command = new ReadCommand(key, List.of(RowSlice.ofRow(new byte[REQUEST_BYTES / 2])), false, 1, 0);
        int flags = ReplicaRead.AWAITS_ADMITTED_WRITES | ReplicaRead.HAS_EXPECTED_ROWS;
        new ReplicaRead(command, null, flags, 0, mutation.rows(), null).writeTo(request);

        for (int index = 0; index < REQUEST_COUNT; index++) {
            var _ = scenario.getNode(0)
                    .getProcess()
                    .getTransport(0)
                    .send(new Endpoint(replica.getAddress(), 0), MessageType.READ_REQUEST, request);
        }
        scenario.simulation.runFor(Duration.ofMillis(50));

        assertThat((long) (REQUEST_COUNT - responseCount) * REQUEST_BYTES)
                .isBetween(1L, SimulatedProcess.DEFAULT_MEMORY_BUDGET_BYTES / 8);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.runFor(Duration.ofSeconds(20));
        assertThat(replica.getProcess().getLoop(0).getMemory().getReservedBytes(MemoryPool.DEFERRED))
                .isZero();
    }
}
