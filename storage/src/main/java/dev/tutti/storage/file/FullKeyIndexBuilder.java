package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.FileHandle;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Writes the stored form of a {@link FullKeyIndex}. */
final class FullKeyIndexBuilder {
    /** About 1% false positives. */
    private static final int FILTER_BITS_PER_HASH = 12;

    private final ByteWriter entries = new ByteWriter();
    private final ByteWriter keys = new ByteWriter();
    private final LongArrayList filterHashes = new LongArrayList();
    private final List<KeyGap> keyGaps = new ArrayList<>();
    private int detachedBytes;
    private int lastKeyStart;
    private int entryCount;
    private long maxHlcTime = Long.MIN_VALUE;

    /** A key that belongs at keysOffset of keys. */
    private record KeyGap(int keysOffset, DetachedKey key) {}

    interface ContentSink {
        void appendBytes(byte[] source, int offset, int length) throws IOException;
    }

    void addEntry(IndexEntry entry) {
        PartitionKey lastKey = entry.separator().key();
        int lastColumnId = entry.separator().columnId();
        boolean hasColumn = lastColumnId != BlockIndex.ROW_END;
        entries.writeInt(lastKey.tableId())
                .writeLong(lastKey.token())
                .writeLong(entry.maxHlcTime())
                .writeLong(entry.blockOffset())
                .writeInt(entry.blockLength())
                .writeInt(Math.addExact(keys.length(), detachedBytes) | (hasColumn ? FullKeyIndex.HAS_COLUMN : 0));
        lastKeyStart = keys.length();
        keys.writeSizedBytes(lastKey.bytes()).writeSizedBytes(entry.separator().rowKey());
        if (hasColumn) {
            keys.writeVarInt(lastColumnId);
        }
        entryCount++;
        maxHlcTime = Math.max(maxHlcTime, entry.maxHlcTime());
    }

    /** Releases the last entry's key if it is long. The file has a copy of it that ends at copyEndOffset. */
    void detachLastKey(long copyEndOffset) {
        int length = keys.length() - lastKeyStart;
        if (length >= DetachedKey.MIN_BYTES) {
            int checksum = Bytes.computeChecksum(keys.array(), lastKeyStart, length);
            keyGaps.add(new KeyGap(lastKeyStart, new DetachedKey(copyEndOffset - length, length, checksum)));
            keys.truncate(lastKeyStart);
            detachedBytes = Math.addExact(detachedBytes, length);
        }
    }

    int getDetachedBytes() {
        return detachedBytes;
    }

    /** Passes the stored form to sink in pieces, and reads the detached keys from file. Blocks. */
    void streamContent(FileHandle file, ContentSink sink) throws IOException {
        ByteWriter content = build();
        int start = 0;
        for (KeyGap gap : keyGaps) {
            int end = content.length() - keys.length() + gap.keysOffset();
            sink.appendBytes(content.array(), start, end - start);
            sink.appendBytes(gap.key().readBytes(file), 0, gap.key().length());
            start = end;
        }
        sink.appendBytes(content.array(), start, content.length() - start);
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
