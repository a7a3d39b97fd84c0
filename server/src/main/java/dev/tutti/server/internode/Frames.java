package dev.tutti.server.internode;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.core.runtime.Transport;

/**
 * The wire format after the handshake. A frame is {@code bodyLength:int ~bodyLength:int crc32c(body):int body}, and its
 * body is a batch of messages, each {@code type:byte length:varint payload}. An {@link #ADDRESSED} one has
 * {@code sourceShard:varint targetShard:varint} after its type. An empty body is a heartbeat. The
 * complement keeps a damaged length from stalling the connection.
 */
final class Frames {
    static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** The type of a message after which its sender sends nothing more on the connection. */
    static final int END_OF_STREAM = 0xFF;

    /** The type of a message whose payload is the number of threads that run the sender's shards, in two bytes. */
    static final int THREAD_COUNT = 0xFE;

    /** Added to the type of a message between other shards than those of the connection. */
    static final int ADDRESSED = 0x80;

    /** A body is sealed once it has this size, so it exceeds this by at most one message. */
    static final int TARGET_BODY_BYTES = 256 << 10;

    private static final int MAX_MESSAGE_HEADER_BYTES = 16;
    static final int MAX_BODY_BYTES = TARGET_BODY_BYTES + MAX_MESSAGE_HEADER_BYTES + Transport.MAX_PAYLOAD_BYTES;

    interface BodyHandler {
        /** The region is valid only during the call. */
        void handleBody(byte[] array, int offset, int length);
    }

    private Frames() {}

    static void writeMessage(ByteWriter output, MessageType type, ByteWriter payload) {
        output.writeByte(type.ordinal()).writeSizedBytes(payload.array(), 0, payload.length());
    }

    static void writeAddressedMessage(
            ByteWriter output, int typeCode, int sourceShard, int targetShard, byte[] array, int offset, int length) {
        output.writeByte(ADDRESSED | typeCode).writeVarInt(sourceShard).writeVarInt(targetShard);
        output.writeSizedBytes(array, offset, length);
    }

    /** Fills in the header that was reserved at headerOffset, for the body that follows it to the end of output. */
    static void sealFrame(ByteWriter output, int headerOffset) {
        int bodyOffset = headerOffset + HEADER_BYTES;
        int bodyLength = output.length() - bodyOffset;
        byte[] array = output.array();
        Bytes.putInt(array, headerOffset, bodyLength);
        Bytes.putInt(array, headerOffset + Integer.BYTES, ~bodyLength);
        Bytes.putInt(array, headerOffset + 2 * Integer.BYTES, Bytes.computeChecksum(array, bodyOffset, bodyLength));
    }

    /**
     * Passes each complete frame's body to handler, and leaves the incomplete remainder in input.
     *
     * @return the body length of the incomplete frame, or 0 if its header has not arrived
     * @throws MalformedDataException if a frame is damaged, after which input is unusable
     */
    static int consumeFrames(ByteWriter input, BodyHandler handler) {
        byte[] array = input.array();
        int position = 0;
        int incompleteBodyLength = 0;
        while (input.length() - position >= HEADER_BYTES) {
            int bodyLength = Bytes.getInt(array, position);
            if (bodyLength != ~Bytes.getInt(array, position + Integer.BYTES)
                    || bodyLength < 0
                    || bodyLength > MAX_BODY_BYTES) {
                throw new MalformedDataException("frame header with bodyLength=" + bodyLength + " is damaged");
            }
            int bodyOffset = position + HEADER_BYTES;
            if (input.length() - bodyOffset < bodyLength) {
                incompleteBodyLength = bodyLength;
                break;
            }
            if (Bytes.getInt(array, position + 2 * Integer.BYTES)
                    != Bytes.computeChecksum(array, bodyOffset, bodyLength)) {
                throw new MalformedDataException("frame with bodyLength=" + bodyLength + " fails its checksum");
            }
            handler.handleBody(array, bodyOffset, bodyLength);
            position = bodyOffset + bodyLength;
        }
        if (position > 0) {
            int remainderLength = input.length() - position;
            input.clear().writeBytes(array, position, remainderLength);
        }
        return incompleteBodyLength;
    }
}
