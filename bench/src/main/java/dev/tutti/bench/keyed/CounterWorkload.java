package dev.tutti.bench.keyed;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Increments counters. Each must end between its acknowledged increments and those plus the ones of unknown outcome. */
public final class CounterWorkload implements KeyedWorkload {
    private static final String TABLE = "play_counts";
    private static final int MAX_DELTA = 5;
    private static final int READ_CONCURRENCY = 128;

    private final SessionPool pool;
    private final DefaultConsistencyLevel consistency;
    private final AtomicLongArray acknowledgedSums;
    private final AtomicLongArray unknownSums;

    /** Every run has its own keys, since Cassandra cannot reset a counter. */
    private final long firstKey = (long) ThreadLocalRandom.current().nextInt() << Integer.SIZE;

    public CounterWorkload(SessionPool pool, int keyCount, DefaultConsistencyLevel consistency) {
        this.pool = pool;
        this.consistency = consistency;
        acknowledgedSums = new AtomicLongArray(keyCount);
        unknownSums = new AtomicLongArray(keyCount);
        pool.createTable(TABLE, "track bigint PRIMARY KEY, plays counter", "");
    }

    @Override
    public OperationSource createSource(CqlSession session, IntSupplier keyIndexes) {
        PreparedStatement increment = SessionPool.prepare(
                session, "UPDATE " + pool.qualifyTable(TABLE) + " SET plays = plays + ? WHERE track = ?");
        return () -> {
            int index = keyIndexes.getAsInt();
            long delta = ThreadLocalRandom.current().nextInt(1, MAX_DELTA + 1);
            return new PendingOperation(
                    true,
                    session.executeAsync(increment.bind(delta, firstKey + index).setConsistencyLevel(consistency))
                            .whenComplete((_, failure) -> {
                                if (failure == null) {
                                    acknowledgedSums.addAndGet(index, delta);
                                } else if (!DriverErrors.isRefusal(failure)) {
                                    unknownSums.addAndGet(index, delta);
                                }
                            }));
        };
    }

    @Override
    public void checkFinalValues(Violations violations) {
        CqlSession session = pool.getSessions().getFirst();
        PreparedStatement select =
                SessionPool.prepare(session, "SELECT plays FROM " + pool.qualifyTable(TABLE) + " WHERE track = ?");
        DefaultConsistencyLevel readLevel = switch (consistency) {
            case QUORUM, LOCAL_QUORUM, EACH_QUORUM, ALL -> DefaultConsistencyLevel.QUORUM;
            default -> DefaultConsistencyLevel.ALL;
        };
        int[] indexes = IntStream.range(0, acknowledgedSums.length())
                .filter(index -> acknowledgedSums.get(index) + unknownSums.get(index) > 0)
                .toArray();
        BulkExecutor.executeAll(indexes.length, READ_CONCURRENCY, task -> {
            int index = indexes[(int) task];
            return session.executeAsync(select.bind(firstKey + index).setConsistencyLevel(readLevel))
                    .thenAccept(result -> {
                        Row row = result.one();
                        checkValue(
                                firstKey + index,
                                row == null ? 0 : row.getLong(0),
                                acknowledgedSums.get(index),
                                unknownSums.get(index),
                                violations);
                    });
        });
    }

    static void checkValue(long key, long value, long acknowledgedSum, long unknownSum, Violations violations) {
        if (value < acknowledgedSum || value > acknowledgedSum + unknownSum) {
            violations.add(
                    value < acknowledgedSum ? ViolationKind.LOST_WRITE : ViolationKind.INVALID_RESULT,
                    "the counter of track=%d is %d, but acknowledgedSum=%d and unknownSum=%d"
                            .formatted(key, value, acknowledgedSum, unknownSum));
        }
    }
}
