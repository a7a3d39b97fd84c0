package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.SalvagingReader;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Verifies the checksums of a sorted file without decoding its rows. */
public final class BlockVerifier {
    private static final int MAX_READ_BYTES = 512 << 10;

    private BlockVerifier() {}

    /**
     * Verifies the segments whose index starts in [startOffset, endOffset), so spans that cover the file verify each block
     * once. Blocks.
     *
     * @param knownDamage the blocks that readers skip
     * @throws MalformedDataException if another block is corrupt
     */
    public static void verifySpan(SortedFile file, long startOffset, long endOffset, List<DamagedBlock> knownDamage)
            throws IOException {
        BlockIndex root = file.getRoot();
        for (int segment = 0; segment < root.getEntryCount(); segment++) {
            long indexOffset = root.getBlockOffset(segment);
            if (indexOffset >= startOffset
                    && indexOffset < endOffset
                    && knownDamage.stream().noneMatch(block -> block.offset() == indexOffset)) {
                verifySegment(file, segment, knownDamage);
            }
        }
    }

    /** Returns whether block, a data block or a segment's index, is intact, whatever the other data blocks are. Blocks. */
    public static boolean isIntact(SortedFile file, DamagedBlock block) {
        BlockIndex root = file.getRoot();
        // A segment's index follows its blocks.
        int segment = findEntry(root, block.offset());
        try {
            BlockIndex index = file.readSegmentIndex(segment);
            if (root.getBlockOffset(segment) != block.offset()) {
                int length = index.getBlockLength(findEntry(index, block.offset()));
                BlockCodec.verify(
                        file.readBytes(block.offset(), length), 0, length, file.getChecksumSeed(), block.offset());
            }
            return true;
        } catch (IOException | MalformedDataException _) {
            return false;
        }
    }

    /** Returns the first entry whose block starts at or after offset. */
    private static int findEntry(BlockIndex index, long offset) {
        return IntStream.range(0, index.getEntryCount())
                .filter(entry -> index.getBlockOffset(entry) >= offset)
                .findFirst()
                .orElseThrow();
    }

    private static void verifySegment(SortedFile file, int segment, List<DamagedBlock> knownDamage) throws IOException {
        BlockIndex index = file.readSegmentIndex(segment);
        var buffer = new ByteWriter();
        for (int first = 0, end = 1; first < index.getEntryCount(); first = end++) {
            long offset = index.getBlockOffset(first);
            while (end < index.getEntryCount()
                    && index.getBlockOffset(end) + index.getBlockLength(end) - offset <= MAX_READ_BYTES) {
                end++;
            }
            int length = Math.toIntExact(index.getBlockOffset(end - 1) + index.getBlockLength(end - 1) - offset);
            buffer.clear().reserve(length);
            SalvagingReader.read(file.getHandle(), offset, buffer.array(), 0, length);
            for (int entry = first; entry < end; entry++) {
                long blockOffset = index.getBlockOffset(entry);
                if (knownDamage.stream().noneMatch(block -> block.offset() == blockOffset)) {
                    BlockCodec.verify(
                            buffer.array(),
                            (int) (blockOffset - offset),
                            index.getBlockLength(entry),
                            file.getChecksumSeed(),
                            blockOffset);
                }
            }
        }
    }
}
