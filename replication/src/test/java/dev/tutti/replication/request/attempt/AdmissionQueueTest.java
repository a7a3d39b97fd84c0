package dev.tutti.replication.request.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int WEIGHT = 3;

    private final Simulation simulation = new Simulation(1);
    private final AdmissionQueue<WriteAcknowledgement> queue = new AdmissionQueue<>(
            simulation.addMachine("127.0.11.1").startProcess().getLoop(0), WEIGHT + 1, TIMEOUT);
    private final List<RequestCallback<WriteAcknowledgement>> startedWrites = new ArrayList<>();
    private final List<Object> outcomes = new ArrayList<>();

    @Test
    void startsWaitingWriteWhenEarlierOneEnds() {
        addWrites(4);
        assertThat(startedWrites).hasSize(2);
        assertThat(queue.getWaitingWeight()).isEqualTo(2L * WEIGHT);

        startedWrites.getFirst().onSuccess(WriteAcknowledgement.DURABLE);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(startedWrites).hasSize(3);
        assertThat(outcomes).containsExactly(WriteAcknowledgement.DURABLE);
    }

    @Test
    void refusesWritesThatWaitedBeyondTimeoutWithoutStartingThem() {
        addWrites(4);
        simulation.runFor(TIMEOUT.plusMillis(100));

        startedWrites.getFirst().onFailure(new RequestFailure.Failed(2, 0, 1, "a replica failed"));
        simulation.runFor(Duration.ofMillis(100));

        assertThat(startedWrites).hasSize(2);
        assertThat(outcomes)
                .hasExactlyElementsOfTypes(
                        RequestFailure.Failed.class, RequestFailure.Overloaded.class, RequestFailure.Overloaded.class);
        assertThat(queue.getWaitingWeight()).isZero();
    }

    @Test
    void refusesAtOnceWhatIsExpectedToWaitTooLong() {
        addWrites(3);
        simulation.runFor(TIMEOUT.multipliedBy(3).dividedBy(4));
        startedWrites.getFirst().onSuccess(WriteAcknowledgement.DURABLE);
        simulation.runFor(Duration.ofMillis(1));

        addWrites(2);

        assertThat(queue.getWaitingWeight()).isEqualTo(WEIGHT);
        assertThat(outcomes.getLast()).isInstanceOf(RequestFailure.Overloaded.class);
    }

    private void addWrites(int writeCount) {
        var callback = new RequestCallback<WriteAcknowledgement>() {
            @Override
            public void onSuccess(WriteAcknowledgement acknowledgement) {
                outcomes.add(acknowledgement);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                outcomes.add(failure);
            }
        };
        for (int index = 0; index < writeCount; index++) {
            queue.add(WEIGHT, callback, startedWrites::add);
        }
    }
}
