package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.MessageType;
import java.util.concurrent.atomic.AtomicLong;

/** Delivers to a loop of the same node, with one task and at most one wakeup per batch. */
final class LocalLink implements Link {
    private final LoopTransport source;
    private final LoopTransport target;
    private final int maxOutputBytes;
    private final ByteWriter batch = new ByteWriter();
    private final Runnable flushTask = this::flush;

    /** The size of the batches that the target has not handled yet. */
    private final AtomicLong queuedBytes = new AtomicLong();

    LocalLink(LoopTransport source, LoopTransport target, int maxOutputBytes) {
        this.source = source;
        this.target = target;
        this.maxOutputBytes = maxOutputBytes;
    }

    @Override
    public boolean send(MessageType type, ByteWriter payload) {
        if (batch.length() + queuedBytes.get() >= maxOutputBytes) {
            return false;
        }
        if (batch.length() == 0) {
            source.getLoop().runAfterBatch(flushTask);
        }
        Frames.writeMessage(batch, type, payload);
        return true;
    }

    @Override
    public boolean handleTick() {
        return true;
    }

    private void flush() {
        byte[] body = batch.toByteArray();
        batch.clear();
        queuedBytes.addAndGet(body.length);
        target.getLoop().execute(() -> {
            var _ = target.dispatchMessages(source.getLocalEndpoint(), body, 0, body.length);
            queuedBytes.addAndGet(-body.length);
        });
    }
}
