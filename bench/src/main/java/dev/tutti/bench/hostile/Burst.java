package dev.tutti.bench.hostile;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** One run of a {@link HostileCase} on its own session: its random sizes, and the ways to send its requests. */
final class Burst {
    /** The expected row count of a read whose rows other bursts may be changing. */
    static final int ANY_ROW_COUNT = -1;

    private static final Duration MAX_SEND_TIME = Duration.ofSeconds(5);
    private static final double MAX_REDUCTION_FACTOR = 64;

    private final String name;
    private final SessionPool pool;
    private final CqlSession session;
    private final RandomGenerator random;
    private final boolean usesMaximumSizes;
    private final Map<String, Double> outcomeCounts;
    private final Violations violations;
    private final Map<String, PreparedStatement> preparedStatements = new ConcurrentHashMap<>();

    /** @param outcomeCounts thread-safe; counts requests by name and outcome */
    Burst(
            String name,
            SessionPool pool,
            RandomGenerator random,
            boolean usesMaximumSizes,
            Map<String, Double> outcomeCounts,
            Violations violations) {
        this.name = name;
        this.pool = pool;
        this.random = random;
        this.usesMaximumSizes = usesMaximumSizes;
        this.outcomeCounts = outcomeCounts;
        this.violations = violations;
        session = pool.getSessions().getFirst();
    }

    /** Returns maximum, or a log-uniform size below it. */
    int drawSize(int maximum) {
        return usesMaximumSizes
                ? maximum
                : (int) Math.ceil(maximum / Math.pow(MAX_REDUCTION_FACTOR, random.nextDouble()));
    }

    /** Puts the keyspace in the place of each {@code %s}. */
    String qualify(String cql) {
        return cql.replace("%s", pool.getSettings().keyspace());
    }

    BoundStatement bind(String cql, Object... values) {
        return preparedStatements
                .computeIfAbsent(cql, _ -> SessionPool.prepare(session, qualify(cql)))
                .bind(values);
    }

    /** Executes statements 0 to count - 1, each until it succeeds. */
    void executeAll(int count, int concurrency, IntFunction<Statement<?>> statements) {
        BulkExecutor.executeAll(count, concurrency, index -> execute(statements.apply((int) index)));
    }

    /** Sends statements whose rows are not checked. */
    void send(int count, int concurrency, IntFunction<Statement<?>> statements) {
        read(count, concurrency, statements, ANY_ROW_COUNT, _ -> true);
    }

    /** Sends up to count statements once each, for a few seconds at most, and checks all pages of those that succeed. */
    void read(
            int count,
            int concurrency,
            IntFunction<Statement<?>> statements,
            int expectedRowCount,
            Predicate<Row> isValid) {
        var permits = new Semaphore(concurrency);
        long endNanos = System.nanoTime() + MAX_SEND_TIME.toNanos();
        for (int index = 0; index < count && System.nanoTime() - endNanos < 0; index++) {
            permits.acquireUninterruptibly();
            var _ = execute(statements.apply(index))
                    .thenCompose(page -> checkPages(page, isValid))
                    .whenComplete((rowCount, failure) -> {
                        if (failure == null && expectedRowCount != ANY_ROW_COUNT && rowCount != expectedRowCount) {
                            reportViolation(rowCount + " rows instead of " + expectedRowCount);
                        }
                        String outcome = failure == null ? "succeeded" : DriverErrors.getErrorClass(failure);
                        outcomeCounts.merge(name + "." + outcome, 1.0, Double::sum);
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(concurrency);
    }

    /** Sends statements and returns after the first response, so that the session closes with the others in flight. */
    void abandon(int count, IntFunction<Statement<?>> statements) {
        var responses = new CompletableFuture<?>[count];
        for (int index = 0; index < count; index++) {
            responses[index] = execute(statements.apply(index)).toCompletableFuture();
        }
        CompletableFuture.anyOf(responses).exceptionally(_ -> null).join();
    }

    private CompletionStage<AsyncResultSet> execute(Statement<?> statement) {
        return session.executeAsync(statement.setConsistencyLevel(ConsistencyLevel.QUORUM));
    }

    private CompletionStage<Integer> checkPages(AsyncResultSet page, Predicate<Row> isValid) {
        int rowCount = page.remaining();
        for (Row row : page.currentPage()) {
            if (!isValid.test(row)) {
                reportViolation("a row that was not written");
            }
        }
        return page.hasMorePages()
                ? page.fetchNextPage()
                        .thenCompose(next -> checkPages(next, isValid))
                        .thenApply(rest -> rest + rowCount)
                : CompletableFuture.completedFuture(rowCount);
    }

    private void reportViolation(String description) {
        violations.add(ViolationKind.INVALID_RESULT, name + " returned " + description);
    }
}
