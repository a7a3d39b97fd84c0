package dev.tutti.core.runtime;

import java.io.IOException;

/** A write failed for lack of space. Unlike other I/O failures, it may succeed later. */
public final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    public DiskFullException(String message) {
        super(message);
    }
}
