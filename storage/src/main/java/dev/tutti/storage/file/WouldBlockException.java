package dev.tutti.storage.file;

/** A non-blocking read needs the disk. It has no stack trace, since it is expected and is always caught. */
public final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WouldBlockException() {
        super("block is not in memory", null, false, false);
    }
}
