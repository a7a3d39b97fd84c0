package dev.tutti.bench.history;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.client.Failures;
import dev.tutti.bench.client.Pages;
import dev.tutti.bench.client.SessionPool;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends requests on the history table through one session, and appends each with its outcome to a file. Thread-safe. */
final class HistoryClient {
    static final String TABLE = "history";
    static final String DEFINITION = "k bigint, c int, a bigint, b bigint, PRIMARY KEY (k, c)";

    /** Unix time that advances monotonically, so that a step of the system clock cannot reorder events. */
    private static final LongSupplier CLOCK = createClock();

    /** An {@link Event} that has not been sent yet. */
    record Request(
            Event.Type type, long key, int cellMask, long value, long timestampMicros, int limit, Event.Level level) {}

    private final CqlSession session;
    private final HistoryFile file;
    private final PreparedStatement updateRow;
    private final PreparedStatement deleteFirstCell;
    private final PreparedStatement deleteRow;
    private final PreparedStatement deleteRange;
    private final PreparedStatement deletePartition;
    private final PreparedStatement selectRow;
    private final PreparedStatement selectRange;
    private final PreparedStatement selectPartition;

    HistoryClient(CqlSession session, String table, HistoryFile file) {
        this.session = session;
        this.file = file;
        String from = " FROM " + table + " WHERE k = ?";
        this.updateRow = SessionPool.prepare(session, "UPDATE " + table + " SET a = ?, b = ? WHERE k = ? AND c = ?");
        this.deleteFirstCell = SessionPool.prepare(session, "DELETE a" + from + " AND c = ?");
        this.deleteRow = SessionPool.prepare(session, "DELETE" + from + " AND c = ?");
        this.deleteRange = SessionPool.prepare(session, "DELETE" + from + " AND c >= ? AND c < ?");
        this.deletePartition = SessionPool.prepare(session, "DELETE" + from);
        this.selectRow = SessionPool.prepare(session, "SELECT c, a, b" + from + " AND c = ?");
        this.selectRange = SessionPool.prepare(session, "SELECT c, a, b" + from + " AND c >= ? AND c < ? LIMIT ?");
        this.selectPartition = SessionPool.prepare(session, "SELECT c, a, b" + from);
    }

    static long readClockMicros() {
        return CLOCK.getAsLong();
    }

    /**
     * Sends {@code request}. The mask of a delete or read must be a range of rows; a delete may also name a row's first cell.
     *
     * @param coordinator null lets the driver choose
     */
    CompletionStage<?> send(Request request, @Nullable Node coordinator) {
        Statement<?> statement = createStatement(request)
                .setConsistencyLevel(
                        DefaultConsistencyLevel.valueOf(request.level().name()))
                .setNode(coordinator);
        long startMicros = readClockMicros();
        return Pages.readAll(
                        session, statement, row -> new Event.ResultRow(row.getInt(0), row.getLong(1), row.getLong(2)))
                .whenComplete((rows, failure) -> file.append(new Event(
                        request.type(),
                        request.key(),
                        request.cellMask(),
                        request.value(),
                        request.timestampMicros(),
                        request.limit(),
                        request.level(),
                        startMicros,
                        readClockMicros(),
                        classifyOutcome(failure),
                        failure == null ? "" : Failures.getErrorClass(failure),
                        failure == null ? rows : List.of())));
    }

    /** Returns the replicas of {@code key} in the driver's token map, or nothing without token-aware routing. */
    List<Node> findReplicas(String keyspace, long key) {
        var routingKey = Objects.requireNonNull(selectPartition.bind(key).getRoutingKey());
        return session.getMetadata()
                .getTokenMap()
                .map(map -> List.copyOf(map.getReplicas(keyspace, routingKey)))
                .orElse(List.of());
    }

    private static Event.Outcome classifyOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            return Event.Outcome.SUCCESS;
        }
        return Failures.isRefusal(failure) ? Event.Outcome.REFUSED : Event.Outcome.UNKNOWN;
    }

    private Statement<?> createStatement(Request request) {
        int mask = request.cellMask();
        long key = request.key();
        int startRow = Integer.numberOfTrailingZeros(mask) / 2;
        int endRow = (Integer.SIZE - Integer.numberOfLeadingZeros(mask) + 1) / 2;
        boolean singleRow = endRow - startRow == 1;
        if (request.type() == Event.Type.UPDATE) {
            return (singleRow ? bindUpdate(request, startRow) : createBatch(request))
                    .setQueryTimestamp(request.timestampMicros());
        }
        if (request.type() == Event.Type.DELETE) {
            BoundStatement delete;
            if (singleRow) {
                delete = (Integer.bitCount(mask) == 1 ? deleteFirstCell : deleteRow).bind(key, startRow);
            } else {
                delete = mask == Event.ALL_CELLS ? deletePartition.bind(key) : deleteRange.bind(key, startRow, endRow);
            }
            return delete.setQueryTimestamp(request.timestampMicros());
        }
        if (singleRow) {
            return selectRow.bind(key, startRow);
        }
        return mask == Event.ALL_CELLS && request.limit() == 0
                ? selectPartition.bind(key)
                : selectRange.bind(key, startRow, endRow, request.limit() == 0 ? Integer.MAX_VALUE : request.limit());
    }

    private Statement<?> createBatch(Request request) {
        BatchStatement batch = BatchStatement.newInstance(BatchType.UNLOGGED);
        for (int row = 0; row < Event.ROW_COUNT; row++) {
            if ((request.cellMask() & Event.maskRows(row, row + 1)) != 0) {
                batch = batch.add(bindUpdate(request, row));
            }
        }
        return batch;
    }

    private BoundStatement bindUpdate(Request request, int row) {
        BoundStatement update = updateRow.bind(request.value(), request.value(), request.key(), row);
        for (int column = 0; column < 2; column++) {
            if (!Event.containsCell(request.cellMask(), 2 * row + column)) {
                update = update.unset(column);
            }
        }
        return update;
    }

    private static LongSupplier createClock() {
        long offsetMicros = Versions.readClockMicros() - System.nanoTime() / 1000;
        return () -> offsetMicros + System.nanoTime() / 1000;
    }
}
