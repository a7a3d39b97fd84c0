package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.List;
import java.util.UUID;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes single frames in the version and compression of one connection. A compressed body is its
 * uncompressed length, then one LZ4 block. Not thread-safe.
 */
public final class FrameCodec {
    public static final String COMPRESSION_NAME = "lz4";

    private static final int RESPONSE_BIT = 0x80;
    private static final int MIN_COMPRESSED_BODY_LENGTH = 512;
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();

    /** No LZ4 block expands by more than this factor, so a short frame cannot demand a large buffer. */
    private static final long MAX_EXPANSION = 255;

    private boolean isCompressing;

    ProtocolVersion getVersion() {
        return ProtocolVersion.V4;
    }

    /** @param name the COMPRESSION option of STARTUP, if any */
    public void selectCompression(@Nullable String name) {
        if (name != null && !name.equalsIgnoreCase(COMPRESSION_NAME)) {
            throw CqlException.protocol("Unknown compression algorithm " + name + "; use " + COMPRESSION_NAME);
        }
        isCompressing = name != null;
    }

    /** Returns the message in a request's frameBody, which may have maxLength bytes when uncompressed. */
    public ByteReader decodeBody(int flags, ByteReader frameBody, int maxLength) {
        ByteReader body = (flags & Frame.COMPRESSED_FLAG) == 0 ? frameBody : decompress(frameBody, maxLength);
        if ((flags & Frame.CUSTOM_PAYLOAD_FLAG) != 0) {
            // Payloads address server plug-ins, and like a Cassandra without any, Tutti skips them.
            for (int count = body.readUnsignedShort(); count > 0; count--) {
                Wire.readString(body);
                Wire.readBytes(body);
            }
        }
        return body;
    }

    /** Returns whether frameBody is compressed, and holds more than maxLength bytes before or after decompression. */
    public static boolean isLargeAndCompressed(int flags, ByteReader frameBody, int maxLength) {
        return (flags & Frame.COMPRESSED_FLAG) != 0
                && frameBody.remaining() >= Integer.BYTES
                && Math.max(frameBody.remaining(), Bytes.getInt(frameBody.array(), frameBody.position())) > maxLength;
    }

    private ByteReader decompress(ByteReader body, int maxLength) {
        if (!isCompressing) {
            throw CqlException.protocol("The frame is compressed, but STARTUP chose no compression");
        }
        int length = body.readInt();
        if (length > maxLength) {
            throw CqlException.limitExceeded("Request size", length, maxLength);
        }
        try {
            if (length >= 0 && length <= body.remaining() * MAX_EXPANSION) {
                var output = new byte[length];
                if (DECOMPRESSOR.decompress(body.array(), body.position(), body.remaining(), output, 0) == length) {
                    return new ByteReader(output);
                }
            }
            throw new MalformedDataException("LZ4 block does not have its declared length of " + length);
        } catch (LZ4Exception | IndexOutOfBoundsException exception) {
            throw new MalformedDataException("invalid LZ4 block", exception);
        }
    }

    /** Appends what precedes the message of a response, and returns the frameOffset for {@link #endResponse}. */
    int beginResponse(ByteWriter output, int streamId, int opcode, @Nullable UUID traceId, List<String> warnings) {
        int frameOffset = output.reserve(Frame.HEADER_LENGTH);
        byte[] array = output.array();
        array[frameOffset] = (byte) (RESPONSE_BIT | getVersion().getNumber());
        array[frameOffset + Frame.FLAGS_OFFSET] =
                (byte) ((traceId == null ? 0 : Frame.TRACING_FLAG) | (warnings.isEmpty() ? 0 : Frame.WARNING_FLAG));
        Bytes.putShort(array, frameOffset + Frame.STREAM_OFFSET, streamId);
        array[frameOffset + Frame.OPCODE_OFFSET] = (byte) opcode;
        if (traceId != null) {
            output.writeLong(traceId.getMostSignificantBits()).writeLong(traceId.getLeastSignificantBits());
        }
        if (!warnings.isEmpty()) {
            Wire.writeStringList(output, warnings);
        }
        return frameOffset;
    }

    /** Compresses the body in place if that shortens it, and sets its length. */
    void endResponse(ByteWriter output, int frameOffset) {
        int bodyOffset = frameOffset + Frame.HEADER_LENGTH;
        int length = output.length() - bodyOffset;
        if (isCompressing && length >= MIN_COMPRESSED_BODY_LENGTH) {
            byte[] block = COMPRESSOR.compress(output.array(), bodyOffset, length);
            if (Integer.BYTES + block.length < length) {
                output.truncate(bodyOffset);
                output.writeInt(length).writeBytes(block);
                output.array()[frameOffset + Frame.FLAGS_OFFSET] |= Frame.COMPRESSED_FLAG;
            }
        }
        Bytes.putInt(output.array(), frameOffset + Frame.LENGTH_OFFSET, output.length() - bodyOffset);
    }
}
