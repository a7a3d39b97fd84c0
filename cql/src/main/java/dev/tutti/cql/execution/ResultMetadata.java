package dev.tutti.cql.execution;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The encoded description of a result's columns, which all belong to one table. Immutable. */
public final class ResultMetadata {
    public static final ResultMetadata NONE = new ResultMetadata(List.of(), 0);

    private static final int HAS_MORE_PAGES_FLAG = 0x02;
    private static final int NO_METADATA_FLAG = 0x04;

    private final int columnCount;
    private final byte[] encodedColumns;
    private final int columnChecksum;

    private final long version;

    /** Takes the columns, and a version that is different for every other layout of the same statement. */
    public ResultMetadata(List<ColumnSpec> columns, long version) {
        this.version = version;
        var output = new ByteWriter();
        ColumnSpec.writeAll(columns, output);
        columnCount = columns.size();
        encodedColumns = output.toByteArray();
        columnChecksum = Bytes.computeChecksum(encodedColumns, 0, encodedColumns.length);
    }

    /** Returns a checksum of the columns' names and types. */
    public int getColumnChecksum() {
        return columnChecksum;
    }

    public long getVersion() {
        return version;
    }

    public int getEncodedLength() {
        return encodedColumns.length;
    }

    public void writeTo(ByteWriter output, boolean omitsColumns, byte @Nullable [] pagingState) {
        boolean hasColumns = columnCount > 0 && !omitsColumns;
        int flags = hasColumns ? ColumnSpec.GLOBAL_TABLE_FLAG : NO_METADATA_FLAG;
        output.writeInt(pagingState == null ? flags : flags | HAS_MORE_PAGES_FLAG)
                .writeInt(columnCount);
        if (pagingState != null) {
            Wire.writeBytes(output, pagingState);
        }
        if (hasColumns) {
            output.writeBytes(encodedColumns);
        }
    }
}
