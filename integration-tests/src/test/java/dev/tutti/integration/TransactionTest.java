package dev.tutti.integration;

import static dev.tutti.testkit.history.RegisterHistory.NO_HOLDER;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.testkit.history.RegisterHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Records what contending clients of the Java driver get back while nodes are killed, and checks it for linearizability. */
class TransactionTest {
    private static final int CLIENT_COUNT = 8;
    private static final int OPERATIONS_PER_KEY = 200;
    private static final int UPDATES_PER_STEP = 150;
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final Map<Integer, RegisterHistory> historiesByKey = new ConcurrentHashMap<>();
    private final Map<Integer, RegisterHistory.Update> possibleUpdatesById = new ConcurrentHashMap<>();
    private final AtomicInteger operationCount = new AtomicInteger();
    private final AtomicInteger appliedCount = new AtomicInteger();
    private volatile boolean isRunning = true;
    private CqlSession session;
    private PreparedStatement update;
    private PreparedStatement select;

    @Test
    void staysLinearizableThroughSigkillOfOneNodeAndOfAll() throws Exception {
        try (var cluster = TestCluster.start("transactions", 3);
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = new KeyValueTable(cluster);
            try (CqlSession connected = cluster.connectWithDefaults()) {
                prepareStatements(connected);
                List<CompletableFuture<Void>> clients = IntStream.range(0, CLIENT_COUNT)
                        .mapToObj(_ -> CompletableFuture.runAsync(this::runClient, executor))
                        .toList();
                try {
                    for (int[] killedNodes : new int[][] {{1}, {1, 2, 3}}) {
                        waitForUpdates();
                        cluster.killNodes(killedNodes);
                        if (killedNodes.length == 1) {
                            waitForUpdates();
                        }
                        cluster.getLocal().start();
                        cluster.waitUntilHealthy(3);
                    }
                    waitForUpdates();
                } finally {
                    isRunning = false;
                }
                clients.forEach(CompletableFuture::join);
                for (int key : historiesByKey.keySet()) {
                    TestCluster.awaitCondition("a SERIAL read succeeds")
                            .ignoreExceptionsInstanceOf(DriverException.class)
                            .untilAsserted(() -> readRegister(key));
                }
            }

            historiesByKey.values().forEach(history -> history.check(possibleUpdatesById::get));
            cluster.assertConvergence();
        }
    }

    private void prepareStatements(CqlSession connected) {
        session = connected;
        session.execute(SimpleStatement.newInstance(
                        "CREATE TABLE test.registers (key int PRIMARY KEY, holder int, log list<int>)")
                .setTimeout(Duration.ofSeconds(20)));
        update = session.prepare("UPDATE test.registers SET holder = ?, log = log + ? WHERE key = ? IF holder = ?");
        select = session.prepare("SELECT holder, log FROM test.registers WHERE key = ?");
    }

    private void waitForUpdates() {
        int requiredCount = appliedCount.get() + UPDATES_PER_STEP;
        TestCluster.awaitCondition("conditional updates are applied").until(() -> appliedCount.get() >= requiredCount);
    }

    private void runClient() {
        var holdersByKey = new HashMap<Integer, Integer>();
        while (isRunning) {
            int id = operationCount.incrementAndGet();
            int key = id / OPERATIONS_PER_KEY + ThreadLocalRandom.current().nextInt(3);
            try {
                holdersByKey.put(
                        key,
                        id % 4 == 0
                                ? readRegister(key)
                                : updateRegister(key, id, holdersByKey.getOrDefault(key, NO_HOLDER)));
            } catch (DriverException _) {
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Returns the holder. */
    private int readRegister(int key) {
        long startNanos = System.nanoTime();
        Row row = session.execute(select.bind(key).setConsistencyLevel(ConsistencyLevel.SERIAL))
                .one();
        int holder = row == null ? NO_HOLDER : row.getInt("holder");
        recordResponse(
                key,
                endNanos -> new RegisterHistory.Read(
                        holder, row == null ? List.of() : row.getList("log", Integer.class), startNanos, endNanos));
        return holder;
    }

    /** Returns the holder afterwards. */
    private int updateRegister(int key, int id, int expectedHolder) {
        long startNanos = System.nanoTime();
        int newHolder = id % 3 == 0 ? NO_HOLDER : id;
        possibleUpdatesById.put(id, new RegisterHistory.Update(id, expectedHolder, newHolder, startNanos));
        Row row;
        try {
            row = session.execute(
                            update.bind(toStoredHolder(newHolder), List.of(id), key, toStoredHolder(expectedHolder)))
                    .one();
        } catch (DriverException failure) {
            if (DriverErrors.isRefusal(failure)) {
                possibleUpdatesById.remove(id);
            } else if (failure instanceof WriteTimeoutException) {
                recordResponse(key, endNanos -> new RegisterHistory.TimedOut(id, startNanos, endNanos));
            }
            throw failure;
        }
        if (row.getBoolean("[applied]")) {
            recordResponse(key, endNanos -> new RegisterHistory.Applied(id, startNanos, endNanos));
            appliedCount.incrementAndGet();
            return newHolder;
        }
        possibleUpdatesById.remove(id);
        int holder = row.size() > 1 ? row.getInt("holder") : NO_HOLDER;
        recordResponse(key, endNanos -> new RegisterHistory.NotApplied(expectedHolder, holder, startNanos, endNanos));
        return holder;
    }

    private static @Nullable Integer toStoredHolder(int holder) {
        return holder == NO_HOLDER ? null : holder;
    }

    private synchronized void recordResponse(int key, LongFunction<RegisterHistory.Observation> observation) {
        historiesByKey
                .computeIfAbsent(key, _ -> new RegisterHistory())
                .addObservation(observation.apply(System.nanoTime()));
    }
}
