package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.client.Pages;
import dev.tutti.bench.client.SessionPool;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;

/** A {@link RowStore} on prepared statements of one driver session. */
public final class CqlRowStore implements RowStore {
    private record Statements(
            PreparedStatement insert,
            PreparedStatement backdatedInsert,
            PreparedStatement delete,
            PreparedStatement backdatedDelete,
            PreparedStatement selectPoint,
            PreparedStatement selectFirst,
            PreparedStatement selectRange) {}

    private final CqlSession session;
    private final RowValues values;
    private final Map<BenchTable, Statements> statementsByTable = new EnumMap<>(BenchTable.class);

    private CqlRowStore(CqlSession session, RowValues values) {
        this.session = session;
        this.values = values;
    }

    /** Creates the tables if they are missing and returns one store per session of {@code pool}. */
    public static List<RowStore> createStores(SessionPool pool, List<BenchTable> tables, WorkloadSettings settings) {
        tables.forEach(table -> pool.createTable(table.getCqlName(), table.getDefinition(), ""));
        var values = new RowValues(settings.seed(), settings.maxValueBytes());
        return pool.getSessions().parallelStream()
                .<RowStore>map(session -> {
                    var store = new CqlRowStore(session, values);
                    tables.forEach(table -> store.prepareStatements(table, pool.qualifyTable(table.getCqlName())));
                    return store;
                })
                .toList();
    }

    @Override
    public CompletionStage<?> write(
            Partition partition, int startRow, int endRow, long version, ConsistencyLevel consistency) {
        if (endRow - startRow == 1) {
            return session.executeAsync(bindWrite(partition, startRow, version)
                    .setQueryTimestamp(version)
                    .setConsistencyLevel(consistency)
                    .build());
        }
        var batch = BatchStatement.builder(BatchType.UNLOGGED)
                .setQueryTimestamp(version)
                .setConsistencyLevel(consistency);
        for (int row = startRow; row < endRow; row++) {
            batch = batch.addStatement(bindWrite(partition, row, version).build());
        }
        return session.executeAsync(batch.build());
    }

    /** The server refuses an old default timestamp, which it takes for the sign of a slow clock. */
    @Override
    public CompletionStage<?> writeBackdated(Partition partition, List<StoredRow> rows, ConsistencyLevel consistency) {
        Statements statements = getStatements(partition);
        int timestampIndex =
                statements.backdatedInsert().getVariableDefinitions().size() - 1;
        var batch = BatchStatement.builder(BatchType.UNLOGGED).setConsistencyLevel(consistency);
        for (StoredRow row : rows) {
            BoundStatementBuilder write = Versions.isDelete(row.version())
                    ? statements.backdatedDelete().boundStatementBuilder(row.version(), partition.key(), row.index())
                    : bindInsert(statements.backdatedInsert(), partition, row.index(), row.version())
                            .setBytesUnsafe(timestampIndex, RowValues.encodeLong(row.version()));
            batch = batch.addStatement(write.build());
        }
        return session.executeAsync(batch.build());
    }

    @Override
    public CompletionStage<List<StoredRow>> read(Partition partition, Slice slice, ConsistencyLevel consistency) {
        Statements statements = getStatements(partition);
        BoundStatementBuilder select = switch (slice) {
            case Slice.Point(int row) -> bindRow(statements.selectPoint(), partition, row);
            case Slice.First() -> bindPartition(statements.selectFirst(), partition);
            case Slice.Range(int startRow, int endRow) ->
                bindRow(statements.selectRange(), partition, startRow).setBytesUnsafe(2, encodeInt(endRow));
        };
        return Pages.readAll(session, select.setConsistencyLevel(consistency).build(), row -> {
            ByteBuffer clustering = Objects.requireNonNull(row.getBytesUnsafe(0));
            int index = clustering.getInt(clustering.position());
            return new StoredRow(
                    index,
                    values.decodeVersion(
                            partition.table(), partition.key(), index, column -> row.getBytesUnsafe(column + 1)));
        });
    }

    private void prepareStatements(BenchTable table, String name) {
        String columns = table.clusteringColumn + ", "
                + table.columns.stream().map(BenchTable.Column::name).collect(Collectors.joining(", "));
        String where = " WHERE " + table.partitionColumn + " = ?";
        String from = " FROM " + name + where;
        String select = "SELECT " + columns + from;
        String andRow = " AND " + table.clusteringColumn;
        String insert = "INSERT INTO %s (%s, %s) VALUES (?, ?%s)"
                .formatted(name, table.partitionColumn, columns, ", ?".repeat(table.columns.size()));
        statementsByTable.put(
                table,
                new Statements(
                        SessionPool.prepare(session, insert),
                        SessionPool.prepare(session, insert + " USING TIMESTAMP ?"),
                        SessionPool.prepare(session, "DELETE" + from + andRow + " = ?"),
                        SessionPool.prepare(
                                session, "DELETE FROM " + name + " USING TIMESTAMP ?" + where + andRow + " = ?"),
                        SessionPool.prepare(session, select + andRow + " = ?"),
                        SessionPool.prepare(session, select + " LIMIT " + FIRST_ROWS_LIMIT),
                        SessionPool.prepare(session, select + andRow + " >= ?" + andRow + " < ?")));
    }

    private BoundStatementBuilder bindWrite(Partition partition, int row, long version) {
        Statements statements = getStatements(partition);
        return Versions.isDelete(version)
                ? bindRow(statements.delete(), partition, row)
                : bindInsert(statements.insert(), partition, row, version);
    }

    private BoundStatementBuilder bindInsert(PreparedStatement statement, Partition partition, int row, long version) {
        BoundStatementBuilder insert = bindRow(statement, partition, row);
        long rowHash = RowValues.hashRow(partition.key(), row, version);
        List<BenchTable.Column> columns = partition.table().columns;
        for (int index = 0; index < columns.size(); index++) {
            insert = insert.setBytesUnsafe(
                    index + 2, values.encodeCell(columns.get(index).content(), version, rowHash));
        }
        return insert;
    }

    private Statements getStatements(Partition partition) {
        return Objects.requireNonNull(statementsByTable.get(partition.table()), "table was not prepared");
    }

    private static BoundStatementBuilder bindRow(PreparedStatement statement, Partition partition, int row) {
        return bindPartition(statement, partition).setBytesUnsafe(1, encodeInt(row));
    }

    private static BoundStatementBuilder bindPartition(PreparedStatement statement, Partition partition) {
        return statement.boundStatementBuilder().setBytesUnsafe(0, RowValues.encodeLong(partition.key()));
    }

    private static ByteBuffer encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(0, value);
    }
}
