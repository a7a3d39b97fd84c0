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
    void reservesNothingIfLoopsNeedOverHalfOfTheProcessors() {
        var processors = new BitSet();
        processors.set(4, 7);

        assertThat(ProcessorAffinity.reserveForLoops(1, processors).isActive()).isTrue();
        assertThat(ProcessorAffinity.reserveForLoops(2, processors).isActive()).isFalse();
    }
}
