package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileHandle;
import java.io.IOException;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Writes the stored form of a {@link FullKeyIndex}. */
final class FullKeyIndexBuilder {
    /** About 1% false positives. */
    private static final int FILTER_BITS_PER_HASH = 12;

    private static final int MAX_HELD_KEY_BYTES = 64 << 10;
    private static final int INTS_PER_GAP = 3;

    private final ByteWriter entries = new ByteWriter();
    private final ByteWriter keys = new ByteWriter();
    private final LongArrayList filterHashes = new LongArrayList();

    /** The entry, the length and the checksum of each detached key. */
    private final IntArrayList keyGaps = new IntArrayList();

    private int detachedBytes;
    private int lastKeyStart;
    private int entryCount;
    private long maxHlcTime = Long.MIN_VALUE;

    interface ContentSink {
        void appendBytes(byte[] source, int offset, int length) throws IOException;
    }

    void addEntry(IndexEntry entry) {
        IndexEntry.Separator separator = entry.separator();
        boolean hasColumn = separator.columnId() != BlockIndex.ROW_END;
        entries.writeInt(separator.key().tableId())
                .writeLong(separator.key().token())
                .writeLong(entry.maxHlcTime())
                .writeLong(entry.blockOffset())
                .writeInt(entry.blockLength())
                .writeInt(Math.addExact(keys.length(), detachedBytes) | (hasColumn ? FullKeyIndex.HAS_COLUMN : 0));
        lastKeyStart = keys.length();
        writeKey(separator.key().bytes(), separator.rowKey(), separator.columnId(), keys);
        entryCount++;
        maxHlcTime = Math.max(maxHlcTime, entry.maxHlcTime());
    }

    /** Appends the stored form of a separator's key to output, and returns output. */
    static ByteWriter writeKey(byte[] partitionKey, byte[] rowKey, int columnId, ByteWriter output) {
        output.writeSizedBytes(partitionKey).writeSizedBytes(rowKey);
        return columnId == BlockIndex.ROW_END ? output : output.writeVarInt(columnId);
    }

    /** Releases the last entry's key if it is long, or if many keys are held. Its block must be a segment's index. */
    void detachLastKey() {
        int length = keys.length() - lastKeyStart;
        if (length >= (lastKeyStart < MAX_HELD_KEY_BYTES ? DetachedKey.MIN_BYTES : DetachedKey.MIN_ROOT_BYTES)) {
            keyGaps.addInt(entryCount - 1);
            keyGaps.addInt(length);
            keyGaps.addInt(Bytes.computeChecksum(keys.array(), lastKeyStart, length));
            keys.truncate(lastKeyStart);
            detachedBytes = Math.addExact(detachedBytes, length);
        }
    }

    int getDetachedBytes() {
        return detachedBytes;
    }

    /** Passes the stored form to sink in pieces, and reads the detached keys from their segments in file. Blocks. */
    void streamContent(FileHandle file, long checksumSeed, ContentSink sink) throws IOException {
        byte[] content = build().toByteArray();
        var root = new FullKeyIndex(content);
        int start = 0;
        int gapBytes = 0;
        for (int gap = 0; gap < keyGaps.size(); gap += INTS_PER_GAP) {
            int entry = keyGaps.getInt(gap);
            int end = content.length - keys.length() + root.getKeyOffset(entry) - gapBytes;
            sink.appendBytes(content, start, end - start);
            var key = new DetachedKey(0, keyGaps.getInt(gap + 1), keyGaps.getInt(gap + 2));
            try {
                sink.appendBytes(key.readCopy(file, checksumSeed, root, entry), 0, key.length());
            } catch (MalformedDataException e) {
                // The rows are intact in the writer's source, so this is a failed write.
                throw new IOException("the unfinished file is damaged at offset=" + root.getBlockOffset(entry), e);
            }
            gapBytes += key.length();
            start = end;
        }
        sink.appendBytes(content, start, content.length - start);
    }

    void addFilterHash(long hash) {
        filterHashes.addLong(hash);
    }

    long getMaxHlcTime() {
        return maxHlcTime;
    }

    /** Returns the stored form, less the detached keys. */
    ByteWriter build() {
        var words = new long[Math.ceilDiv(filterHashes.size() * FILTER_BITS_PER_HASH, Long.SIZE)];
        filterHashes.forEachOrderedLong(hash ->
                words[FullKeyIndex.selectFilterWord(hash, words.length)] |= FullKeyIndex.computeFilterBits(hash));
        var content = new ByteWriter().writeInt(entryCount).writeInt(words.length);
        content.writeBytes(entries.array(), 0, entries.length());
        for (long word : words) {
            content.writeLong(word);
        }
        return content.writeBytes(keys.array(), 0, keys.length());
    }
}
