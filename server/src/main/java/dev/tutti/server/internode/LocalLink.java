package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.server.runtime.NettyEventLoop;
import java.util.concurrent.atomic.AtomicLong;

/** Delivers to a loop of the same node, with one task and at most one wakeup per batch. */
final class LocalLink implements TransportLink {
    private final NettyEventLoop source;
    private final NettyEventLoop target;
    private final Inbox inbox;
    private final int maxOutputBytes;
    private final ByteWriter batch = new ByteWriter();
    private final Runnable flushTask = this::flush;

    /** The size of the batches that the target has not handled yet. */
    private final AtomicLong queuedBytes = new AtomicLong();

    /** @param inbox confined to target */
    LocalLink(NettyEventLoop source, NettyEventLoop target, Inbox inbox, int maxOutputBytes) {
        this.inbox = inbox;
        this.source = source;
        this.target = target;
        this.maxOutputBytes = maxOutputBytes;
    }

    @Override
    public boolean send(MessageType type, ByteWriter payload) {
        boolean hasRoom = prepareBatch();
        if (hasRoom) {
            Frames.writeMessage(batch, type, payload);
        }
        return hasRoom;
    }

    /** Passes on a peer's message that arrived on another thread than that of its shard, or drops it. */
    void forwardMessage(int typeCode, int sourceShard, int targetShard, ByteReader payload) {
        if (prepareBatch()) {
            Frames.writeAddressedMessage(
                    batch,
                    typeCode,
                    sourceShard,
                    targetShard,
                    payload.array(),
                    payload.position(),
                    payload.remaining());
        }
    }

    private boolean prepareBatch() {
        if (batch.length() + queuedBytes.get() >= maxOutputBytes) {
            return false;
        }
        if (batch.length() == 0) {
            source.runAfterBatch(flushTask);
        }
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
        target.execute(() -> {
            var _ = inbox.dispatchMessages(body, 0, body.length);
            queuedBytes.addAndGet(-body.length);
        });
    }
}
