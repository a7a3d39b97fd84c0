package dev.tutti.replication.replica;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * Represents a listing of one range's partitions as a read with one row per partition, so that listings share the
 * quorum, hedging and merging of reads.
 */
public final class PartitionListing {
    private PartitionListing() {}

    /** Lists the first limit partitions above afterKey in its range. Empty key bytes sort before all of a token's. */
    public static ReadCommand createCommand(PartitionKey afterKey, int limit) {
        return new ReadCommand(afterKey, List.of(RowSlice.ALL), false, limit, 0);
    }

    static byte[] encodeRows(List<PartitionKey> keys) {
        var writer = new RowListWriter();
        var rowKey = new ByteWriter();
        for (PartitionKey key : keys) {
            rowKey.clear()
                    .writeByte(RowKeys.REGULAR)
                    .writeLong(key.token() ^ Long.MIN_VALUE)
                    .writeBytes(key.bytes());
            writer.beginRow(rowKey.array(), 0, rowKey.length());
            writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, 0, Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
            writer.endRow();
        }
        return writer.output().toByteArray();
    }

    public static List<PartitionKey> decodeKeys(int tableId, ReadResult result) {
        var keys = new ArrayList<PartitionKey>();
        for (RowCursor row = new RowCursor().reset(result.rows()); row.next(); ) {
            var rowKey = new ByteReader(row.array(), row.keyOffset() + 1, row.keyLength() - 1);
            keys.add(new PartitionKey(
                    tableId, rowKey.readLong() ^ Long.MIN_VALUE, rowKey.readBytes(rowKey.remaining())));
        }
        return keys;
    }
}
