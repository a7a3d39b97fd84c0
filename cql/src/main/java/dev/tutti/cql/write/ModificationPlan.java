package dev.tutti.cql.write;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.condition.IfClause;
import dev.tutti.cql.execution.Plan;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.restriction.Restrictions;
import dev.tutti.cql.schema.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An INSERT, UPDATE or DELETE. */
public final class ModificationPlan implements Plan {
    /** What the statement does to each row that it selects, besides its cell operations. */
    enum RowEffect {
        NONE,
        INSERT,
        DELETE
    }

    private static final byte[][] NO_VALUES = {};
    private static final int BYTES_PER_JSON_COLUMN = 128;

    private final Table table;
    private final WrittenColumns writtenColumns;
    private final String description;
    private final String batchDescription;
    private final Restrictions restrictions;
    private final WriteAttributes attributes;
    private final RowEffect rowEffect;
    private final @Nullable IfClause ifClause;

    /** Derives the columns' values of an INSERT JSON; null for other statements. */
    private final @Nullable Consumer<StatementAttempt> jsonDecoder;

    private final ExactClustering exactClustering;
    private final ColumnDropFilter dropFilter;
    private final long restoreFloorMicros;

    /**
     * The operations in groups, each ascending by column and with at most one per column, so that a group writes a
     * valid row by itself. Only repeated operations on a column make a second group.
     */
    private final CellOperation[][] staticGroups;

    private final CellOperation[][] regularGroups;

    /** As in Cassandra, the static operations apply once for each row that IN selects. Few kinds show that. */
    private final boolean repeatsStaticGroups;

    private final boolean hasListOperations;
    private final boolean editsLists;
    private final RepeatGuard.Risk repeatRisk;

    /** Is the same on all nodes. */
    private final long planHash;

    ModificationPlan(
            Table table,
            String verb,
            Restrictions restrictions,
            WriteAttributes attributes,
            RowEffect rowEffect,
            List<CellOperation> operations,
            @Nullable Consumer<StatementAttempt> jsonDecoder,
            @Nullable IfClause ifClause) {
        this.ifClause = ifClause;
        this.jsonDecoder = jsonDecoder;
        this.table = table;
        this.restrictions = restrictions;
        this.attributes = attributes;
        this.rowEffect = rowEffect;
        description = verb + " " + table;
        batchDescription = BatchPlan.DESCRIPTION + " " + table;
        List<Integer> columnIds =
                operations.stream().map(operation -> operation.column().id()).toList();
        writtenColumns = new WrittenColumns(table, operations, !verb.equals("DELETE"));
        staticGroups = groupOperations(operations, ColumnKind.STATIC, false);
        regularGroups = groupOperations(operations, ColumnKind.REGULAR, rowEffect != RowEffect.NONE);
        repeatsStaticGroups =
                operations.stream().anyMatch(operation -> operation.column().isStatic() && operation.isCumulative());
        hasListOperations = operations.stream().anyMatch(ListOperation.class::isInstance);
        editsLists = operations.stream()
                .anyMatch(operation -> operation instanceof ListOperation && !(operation instanceof ListOperation.Add));
        if (operations.stream()
                .anyMatch(operation -> operation instanceof ListOperation.Add && operation.isCumulative())) {
            repeatRisk = RepeatGuard.Risk.DUPLICATE_ELEMENTS;
        } else if (editsLists || ifClause != null || operations.stream().anyMatch(CellOperation::isCumulative)) {
            repeatRisk = RepeatGuard.Risk.OTHER;
        } else {
            repeatRisk = RepeatGuard.Risk.NONE;
        }
        planHash = Bytes.combineHashes(description.hashCode(), columnIds.hashCode());
        exactClustering = new ExactClustering(table);
        dropFilter = new ColumnDropFilter(table, operations);
        restoreFloorMicros = table.getMetadata().getRestoreState().timestampFloorMicros();
    }

    private static CellOperation[][] groupOperations(
            List<CellOperation> operations, ColumnKind kind, boolean needsGroup) {
        var groups = new ArrayList<List<CellOperation>>();
        if (needsGroup) {
            groups.add(new ArrayList<>());
        }
        var countsByColumnId = new HashMap<Integer, Integer>();
        operations.stream()
                .filter(operation -> operation.column().kind() == kind)
                .sorted(Comparator.comparingInt(operation -> operation.column().id()))
                .forEachOrdered(operation -> {
                    int groupCount = countsByColumnId.merge(operation.column().id(), 1, Integer::sum);
                    if (groups.size() < groupCount) {
                        groups.add(new ArrayList<>());
                    }
                    groups.get(groupCount - 1).add(operation);
                });
        return groups.stream().map(group -> group.toArray(CellOperation[]::new)).toArray(CellOperation[][]::new);
    }

