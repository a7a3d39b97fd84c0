package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.memory.ReadAllowance;
import dev.tutti.core.runtime.SalvagingReader;
import dev.tutti.storage.rows.DetachedValue;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the blocks that the readers of one merge hold, whatever their number. Each gets an equal share. Of a larger
 * block it keeps a copy without the {@link DetachedValue}, and only the last such block stays in memory. Not thread-safe.
 */
public final class MergeMemory {
    /** The shares add up to this many fragments, which is 8 MiB with the default block size. */
    private static final int FRAGMENT_COUNT = 512;

    /** Fragments grow with the block size, up to 4 MiB. */
    private static final int MAX_TOTAL_BYTES = 64 << 20;

    /** The last large block, the one that it is compared with, the merged row, and the consumer's copy. */
    private static final int COPIES_OF_LARGEST_ENTRY = 4;

    private final int totalBytes;
    private int shareBytes;
    private @Nullable LargeBlock lastBlock;
    private @Nullable ByteReader lastContent;

    public MergeMemory(int minFragmentBytes, int readerCount) {
        totalBytes = computeTotalBytes(minFragmentBytes);
        reset(readerCount);
    }

    private static int computeTotalBytes(int minFragmentBytes) {
        return (int) Math.min(MAX_TOTAL_BYTES, (long) FRAGMENT_COUNT * minFragmentBytes);
    }

    /** Releases the last large block, and divides the memory among readerCount readers. */
    public void reset(int readerCount) {
        shareBytes = totalBytes / Math.max(1, readerCount);
        setLastBlock(null, null);
    }

    /** Estimates the heap of a merge and its consumer. Each reader holds a block as stored and as decompressed. */
    public static long estimateBytes(int minFragmentBytes, long summedBlockBytes, long maxEntryBytes) {
        return 2 * Math.min(summedBlockBytes, computeTotalBytes(minFragmentBytes))
                + COPIES_OF_LARGEST_ENTRY * maxEntryBytes;
    }

    boolean exceedsShare(int blockBytes) {
        return blockBytes > shareBytes;
    }

    /**
     * Replaces target with the block's content, less the value that it returns. It returns null, and copies the whole
     * content, unless the block has a single row; only old files have a large row beside others.
     *
     * @param describeDamage wraps a failure of any read of the block
     */
    @Nullable
    DetachedValue readBlock(
            SortedFile file,
            long offset,
            int length,
            Function<Exception, DamagedBlockException> describeDamage,
            ByteWriter target) {
        var block = new LargeBlock(file, offset, length, describeDamage);
        ByteReader content = block.readContent();
        var section = new Section(new ByteWriter(0));
        RowCursor row = findOnlyRow(content, section);
        AtomCursor largest = row == null ? null : findLargestValue(row);
        target.clear();
        if (row == null || largest == null || largest.valueLength() == 0) {
            ReadAllowance.checkBlock(target, content.remaining());
            target.writeBytes(content.array(), content.position(), content.remaining());
            return null;
        }
        ReadAllowance.checkBlock(target, content.remaining() - largest.valueLength());
        block.cell = largest.copyCell();
        int rowsOffset = Section.writeStart(target, section.getKey());
        var writer = new RowListWriter(target);
        writer.beginRow(row);
        writer.markFragment();

        for (var atom = new AtomCursor().reset(row); atom.next(); ) {
            writer.copyAtom(atom, atom.valueOffset() == largest.valueOffset() ? 0 : atom.valueLength());
        }
        writer.endRow();
        Section.writeEnd(target, rowsOffset);
        setLastBlock(block, content);
        return block;
    }

    private void setLastBlock(@Nullable LargeBlock block, @Nullable ByteReader content) {
        lastBlock = block;
        lastContent = content;
    }

    private static @Nullable RowCursor findOnlyRow(ByteReader content, Section section) {
        section.reset(content.array(), content.position(), content.remaining());
        var row = new RowCursor();
        if (!section.isPacked() && section.next()) {
            section.openRows(row, LiveFile.NOTHING_DISCARDED);
        }
        return row.next() && row.rowOffset() + row.rowLength() == content.position() + content.remaining() ? row : null;
    }

    private static AtomCursor findLargestValue(RowCursor row) {
        int maxValueBytes = 0;
        var atom = new AtomCursor().reset(row);
        while (atom.next()) {
            maxValueBytes = Math.max(maxValueBytes, atom.valueLength());
        }
        for (atom.reset(row); atom.next() && atom.valueLength() < maxValueBytes; ) {}
        return atom;
    }

    private final class LargeBlock implements DetachedValue {
        private final SortedFile file;
        private final long offset;
        private final int length;
        private final Function<Exception, DamagedBlockException> describeDamage;
        private byte @Nullable [] cell;

        LargeBlock(
                SortedFile file, long offset, int length, Function<Exception, DamagedBlockException> describeDamage) {
            this.file = file;
            this.offset = offset;
            this.length = length;
            this.describeDamage = describeDamage;
        }

        @Override
        public boolean belongsTo(AtomCursor atom) {
            return atom.valueLength() == 0 && Arrays.equals(atom.copyCell(), cell);
        }

        @Override
        public AtomCursor loadAtom() {
            ByteReader content = equals(lastBlock) && lastContent != null ? lastContent : readContent();
            setLastBlock(null, null);
            return findLargestValue(Objects.requireNonNull(findOnlyRow(content, new Section(new ByteWriter(0)))));
        }

        /** Returns a new array each time, since the caller may still hold an atom of the previous one. */
        ByteReader readContent() {
            setLastBlock(null, null);
            ReadAllowance.checkBlock(MergeMemory.this, length);
            var stored = new byte[length];
            try {
                SalvagingReader.read(file.getHandle(), offset, stored, 0, length);
                return BlockCodec.decodeInPlace(
                        stored,
                        file.getCompression(),
                        file.getChecksumSeed(),
                        offset,
                        contentBytes -> ReadAllowance.checkBlock(MergeMemory.this, contentBytes));
            } catch (IOException | MalformedDataException e) {
                throw describeDamage.apply(e);
            }
        }
    }
}
