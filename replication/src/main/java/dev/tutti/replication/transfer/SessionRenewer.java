package dev.tutti.replication.transfer;

import dev.tutti.core.runtime.Endpoint;

/** Keeps a source's session open during long work of the receiver. Confined to the shard's event loop. */
final class SessionRenewer {
    private final TransferContext context;
    private final Endpoint source;
    private final long sessionId;
    private long renewalNanos;

    SessionRenewer(TransferContext context, Endpoint source, long sessionId) {
        this.context = context;
        this.source = source;
        this.sessionId = sessionId;
        renewalNanos = context.loop().getClock().getMonotonicNanos();
    }

    /** Call this before each slice. A timer would also renew the session of a receiver that hangs. */
    void renewIfDue() {
        long nowNanos = context.loop().getClock().getMonotonicNanos();
        long timeoutNanos = context.settings().timeout().toNanos();
        if (nowNanos - renewalNanos >= timeoutNanos / 2) {
            renewalNanos = nowNanos;
            // If the session has ended, the next fetch fails.
            var _ = context.rpc().call(source, TransferProtocol.RENEW, sessionId, timeoutNanos);
        }
    }
}
