package dev.tutti.storage.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RowCursor;
import dev.tutti.storage.rows.RowChunks;
import dev.tutti.storage.rows.RowSplice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All rows of a partition, merged over its sources, as short row lists that writes change in place. It holds no
 * fragments. Not thread-safe.
 */
final class WidePartition {
    private static final int CHUNK_OVERHEAD_BYTES = 72 + 2 * KeyPrefixes.PREFIX_BYTES;

    /** A chunk that outgrows its array gets one spare byte per this many. */
    private static final int GROWTH_DIVISOR = 8;

    /** Holds the rows from startKey up to that of the next chunk. */
    private static final class Chunk {
        final byte[] startKey;
        byte[] rows;
        int length;

        Chunk(byte[] startKey, byte[] rows) {
            this.startKey = startKey;
            this.rows = rows;
            length = rows.length;
        }

        int getSizeBytes() {
            return CHUNK_OVERHEAD_BYTES + startKey.length + rows.length;
        }
    }

    private final List<Chunk> chunks = new ArrayList<>();
    private final KeyPrefixes startPrefixes = new KeyPrefixes();
    private final int chunkBytes;
    private long sizeBytes;

    /** @param chunkBytes the size at which a chunk ends; a write splits one of twice that size */
    WidePartition(int chunkBytes) {
        this.chunkBytes = chunkBytes;
        chunks.add(new Chunk(Bytes.EMPTY, Bytes.EMPTY));
        startPrefixes.insertKey(0, Bytes.EMPTY);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Merges a row list, and returns an upper bound of the length of the rows that it changed. */
    int merge(byte[] rows, int length, RowSplice splice) {
        int maxLength = 2 * chunkBytes;
        var row = new RowCursor().reset(rows, 0, length);
        for (boolean hasRow = row.next(); hasRow; ) {
            int start = row.rowOffset();
            int index = findChunk(row.array(), row.keyOffset(), row.keyLength());
            do {
                hasRow = row.next();
            } while (hasRow && (index + 1 == chunks.size() || row.compareKey(chunks.get(index + 1).startKey) < 0));
            Chunk chunk = chunks.get(index);
            mergeChunk(
                    chunk,
                    splice.prepare(chunk.rows, 0, chunk.length, rows, start, hasRow ? row.rowOffset() : length),
                    splice);
            if (chunk.length > 2 * chunkBytes) {
                maxLength = Math.max(maxLength, splitChunk(index));
            }
        }
        return maxLength;
    }

    private void mergeChunk(Chunk chunk, int growth, RowSplice splice) {
        chunk.length += growth;
        if (chunk.length <= chunk.rows.length) {
            splice.applyInPlace(chunk.rows);
        } else {
            replaceRows(chunk, splice.applyToCopy(chunk.rows, chunk.length + chunk.length / GROWTH_DIVISOR));
        }
    }

    private void replaceRows(Chunk chunk, byte[] rows) {
        sizeBytes += rows.length - chunk.rows.length;
        chunk.rows = rows;
    }

    /** Returns the length of the longest part. */
    private int splitChunk(int index) {
        Chunk chunk = chunks.get(index);
        var parts = new ArrayList<Chunk>();
        byte[] startKey = chunk.startKey;
        int start = 0;
        for (var row = new RowCursor().reset(chunk.rows, 0, chunk.length); row.next(); ) {
            if (row.rowOffset() - start >= chunkBytes) {
                parts.add(new Chunk(startKey, Arrays.copyOfRange(chunk.rows, start, row.rowOffset())));
                startKey = row.copyKey();
                start = row.rowOffset();
            }
        }
        if (parts.isEmpty()) {
            return chunk.length;
        }
        parts.add(new Chunk(startKey, Arrays.copyOfRange(chunk.rows, start, chunk.length)));
        sizeBytes -= chunks.remove(index).getSizeBytes();
        chunks.addAll(index, parts);
        for (int part = 1; part < parts.size(); part++) {
            startPrefixes.insertKey(index + part, parts.get(part).startKey);
        }
        int maxLength = 0;
        for (Chunk part : parts) {
            sizeBytes += part.getSizeBytes();
            maxLength = Math.max(maxLength, part.length);
        }
        return maxLength;
    }

    /** Returns the index of the last chunk that starts at or below the key. */
    private int findChunk(byte[] array, int keyOffset, int keyLength) {
        byte[] prefix = KeyPrefixes.copyPrefix(array, keyOffset, keyLength);
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            int order = startPrefixes.comparePrefix(middle, prefix);
            if (order == 0) {
                byte[] startKey = chunks.get(middle).startKey;
                order = Bytes.compareKeys(startKey, 0, startKey.length, array, keyOffset, keyLength);
            }
            if (order <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The result is valid until the next merge. */
    RowChunks openChunks() {
        return new RowChunks() {
            private int index;

            @Override
            public boolean seekChunk(byte[] rowKey, int columnId, RowCursor target) {
                return moveTo(rowKey.length == 0 ? 0 : findChunk(rowKey, 0, rowKey.length), target);
            }

            @Override
            public boolean nextChunk(RowCursor target) {
                return index + 1 < chunks.size() && moveTo(index + 1, target);
            }

            @Override
            public boolean previousChunk(RowCursor target) {
                return index > 0 && moveTo(index - 1, target);
            }

            private boolean moveTo(int newIndex, RowCursor target) {
                index = newIndex;
                Chunk chunk = chunks.get(index);
                target.reset(chunk.rows, 0, chunk.length);
                return true;
            }
        };
    }
}
