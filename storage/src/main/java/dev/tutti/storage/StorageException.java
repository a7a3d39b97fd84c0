package dev.tutti.storage;

import java.io.IOException;

/** The engine cannot serve a read or a scan. */
public final class StorageException extends IOException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** The data is in a range of a {@link DamageReport}. */
        DAMAGED,
        /** Too many reads wait for the disk. */
        OVERLOADED,
        CLOSED
    }

    private final Reason reason;

    public StorageException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
