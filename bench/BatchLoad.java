import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.servererrors.DefaultWriteType;
import com.datastax.oss.driver.api.core.servererrors.WriteFailureException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.load.BulkExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Sends logged batches of new partitions while something else injects faults. After a delay it reads every partition at
 * QUORUM, and exits with 1 if a batch contradicts its response.
 * Run it as {@code TUTTI_MAIN=bench/BatchLoad.java bin/tutti HOST RATE SECONDS FINAL_READ_DELAY_SECONDS}.
 */
public final class BatchLoad {
    private static final int PARTITIONS_PER_BATCH = 3;
    private static final int READ_CONCURRENCY = 256;

    private enum Outcome {
        ACKNOWLEDGED,
        /** An error with the write type BATCH, which promises that the batch will be finished. */
        LOGGED,
        REFUSED,
        UNKNOWN;

        static Outcome classifyResponse(Throwable failure) {
            return switch (failure) {
                case null -> ACKNOWLEDGED;
                case WriteTimeoutException error when error.getWriteType() == DefaultWriteType.BATCH -> LOGGED;
                case WriteFailureException error when error.getWriteType() == DefaultWriteType.BATCH -> LOGGED;
                default -> DriverErrors.isRefusal(failure) ? REFUSED : UNKNOWN;
            };
        }

        boolean allowsPartitionCount(int partitionCount) {
            return partitionCount == 0
                    ? this == REFUSED || this == UNKNOWN
                    : partitionCount == PARTITIONS_PER_BATCH && this != REFUSED;
        }
    }

    private final CqlSession session;
    private final String table;
    private final long firstKey = (long) ThreadLocalRandom.current().nextInt() << Integer.SIZE;

    private BatchLoad(SessionPool pool) {
        pool.createTable("batch_parts", "id bigint PRIMARY KEY", "");
        session = pool.getSessions().getFirst();
        table = pool.qualifyTable("batch_parts");
    }

    public static void main(String[] arguments) throws InterruptedException {
        boolean hasPassed;
        try (SessionPool pool = SessionPool.connect(ConnectionSettings.createDefault(List.of(arguments[0])))) {
            var load = new BatchLoad(pool);
            List<Outcome> outcomes = load.sendBatches(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
            Thread.sleep(Duration.ofSeconds(Integer.parseInt(arguments[3])));
            hasPassed = load.checkBatches(outcomes);
        }
        System.out.println(hasPassed ? "PASSED" : "FAILED");
        System.exit(hasPassed ? 0 : 1);
    }

    private List<Outcome> sendBatches(int rate, int seconds) {
        PreparedStatement batch = SessionPool.prepare(
                session,
                "BEGIN BATCH " + ("INSERT INTO " + table + " (id) VALUES (?); ").repeat(PARTITIONS_PER_BATCH) + "APPLY BATCH");
        var responses = new ArrayList<CompletableFuture<Outcome>>();
        long startNanos = System.nanoTime();
        for (int index = 0; index < rate * seconds; index++) {
            LockSupport.parkNanos(startNanos + TimeUnit.SECONDS.toNanos(index) / rate - System.nanoTime());
            // A retry by the driver would mix the outcomes of two attempts.
            responses.add(session.executeAsync(batch.bind(computeKeys(index).toArray())
                            .setConsistencyLevel(ConsistencyLevel.QUORUM)
                            .setIdempotent(false))
                    .handle((_, failure) -> Outcome.classifyResponse(failure))
                    .toCompletableFuture());
        }
        return responses.stream().map(CompletableFuture::join).toList();
    }

    private List<Long> computeKeys(int batchIndex) {
        long startKey = firstKey + (long) batchIndex * PARTITIONS_PER_BATCH;
        return LongStream.range(startKey, startKey + PARTITIONS_PER_BATCH).boxed().toList();
    }

    private boolean checkBatches(List<Outcome> outcomes) {
        PreparedStatement select = SessionPool.prepare(session, "SELECT id FROM " + table + " WHERE id IN ?");
        var partitionCounts = new int[outcomes.size()];
        BulkExecutor.executeAll(outcomes.size(), READ_CONCURRENCY, index -> session.executeAsync(
                        select.bind(computeKeys((int) index)).setConsistencyLevel(ConsistencyLevel.QUORUM))
                .thenAccept(result -> partitionCounts[(int) index] = result.remaining()));
        Map<String, Integer> batchCounts = new TreeMap<>();
        boolean hasPassed = true;
        for (int index = 0; index < outcomes.size(); index++) {
            String result = "outcome=" + outcomes.get(index) + " partitionCount=" + partitionCounts[index];
            batchCounts.merge(result, 1, Integer::sum);
            if (!outcomes.get(index).allowsPartitionCount(partitionCounts[index])) {
                System.out.println("Wrong answer: keys=" + computeKeys(index) + " " + result);
                hasPassed = false;
            }
        }
        batchCounts.forEach((result, count) -> System.out.println(count + " batches with " + result));
        return hasPassed;
    }
}
