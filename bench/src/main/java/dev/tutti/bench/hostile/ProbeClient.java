package dev.tutti.bench.hostile;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** A well-behaved client, which writes a small row and reads it back every few milliseconds. Not thread-safe. */
final class ProbeClient {
    private static final Duration PAUSE = Duration.ofMillis(5);
    private static final int KEY_COUNT = 1000;
    private static final double MAX_FAILED_SHARE = 0.01;

    private final CqlSession session;
    private final PreparedStatement insert;
    private final PreparedStatement select;
    private final Violations violations;
    private final Histogram latencyMicros = new Histogram(2);
    private final Map<String, Double> failureCounts = new TreeMap<>();
    private boolean hasLostNode;

    ProbeClient(SessionPool pool, Violations violations) {
        this.violations = violations;
        pool.createTable("probe", "k int PRIMARY KEY, version bigint", "");
        session = pool.getSessions().getFirst();
        String table = pool.qualifyTable("probe");
        insert = SessionPool.prepare(session, "INSERT INTO " + table + " (k, version) VALUES (?, ?)");
        select = SessionPool.prepare(session, "SELECT version FROM " + table + " WHERE k = ?");
    }

    /** Runs until isStopped, or until the connection to a node is lost. */
    void run(BooleanSupplier isStopped) {
        for (long version = 0; !isStopped.getAsBoolean() && !hasLostNode; version++) {
            long startNanos = System.nanoTime();
            try {
                writeAndRead((int) (version % KEY_COUNT), version);
            } catch (DriverException e) {
                failureCounts.merge("probe." + DriverErrors.getErrorClass(e), 1.0, Double::sum);
            }
            latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
            hasLostNode = session.getMetadata().getNodes().values().stream()
                    .anyMatch(node -> node.getState() == NodeState.DOWN);
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private void writeAndRead(int key, long version) {
        session.execute(insert.bind(key, version).setConsistencyLevel(ConsistencyLevel.QUORUM));
        Row row = session.execute(select.bind(key).setConsistencyLevel(ConsistencyLevel.QUORUM))
                .one();
        if (row == null || row.getLong(0) != version) {
            violations.add(
                    ViolationKind.STALE_READ, "the probe client did not read version " + version + " of key " + key);
        }
    }

    /** Adds its figures to results, and what it missed to unmetConditions. */
    void report(Map<String, Double> results, List<String> unmetConditions) {
        double attemptCount = (double) latencyMicros.getTotalCount();
        double failedCount =
                failureCounts.values().stream().mapToDouble(Double::doubleValue).sum();
        results.putAll(failureCounts);
        results.put("probe.succeeded", attemptCount - failedCount);
        results.put("probe.p50_ms", latencyMicros.getValueAtPercentile(50) / 1000.0);
        results.put("probe.p99_ms", latencyMicros.getValueAtPercentile(99) / 1000.0);
        results.put("probe.max_ms", latencyMicros.getMaxValue() / 1000.0);
        if (hasLostNode) {
            unmetConditions.add("every node stays up");
        }
        if (failedCount > MAX_FAILED_SHARE * attemptCount) {
            unmetConditions.add("99% of the probe client's requests succeed");
        }
    }
}