    @Override
    public long estimateSchemaBytes() {
        return jsonDecoder == null ? 0 : (long) BYTES_PER_JSON_COLUMN * table.getColumnIdLimit();
    }

    @Override
    public RequestKind getKind() {
        return RequestKind.WRITE;
    }

    @Override
    public String getDescription() {
        return description;
    }

    /** A batch is reported under the table of its first statement. */
    String getBatchDescription() {
        return batchDescription;
    }

    Table getTable() {
        return table;
    }

    boolean hasTimestamp() {
        return attributes.timestamp() != null;
    }

    boolean isConditional() {
        return ifClause != null;
    }

    boolean writesStaticRow() {
        return staticGroups.length > 0;
    }

    boolean selectsRegularRow() {
        return table.getClustering().isEmpty() || restrictions.hasClusteringRelation();
    }

    /** Refuses a statement of a conditional request that has IN. */
    void checkSelectsOneKey() {
        if (restrictions.hasPartitionKeyIn() || restrictions.hasClusteringIn()) {
            throw CqlException.invalid("IN cannot restrict the primary key in a statement or batch with conditions");
        }
    }

    @Override
    public void execute(StatementAttempt attempt) {
        var write =
                new WriteExecution(attempt, false, isConditional() ? new ConditionalWrite(attempt, this, false) : null);
        addMutations(attempt, QueryOptions.NO_TIMESTAMP, write);
        write.start();
    }

    /**
     * Evaluates the statement with the attempt's current values, and adds what it writes to write.
     *
     * @param batchTimestamp that of the batch's USING clause, or {@link QueryOptions#NO_TIMESTAMP}
     */
    void addMutations(StatementAttempt attempt, long batchTimestamp, WriteExecution write) {
        // The access records the request's timestamp, which must not be a wrong one.
        WriteClockPolicy.checkClientClock(attempt, table.getMetadata().options().isInImportMode());
        if (jsonDecoder != null) {
            // Only a client with the permission may have its text decoded.
            if (!attempt.tryBeginAccess(writtenColumns.getKeyAccess())) {
                return;
            }
            jsonDecoder.accept(attempt);
        }
        if (!attempt.tryBeginAccess(writtenColumns.getAccess(attempt))) {
            return;
        }
        List<PartitionKey> keys = restrictions.evaluatePartitionKeys(attempt);
        ConditionalWrite conditional = write.getConditional();
        // As in Cassandra, all statements of a conditional batch share its timestamp, even one with USING TIMESTAMP.
        long explicitTimestamp =
                conditional == null ? attributes.evaluateTimestamp(attempt, batchTimestamp) : QueryOptions.NO_TIMESTAMP;
        int ttlSeconds = attributes.evaluateTtlSeconds(
                attempt, table.getMetadata().options().defaultTtlSeconds());
        WriteClockPolicy.checkStatementTimes(attempt, explicitTimestamp, ttlSeconds > 0);
        long timestamp =
                explicitTimestamp == QueryOptions.NO_TIMESTAMP ? write.getDefaultTimestamp() : explicitTimestamp;
        if (table.hasCounters()) {
            write.markCounters();
        }
        checkRestoreFloor(timestamp);
        write.warnIfBackdated(table, timestamp);
        var cells = new CellOperation.CellWriter(
                attempt.getShard().getRowWriter(),
                timestamp,
                ttlSeconds == 0 ? Atoms.NO_EXPIRY : attempt.getNowSeconds() + ttlSeconds,
                write);
        if (conditional != null) {
            conditional.addStatement(this, keys, ttlSeconds > 0);
        }
        if (keys.isEmpty()) {
            return;
        }
        if (RepeatGuard.isNeeded(attempt, repeatRisk)) {
            write.guardStatement(keys.getFirst(), planHash);
        }
        // Each term is evaluated once, because now() and uuid() never repeat a value.
        var target = new Target(attempt, write, keys, cells);
        if (rowEffect == RowEffect.DELETE && !restrictions.hasClusteringRelation()) {
            target.addRow(RowKeys.getPartitionTombstoneKey(), regularGroups, rowEffect, NO_VALUES);
            if (conditional != null) {
                conditional.addClause(ifClause, RowKeys.createRegularKey(Bytes.EMPTY));
            }
        } else if (rowEffect == RowEffect.DELETE && !restrictions.hasFullClustering()) {
            for (RowSlice slice : restrictions.evaluateSlices(attempt)) {
                target.addRow(RowKeys.createRangeTombstoneKey(slice), regularGroups, rowEffect, NO_VALUES);
            }
        } else {
            List<byte[][]> clusterings = restrictions.evaluateClusteringValues(attempt);
            for (int index = 0; index < clusterings.size(); index++) {
                if (index == 0 || repeatsStaticGroups) {
                    target.addRow(RowKeys.getStaticKey(), staticGroups, RowEffect.NONE, NO_VALUES);
                }
                byte[][] values = clusterings.get(index);
                byte[] rowKey = table.createRowKey(values);
                target.addRow(rowKey, regularGroups, rowEffect, values);
                if (conditional != null) {
                    conditional.addClause(ifClause, selectsRegularRow() ? rowKey : RowKeys.getStaticKey());
                }
            }
        }
    }

