package dev.tutti.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashQueueTest {
    @Test
    void runsALoginBeforeTheGuessesThatFillTheQueue() {
        var queue = new HashQueue();
        var start = new CompletableFuture<Boolean>();
        var gate = new CompletableFuture<Boolean>();
        var guessCount = new AtomicInteger();
        var _ = queue.submitHashing("10.0.0.1", () -> start.complete(true) && gate.join());
        start.join();
        List<CompletableFuture<Boolean>> guesses = Stream.generate(
                        () -> queue.<Boolean>submitHashing("10.0.0.1", () -> {
                            guessCount.incrementAndGet();
                            return null;
                        }))
                .limit(100)
                .toList();

        CompletableFuture<Integer> login = queue.submitHashing("10.0.0.2", guessCount::get);
        gate.complete(true);

        assertThat(login.join()).as("guesses before the login").isZero();
        assertThat(guesses)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(100 - HashQueue.MAX_QUEUED_HASHES + 1);
    }
}
