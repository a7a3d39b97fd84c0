package dev.tutti.replication.request;

import java.util.concurrent.atomic.AtomicBoolean;

/** One transmission of a statement that is not idempotent, which a driver may send again to another node. Thread-safe. */
public final class ClientAttempt {
    /** What the client has been told. */
    public enum Outcome {
        PENDING,
        SUCCEEDED,
        /** The attempt has no effect. */
        REFUSED,
        UNKNOWN
    }

    private final long arrivalNanos;
    private final AtomicBoolean isConnected;
    private final boolean isIdentified;
    private volatile Outcome outcome = Outcome.PENDING;

    /**
     * @param isConnected is true until the attempt's connection is closed
     * @param isIdentified whether the attempt's fingerprint includes an id of the driver's instance
     */
    public ClientAttempt(long arrivalNanos, AtomicBoolean isConnected, boolean isIdentified) {
        this.arrivalNanos = arrivalNanos;
        this.isConnected = isConnected;
        this.isIdentified = isIdentified;
    }

    public boolean isIdentified() {
        return isIdentified;
    }

    public long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Only the first outcome counts. */
    public synchronized void recordOutcome(Outcome newOutcome) {
        if (outcome == Outcome.PENDING) {
            outcome = newOutcome;
        }
    }

    public boolean isRefused() {
        return outcome == Outcome.REFUSED;
    }

    /** Returns whether the attempt has ended in a way after which drivers send a statement again. */
    public boolean isInterrupted() {
        return outcome == Outcome.UNKNOWN || !isConnected.get();
    }
}
