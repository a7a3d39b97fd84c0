package dev.tutti.storage.file;

/** A read on the loop needs the disk or takes too long. It is expected and always caught, so it has no stack trace. */
public final class WouldBlockException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WouldBlockException() {
        super("read must leave the loop", null, false, false);
    }
}
