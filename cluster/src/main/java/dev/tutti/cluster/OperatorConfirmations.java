package dev.tutti.cluster;

/**
 * What the operator has confirmed for this start of a node.
 *
 * @param isNodeStopped whether the node that this one replaces, or whose directory it has a copy of, is stopped; for a
 *     founder, the members of its former cluster. It lets this node take over.
 *     Off, because a node that is only cut off goes on serving; turn it on once that process
 *     cannot run. See journal/design/declaring-a-node-dead.md
 * @param acceptsDataLoss whether a replacement may proceed although it could lose writes acknowledged at QUORUM. Off
 *     because of that loss; turn it on only if the data is lost for good. The same journal entry applies
 */
public record OperatorConfirmations(boolean isNodeStopped, boolean acceptsDataLoss) {
    public static final OperatorConfirmations NONE = new OperatorConfirmations(false, false);

    /** Returns the error for a missing {@code --node-is-stopped} about the node at address. */
    public static String describeMissingStopConfirmation(String address) {
        return "the node at " + address + " may only be cut off, and would then go on serving clients. Make sure that"
                + " its process is stopped and cannot restart, then repeat the command with --node-is-stopped";
    }
}
