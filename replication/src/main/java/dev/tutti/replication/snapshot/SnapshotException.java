package dev.tutti.replication.snapshot;

/** A step of a snapshot or restore was refused or failed. The message is complete without a stack trace. */
public final class SnapshotException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SnapshotException(String message, Throwable cause) {
        super(message, cause);
    }

    public SnapshotException(String message) {
        super(message);
    }
}
