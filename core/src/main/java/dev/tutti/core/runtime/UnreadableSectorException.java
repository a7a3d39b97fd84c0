package dev.tutti.core.runtime;

import java.io.IOException;
import java.nio.file.Path;

/** A required sector cannot be read. The error may be transient, so the content must not be treated as corrupt. */
public final class UnreadableSectorException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableSectorException(Path file, long position) {
        super("cannot read " + file + " at position " + position
                + " (I/O error); if the error persists, see docs/operate/runbook/damaged-disk.md");
    }
}
