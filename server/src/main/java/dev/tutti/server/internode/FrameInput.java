package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.server.runtime.SocketHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's input into frames. A large frame is read only once {@link MemoryPool#PEER_INPUT} has room for it.
 * If its sender stalls while other frames wait, it gives up that room until more of it arrives. Confined to the connection's loop.
 */
final class FrameInput {
    private static final int MAX_UNRESERVED_BODY_BYTES = 1 << 20;

    /** A waiting frame delays all messages behind it, so this is far below the timeouts of requests. */
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final Channel channel;
    private final Frames.BodyHandler bodyHandler;
    private final Reservation reservation;
    private ByteWriter input = new ByteWriter();
    private @Nullable Cancellable stallCheck;

    /** Whether the incomplete frame holds the reservation or waits for it. */
    private boolean hasLargeFrame;

    FrameInput(EventLoop loop, Channel channel, Frames.BodyHandler handler) {
        this.loop = loop;
        this.channel = channel;
        reservation = loop.getMemory().createReservation(MemoryPool.PEER_INPUT);
        bodyHandler = (array, offset, length) -> {
            handler.handleBody(array, offset, length);
            releaseMemory();
        };
    }

    /** Passes the complete frames to the handler; see {@link Frames#consumeFrames}. */
    void consumeInput(ByteBuf received) {
        SocketHandler.copyInput(received, input);
        int bodyLength = Frames.consumeFrames(input, bodyHandler);
        // The read that completes the frame may bring further bytes.
        int capacityBytes = Frames.HEADER_BYTES + bodyLength + Frames.TARGET_BODY_BYTES;
        if (bodyLength > MAX_UNRESERVED_BODY_BYTES && !hasLargeFrame) {
            hasLargeFrame = true;
            channel.config().setAutoRead(false);
            var _ = reservation.acquire(capacityBytes).thenRun(() -> {
                input.ensureCapacity(capacityBytes);
                channel.config().setAutoRead(true);
                scheduleStallCheck();
            });
        } else if (bodyLength > Frames.TARGET_BODY_BYTES && !hasLargeFrame) {
            input.ensureCapacity(capacityBytes);
        }
    }

    private void scheduleStallCheck() {
        int previousLength = input.length();
        stallCheck = loop.schedule(STALL_TIMEOUT_NANOS, () -> {
            if (input.length() == previousLength && loop.getMemory().hasSharedWaiters(MemoryPool.PEER_INPUT)) {
                input = new ByteWriter(previousLength).writeBytes(input.array(), 0, previousLength);
                releaseMemory();
            } else {
                scheduleStallCheck();
            }
        });
    }

    boolean hasIncompleteFrame() {
        return input.length() > 0;
    }

    /** Returns whether the socket is not read, so that silence says nothing about the peer. */
    boolean isWaitingForMemory() {
        return hasLargeFrame && reservation.getByteCount() == 0;
    }

    void discardInput() {
        input.clear();
        releaseMemory();
    }

    private void releaseMemory() {
        if (hasLargeFrame) {
            hasLargeFrame = false;
            if (stallCheck != null) {
                stallCheck.cancel();
            }
            reservation.release();
            channel.config().setAutoRead(true);
        }
    }
}
