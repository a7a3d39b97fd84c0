package dev.tutti.cluster.schema;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.change.ChangeScope;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.Truncation;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders writes with the truncations and drops of their tables and columns. Every writer calls {@link #admit} before it
 * sends a mutation on behalf of a client. The gate records the write's timestamp, so that an older TRUNCATE or DROP is
 * refused; refuses a write that is older than one that was applied; and delays a write while one is being decided.
 *
 * <p>{@link #admit} is confined to one event loop, so that loops share no memory that they write. The package-private
 * methods run on the control loop.
 */
public final class WriteGate {
    public sealed interface Verdict {}

    /** The write may be sent. */
    public enum Admitted implements Verdict {
        INSTANCE
    }

    /** The write must not be sent, and no retry with its timestamp can succeed. */
    public record Refused(String message) implements Verdict {}

    /**
     * The write must be planned again once intentsEnd completes with true. With false, the outcome of a change that
     * would delete the write is unknown, and the write must fail.
     *
     * @param epoch the owner of an intent with a later epoch sees the timestamp that was recorded for table and columnIds
     */
    public record Delayed(
            CompletableFuture<Boolean> intentsEnd, TableMetadata table, List<Integer> columnIds, long epoch)
            implements Verdict {}

    /** Stands for the whole table among column ids, which begin at {@link ColumnMetadata#FIRST_ID}. */
    static final int TABLE_INDEX = 0;

    /** The arrays are indexed by column id. */
    private static final class TableState {
        volatile AtomicLongArray maxTimestamps = new AtomicLongArray(0);
        long[] floors = {};

        /** From which floors were computed. */
        long tableEpoch;

        List<StatementRecord> records = List.of();
    }

    private final Supplier<ClusterMetadata> metadataSupplier;
    private final StatementClock clock;
    private final SchemaChangeSettings settings;
    private final Function<List<ChangeIntent>, CompletableFuture<Boolean>> intentWaiter;
    private final Map<Integer, TableState> statesByTableId = new ConcurrentHashMap<>();

    public WriteGate(
            Supplier<ClusterMetadata> metadataSupplier,
            StatementClock clock,
            SchemaChangeSettings settings,
            Function<List<ChangeIntent>, CompletableFuture<Boolean>> intentWaiter) {
        this.metadataSupplier = metadataSupplier;
        this.clock = clock;
        this.settings = settings;
        this.intentWaiter = intentWaiter;
    }

    /**
     * @param table as the write was planned
     * @param columnIds the columns whose cells it writes
     * @param clientTimestampMicros the request's default timestamp, whatever timestamps the cells get, or {@link
     *     StatementClock#NO_TIMESTAMP}
     * @param previousDelay the request's last delay, or null
     */
    public Verdict admit(
            TableMetadata table,
            List<Integer> columnIds,
            long clientTimestampMicros,
            long arrivalNanos,
            @Nullable Delayed previousDelay) {
        long timestampMicros = clock.getTimestampMicros(clientTimestampMicros, arrivalNanos);
        TableState state = statesByTableId.get(table.id());
        if (state == null) {
            state = new TableState();
            statesByTableId.put(table.id(), state);
        }
        recordTimestamp(state, table, columnIds, timestampMicros);
        // Either this write sees an intent, or the control loop sees timestampMicros when it publishes that intent.
        VarHandle.fullFence();
        ClusterMetadata latest = metadataSupplier.get();
        if (latest.isTableDropped(table.id())) {
            return new Delayed(CompletableFuture.completedFuture(true), table, columnIds, latest.getEpoch());
        }
        long floorMicros = getFloorMicros(state, table, columnIds, latest);
        if (timestampMicros < floorMicros
                && timestampMicros + clock.getToleranceMicros(clientTimestampMicros, settings) < floorMicros) {
            return new Refused("The request's timestamp " + timestampMicros + " is before " + floorMicros
                    + ", that of a TRUNCATE or DROP that would have deleted the write to table " + table.name()
                    + ", so nothing was written. To backdate a write, use USING TIMESTAMP. If the request was not"
                    + " delayed, check the clients' clocks, or see cql.statement_order_tolerance");
        }
        return latest.getIntents().isEmpty()
                ? Admitted.INSTANCE
                : checkIntents(table, columnIds, latest, previousDelay);
    }

    private static void recordTimestamp(
            TableState state, TableMetadata table, List<Integer> columnIds, long timestampMicros) {
        AtomicLongArray maxTimestamps = state.maxTimestamps;
        if (maxTimestamps.length() < countIndexes(table)) {
            maxTimestamps = new AtomicLongArray(countIndexes(table));
            for (int index = 0; index < maxTimestamps.length(); index++) {
                maxTimestamps.setPlain(index, getMaxTimestamp(state, index));
            }
            state.maxTimestamps = maxTimestamps;
        }
        raiseTimestamp(maxTimestamps, TABLE_INDEX, timestampMicros);
        for (int index = 0; index < columnIds.size(); index++) {
            raiseTimestamp(maxTimestamps, columnIds.get(index), timestampMicros);
        }
    }

    private static int countIndexes(TableMetadata table) {
        return ColumnMetadata.FIRST_ID
                + table.columns().size()
                + table.droppedColumnIds().size();
    }

    private static void raiseTimestamp(AtomicLongArray maxTimestamps, int index, long timestampMicros) {
        if (timestampMicros > maxTimestamps.getOpaque(index)) {
            maxTimestamps.setOpaque(index, timestampMicros);
        }
    }

    private long getFloorMicros(
            TableState state, TableMetadata table, List<Integer> columnIds, ClusterMetadata latest) {
        if (state.tableEpoch != table.modificationEpoch() || !state.records.equals(latest.getStatementRecords())) {
            state.tableEpoch = table.modificationEpoch();
            state.floors = computeFloors(table, latest);
        }
        state.records = latest.getStatementRecords();
        long floorMicros = state.floors[TABLE_INDEX];
        for (int index = 0; index < columnIds.size(); index++) {
            floorMicros = Math.max(floorMicros, state.floors[columnIds.get(index)]);
        }
        return floorMicros;
    }

    private long[] computeFloors(TableMetadata table, ClusterMetadata latest) {
        String keyspace = getKeyspaceName(table, latest);
        List<StatementRecord> records = latest.getStatementRecords();
        var floors = new long[countIndexes(table)];
        Arrays.fill(floors, Long.MIN_VALUE);
        floors[TABLE_INDEX] = Math.max(
                StatementRecord.findRemovalMicros(records, ChangeScope.createRowsPath(keyspace, table.name())),
                findTruncationMicros(keyspace, table.name(), latest));
        for (ColumnMetadata column : table.columns()) {
            if (table.findDrop(column.name()).isPresent()) {
                floors[column.id()] = StatementRecord.findRemovalMicros(
                        records, ChangeScope.createColumnPath(keyspace, table.name(), column.name()));
            }
        }
        return floors;
    }

    /** Covers the statements of a cluster that stores no {@link StatementRecord} yet, whose timestamps nobody checked. */
    private long findTruncationMicros(String keyspace, String table, ClusterMetadata latest) {
        long maxMicros = clock.getWallMicros() + settings.maxLeadMicros();
        return Stream.of(
                        new SchemaChange.TruncateTable(keyspace, table),
                        new SchemaChange.DropTable(keyspace, table),
                        new SchemaChange.DropKeyspace(keyspace))
                .flatMap(change -> ChangeScope.of(change).streamTruncations(latest))
                .mapToLong(Truncation::clientTimestamp)
                .filter(timestampMicros -> timestampMicros <= maxMicros)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** A write skips the intents whose owners have seen its timestamp, so that a series of intents cannot starve it. */
    private Verdict checkIntents(
            TableMetadata table, List<Integer> columnIds, ClusterMetadata latest, @Nullable Delayed previousDelay) {
        long recordedEpoch = previousDelay != null
                        && previousDelay.table().equals(table)
                        && previousDelay.columnIds().equals(columnIds)
                ? previousDelay.epoch()
                : latest.getEpoch();
        String keyspace = getKeyspaceName(table, latest);
        List<ChangeIntent> intents = latest.getIntents().stream()
                .filter(intent -> intent.epoch() <= recordedEpoch
                        && listInvalidatedIndexes(intent, keyspace, table).stream()
                                .anyMatch(index -> index == TABLE_INDEX || columnIds.contains(index)))
                .toList();
        return intents.isEmpty()
                ? Admitted.INSTANCE
                : new Delayed(intentWaiter.apply(intents), table, columnIds, recordedEpoch);
    }

    static String getKeyspaceName(TableMetadata table, ClusterMetadata metadata) {
        return requireNonNull(metadata.getKeyspace(table.keyspaceId())).name();
    }

    /** Returns {@link #TABLE_INDEX} if the change of intent deletes all of table, and else the ids of the columns that it drops. */
    static List<Integer> listInvalidatedIndexes(ChangeIntent intent, String keyspace, TableMetadata table) {
        return intent.coversAnyPath(List.of(ChangeScope.createRowsPath(keyspace, table.name())))
                ? List.of(TABLE_INDEX)
                : table.columns().stream()
                        .filter(column -> intent.coversAnyPath(
                                List.of(ChangeScope.createColumnPath(keyspace, table.name(), column.name()))))
                        .map(ColumnMetadata::id)
                        .toList();
    }

    /** Returns the highest recorded timestamp of a column or of {@link #TABLE_INDEX}, or {@link Long#MIN_VALUE}. */
    long getMaxTimestamp(int tableId, int index) {
        TableState state = statesByTableId.get(tableId);
        return state == null ? Long.MIN_VALUE : getMaxTimestamp(state, index);
    }

    private static long getMaxTimestamp(TableState state, int index) {
        AtomicLongArray maxTimestamps = state.maxTimestamps;
        return index < maxTimestamps.length() ? maxTimestamps.get(index) : Long.MIN_VALUE;
    }

    /** Forgets dropped tables, and lowers the timestamps that were recorded while all clocks were ahead. */
    void removeObsoleteState() {
        statesByTableId.keySet().removeIf(metadataSupplier.get()::isTableDropped);
        long maxMicros = clock.getWallMicros() + settings.maxLeadMicros();
        for (TableState state : statesByTableId.values()) {
            AtomicLongArray maxTimestamps = state.maxTimestamps;
            if (GracePolicy.isInFuture(getMaxTimestamp(state, TABLE_INDEX), maxMicros)) {
                for (int index = 0; index < maxTimestamps.length(); index++) {
                    maxTimestamps.accumulateAndGet(index, maxMicros, Math::min);
                }
            }
        }
    }
}
