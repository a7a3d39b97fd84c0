package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.memory.MemoryAccount;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.memory.Reservation;

/**
 * Splits a byte stream into request frames. A frame that arrives whole is not copied; the buffer of any other grows
 * only as its bytes arrive, and is reserved. Not thread-safe.
 */
public final class FrameDecoder {
    /** Receives the decoder's output. */
    public interface Handler {
        /** Handles a frame; body is valid only during the call. */
        void handleFrame(int flags, int streamId, int opcode, ByteReader body);

        /** Reports a frame that is skipped. If isFatal, the decoder also ignores all further input. */
        void handleRefusal(int streamId, CqlException error, boolean isFatal);
    }

    /** The oldest version whose header has this layout. Earlier ones have a stream id of one byte. */
    private static final int FIRST_WIDE_STREAM_VERSION = 3;

    /** A partial frame's buffer is at most this many times what has arrived, and never larger than the frame. */
    private static final int GROWTH_FACTOR = 4;

    /** A body of up to this length needs no reservation before the login, so that others cannot make a login fail. */
    private static final int MAX_UNRESERVED_LOGIN_BYTES = 2 << 10;

    private final int maxBodyLength;
    private final FrameCodec codec;
    private final Handler handler;
    private final ByteReader body = new ByteReader();
    private final MemoryAccount memory;
    private Reservation reservation;
    private ByteWriter partialFrame = new ByteWriter(Frame.HEADER_LENGTH);
    private int maxUnreservedLength = MAX_UNRESERVED_LOGIN_BYTES;
    private int skipByteCount;
    private boolean isStopped;

    public FrameDecoder(int maxBodyLength, MemoryAccount memory, FrameCodec codec, Handler handler) {
        this.codec = codec;
        this.maxBodyLength = maxBodyLength;
        this.memory = memory;
        reservation = memory.createReservation(MemoryPool.LOGIN);
        this.handler = handler;
    }

    public void decode(byte[] array, int offset, int length) {
        int end = offset + length;
        while (offset < end && !isStopped) {
            offset += consume(array, offset, end - offset);
        }
    }

    /** Reserves all further bytes from pool. The first pool is that of connections that have not logged in. */
    public void switchPool(MemoryPool pool) {
        reservation.release();
        reservation = memory.createReservation(pool);
        maxUnreservedLength = 0;
    }

    public int getPartialFrameBytes() {
        return partialFrame.length();
    }

    /** Ignores all further input and releases the partial frame. */
    public void stop() {
        isStopped = true;
        discardPartialFrame();
    }

    /** Returns the number of bytes consumed. */
    private int consume(byte[] array, int offset, int availableCount) {
        if (skipByteCount > 0) {
            int count = Math.min(skipByteCount, availableCount);
            skipByteCount -= count;
            return count;
        }
        if (partialFrame.length() == 0
                && availableCount >= Frame.HEADER_LENGTH
                && array[offset] == codec.getVersion().getNumber()) {
            int bodyLength = Bytes.getInt(array, offset + Frame.LENGTH_OFFSET);
            if (bodyLength >= 0 && bodyLength <= Math.min(maxBodyLength, availableCount - Frame.HEADER_LENGTH)) {
                dispatch(array, offset, bodyLength);
                return Frame.HEADER_LENGTH + bodyLength;
            }
        }
        return partialFrame.length() < Frame.HEADER_LENGTH
                ? appendHeader(array, offset, availableCount)
                : appendBody(array, offset, availableCount);
    }

    private int appendHeader(byte[] array, int offset, int availableCount) {
        int count = Math.min(availableCount, Frame.HEADER_LENGTH - partialFrame.length());
        byte[] header = partialFrame.writeBytes(array, offset, count).array();
        int version = header[0] & 0xFF;
        if (version != codec.getVersion().getNumber() && partialFrame.length() > Frame.OPCODE_OFFSET) {

            refuseFatally(
                    version < FIRST_WIDE_STREAM_VERSION ? header[Frame.STREAM_OFFSET] : getStreamId(header, 0),
                    ProtocolVersion.describeUnsupported(version));
        } else if (partialFrame.length() == Frame.HEADER_LENGTH) {
            int bodyLength = Bytes.getInt(header, Frame.LENGTH_OFFSET);
            if (bodyLength < 0) {
                refuseFatally(getStreamId(header, 0), "Negative frame length " + bodyLength);
            } else if (bodyLength > maxBodyLength) {
                skipFrame(bodyLength, CqlException.limitExceeded("Request size", bodyLength, maxBodyLength));
            } else if (bodyLength == 0) {
                dispatchPartialFrame(0);
            }
        }
        return count;
    }

    private int appendBody(byte[] array, int offset, int availableCount) {
        int bodyLength = Bytes.getInt(partialFrame.array(), Frame.LENGTH_OFFSET);
        int missingCount = Frame.HEADER_LENGTH + bodyLength - partialFrame.length();
        int count = Math.min(availableCount, missingCount);
        int length = partialFrame.length();
        if (length + count > partialFrame.array().length) {
            int capacity = (int) Math.min((long) GROWTH_FACTOR * (length + count), length + missingCount);
            if (bodyLength > maxUnreservedLength && !reservation.tryResize(capacity - Frame.HEADER_LENGTH)) {
                skipFrame(missingCount, CqlException.outOfMemory(bodyLength));
                return 0;
            }
            partialFrame = new ByteWriter(capacity).writeBytes(partialFrame.array(), 0, length);
        }
        partialFrame.writeBytes(array, offset, count);
        if (count == missingCount) {
            dispatchPartialFrame(bodyLength);
        }
        return count;
    }

    private void dispatchPartialFrame(int bodyLength) {
        byte[] frame = partialFrame.array();
        discardPartialFrame();
        dispatch(frame, 0, bodyLength);
    }

    private void dispatch(byte[] array, int offset, int bodyLength) {
        handler.handleFrame(
                array[offset + Frame.FLAGS_OFFSET],
                getStreamId(array, offset),
                array[offset + Frame.OPCODE_OFFSET] & 0xFF,
                body.reset(array, offset + Frame.HEADER_LENGTH, bodyLength));
        body.reset(Bytes.EMPTY, 0, 0);
    }

    private void skipFrame(int remainingByteCount, CqlException error) {
        int streamId = getStreamId(partialFrame.array(), 0);
        discardPartialFrame();
        skipByteCount = remainingByteCount;
        handler.handleRefusal(streamId, error, false);
    }

    private void refuseFatally(int streamId, String message) {
        stop();
        handler.handleRefusal(streamId, CqlException.protocol(message), true);
    }

    private void discardPartialFrame() {
        reservation.release();
        partialFrame = new ByteWriter(Frame.HEADER_LENGTH);
    }

    private static int getStreamId(byte[] array, int frameOffset) {
        return Bytes.getShort(array, frameOffset + Frame.STREAM_OFFSET);
    }
}
