package dev.tutti.cql.system;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.PageCache;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A system table's rows in the stored row format, so that SELECT treats it like any other table. Filled by one thread,
 * then immutable.
 */
final class SystemTableContent implements PartitionSource {
    private final Table table;
    private final List<Column> cellColumns;
    private final NavigableMap<PartitionKey, NavigableMap<byte[], byte[]>> partitions = new TreeMap<>();
    private final PageCache pageCache = new PageCache();

    SystemTableContent(Table table) {
        this.table = table;
        cellColumns = table.getColumns().stream()
                .filter(column -> !column.kind().isPrimaryKey())
                .sorted(Comparator.comparingInt(Column::id))
                .toList();
    }

    /** Adds a row. Values for columns that the table lacks are ignored, and columns without a value are null. */
    void addRow(Map<String, byte[]> valuesByName) {
        byte[] rowKey = table.createRowKey(selectValues(table.getClustering(), valuesByName));
        var writer = new RowListWriter();
        writer.beginRow(rowKey);
        writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, 0, Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
        for (Column column : cellColumns) {
            byte[] value = valuesByName.get(column.name());
            if (value != null) {
                writer.writeCell(column.id(), null, 0, Atoms.NO_EXPIRY, value, 0, value.length);
            }
        }
        writer.endRow();
        pageCache.addContentBytes(writer.output().length());
        partitions
                .computeIfAbsent(
                        table.createPartitionKey(selectValues(table.getPartitionKey(), valuesByName)),
                        _ -> new TreeMap<>(Arrays::compareUnsigned))
                .put(rowKey, writer.output().toByteArray());
    }

    private static byte[][] selectValues(List<Column> columns, Map<String, byte[]> valuesByName) {
        return columns.stream().map(column -> valuesByName.get(column.name())).toArray(byte[][]::new);
    }

    @Override
    public PageCache getPageCache() {
        return pageCache;
    }

    @Override
    public void read(ReadCommand command, @Nullable ReplicaBinding binding, RequestCallback<ReadResult> callback) {
        var rows = new ByteWriter();
        NavigableMap<byte[], byte[]> partition = partitions.get(command.key());
        if (partition != null) {
            for (RowSlice slice : command.slices()) {
                partition.subMap(slice.start(), slice.end()).values().forEach(rows::writeBytes);
            }
        }
        callback.onSuccess(new ReadResult(rows.toByteArray(), null));
    }

    @Override
    public void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback) {
        callback.onSuccess(listKeys(command, partitions.keySet().stream()));
    }

    /** Returns those of sortedKeys that command selects, as its only page. */
    static PartitionPage listKeys(RangeScanCommand command, Stream<PartitionKey> sortedKeys) {
        PartitionKey afterKey = command.afterKey();
        List<ListedPartition> listed = sortedKeys
                .filter(key -> afterKey == null || key.compareTo(afterKey) > 0)
                .filter(key -> key.token() >= command.firstToken() && key.token() <= command.lastToken())
                .map(key -> new ListedPartition(key, null))
                .toList();
        return new PartitionPage(listed, null);
    }
}
