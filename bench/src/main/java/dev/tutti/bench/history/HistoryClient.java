package dev.tutti.bench.history;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.Pages;
import dev.tutti.bench.client.RingSlice;
import dev.tutti.bench.client.SessionPool;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests on the history table through one session, and appends each with its outcome to a file. Thread-safe.
 */
final class HistoryClient {
    static final String TABLE = "cell_history";
    /** Every write of {@code b} also sets element 0 of {@code m} to the same value, so the checks cover collections. */
    static final String DEFINITION = "k bigint, c int, a bigint, b bigint, m map<int, bigint>, PRIMARY KEY (k, c)";

    private static final String SELECT = "SELECT c, a, b, m, k";

    /** Unix time that advances monotonically, so that a step of the system clock cannot reorder events. */
    private static final LongSupplier CLOCK = createClock();

    /** A scan of the tokens from {@code firstToken} to {@code lastToken}, inclusive, in which {@code keys} lie. */
    record Scan(long firstToken, long lastToken, List<Long> keys, int pageSize, Event.Level level) {
        boolean coversTable() {
            return firstToken == Long.MIN_VALUE && lastToken == Long.MAX_VALUE;
        }
    }

    private final CqlSession session;
    private final HistoryFile file;
    private final PreparedStatement updateRow;
    private final PreparedStatement deleteFirstCell;
    private final PreparedStatement deleteRow;
    private final PreparedStatement deleteRange;
    private final PreparedStatement deletePartition;
    private final PreparedStatement selectRow;
    private final PreparedStatement selectRange;
    private final PreparedStatement selectReversedRange;
    private final PreparedStatement selectPartition;
    private final PreparedStatement selectTokenRange;
    private final PreparedStatement selectTable;

    HistoryClient(CqlSession session, String table, HistoryFile file) {
        this.session = session;
        this.file = file;
        String from = " FROM " + table + " WHERE k = ?";
        this.updateRow =
                SessionPool.prepare(session, "UPDATE " + table + " SET a = ?, b = ?, m = m + ? WHERE k = ? AND c = ?");
        this.deleteFirstCell = SessionPool.prepare(session, "DELETE a" + from + " AND c = ?");
        this.deleteRow = SessionPool.prepare(session, "DELETE" + from + " AND c = ?");
        this.deleteRange = SessionPool.prepare(session, "DELETE" + from + " AND c >= ? AND c < ?");
        this.deletePartition = SessionPool.prepare(session, "DELETE" + from);
        this.selectRow = SessionPool.prepare(session, SELECT + from + " AND c = ?");
        String selectSlice = SELECT + from + " AND c >= ? AND c < ?";
        this.selectRange = SessionPool.prepare(session, selectSlice + " LIMIT ?");
        this.selectReversedRange = SessionPool.prepare(session, selectSlice + " ORDER BY c DESC LIMIT ?");
        this.selectTokenRange =
                SessionPool.prepare(session, SELECT + " FROM " + table + " WHERE token(k) >= ? AND token(k) <= ?");
        this.selectTable = SessionPool.prepare(session, SELECT + " FROM " + table);
        this.selectPartition = SessionPool.prepare(session, SELECT + from);
    }

    static long readClockMicros() {
        return CLOCK.getAsLong();
    }

    /**
     * Sends {@code request}. The mask of a delete or read must be a range of rows; a delete may also name a row's first
     * cell.
     *
     * @param coordinator null lets the driver choose
     */
    CompletionStage<?> send(RecordedRequest request, @Nullable Node coordinator) {
        Statement<?> statement = applyOptions(createStatement(request), request.pageSize(), request.level());
        long startMicros = readClockMicros();
        return Pages.readPages(session, statement.setNode(coordinator), HistoryClient::decodeRow)
                .whenComplete((rows, failure) -> appendEvent(request, startMicros, rows, failure));
    }

