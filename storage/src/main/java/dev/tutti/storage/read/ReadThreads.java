package dev.tutti.storage.read;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.task.StorageTasks;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the merges that are too large for the loop, with blocking reads, within the memory budget. Confined to the loop. */
record ReadThreads(StorageTasks tasks) {
    /** A read that has waited this long for memory is refused, since it retains the memtables of its view. */
    private static final long MEMORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    <T> CompletableFuture<T> runMerge(Supplier<T> merge) {
        return runMerge(false, merge);
    }

    /** @param isPaced whether merge is a slice of the background scheduler */
    <T> CompletableFuture<T> runMerge(boolean isPaced, Supplier<T> merge) {
        Reservation reservation = tasks.getLoop().getMemory().createReservation(MemoryPool.SCRATCH);
        return runWithin(reservation, isPaced, merge, getNowNanos() + MEMORY_TIMEOUT_NANOS)
                .whenComplete((_, _) -> reservation.release());
    }

    /** Runs merge again with a larger reservation for as long as it exceeds that. */
    private <T> CompletableFuture<T> runWithin(
            Reservation reservation, boolean isPaced, Supplier<T> merge, long deadlineNanos) {
        long reservedBytes = reservation.getByteCount();
        Callable<T> task = () -> ReadAllowance.callWithin(reservedBytes, merge);
        return (isPaced ? tasks.runPaced(JobKind.SCAN, task) : tasks.runNow(WorkClass.READ, task))
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof ReadAllowance.ExceededException exceeded)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    long neededBytes = exceeded.getSuggestedBytes();
                    return tasks.getLoop()
                            .reserveWithin(reservation, neededBytes, deadlineNanos - getNowNanos())
                            .thenCompose(isReserved -> isReserved
                                    ? runWithin(reservation, isPaced, merge, deadlineNanos)
                                    : CompletableFuture.failedFuture(new StorageException(
                                            StorageException.Reason.OVERLOADED,
                                            "no memory for a read of " + neededBytes + " bytes")));
                });
    }

    private long getNowNanos() {
        return tasks.getLoop().getClock().getMonotonicNanos();
    }
}
