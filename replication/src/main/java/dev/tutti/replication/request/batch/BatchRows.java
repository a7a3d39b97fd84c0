package dev.tutti.replication.request.batch;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The partition of a {@link BatchEntry}. The entry is split into chunks, since it can exceed the size of one read.
 *
 * <pre>
 * row 0          the {@link Header}, and the first chunk
 * rows 1 to n    the further chunks
 * </pre>
 */
final class BatchRows {
    static final int CHUNK_BYTES = 64 << 10;

    private static final int CHUNKS_PER_READ = 16;
    private static final int HEADER_COLUMN = Atoms.FIRST_USER_COLUMN;
    private static final int CHUNK_COLUMN = HEADER_COLUMN + 1;
    private static final BatchState[] STATES = BatchState.values();

    /** @param byteCount the size of the encoded entry */
    record Header(BatchState state, int byteCount, long timestamp, long expirySeconds) {}

    private BatchRows() {}

    static byte[] encodeEntry(Header header, byte[] entry) {
        var writer = new RowListWriter();
        for (int offset = 0; offset < entry.length; offset += CHUNK_BYTES) {
            writer.beginRow(createRowKey(offset / CHUNK_BYTES));
            if (offset == 0) {
                byte[] value = new ByteWriter(1 + Integer.BYTES)
                        .writeByte(header.state.ordinal())
                        .writeInt(header.byteCount)
                        .takeBytes();
                writer.writeCell(HEADER_COLUMN, null, header.timestamp, header.expirySeconds, value, 0, value.length);
            }
            int length = Math.min(CHUNK_BYTES, entry.length - offset);
            writer.writeCell(CHUNK_COLUMN, null, header.timestamp, header.expirySeconds, entry, offset, length);
            writer.endRow();
        }
        return writer.output().takeBytes();
    }

    static byte[] encodeDeletion(long timestamp) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.getPartitionTombstoneKey());
        writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, timestamp);
        writer.endRow();
        return writer.output().takeBytes();
    }

    /** Returns the read of the chunks that follow readBytes of the entry. The first read has only row 0. */
    static ReadCommand createRead(PartitionKey logKey, int readBytes, long nowSeconds) {
        int firstIndex = readBytes / CHUNK_BYTES;
        int rowCount = readBytes == 0 ? 1 : CHUNKS_PER_READ;
        var slice = new RowSlice(createRowKey(firstIndex), createRowKey(firstIndex + rowCount));
        return new ReadCommand(logKey, List.of(slice), false, rowCount, nowSeconds);
    }

    /** Returns null if the row list has no entry that is live at nowSeconds. */
    static @Nullable Header findHeader(byte[] rows, long nowSeconds) {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.isRegular()) {
                return atom.reset(row).next() ? decodeHeader(atom, nowSeconds) : null;
            }
        }
        return null;
    }

    /** Returns null unless the current atom is a header that is live at nowSeconds. */
    static @Nullable Header decodeHeader(AtomCursor atom, long nowSeconds) {
        // Compaction removes the value of an expired cell, by a clock that may be ahead of nowSeconds.
        if (atom.columnId() != HEADER_COLUMN || !atom.isLive(nowSeconds) || atom.valueLength() == 0) {
            return null;
        }
        var value = new ByteReader(atom.array(), atom.valueOffset(), atom.valueLength());
        return new Header(STATES[value.readUnsignedByte()], value.readInt(), atom.timestamp(), atom.expirySeconds());
    }

    /** Appends the chunks of rows that continue entry, and returns whether there was one. */
    static boolean appendChunks(byte[] rows, ByteWriter entry) {
        int previousLength = entry.length();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            if (row.compareKey(createRowKey(entry.length() / CHUNK_BYTES)) != 0) {
                continue;
            }
            for (atom.reset(row); atom.next(); ) {
                if (atom.columnId() == CHUNK_COLUMN) {
                    entry.writeBytes(atom.array(), atom.valueOffset(), atom.valueLength());
                }
            }
        }
        return entry.length() > previousLength;
    }

    private static byte[] createRowKey(int chunkIndex) {
        return RowKeys.createRegularKey(
                new ByteWriter(Short.BYTES).writeShort(chunkIndex).takeBytes());
    }
}
