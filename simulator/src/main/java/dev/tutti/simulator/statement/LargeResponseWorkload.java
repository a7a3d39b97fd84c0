package dev.tutti.simulator.statement;

import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects partitions that are too large for one read, at all consistency levels, while they are written. Each write does
 * the same to the rows c and -c. So a response shows every write whole only if its values are a palindrome and its count is
 * even, whichever writes it shows. Some reads start late, so that faults, repair and purges fall between those of one response.
 */
public final class LargeResponseWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(LargeResponseWorkload.class);
    private static final String TABLE = SimulatedCluster.KEYSPACE + ".mirrored";
    private static final int PARTITION_COUNT = 2;
    private static final int PAIR_COUNT = 16;
    private static final long MEAN_SELECT_INTERVAL_NANOS = 100_000_000;
    private static final long MAX_READ_DELAY_NANOS = 4_000_000_000L;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final int readsPerDelay;
    private int nextValue;
    private int pendingCount;
    private int checkedCount;
    private boolean isRunning;

    public LargeResponseWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        readsPerDelay = random.nextInt(5, 100);
        frontEnds = new FrontEnds(cluster)
                .decorateDataServices((loop, service) -> new SmallReadService(service, read -> startRead(loop, read)));
    }

    private void startRead(EventLoop loop, Runnable read) {
        if (isRunning && random.nextInt(readsPerDelay) == 0) {
            loop.schedule((long) (Math.pow(random.nextDouble(), 2) * MAX_READ_DELAY_NANOS), read);
        } else {
            read.run();
        }
    }

    /** Creates and populates the table. Call it before faults begin. */
    public void start() {
        isRunning = true;
        execute(
                ConsistencyLevel.QUORUM,
                "CREATE TABLE %s (k int, c int, v int, PRIMARY KEY (k, c)) WITH gc_grace_seconds = %d"
                        .formatted(TABLE, cluster.getLayout().graceSeconds()),
                _ -> IntStream.range(0, PARTITION_COUNT)
                        .forEach(
                                key -> execute(ConsistencyLevel.QUORUM, createUpdate(key, 2, PAIR_COUNT, 0), _ -> {})));
        cluster.getSimulation().runUntil(() -> pendingCount == 0);
        repeat(MEAN_SELECT_INTERVAL_NANOS, this::sendSelect);
        repeat(random.nextLong(1, 10) * MEAN_SELECT_INTERVAL_NANOS, this::sendWrite);
    }

    public void stop() {
        isRunning = false;
    }

    /** Requires an answer to every statement. */
    public void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("a large SELECT has not been answered"));
        LOGGER.info("checked {} large responses", checkedCount);
    }

    private void repeat(long meanIntervalNanos, Runnable action) {
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalNanos), () -> {
            if (isRunning) {
                action.run();
                repeat(meanIntervalNanos, action);
            }
        });
    }

    /** Half of the writes address the outermost pair, which therefore appears and disappears often. */
    private void sendWrite() {
        int key = random.nextInt(PARTITION_COUNT);
        boolean isOutermost = random.nextBoolean();
        int first = isOutermost ? PAIR_COUNT + 1 : random.nextInt(1, PAIR_COUNT + 1);
        int last = isOutermost ? first : random.nextInt(first, PAIR_COUNT + 1);
        String delete = "DELETE FROM %s WHERE k = %d AND c".formatted(TABLE, key);
        int end = Math.min(last, first + 2);
        String text = switch (random.nextInt(isOutermost ? 4 : 8)) {
            case 0 -> "%s IN (%d, %d)".formatted(delete, -first, first);
            case 1 ->
                "BEGIN BATCH %s >= %d AND c <= %d; %s >= %d AND c <= %d; APPLY BATCH"
                        .formatted(delete, -end, -first, delete, first, end);
            case 2 -> createUpdate(key, first, end, random.nextInt(3));
            default -> createUpdate(key, first, last, 0);
        };
        execute(drawConsistency(), text, _ -> {});
    }

    private String createUpdate(int key, int firstPair, int lastPair, int ttlSeconds) {
        String rows = IntStream.rangeClosed(firstPair, lastPair)
                .mapToObj(pair -> -pair + ", " + pair)
                .collect(Collectors.joining(", "));
        return "UPDATE %s USING TTL %d SET v = %d WHERE k = %d AND c IN (%s)"
                .formatted(TABLE, ttlSeconds, nextValue++, key, rows);
    }

    private void sendSelect() {
        boolean isCount = random.nextBoolean();
        String text = "SELECT %s FROM %s WHERE k = %d ORDER BY c %s"
                .formatted(
                        isCount ? "count(*)" : "v",
                        TABLE,
                        random.nextInt(PARTITION_COUNT),
                        random.nextBoolean() ? "ASC" : "DESC");
        ConsistencyLevel consistency = drawConsistency();
        execute(consistency, text, values -> {
            checkedCount++;
            int rowCount = isCount ? values.getFirst() : values.size();
            if (rowCount % 2 != 0 || !values.equals(values.reversed())) {
                throw new AssertionError(
                        "a response shows part of a write: " + values + " for " + text + " at " + consistency);
            }
        });
    }

    private ConsistencyLevel drawConsistency() {
        return switch (random.nextInt(5)) {
            case 0 -> ConsistencyLevel.ALL;
            case 1, 2 -> ConsistencyLevel.QUORUM;
            default -> ConsistencyLevel.ONE;
        };
    }

    private void execute(ConsistencyLevel consistency, String text, Consumer<List<Integer>> onSuccess) {
        cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> {
            LOGGER.debug("{} gets {} at {}", node, text, consistency);
            pendingCount++;
            CqlClient client = frontEnds.connect(node, random.nextInt(node.getShardCount()), ADMINISTRATOR);
            // A failed check must end the simulation, not a future.
            var _ = client.execute(consistency, text)
                    .thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
                        LOGGER.debug("{} answers {} to {}", node, response, text);
                        pendingCount--;
                        if (response.isSuccess()) {
                            onSuccess.accept(response.values());
                        }
                    }));
        });
    }
}
