package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.server.runtime.SocketHandler;
import dev.tutti.server.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;

/**
 * An internode socket after its handshake.
 *
 * <p>A side that has received data and has nothing to send answers with a heartbeat, so silence after sending means
 * that the peer or the path has failed. Timeouts count ticks, so a pause of this process does not expire them.
 *
 * <p>To close in order, one side sends {@link Frames#END_OF_STREAM} and keeps reading; the other closes the socket.
 */
final class Connection extends SocketHandler {
    private final LoopTransport transport;
    private final RemoteLink link;
    private final boolean isOutbound;
    private final FrameInput input;
    private final LossRecovery lossRecovery;

    private boolean isEnding;
    private boolean isEndReceived;
    private boolean owesHeartbeat;
    private boolean awaitsInput;
    private int unresponsiveTickCount;
    private int idleTickCount;

    Connection(LoopTransport transport, RemoteLink link, Channel channel, boolean isOutbound) {
        super(transport.getLoop(), channel);
        this.transport = transport;
        this.link = link;
        this.isOutbound = isOutbound;
        input = new FrameInput(loop, channel, this::handleBody);
        lossRecovery = new LossRecovery(loop, channel, link.getLossEstimate(), this::sendHeartbeat);
    }

    boolean isOutbound() {
        return isOutbound;
    }

    boolean canSend() {
        return !isEnding;
    }

    /** Returns whether further messages would wait for the retransmission of a lost segment. */
    boolean isBlockedByLoss() {
        return lossRecovery.isBlocked();
    }

    /** Sends complete frames and clears them. */
    void sendMessages(ByteWriter frames) {
        awaitsInput = true;
        owesHeartbeat = false;
        idleTickCount = 0;
        writeAndClear(frames);
        lossRecovery.recordSend();
    }

    @Override
    protected void handleInput(ByteBuf received) {
        awaitsInput = false;
        unresponsiveTickCount = 0;
        try {
            input.consumeInput(received);
            // A large frame on a slow path may take longer than the sender's failure timeout.
            owesHeartbeat |= input.hasIncompleteFrame();
        } catch (MalformedDataException e) {
            transport.warn("Closing the connection to " + link.getTarget() + ": " + e.getMessage());
            input.discardInput();
            Sockets.abort(channel);
        }
    }

    private void handleBody(byte[] array, int offset, int length) {
        if (length == 0) {
            return;
        }
        owesHeartbeat = true;
        idleTickCount = 0;
        if (!link.getInbox().dispatchMessages(array, offset, length)) {
            isEndReceived = true;
            stopSending();
        }
    }

    void handleTick() {
        idleTickCount++;
        lossRecovery.handleTick();
        if (input.isWaitingForMemory()) {
            idleTickCount = 0;
            sendHeartbeat();
        } else if ((awaitsInput || isEnding || input.hasIncompleteFrame())
                && ++unresponsiveTickCount > LoopTransport.TICKS_PER_FAILURE_TIMEOUT) {
            Sockets.abort(channel);
        } else if (isEnding) {
            if (isEndReceived && getUnsentBytes() == 0) {
                Sockets.close(channel);
            }
        } else if (idleTickCount > transport.getIdleTickCount()) {
            var frames = new FrameWriter();
            frames.addEndOfStream();
            writeAndClear(frames.seal());
            stopSending();
        } else if (owesHeartbeat) {
            sendHeartbeat();
        }
    }

    private void sendHeartbeat() {
        if (!isEnding) {
            owesHeartbeat = false;
            var frames = new FrameWriter();
            frames.openFrame();
            writeAndClear(frames.seal());
        }
    }

    private void stopSending() {
        isEnding = true;
        link.stopSending(this);
    }

    @Override
    protected void handleClose() {
        input.discardInput();
        link.removeConnection(this, isEnding && unresponsiveTickCount <= LoopTransport.TICKS_PER_FAILURE_TIMEOUT);
    }
}