    /**
     * Sends {@code scan}, and appends an event for each of its keys and for each other partition that it returns.
     *
     * @param minKey returned partitions below this key are ignored, because an earlier run may have written them
     */
    CompletionStage<?> scan(Scan scan, long minKey) {
        BoundStatement select =
                scan.coversTable() ? selectTable.bind() : selectTokenRange.bind(scan.firstToken(), scan.lastToken());
        Statement<?> statement = applyOptions(select, scan.pageSize(), scan.level());
        long startMicros = readClockMicros();
        return Pages.readPages(
                        session,
                        statement,
                        (row, endsFullPage) -> Map.entry(row.getLong("k"), decodeRow(row, endsFullPage)))
                .whenComplete((rows, failure) -> {
                    var rowsByKey = new LinkedHashMap<Long, List<Event.ResultRow>>();
                    scan.keys().forEach(key -> rowsByKey.put(key, new ArrayList<>()));
                    if (failure == null) {
                        rows.stream()
                                .filter(row -> row.getKey() >= minKey)
                                .forEach(row -> rowsByKey
                                        .computeIfAbsent(row.getKey(), _ -> new ArrayList<>())
                                        .add(row.getValue()));
                    }
                    rowsByKey.forEach((key, partition) ->
                            appendEvent(createScanRequest(scan, key), startMicros, partition, failure));
                });
    }

    private static RecordedRequest createScanRequest(Scan scan, long key) {
        long token = RingSlice.computeToken(key);
        int cellMask = token >= scan.firstToken() && token <= scan.lastToken() ? Event.ALL_CELLS : 0;
        return RecordedRequest.createRead(Event.Type.SCAN, key, cellMask, scan.pageSize(), scan.level());
    }

    private static Statement<?> applyOptions(Statement<?> statement, int pageSize, Event.Level level) {
        return statement.setPageSize(pageSize).setConsistencyLevel(DefaultConsistencyLevel.valueOf(level.name()));
    }

    private static Event.ResultRow decodeRow(Row row, boolean endsFullPage) {
        long second = row.getLong(2);
        Map<Integer, Long> expectedElements = second == 0 ? Map.of() : Map.of(0, second);
        boolean isConsistent = expectedElements.equals(row.getMap(3, Integer.class, Long.class));
        return new Event.ResultRow(row.getInt(0), row.getLong(1), isConsistent ? second : -1, endsFullPage);
    }

    private void appendEvent(
            RecordedRequest request, long startMicros, List<Event.ResultRow> rows, @Nullable Throwable failure) {
        file.append(new Event(
                request,
                startMicros,
                readClockMicros(),
                classifyOutcome(failure),
                failure == null ? "" : DriverErrors.getErrorClass(failure),
                failure == null ? rows : List.of()));
    }

    /** Returns the replicas of {@code key} that this session may contact, or nothing without token-aware routing. */
    List<Node> findReplicas(String keyspace, long key) {
        var routingKey = Objects.requireNonNull(selectPartition.bind(key).getRoutingKey());
        return session.getMetadata().getTokenMap().stream()
                .flatMap(map -> map.getReplicas(keyspace, routingKey).stream())
                .filter(replica -> replica.getDistance() != NodeDistance.IGNORED)
                .toList();
    }

    private static Event.Outcome classifyOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            return Event.Outcome.SUCCESS;
        }
        return DriverErrors.isRefusal(failure) ? Event.Outcome.REFUSED : Event.Outcome.UNKNOWN;
    }

    private Statement<?> createStatement(RecordedRequest request) {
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
        int limit = request.limit() == 0 ? Integer.MAX_VALUE : request.limit();
        if (singleRow) {
            return selectRow.bind(key, startRow);
        }
        if (request.reversed()) {
            return selectReversedRange.bind(key, startRow, endRow, limit);
        }
        return mask == Event.ALL_CELLS && request.limit() == 0
                ? selectPartition.bind(key)
                : selectRange.bind(key, startRow, endRow, limit);
    }

    private Statement<?> createBatch(RecordedRequest request) {
        BatchStatement batch = BatchStatement.newInstance(BatchType.UNLOGGED);
        for (int row = 0; row < Event.ROW_COUNT; row++) {
            if ((request.cellMask() & Event.maskRows(row, row + 1)) != 0) {
                batch = batch.add(bindUpdate(request, row));
            }
        }
        return batch;
    }

    private BoundStatement bindUpdate(RecordedRequest request, int row) {
        long value = request.value();
        BoundStatement update = updateRow.bind(value, value, Map.of(0, value), request.key(), row);
        if (!request.containsCell(2 * row)) {
            update = update.unset(0);
        }
        return request.containsCell(2 * row + 1) ? update : update.unset(1).unset(2);
    }

    private static LongSupplier createClock() {
        long offsetMicros = Versions.readClockMicros() - System.nanoTime() / 1000;
        return () -> offsetMicros + System.nanoTime() / 1000;
    }
}
