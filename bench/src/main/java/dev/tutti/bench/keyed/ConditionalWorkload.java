package dev.tutti.bench.keyed;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Raises the versions of rows by compare-and-set, as an application with optimistic locking does. An update expects the
 * latest version that any answer has shown, so under contention most fail. {@link VersionedRow} checks every answer.
 */
public final class ConditionalWorkload implements KeyedWorkload {
    private static final String TABLE = "versioned_rows";
    private static final int READ_CONCURRENCY = 128;

    private final SessionPool pool;
    private final double readShare;
    private final Violations violations;
    private final Map<Long, VersionedRow> rowsByKey = new ConcurrentHashMap<>();

    /** Every run has its own keys, which start without a row. */
    private final long firstKey = (long) ThreadLocalRandom.current().nextInt() << Integer.SIZE;

    public ConditionalWorkload(SessionPool pool, double readShare, Violations violations) {
        this.pool = pool;
        this.readShare = readShare;
        this.violations = violations;
        pool.createTable(TABLE, "id bigint PRIMARY KEY, version bigint, writer bigint", "");
    }

    @Override
    public OperationSource createSource(CqlSession session, IntSupplier keyIndexes) {
        PreparedStatement select = prepareSelect(session);
        // The second condition always holds. It makes a failed update return that column too.
        PreparedStatement update = SessionPool.prepare(
                session,
                "UPDATE " + pool.qualifyTable(TABLE)
                        + " SET version = ?, writer = ? WHERE id = ? IF version = ? AND writer != 0");
        return () -> {
            long key = firstKey + keyIndexes.getAsInt();
            VersionedRow row = rowsByKey.computeIfAbsent(key, _ -> new VersionedRow(key, violations));
            return ThreadLocalRandom.current().nextDouble() < readShare
                    ? new PendingOperation(false, readRow(session, select, key, row))
                    : new PendingOperation(true, updateRow(session, update, key, row));
        };
    }

    private PreparedStatement prepareSelect(CqlSession session) {
        return SessionPool.prepare(
                session, "SELECT version, writer FROM " + pool.qualifyTable(TABLE) + " WHERE id = ?");
    }

    private static CompletionStage<?> readRow(
            CqlSession session, PreparedStatement select, long key, VersionedRow row) {
        long minVersion = row.getKnownVersion();
        return session.executeAsync(select.bind(key).setConsistencyLevel(DefaultConsistencyLevel.SERIAL))
                .thenAccept(result -> recordState(row, result.one(), minVersion));
    }

    private static CompletionStage<?> updateRow(
            CqlSession session, PreparedStatement update, long key, VersionedRow row) {
        long expectedVersion = row.beginUpdate();
        long writer = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        return session.executeAsync(
                        update.bind(expectedVersion + 1, writer, key, expectedVersion == 0 ? null : expectedVersion)
                                .setConsistencyLevel(DefaultConsistencyLevel.QUORUM))
                .whenComplete((result, failure) -> {
                    if (failure == null && result.wasApplied()) {
                        row.recordApplied(expectedVersion, writer);
                    } else if (failure == null) {
                        recordState(row, result.one(), expectedVersion + 1);
                    } else if (!DriverErrors.isRefusal(failure)) {
                        row.recordUnknownOutcome();
                    }
                });
    }

    /** The columns are the last two, or absent if the row is. */
    private static void recordState(VersionedRow row, @Nullable Row answer, long minVersion) {
        if (answer == null || answer.size() < 2) {
            row.recordState(0, 0, minVersion);
        } else {
            row.recordState(answer.getLong(answer.size() - 2), answer.getLong(answer.size() - 1), minVersion);
        }
    }

    @Override
    public void checkFinalValues(Violations finalViolations) {
        CqlSession session = pool.getSessions().getFirst();
        PreparedStatement select = prepareSelect(session);
        List<Map.Entry<Long, VersionedRow>> rows = List.copyOf(rowsByKey.entrySet());
        BulkExecutor.executeAll(rows.size(), READ_CONCURRENCY, index -> {
            Map.Entry<Long, VersionedRow> row = rows.get((int) index);
            return readRow(session, select, row.getKey(), row.getValue()).thenRun(row.getValue()::checkUpdateCount);
        });
    }

    @Override
    public Map<String, Double> getResults() {
        return Map.of(
                "applied_updates",
                rowsByKey.values().stream()
                        .mapToDouble(VersionedRow::getAppliedCount)
                        .sum());
    }
}
