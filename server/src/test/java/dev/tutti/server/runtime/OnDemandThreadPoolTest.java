package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedTransferQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OnDemandThreadPoolTest {
    @Test
    void reusesIdleThread() {
        try (var pool = new OnDemandThreadPool(32, 60, Thread.ofPlatform().factory())) {
            for (int count = 0; count < 32; count++) {
                CompletableFuture.runAsync(() -> {}, pool).join();
                while (!((LinkedTransferQueue<?>) pool.getQueue()).hasWaitingConsumer()) {
                    Thread.onSpinWait();
                }
            }

            assertThat(pool.getLargestPoolSize()).isOne();
        }
    }

    @Test
    void queuesTasksOnceAllThreadsAreBusy() {
        try (var pool = new OnDemandThreadPool(3, 60, Thread.ofPlatform().factory())) {
            var release = new CompletableFuture<Boolean>();
            List<CompletableFuture<Boolean>> results = IntStream.range(0, 10)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(release::join, pool))
                    .toList();
            int threadCount = pool.getPoolSize();
            release.complete(true);

            assertThat(threadCount).isEqualTo(3);
            assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofSeconds(30)));
        }
    }
}
