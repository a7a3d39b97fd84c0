package dev.tutti.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashQueueTest {
    /** The guesses name the role reports and come from 10.0.0.1. */
    @ParameterizedTest
    @CsvSource({"10.0.0.2, reports", "10.0.0.1, playlists"})
    void runsALoginBeforeTheGuessesThatFillTheQueue(String address, String roleName) {
        var queue = new HashQueue(1);
        var start = new CompletableFuture<Boolean>();
        var gate = new CompletableFuture<Boolean>();
        var guessCount = new AtomicInteger();
        var _ = queue.submitHashing("10.0.0.1", "reports", () -> start.complete(true) && gate.join());
        start.join();
        List<CompletableFuture<Boolean>> guesses = Stream.generate(
                        () -> queue.<Boolean>submitHashing("10.0.0.1", "reports", () -> {
                            guessCount.incrementAndGet();
                            return null;
                        }))
                .limit(HashQueue.MAX_QUEUED_HASHES + 68)
                .toList();

        CompletableFuture<Integer> login = queue.submitHashing(address, roleName, guessCount::get);
        gate.complete(true);

        assertThat(login).as("login beside a full queue").isNotCompletedExceptionally();
        assertThat(login.join()).as("guesses before the login").isZero();
        assertThat(guesses)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(68 + 1);
    }

    @Test
    void runsSharedCheckAtRankOfItsBestClient() {
        var queue = new HashQueue(1);
        var start = new CompletableFuture<Boolean>();
        var gate = new CompletableFuture<Boolean>();
        var guessCount = new AtomicInteger();
        for (int count = 0; count < 10; count++) {
            queue.submitHashing("10.0.0.1", "app", () -> null).join();
        }
        var _ = queue.submitHashing("10.0.0.2", "reports", () -> (start.complete(true) && gate.join()) ? null : false);
        start.join();
        var _ = queue.submitHashing("10.0.0.2", "reports", guessCount::incrementAndGet);
        CompletableFuture<Integer> login = queue.submitHashing("10.0.0.1", "app", guessCount::get);

        queue.promoteTask(login, "10.0.0.3", "app");
        queue.promoteTask(login, "10.0.0.1", "app");
        gate.complete(true);

        assertThat(login.join()).as("guesses before the login").isZero();
    }

    @Test
    void hashesInParallelUntilAMismatchAndAgainAfterAMatch() {
        assertRunsTwoHashesAtOnce(new HashQueue(2));
        var queue = new HashQueue(2);
        var mismatchGate = new CompletableFuture<Boolean>();
        var secondMismatchGate = new CompletableFuture<Boolean>();
        var mismatch = queue.submitHashing("10.0.0.1", "app", () -> mismatchGate.join() ? null : false);
        var _ = queue.submitHashing("10.0.0.1", "app", () -> secondMismatchGate.join() ? null : false);
        CompletableFuture<Boolean> queued = queue.submitHashing("10.0.0.1", "app", secondMismatchGate::isDone);

        mismatchGate.complete(true);
        mismatch.join();
        assertThat(queued).failsWithin(Duration.ofMillis(200));
        secondMismatchGate.complete(true);

        assertThat(queued.join()).as("waited for the only thread").isTrue();
        assertRunsTwoHashesAtOnce(queue);
    }

    private static void assertRunsTwoHashesAtOnce(HashQueue queue) {
        var secondStart = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> first = queue.submitHashing("10.0.0.2", "first", secondStart::join);
        var _ = queue.submitHashing("10.0.0.2", "second", () -> secondStart.complete(true));
        assertThat(first).succeedsWithin(Duration.ofMinutes(1));
    }
}
