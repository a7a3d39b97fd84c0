package dev.tutti.cli.preload;

import dev.tutti.bench.workload.AgedRows;
import dev.tutti.bench.workload.BenchTable;
import dev.tutti.bench.workload.RowValues;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.cql.schema.Table;
import dev.tutti.storage.compaction.RunWriter;
import dev.tutti.storage.file.SortedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Writes one shard's rows of one benchmark table, encoded as an INSERT or DELETE would. Not thread-safe. */
final class TableFileWriter {
    private final Table table;
    private final BenchTable benchTable;
    private final AgedRows rows;
    private final List<RunWriter> runs;
    private final int[] columnIdsByCell;
    /** The indexes of a write's cells, by ascending column id. */
    private final int[] cellOrder;

    private final RowListWriter writer = new RowListWriter();
    private final RowCursor cursor = new RowCursor();

    /** @param runs the first gets the inserts, and the others share the edits */
    TableFileWriter(Table table, BenchTable benchTable, AgedRows rows, List<RunWriter> runs) {
        this.table = table;
        this.benchTable = benchTable;
        this.rows = rows;
        this.runs = runs;
        columnIdsByCell = AgedRows.getColumnNames(benchTable).stream()
                .mapToInt(name -> Objects.requireNonNull(table.getMetadata().getColumn(name), name)
                        .id())
                .toArray();
        cellOrder = IntStream.range(0, columnIdsByCell.length)
                .boxed()
                .sorted(Comparator.comparingInt(cell -> columnIdsByCell[cell]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns the files of each run. The arrays of keys belong to ascending ranges. */
    List<List<SortedFile>> writePartitions(List<long[]> keysByRange) {
        for (long[] keys : keysByRange) {
            Arrays.stream(keys)
                    .mapToObj(key -> PartitionKey.of(
                            table.getId(), RowValues.encodeLong(key).array()))
                    .sorted()
                    .forEachOrdered(key -> rows.visitPartition(
                            benchTable,
                            ByteBuffer.wrap(key.bytes()).getLong(),
                            (row, timestamp, isEdit, cells) -> writeRow(key, row, timestamp, isEdit, cells)));
        }
        var files = new ArrayList<List<SortedFile>>();
        try {
            for (RunWriter run : runs) {
                files.add(run.finish());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }

    private void writeRow(PartitionKey key, int row, long timestamp, boolean isEdit, List<ByteBuffer> cells) {
        writer.output().clear();
        writer.beginRow(table.createRowKey(
                new byte[][] {ByteBuffer.allocate(Integer.BYTES).putInt(row).array()}));
        if (cells.isEmpty()) {
            writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, timestamp);
        } else {
            writer.writeCell(Atoms.ROW_MARKER_COLUMN, null, timestamp, Atoms.NO_EXPIRY, Bytes.EMPTY, 0, 0);
            for (int index : cellOrder) {
                ByteBuffer cell = cells.get(index);
                writer.writeCell(
                        columnIdsByCell[index],
                        null,
                        timestamp,
                        Atoms.NO_EXPIRY,
                        cell.array(),
                        cell.arrayOffset() + cell.position(),
                        cell.remaining());
            }
        }
        writer.endRow();
        var mutation = new Mutation(key, writer.output().toByteArray());
        mutation.assignHlcTime(timestamp);
        cursor.reset(mutation.rows()).next();
        try {
            runs.get(isEdit ? 1 + Math.floorMod(timestamp / 2, runs.size() - 1) : 0)
                    .addRow(key, cursor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
