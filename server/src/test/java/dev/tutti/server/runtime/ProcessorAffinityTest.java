package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProcessorAffinityTest {
    @Test
    void keepsWorkerOffTheFirstProcessor() {
        assumeTrue(Linux.IS_AVAILABLE && Linux.getAffinity().cardinality() > 1);
        BitSet processors = Linux.getAffinity();
        var affinity = ProcessorAffinity.reserveForLoops(1, processors);

        BitSet workerProcessors = CompletableFuture.supplyAsync(
                        () -> {
                            affinity.restrictWorker(Linux.CURRENT_THREAD);
                            return Linux.getAffinity();
                        },
                        Thread.ofPlatform()::start)
                .join();

        assertThat(Linux.getAffinity()).isEqualTo(processors);
        processors.clear(processors.nextSetBit(0));
        assertThat(workerProcessors).isEqualTo(processors);
    }

    @Test
    void growsReservationWithLoopThreadsButLeavesOneProcessor() {
        var processors = new BitSet();
        processors.set(4, 8);
        var affinity = ProcessorAffinity.reserveForLoops(2, processors);

        assertThat(affinity.resizeReservation(1)).isFalse();
        assertThat(affinity.getWorkerProcessors().stream()).containsExactly(6, 7);
        assertThat(affinity.getLoopProcessors(0, 1).stream()).containsExactly(4, 5);

        assertThat(affinity.resizeReservation(3)).isTrue();
        assertThat(affinity.getWorkerProcessors().stream()).containsExactly(7);
        assertThat(affinity.getLoopProcessors(0, 3).stream()).containsExactly(4);
        assertThat(affinity.getLoopProcessors(2, 3).stream()).containsExactly(6);

        assertThat(affinity.resizeReservation(4)).isFalse();
        assertThat(affinity.getLoopProcessors(0, 4)).isEqualTo(processors);

        assertThat(affinity.resizeReservation(2)).isTrue();
        assertThat(affinity.getWorkerProcessors().stream()).containsExactly(6, 7);
    }

    @Test
    void reservesNothingIfLoopsNeedOverHalfOfTheProcessors() {
        var processors = new BitSet();
        processors.set(4, 7);

        assertThat(ProcessorAffinity.reserveForLoops(1, processors).isActive()).isTrue();
        assertThat(ProcessorAffinity.reserveForLoops(2, processors).isActive()).isFalse();
    }
}
