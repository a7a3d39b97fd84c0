package dev.tutti.server.runtime;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file descriptor that its last user closes. Otherwise another file could take its number while a read is prepared.
 * Its creator is the first user. Thread-safe.
 */
final class SharedDescriptor {
    private final int number;
    private final AtomicInteger userCount = new AtomicInteger(1);

    SharedDescriptor(int number) {
        this.number = number;
    }

    int getNumber() {
        return number;
    }

    /** Returns false if the descriptor is closed. */
    boolean tryAcquire() {
        return userCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (userCount.decrementAndGet() == 0) {
            Linux.closeDescriptor(number);
        }
    }
}
