package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;

/** Packs and compresses the data blocks of one file, each only where that is worth a reader's time. Not thread-safe. */
final class DataBlockEncoder {
    /** Packing must save this part of a block. A block that saves less is usually compressed too, and reads pay for both. */
    private static final int MIN_PACKING_SAVING_DIVISOR = 3;

    /** The same in a file that is written for size, as its codec shows. */
    private static final int MIN_PACKING_SAVING_DIVISOR_WITH_ZSTD = 8;

    /** The attempts of one kind. After failures it skips ever more blocks, since neighbours are alike. */
    private static final class Attempts {
        private static final int MAX_SKIPPED_BLOCK_COUNT = 15;

        private int failureCount;
        private int remainingSkipCount;

        boolean isDue() {
            return remainingSkipCount-- <= 0;
        }

        void recordResult(boolean isSuccess) {
            failureCount = isSuccess ? 0 : failureCount + 1;
            remainingSkipCount = Math.min(MAX_SKIPPED_BLOCK_COUNT, failureCount / 2);
        }
    }

    private final Compression compression;
    private final long checksumSeed;
    private final BlockPacker packer = new BlockPacker();
    private final ByteWriter packed = new ByteWriter();
    private final Attempts packings = new Attempts();
    private final Attempts compressions = new Attempts();

    DataBlockEncoder(Compression compression, long checksumSeed) {

        this.compression = compression;
        this.checksumSeed = checksumSeed;
    }

    /**
     * Appends the block that will lie at fileOffset to output, and returns its stored length.
     *
     * @param hasLargeRow keeps the block plain, so that {@link MergeMemory} can use its row in place
     */
    int encode(ByteWriter plain, boolean hasLargeRow, long fileOffset, ByteWriter output) {
        ByteWriter content = !hasLargeRow && packings.isDue() && tryPack(plain) ? packed : plain;
        if (!hasLargeRow && !compressions.isDue()) {
            return BlockCodec.encode(content, null, checksumSeed, fileOffset, output);
        }
        int storedLength = BlockCodec.encode(content, compression, checksumSeed, fileOffset, output);
        compressions.recordResult(storedLength - BlockCodec.HEADER_BYTES < content.length());
        return storedLength;
    }

    private boolean tryPack(ByteWriter plain) {
        int divisor =
                compression == Compression.ZSTD ? MIN_PACKING_SAVING_DIVISOR_WITH_ZSTD : MIN_PACKING_SAVING_DIVISOR;
        boolean isPacked =
                packer.tryPack(plain, packed) && packed.length() <= plain.length() - plain.length() / divisor;
        packings.recordResult(isPacked);
        return isPacked;
    }
}
