package dev.tutti.cql.write;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.memory.Reusable;
import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.execution.EvaluationBudget;
import dev.tutti.cql.execution.RowView;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.schema.Column;
import dev.tutti.cql.schema.SchemaCatalog;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.replication.request.ConditionEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link ConditionalProgram}s that coordinators forward to one shard. Confined to the shard's loop. */
public final class ProgramEvaluator implements ConditionEvaluator {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProgramEvaluator.class);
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
            var budget = new EvaluationBudget(CqlSettings.DEFAULTS.maxRequestBytes(), encodedProgram.length);
            RowView row = view.get();
            row.open(table, command, current.rows());
            if (!program.conditions().areSatisfied(row, writer.get().output(), budget)) {
                return CONDITION_FAILED;
            }
            byte[] rows = shiftTimestamps(program.rows(), program.templateTimestamp(), timestamp, table);
            if (program.edits().isEmpty()) {
                return new Applied(rows);
            }
            var rowLists = new ArrayList<>(List.of(rows));
            byte[] statementRows = Bytes.EMPTY;
            for (ConditionalProgram.RowEdit edit : program.edits()) {
                statementRows = merger.get()
                        .mergeRowLists(
                                edit.followsEdit()
                                        ? merger.get().mergeRowLists(statementRows, rowLists.getLast())
                                        : Bytes.EMPTY,
                                shiftTimestamps(edit.earlierRows(), program.templateTimestamp(), timestamp, table));
                budget.addWork((long) current.rows().length + statementRows.length);
                row.open(table, command, merger.get().mergeRowLists(current.rows(), statementRows));
                rowLists.add(applyEdit(edit, row, timestamp));
            }
            return new Applied(merger.get().mergeRowLists(rowLists));
        } catch (CqlException exception) {
            return new Rejected(String.valueOf(exception.getMessage()));
        } catch (RuntimeException | StackOverflowError exception) {
            // As with any statement, a bug in its evaluation must not stop the node.
            LOGGER.error(
                    "A conditional statement on tableId={} failed unexpectedly",
                    command.key().tableId(),
                    exception);
            return new Rejected(
                    "Internal error in the evaluation of a condition, so nothing was written: " + exception);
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
    private byte[] shiftTimestamps(byte[] template, long templateTimestamp, long timestamp, Table table) {
        long shift = timestamp - templateTimestamp;
        if (shift == 0) {
            return template;
        }
        RowListWriter rows = writer.get();
        rows.output().clear();
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(template); row.next(); ) {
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

    private byte[] applyEdit(ConditionalProgram.RowEdit edit, RowView row, long timestamp) {
        // A list that is not static is null once the view has passed the last row.
        boolean hasRow = row.next();
        while (hasRow && !Arrays.equals(row.copyRowKey(), edit.rowKey())) {
            hasRow = row.next();
        }
        RowListWriter rows = writer.get();
        rows.output().clear();
        rows.beginRow(edit.rowKey());
        edit.operation()
                .write(
                        row,
                        (columnId, path, value) -> CellOperation.CellWriter.writeCell(
                                rows, columnId, path, timestamp, edit.expirySeconds(), value));
        rows.endRow();
        return rows.output().toByteArray();
    }
}
