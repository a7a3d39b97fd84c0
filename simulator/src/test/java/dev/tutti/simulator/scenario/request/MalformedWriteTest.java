package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator with a bug or a memory fault must not corrupt its peers. */
class MalformedWriteTest {
    @Test
    void replicasRefuseWriteWithDescendingRows() {
        var scenario = new Scenario(1, 3, 3);
        scenario.pauseRepair();
        PartitionKey key = scenario.createKey(0);
        byte[] rows = new ByteWriter()
                .writeBytes(RowCodec.encodeAtoms(List.of(scenario.createValue(2, 2))))
                .writeBytes(RowCodec.encodeAtoms(List.of(scenario.createValue(1, 1))))
                .toByteArray();

        Object outcome = scenario.writeMutation(scenario.getNode(0), new Mutation(key, rows), ConsistencyLevel.QUORUM);

        assertThat(outcome).isInstanceOf(RequestFailure.class);
        for (SimulatedNode peer : List.of(scenario.getNode(1), scenario.getNode(2))) {
            assertThat(peer.isServing()).isTrue();
            assertThat(scenario.getCopy(peer, key)).isEmpty();
        }
    }
}
