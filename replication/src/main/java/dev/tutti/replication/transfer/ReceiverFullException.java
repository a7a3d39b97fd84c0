package dev.tutti.replication.transfer;

/** The receiver of a transfer has no space for its rows. */
public final class ReceiverFullException extends TransferException {
    private static final long serialVersionUID = 1;

    ReceiverFullException() {
        super("the disk is full");
    }
}