    /** The partitions of one execution, each of which gets every row. */
    private final class Target {
        private final StatementAttempt attempt;
        private final WriteExecution write;
        private final List<PartitionKey> keys;
        private final CellOperation.CellWriter cells;

        Target(
                StatementAttempt attempt,
                WriteExecution write,
                List<PartitionKey> keys,
                CellOperation.CellWriter cells) {
            this.attempt = attempt;
            this.write = write;
            this.keys = keys;
            this.cells = cells;
        }

        void addRow(byte[] rowKey, CellOperation[][] groups, RowEffect effect, byte[][] clusteringValues) {
            for (int index = 0; index < keys.size(); index++) {
                PartitionKey key = keys.get(index);
                List<byte[]> statementRows = editsLists ? new ArrayList<>() : null;
                if (editsLists && write.getConditional() != null) {
                    write.getConditional().beginEditedRow();
                }
                if (hasListOperations) {
                    write.getListPaths().beginRow(key, rowKey);
                }
                for (CellOperation[] group : groups) {
                    byte[] row = encodeRow(rowKey, group, effect);
                    addEncodedRow(key, row, clusteringValues);
                    if (statementRows != null) {
                        statementRows.add(row);
                        bindListEdits(key, rowKey, clusteringValues, statementRows);
                    }
                }
            }
        }

        private void addEncodedRow(PartitionKey key, byte[] row, byte[][] clusteringValues) {
            dropFilter.checkRow(row, cells.timestamp(), attempt.getTime());
            write.add(key, exactClustering.addCells(row, clusteringValues, attempt));
        }

        private void bindListEdits(
                PartitionKey key, byte[] rowKey, byte[][] clusteringValues, List<byte[]> statementRows) {
            if (!write.hasListEdits()) {
                return;
            }
            ConditionalWrite conditional = write.getConditional();
            if (conditional != null) {
                write.getListEdits()
                        .takeUnboundEdits()
                        .forEach(edit -> conditional.addListEdit(rowKey, edit, cells.expirySeconds(), statementRows));
                return;
            }
            write.getListEdits().bindToRow(ModificationPlan.this, key, rowKey, statementRows, atomWriter -> {
                RowListWriter rows = cells.rows();
                rows.output().clear();
                rows.beginRow(rowKey);
                atomWriter.accept(cells);
                rows.endRow();
                byte[] row = rows.output().toByteArray();
                addEncodedRow(key, row, clusteringValues);
                return row;
            });
        }

        private byte[] encodeRow(byte[] rowKey, CellOperation[] group, RowEffect effect) {
            RowListWriter rows = cells.rows();
            rows.output().clear();
            rows.beginRow(rowKey);
            if (effect == RowEffect.INSERT) {
                cells.writeCell(Atoms.ROW_MARKER_COLUMN, null, Bytes.EMPTY);
            } else if (effect == RowEffect.DELETE) {
                // As in Cassandra, a conditional batch keeps what it writes into a partition or range that it deletes.
                boolean keepsWrites = write.getConditional() != null && rowKey[0] != RowKeys.REGULAR;
                rows.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, cells.timestamp() - (keepsWrites ? 1 : 0));
            }
            for (CellOperation operation : group) {
                operation.write(attempt, cells);
                // Many columns can be set to one large named value.
                WriteExecution.checkByteCount(attempt, rows.output().length());
            }
            rows.endRow();
            return rows.output().toByteArray();
        }
    }

    /** The replicas of a restored table accept old timestamps while its floor is deferred, so only this check keeps clients' out. */
    private void checkRestoreFloor(long timestamp) {
        if (restoreFloorMicros != Long.MIN_VALUE && timestamp <= restoreFloorMicros) {
            throw CqlException.invalid("Timestamp " + timestamp + " is too old: " + table + " refuses timestamps up to "
                    + restoreFloorMicros
                    + ", because the table that it is restored from may have purged the deletes of such writes");
        }
    }
}
