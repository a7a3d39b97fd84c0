package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** The LZ4 form of a frame body: the uncompressed length, then one block. */
public final class Lz4Bodies {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();

    /** No LZ4 block expands by more than this factor, so a short frame cannot demand a large buffer. */
    private static final long MAX_EXPANSION = 255;

    private Lz4Bodies() {}

    public static ByteReader decompress(ByteReader body, int maxLength) {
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

    /** Compresses in place everything at and after bodyOffset, and returns true, unless that would not shorten it. */
    static boolean tryCompress(ByteWriter output, int bodyOffset) {
        int length = output.length() - bodyOffset;
        byte[] block = COMPRESSOR.compress(output.array(), bodyOffset, length);
        if (Integer.BYTES + block.length >= length) {
            return false;
        }
        output.truncate(bodyOffset);
        output.writeInt(length).writeBytes(block);
        return true;
    }
}
