package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.file.IndexEntry.Separator;
import dev.tutti.storage.rows.KeyHash;
import java.io.IOException;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SortedFile}. Methods block; use it from one thread at a time. */
public final class SortedFileWriter {
    /** Larger unsynced writes delay the log's syncs. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    /** A row of this many blocks' size is not copied into block. */
    private static final int MIN_UNBUFFERED_BLOCK_COUNT = 16;

    /** A row whose block is encoded, but has no index entry yet. */
    private record WrittenRow(byte[] key, int lastColumnId, long blockOffset, int blockLength) {}

    private final FileStore store;
    private final long fileId;
    private final UnfinishedFile output;
    private final UUID uniqueId;
    private final int blockBytes;

    private final FileOptions options;
    private final DataBlockEncoder encoder;
    private final long[] sectionRowKeyHashes = new long[FilterHashes.MAX_LISTED_ROW_COUNT];
    private final ByteWriter unwritten = new ByteWriter();
    private final ByteWriter block = new ByteWriter();
    private final FileSummaryBuilder summary;
    private final FullKeyIndexBuilder root = new FullKeyIndexBuilder();
    private SegmentBuilder segment;
    private @Nullable WrittenRow writtenRow;
    private @Nullable PartitionKey lastKey;
    private long partitionHash;
    private int segmentCount;
    private int sectionRowCount;
    private int sectionRowsOffset;
    private int lastRowOffset;
    private boolean hasLargeRow;
    private int maxBlockBytes;
    private long blockMaxHlcTime = Long.MIN_VALUE;

    SortedFileWriter(FileStore store, long fileId, UUID uniqueId, FileOptions options) {
        this.options = options;
        this.uniqueId = uniqueId;
        this.store = store;
        this.fileId = fileId;
        blockBytes = options.blockBytes();
        encoder = new DataBlockEncoder(options.compression(), Trailer.computeChecksumSeed(uniqueId));
        segment = new SegmentBuilder(store.getSettings().blockBytes(), 0);
        output = new UnfinishedFile(store, fileId);
        summary = new FileSummaryBuilder(store.getSettings().rangeCount());
    }

    /** See {@link dev.tutti.storage.Ingest#setBuffered}. */
    public void setBuffered(boolean isBuffered) {
        output.setBuffered(isBuffered);
    }

    /** Appends the current row, which must be above all earlier ones. */
    public void addRow(PartitionKey key, RowCursor row) throws IOException {
        // A large row gets a block of its own, so that reads of its neighbours do not load it.
        boolean isLarge = row.rowLength() >= blockBytes;
        PartitionKey previousKey = lastKey;
        if (!key.equals(previousKey)) {
            if (previousKey != null) {
                endSection();
                if (isLarge || block.length() >= blockBytes || writtenRow != null) {
                    finishBlock(Separator.betweenPartitions(previousKey, key), false);
                }
            }
            lastKey = key;
            summary.addPartition(key);
            beginSection(key, row);
        } else if (writtenRow != null) {
            endSection();
            finishBlock(Separator.betweenRows(key, writtenRow.key(), writtenRow.lastColumnId(), row.copyKey()), false);
            beginSection(key, row);
        } else if (isLarge || block.length() - sectionRowsOffset >= blockBytes) {
            // Only a partition larger than a block is split, so a small one costs one read.
            endSection();
            var lastRow = new RowCursor().reset(block.array(), lastRowOffset, block.length() - lastRowOffset);
            lastRow.next();
            finishBlock(Separator.betweenRows(key, lastRow.copyKey(), findLastColumn(lastRow), row.copyKey()), false);
            beginSection(key, row);
        }
        hasLargeRow |= isLarge;
        if (options.filtersRows() && row.isRegular() && FilterHashes.isListable(row.keyLength())) {
            listRow(row);
        }
        blockMaxHlcTime = Math.max(blockMaxHlcTime, summary.addRow(row));
        if (row.rowLength() >= MIN_UNBUFFERED_BLOCK_COUNT * blockBytes) {
            writeRowBlock(row);
        } else {
            lastRowOffset = block.length();
            block.writeBytes(row.array(), row.rowOffset(), row.rowLength());
        }
    }

    /** Encodes the block of a single row at once, so that no copy of the row waits for the next one. */
    private void writeRowBlock(RowCursor row) throws IOException {
        long offset = getOffset();
        maxBlockBytes = Math.max(maxBlockBytes, block.length() + row.rowLength());
        Section.writeLength(block, sectionRowsOffset, row.rowLength());
        if (BlockCodec.isCompressible(row, options.compression())) {
            encoder.encode(block.writeBytes(row.array(), row.rowOffset(), row.rowLength()), true, offset, unwritten);
        } else {
            BlockCodec.encodeStart(block, row, Trailer.computeChecksumSeed(uniqueId), offset, unwritten);
            if (unwritten.length() + row.rowLength() < SYNC_INTERVAL_BYTES) {
                unwritten.writeBytes(row.array(), row.rowOffset(), row.rowLength());
            } else {
                writeUnwritten();
                output.append(row.array(), row.rowOffset(), row.rowLength());
                output.sync();
            }
        }
        block.clear();
        writtenRow = new WrittenRow(row.copyKey(), findLastColumn(row), offset, (int) (getOffset() - offset));
        if (unwritten.length() >= SYNC_INTERVAL_BYTES) {
            flushUnwritten();
        }
    }

