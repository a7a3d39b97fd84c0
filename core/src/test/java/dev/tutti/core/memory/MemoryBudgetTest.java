package dev.tutti.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
    private static final long MIB = 1 << 20;

    private final Queue<Runnable> tasks = new ArrayDeque<>();

    /** The shared part of RESULT has 20 MiB, and each loop's part 5 MiB. */
    private final MemoryBudget budget = new MemoryBudget(Math.ceilDiv(3000 * MIB, MemoryPool.RESULT.budgetPercent), 2);

    private final MemoryAccount account = budget.openAccount(tasks::add);
    private final MemoryAccount otherAccount = budget.openAccount(tasks::add);

    @Test
    void grantsWaitersOfAllLoopsInOrder() {
        Reservation holder = reserve(account, 14 * MIB);
        CompletableFuture<Void> first = create(otherAccount).acquire(10 * MIB);
        CompletableFuture<Void> second = create(account).acquire(6 * MIB);
        runTasks();
        assertThat(first).isNotDone();
        assertThat(second).isNotDone();

        holder.release();
        runTasks();

        assertThat(first).isCompleted();
        assertThat(second).isCompleted();
        assertThat(account.getReservedBytes(MemoryPool.RESULT)).isEqualTo(16 * MIB);
    }

    @Test
    void mediumReservationsNeitherWaitForNorDelayOversizeOnes() {
        Reservation holder = reserve(account, 60 * MIB);
        CompletableFuture<Void> nextOversize = create(otherAccount).acquire(60 * MIB);

        Reservation first = reserve(account, 2 * MIB);
        reserve(otherAccount, 2 * MIB);
        CompletableFuture<Void> third = create(account).acquire(2 * MIB);
        runTasks();
        assertThat(third).as("beyond a quarter of the pool").isNotDone();

        first.release();
        runTasks();
        assertThat(third).isCompleted();
        assertThat(nextOversize).isNotDone();

        holder.release();
        runTasks();
        assertThat(nextOversize).isCompleted();
    }

    @Test
    void smallerWaitersPassEachOldestOneByHalfOfItsSize() {
        Reservation holder = reserve(account, 12 * MIB);
        for (int round = 0; round < 2; round++) {
            Reservation large = create(otherAccount);
            CompletableFuture<Void> largeGrant = large.acquire(12 * MIB);
            Reservation small = create(account);
            for (int index = 0; index <= 2; index++) {
                CompletableFuture<Void> grant = small.acquire(3 * MIB);
                runTasks();
                assertThat(grant.isDone()).as("grant %d", index).isEqualTo(index < 2);
            }
            assertThat(largeGrant).isNotDone();

            holder.release();
            runTasks();

            assertThat(largeGrant).isCompleted();
            assertThat(small.getByteCount()).isEqualTo(3 * MIB);
            small.release();
            holder = large;
        }
    }

    @Test
    void smallReservationsPassLargeWaitersUntilTheirLoopsPartIsFull() {
        reserve(account, 20 * MIB);
        assertThat(create(account).acquire(3 * MIB)).isNotDone();

        int grantedCount = 0;
        while (create(account).tryResize(32 << 10)) {
            grantedCount++;
        }

        assertThat(grantedCount)
                .as("the loop's part and a quarter of the shared one")
                .isEqualTo(160 + 160);
        assertThat(create(otherAccount).tryResize(32 << 10)).isTrue();
    }

    @Test
    void dividesOverdraftAmongShards() {
        Reservation oversize = reserve(account, account.getSharedCapacityBytes(MemoryPool.RESULT) + 2 * MIB);
        assertThat(otherAccount.getOverdraftShareBytes()).isEqualTo(MIB);

        oversize.release();

        assertThat(otherAccount.getOverdraftShareBytes()).isZero();
    }

    @Test
    void runsOneOversizeReservationAtOnce() {
        reserve(account, MIB);
        Reservation first = reserve(account, 64 * MIB);
        CompletableFuture<Void> second = create(otherAccount).acquire(64 * MIB);
        runTasks();
        assertThat(second).isNotDone();

        first.release();
        runTasks();

        assertThat(second).isCompleted();
    }

    @Test
    void holderGrowsAheadOfWaitersAndKeepsItsSizeIfRefused() {
        reserve(account, 8 * MIB);
        Reservation holder = reserve(account, 8 * MIB);
        assertThat(create(account).acquire(8 * MIB)).isNotDone();

        assertThat(holder.tryResize(12 * MIB)).isTrue();
        assertThat(holder.tryResize(13 * MIB)).isFalse();
        assertThat(holder.getByteCount()).isEqualTo(12 * MIB);
    }

    @Test
    void releaseEndsWaitBeforeAndAfterItsGrant() {
        Reservation holder = reserve(account, 20 * MIB);
        Reservation queued = create(account);
        Reservation granted = create(account);
        CompletableFuture<Void> queuedFuture = queued.acquire(10 * MIB);
        CompletableFuture<Void> grantedFuture = granted.acquire(10 * MIB);

        queued.release();
        holder.release();
        granted.release();
        runTasks();

        assertThat(queuedFuture).isCompletedExceptionally();
        assertThat(grantedFuture).isCompletedExceptionally();
        assertThat(account.getReservedBytes(MemoryPool.RESULT)).isZero();
    }

    @Test
    void resizingBetweenLocalAndSharedPartsLeaksNothing() {
        Reservation reservation = reserve(account, 100);

        assertThat(reservation.tryResize(MIB)).isTrue();
        assertThat(account.getReservedBytes(MemoryPool.RESULT)).isEqualTo(MIB);
        assertThat(reservation.tryResize(200)).isTrue();
        assertThat(account.getReservedBytes(MemoryPool.RESULT)).isEqualTo(200);
        assertThat(otherAccount.getReservedBytes(MemoryPool.RESULT)).isZero();
    }

    @Test
    void callReservedReleasesAfterFailure() {
        var work = new CompletableFuture<Void>();
        CompletableFuture<Void> outcome = account.callReserved(MemoryPool.BACKGROUND, MIB, () -> work);
        assertThat(account.getReservedBytes(MemoryPool.BACKGROUND)).isEqualTo(MIB);

        work.completeExceptionally(new IllegalStateException());

        assertThat(outcome).isCompletedExceptionally();
        assertThat(account.getReservedBytes(MemoryPool.BACKGROUND)).isZero();
    }

    private static Reservation create(MemoryAccount owner) {
        return owner.createReservation(MemoryPool.RESULT);
    }

    private static Reservation reserve(MemoryAccount owner, long byteCount) {
        Reservation reservation = create(owner);
        assertThat(reservation.tryResize(byteCount)).isTrue();
        return reservation;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }
}
