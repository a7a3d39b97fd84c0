package dev.tutti.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CollectorAffinityTest {
    @Test
    void givesCollectorAllProcessorsWhileHeapIsNearlyFull() {
        assumeTrue(Linux.IS_AVAILABLE && Linux.getAffinity().cardinality() >= 2);
        BitSet processors = Linux.getAffinity();
        var affinity = ProcessorAffinity.reserveForLoops(1, processors);
        var collector = new CollectorAffinity(affinity, List.of(Linux.CURRENT_THREAD));

        Runnable check = () -> {
            affinity.restrictWorker(Linux.CURRENT_THREAD);
            collector.updateAffinity(0.8, 0);
            assertThat(Linux.getAffinity()).isEqualTo(affinity.getWorkerProcessors());

            collector.updateAffinity(0.95, SECONDS.toNanos(1));
            assertThat(Linux.getAffinity()).isEqualTo(processors);

            collector.updateAffinity(0.5, SECONDS.toNanos(2));
            assertThat(Linux.getAffinity()).isEqualTo(processors);

            collector.updateAffinity(0.5, SECONDS.toNanos(60));
            assertThat(Linux.getAffinity()).isEqualTo(affinity.getWorkerProcessors());
        };

        assertThat(CompletableFuture.runAsync(check, Thread.ofPlatform()::start))
                .succeedsWithin(Duration.ofSeconds(30));
    }
}
