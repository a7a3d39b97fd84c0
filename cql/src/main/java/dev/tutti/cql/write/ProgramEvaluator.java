package dev.tutti.cql.write;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.replication.request.ConditionEvaluator;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Runs the {@link ConditionalProgram}s that coordinators forward to one shard. Confined to the shard's loop. */
public final class ProgramEvaluator implements ConditionEvaluator {
    private static final Evaluation CONDITION_FAILED = new ConditionFailed();

    private final Reusable<RowView> view = new Reusable<>(RowView::new);
    private final Reusable<RowListWriter> writer = new Reusable<>(RowListWriter::new);
    private final Reusable<RowMerger> merger = new Reusable<>(RowMerger::new);
    private final Int2ObjectHashMap<Table> tablesById = new Int2ObjectHashMap<>();
    private long schemaEpoch = -1;

    @Override
    public Evaluation evaluate(
            ClusterMetadata metadata, byte[] encodedProgram, ReadCommand command, ReadResult current, long timestamp) {
        // Only the read for static conditions has a row limit, and needs no row.
        if (current.boundary() != null && command.liveRowLimit() == Integer.MAX_VALUE) {
            return new Rejected("The rows that a conditional batch tests exceed the limit of "
                    + command.workLimitBytes() + " bytes");
        }
        try {
            Table table = getTable(metadata, command.key().tableId());
            ConditionalProgram program = ConditionalProgram.readFrom(new ByteReader(encodedProgram), table);
            RowView row = view.get();
            row.open(table, command, current.rows());
            if (!program.conditions().areSatisfied(row, writer.get().output())) {
                return CONDITION_FAILED;
            }
            byte[] rows = timestamp == program.templateTimestamp()
                    ? program.rows()
                    : shiftTimestamps(program, table, timestamp);
            if (program.editsByRowKey().isEmpty()) {
                return new Applied(rows);
            }
            row.open(table, command, current.rows());
            return new Applied(applyEdits(program, row, rows, timestamp));
        } catch (CqlException | MalformedDataException exception) {
            return new Rejected(String.valueOf(exception.getMessage()));
        }
    }

    private Table getTable(ClusterMetadata metadata, int tableId) {
        if (schemaEpoch != SchemaCatalog.getSchemaEpoch(metadata)) {
            schemaEpoch = SchemaCatalog.getSchemaEpoch(metadata);
            tablesById.clear();
        }
        Table table = tablesById.get(tableId);
        if (table == null) {
            TableMetadata definition = requireNonNull(metadata.getTable(tableId));
            String keyspaceName = requireNonNull(metadata.getKeyspace(definition.keyspaceId()))
                    .name();
            table = new SchemaCatalog(metadata, List.of()).requireTable(keyspaceName, definition.name());
            tablesById.put(tableId, table);
        }
        return table;
    }

    /** A list's new elements take the time too, so that appends are in the order in which they were applied. */
    private byte[] shiftTimestamps(ConditionalProgram program, Table table, long timestamp) {
        long shift = timestamp - program.templateTimestamp();
        RowListWriter rows = writer.get();
        rows.output().clear();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(program.rows()); row.next(); ) {
            rows.beginRow(row);
            for (atom.reset(row); atom.next(); ) {
                byte[] path = atom.hasPath() ? atom.copyPath() : null;
                if (path != null && isList(table.requireColumn(atom.columnId()))) {
                    ListPaths.replaceTime(path, timestamp);
                }
                if (atom.isTombstone()) {
                    rows.writeTombstone(atom.columnId(), path, atom.timestamp() + shift);
                } else {
                    rows.writeCell(
                            atom.columnId(),
                            path,
                            atom.timestamp() + shift,
                            atom.expirySeconds(),
                            atom.array(),
                            atom.valueOffset(),
                            atom.valueLength());
                }
            }
            rows.endRow();
        }
        return rows.output().takeBytes();
    }

    private static boolean isList(Column column) {
        return column.type() instanceof CollectionType type
                && type.isMultiCell()
                && type.kind() == CollectionType.Kind.LIST;
    }

    private byte[] applyEdits(ConditionalProgram program, RowView row, byte[] otherRows, long timestamp) {
        var rowLists = new ArrayList<>(List.of(otherRows));
        RowListWriter rows = writer.get();
        var _ = row.visitRows(program.editsByRowKey(), (edits, _) -> {
            for (ConditionalProgram.TimedEdit timed : edits) {
                rows.output().clear();
                rows.beginRow(timed.rowKey());
                timed.edit()
                        .write(
                                row,
                                (columnId, path, value) -> CellOperation.CellWriter.writeCell(
                                        rows, columnId, path, timestamp, timed.expirySeconds(), value));
                rows.endRow();
                rowLists.add(rows.output().toByteArray());
            }
            return true;
        });
        return merger.get().mergeRowLists(rowLists);
    }
}
