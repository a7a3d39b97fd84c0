package dev.tutti.replication.scheduler;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Shares background time equally among job kinds. Taking turns would not, since their slices differ in length. Not thread-safe.
 */
final class SliceQueue {
    /** How much of its unused time a kind keeps, so that it loses none while it waits for the network. */
    private static final long MAX_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final class Account {
        private final Queue<Runnable> slices = new ArrayDeque<>();
        /** The time used. */
        private long virtualNanos;
    }

    private final Map<JobKind, Account> accounts = new EnumMap<>(JobKind.class);
    private long virtualNowNanos;
    private int size;

    void add(JobKind kind, Runnable slice) {
        Account account = getAccount(kind);
        account.virtualNanos = Math.max(account.virtualNanos, virtualNowNanos - MAX_SAVED_NANOS);
        account.slices.add(slice);
        size++;
    }

    /** Removes a slice that has not had its turn. */
    void remove(JobKind kind, Runnable slice) {
        size -= getAccount(kind).slices.remove(slice) ? 1 : 0;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Removes the oldest slice of the kind that has used the least of its share. The queue must not be empty. */
    Runnable removeNext() {
        Account next = null;
        for (Account account : accounts.values()) {
            if (!account.slices.isEmpty() && (next == null || account.virtualNanos < next.virtualNanos)) {
                next = account;
            }
        }
        if (next == null) {
            throw new IllegalStateException("no slice is waiting");
        }
        virtualNowNanos = Math.max(virtualNowNanos, next.virtualNanos);
        size--;
        return next.slices.remove();
    }

    void charge(JobKind kind, long elapsedNanos) {
        // Every slice costs something, so that no kind can starve the others.
        getAccount(kind).virtualNanos += Math.max(1, elapsedNanos);
    }

    private Account getAccount(JobKind kind) {
        return accounts.computeIfAbsent(kind, _ -> new Account());
    }
}
