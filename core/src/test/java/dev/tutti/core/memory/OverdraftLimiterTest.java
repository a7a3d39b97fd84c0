package dev.tutti.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class OverdraftLimiterTest {
    private static final long MIB = 1 << 20;
    private static final long HEAP_BYTES = 512 * MIB;

    /** Each stage holds about five copies of a value of 15 MiB. */
    private static final long OVERSIZE_BYTES = 75 * MIB;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final MemoryAccount account = new MemoryBudget(HEAP_BYTES / 4, 1).openAccount(tasks::add);

    @Test
    void keepsReservationsWithinSmallHeap() {
        long grantedCount = EnumSet.complementOf(EnumSet.of(MemoryPool.LOGIN)).stream()
                .filter(pool -> account.createReservation(pool).tryResize(OVERSIZE_BYTES))
                .count();

        assertThat(grantedCount * OVERSIZE_BYTES).as("bytes reserved").isLessThan(HEAP_BYTES);
    }

    @Test
    void admitsCompactionThatTransferAwaitsOnceThirdPoolIsReleased() {
        reserveBytes(MemoryPool.TRANSFER_TARGET, 2 * OVERSIZE_BYTES);
        Reservation source = reserveBytes(MemoryPool.TRANSFER_SOURCE, 2 * OVERSIZE_BYTES);
        CompletableFuture<Void> compaction =
                account.createReservation(MemoryPool.BACKGROUND).acquire(2 * OVERSIZE_BYTES);
        CompletableFuture<Void> nextSource =
                account.createReservation(MemoryPool.TRANSFER_SOURCE).acquire(OVERSIZE_BYTES);
        runTasks();
        assertThat(compaction).isNotDone();

        source.release();
        runTasks();

        assertThat(compaction).isCompleted();
        assertThat(nextSource).isNotDone();
    }

    @Test
    void admitsWritesAndModerateReadsWhileOthersWait() {
        reserveBytes(MemoryPool.TRANSFER_TARGET, OVERSIZE_BYTES);
        reserveBytes(MemoryPool.TRANSFER_SOURCE, OVERSIZE_BYTES);
        assertThat(account.createReservation(MemoryPool.BACKGROUND).acquire(OVERSIZE_BYTES))
                .isNotDone();

        reserveBytes(MemoryPool.REQUEST, 32 * MIB);
        reserveBytes(MemoryPool.RESULT, 32 * MIB);
        reserveBytes(MemoryPool.SCRATCH, 32 * MIB);
    }

    @Test
    void admitsThirdPoolWithinTheTotalOnceEarlierWaiterIsCancelled() {
        reserveBytes(MemoryPool.RESULT, OVERSIZE_BYTES);
        reserveBytes(MemoryPool.SCRATCH, OVERSIZE_BYTES);
        Reservation earlier = account.createReservation(MemoryPool.TRANSFER_TARGET);
        var _ = earlier.acquire(OVERSIZE_BYTES);
        CompletableFuture<Void> later =
                account.createReservation(MemoryPool.BACKGROUND).acquire(40 * MIB);
        runTasks();
        assertThat(later).isNotDone();

        earlier.release();
        runTasks();

        assertThat(later).isCompleted();
    }

    private Reservation reserveBytes(MemoryPool pool, long byteCount) {
        Reservation reservation = account.createReservation(pool);
        assertThat(reservation.tryResize(byteCount)).as("admission to %s", pool).isTrue();
        return reservation;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
