package dev.tutti.replication.transfer;

/** A transfer was refused or cannot continue. It may be tried again later. */
public class TransferException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TransferException(String message) {
        super(message, null, false, false);
    }
}
