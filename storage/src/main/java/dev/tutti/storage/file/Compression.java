package dev.tutti.storage.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** The codec of a file's data blocks. The ordinal is {@link FileSummary#compressionId}. Thread-safe. */
@SuppressWarnings("ImmutableEnumChecker") // The pools of contexts hold no state between calls.
public enum Compression {
    LZ4(255, 8) {
        private final LZ4Compressor compressor = LZ4Factory.fastestInstance().fastCompressor();
        private final LZ4SafeDecompressor decompressor =
                LZ4Factory.fastestInstance().safeDecompressor();

        @Override
        int computeMaxCompressedLength(int length) {
            return compressor.maxCompressedLength(length);
        }

        @Override
        int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
            return compressor.compress(source, offset, length, target, targetOffset, target.length - targetOffset);
        }

        @Override
        int decompress(byte[] source, int offset, int length, byte[] target, int maxLength) {
            try {
                return decompressor.decompress(source, offset, length, target, 0, maxLength);
            } catch (LZ4Exception e) {
                throw new MalformedDataException("invalid LZ4 data", e);
            }
        }
    },

    /** Saves a further 20% to 35% of text, and costs each read of a block 7 to 17 µs more. */
    ZSTD(1 << 15, 5) {
        // The fastest of the standard levels, since compaction competes with requests for processor time.
        private static final int LEVEL = 1;

        // A context holds native memory that no collector frees, so it must not end with a thread.
        private final Deque<ZstdCompressCtx> compressors = new ConcurrentLinkedDeque<>();
        private final Deque<ZstdDecompressCtx> decompressors = new ConcurrentLinkedDeque<>();

        @Override
        int computeMaxCompressedLength(int length) {
            return Math.toIntExact(Zstd.compressBound(length));
        }

        @Override
        int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
            ZstdCompressCtx context = Objects.requireNonNullElseGet(
                    compressors.pollFirst(),
                    () -> new ZstdCompressCtx().setLevel(LEVEL).setContentSize(false));
            try {
                return context.compressByteArray(
                        target, targetOffset, target.length - targetOffset, source, offset, length);
            } finally {
                compressors.addFirst(context);
            }
        }

        @Override
        int decompress(byte[] source, int offset, int length, byte[] target, int maxLength) {
            ZstdDecompressCtx context =
                    Objects.requireNonNullElseGet(decompressors.pollFirst(), ZstdDecompressCtx::new);
            try {
                return context.decompressByteArray(target, 0, maxLength, source, offset, length);
            } catch (ZstdException e) {
                throw new MalformedDataException("invalid zstd data", e);
            } finally {
                decompressors.addFirst(context);
            }
        }
    };

    static {
        // A failure then shows when the first file is opened, and not once the data has outgrown the memory.
        Native.load();
    }

    private final int maxRatio;
    private final int minSavingDivisor;

    /** @param minSavingDivisor a block is compressed only if that saves this part of it, since every read pays for it */
    Compression(int maxRatio, int minSavingDivisor) {
        this.minSavingDivisor = minSavingDivisor;
        this.maxRatio = maxRatio;
    }

    /** Returns the greatest ratio of a content's length to its compressed length. */
    int getMaxRatio() {
        return maxRatio;
    }

    boolean isWorthwhile(int length, int compressedLength) {
        return compressedLength < length - length / minSavingDivisor;
    }

    abstract int computeMaxCompressedLength(int length);

    /** Returns the compressed length. From targetOffset on, target has room for {@link #computeMaxCompressedLength}. */
    abstract int compress(byte[] source, int offset, int length, byte[] target, int targetOffset);

    /**
     * Fills target from index 0, and returns the content's length.
     *
     * @throws MalformedDataException if source is invalid, or its content exceeds maxLength
     */
    abstract int decompress(byte[] source, int offset, int length, byte[] target, int maxLength);
}