    private static int findLastColumn(RowCursor row) {
        int columnId = BlockIndex.ROW_END;
        for (AtomCursor atom = new AtomCursor().reset(row); row.isFragment() && atom.next(); ) {
            columnId = atom.columnId();
        }
        return columnId;
    }

    private void beginSection(PartitionKey key, RowCursor firstRow) {
        sectionRowsOffset = Section.writeStart(block, key);
        sectionRowCount = 0;
        partitionHash = KeyHash.compute(key);
        segment.addPartition(partitionHash);
        if (!firstRow.isRegular()) {
            segment.addHeader(partitionHash);
        }
    }

    private void listRow(RowCursor row) {
        if (sectionRowCount < sectionRowKeyHashes.length) {
            sectionRowKeyHashes[sectionRowCount] = row.computeKeyHash();
        }
        sectionRowCount++;
    }

    private void endSection() {
        if (writtenRow == null) {
            Section.writeEnd(block, sectionRowsOffset);
        }
        if (sectionRowCount > sectionRowKeyHashes.length) {
            segment.addUnlistedRows(partitionHash);
            return;
        }
        for (int index = 0; index < sectionRowCount; index++) {
            segment.addRow(partitionHash, sectionRowKeyHashes[index]);
        }
    }

    private void finishBlock(Separator separator, boolean isLast) throws IOException {
        long offset = writtenRow == null ? getOffset() : writtenRow.blockOffset();
        int length =
                writtenRow == null ? encoder.encode(block, hasLargeRow, offset, unwritten) : writtenRow.blockLength();
        segment.addEntry(new IndexEntry(separator, blockMaxHlcTime, offset, length));
        writtenRow = null;
        hasLargeRow = false;
        maxBlockBytes = Math.max(maxBlockBytes, block.length());
        block.clear();
        blockMaxHlcTime = Long.MIN_VALUE;
        if (isLast || segment.isFull()) {
            root.addEntry(new IndexEntry(
                    separator,
                    segment.getMaxHlcTime(),
                    getOffset(),
                    appendBlock(segment.build(options.maxFilterShare()), null)));
            root.detachLastKey();
            segment = new SegmentBuilder(store.getSettings().blockBytes(), ++segmentCount);
        }
        if (unwritten.length() >= SYNC_INTERVAL_BYTES && !isLast) {
            flushUnwritten();
        }
    }

    /** Returns the size of the finished blocks. */
    public long getOffset() {
        return output.getSizeBytes() + unwritten.length();
    }

    private int appendBlock(ByteWriter content, @Nullable Compression compression) {
        return BlockCodec.encode(content, compression, Trailer.computeChecksumSeed(uniqueId), getOffset(), unwritten);
    }

    /** Returns the length of the root's block. Its checksum comes first, so detached keys are read back twice. */
    private int appendRoot() throws IOException {
        if (root.getDetachedBytes() == 0) {
            return appendBlock(root.build(), null);
        }
        writeUnwritten();
        int contentLength = Math.addExact(root.build().length(), root.getDetachedBytes());
        var checksum = new CRC32C();
        checksum.update(new ByteWriter().writeInt(contentLength).toByteArray());
        long seed = Trailer.computeChecksumSeed(uniqueId);
        root.streamContent(output.openHandle(), seed, checksum::update);
        unwritten
                .writeInt(BlockCodec.bindChecksum((int) checksum.getValue(), seed, getOffset()))
                .writeInt(contentLength);
        root.streamContent(output.openHandle(), seed, (source, offset, length) -> {
            if (unwritten.writeBytes(source, offset, length).length() >= SYNC_INTERVAL_BYTES) {
                flushUnwritten();
            }
        });
        return Math.addExact(BlockCodec.HEADER_BYTES, contentLength);
    }

    private void flushUnwritten() throws IOException {
        writeUnwritten();
        output.limitUnsyncedBytes();
    }

    private void writeUnwritten() throws IOException {
        output.append(unwritten.array(), 0, unwritten.length());
        unwritten.clear();
    }

    /** Makes the file and its name durable and opens it. Returns null, having created no file, if it has no row. */
    public @Nullable SortedFile finish() throws IOException {
        if (lastKey == null) {
            return null;
        }
        endSection();
        finishBlock(Separator.betweenPartitions(lastKey, null), true);
        int rootLength = appendRoot();
        int summaryLength = appendBlock(
                new ByteWriter().writeBytes(Cbor.encode(summary.build(root.getMaxHlcTime(), maxBlockBytes, options))),
                Compression.LZ4);
        new Trailer(uniqueId, FormatVersion.SORTED_FILE.getCurrent(), rootLength, summaryLength)
                .write(getOffset(), unwritten);
        writeUnwritten();
        output.sync();
        try {
            return output.finish();
        } catch (MalformedDataException e) {
            throw new IOException("file " + store.getPath(fileId) + " is corrupt after writing", e);
        }
    }

    /** Deletes what was written. */
    public void abort() throws IOException {
        output.delete();
    }
}
