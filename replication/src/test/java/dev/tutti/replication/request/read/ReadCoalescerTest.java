package dev.tutti.replication.request.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowSlice;
import dev.tutti.replication.replica.ReadBatcher;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadCoalescerTest {
    private final Simulation simulation = new Simulation(1);
    private final List<RequestCallback<ReadResult>> startedReads = new ArrayList<>();
    private final List<Object> outcomes = new ArrayList<>();
    private final ReadCoalescer coalescer = new ReadCoalescer(
            new ReadBatcher(simulation.addMachine("127.0.11.1").startProcess().getLoop(0), _ -> {}),
            (_, _, callback) -> startedReads.add(callback));

    @Test
    void sharesOneOutcomeAmongEqualReadsOfOneBatch() {
        var failure = new RequestFailure.Overloaded("full");
        for (int count = 0; count < 3; count++) {
            addRead(createCommand(1, 1, 10), ConsistencyLevel.QUORUM);
            addRead(createCommand(2, 1, 10), ConsistencyLevel.QUORUM);
        }
        runBatch();

        assertThat(startedReads).hasSize(2);
        startedReads.getFirst().onSuccess(ReadResult.EMPTY);
        startedReads.getLast().onFailure(failure);
        assertThat(outcomes)
                .containsExactly(ReadResult.EMPTY, ReadResult.EMPTY, ReadResult.EMPTY, failure, failure, failure);
    }

    @Test
    void doesNotJoinReadThatHasStarted() {
        addRead(createCommand(1, 1, 10), ConsistencyLevel.QUORUM);
        runBatch();
        addRead(createCommand(1, 1, 10), ConsistencyLevel.QUORUM);
        runBatch();

        assertThat(startedReads).hasSize(2);
        startedReads.getFirst().onSuccess(ReadResult.EMPTY);
        assertThat(outcomes).hasSize(1);
    }

    @Test
    void separatesReadsThatDifferInLevelLimitOrRow() {
        addRead(createCommand(1, 1, 10), ConsistencyLevel.ONE);
        addRead(createCommand(1, 1, 10), ConsistencyLevel.QUORUM);
        addRead(createCommand(1, 1, 11), ConsistencyLevel.QUORUM);
        addRead(createCommand(1, 2, 11), ConsistencyLevel.QUORUM);
        runBatch();

        assertThat(startedReads).hasSize(4);
    }

    private void runBatch() {
        simulation.runFor(Duration.ofMillis(100));
    }

    /** The row changes only the slice's end, and so not the command's slot. */
    private static ReadCommand createCommand(int partition, int lastRow, int rowLimit) {
        var slice = new RowSlice(RowSlice.ALL.start(), new byte[] {RowSlice.ALL.start()[0], (byte) lastRow});
        return new ReadCommand(PartitionKey.of(1, new byte[] {(byte) partition}), List.of(slice), false, rowLimit, 0);
    }

    private void addRead(ReadCommand command, ConsistencyLevel consistency) {
        coalescer.add(command, consistency, new RequestCallback<>() {
            @Override
            public void onSuccess(ReadResult result) {
                outcomes.add(result);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                outcomes.add(failure);
            }
        });
    }
}
