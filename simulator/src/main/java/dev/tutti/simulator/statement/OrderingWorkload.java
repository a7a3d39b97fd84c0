package dev.tutti.simulator.statement;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;
import static dev.tutti.simulator.statement.OrderingHistory.COLUMN;
import static dev.tutti.simulator.statement.OrderingHistory.ROLE;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.OrderingHistory.Property;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An application that writes, truncates, drops, alters and grants, one statement at a time and with a clock of its own. Its
 * driver sends up to three attempts of a statement to random nodes, and the network delays some for seconds. The application
 * goes on at the first response, or after a short timeout. {@link OrderingHistory} checks the results.
 */
final class OrderingWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(OrderingWorkload.class);
    private static final String TABLE = KEYSPACE + "." + OrderingHistory.TABLE;
    private static final String CREATE_TABLE = "CREATE TABLE IF NOT EXISTS " + TABLE + " (key int, position int, "
            + COLUMN + " int, PRIMARY KEY (key, position)) WITH gc_grace_seconds = ";
    private static final long MAX_CLOCK_OFFSET_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long MEAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final OrderingHistory history = new OrderingHistory();
    private final String creation;
    private final long clockOffsetMicros;

    /** The Python driver keeps a statement's timestamp, whereas the Java driver draws one for each attempt. */
    private final boolean keepsTimestamp;

    private long lastTimestamp;
    private int statementIndex;
    private int pendingCount;
    private boolean isRunning;

    OrderingWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
        creation = CREATE_TABLE + cluster.getLayout().graceSeconds();
        clockOffsetMicros =
                random.nextBoolean() ? 0 : random.nextLong(-MAX_CLOCK_OFFSET_MICROS, MAX_CLOCK_OFFSET_MICROS);
        keepsTimestamp = random.nextBoolean();
    }

    void start() {
        isRunning = true;
        sendNextStatement();
    }

    void stop() {
        isRunning = false;
    }

    /** Requires an answer to every attempt, checks the final state, and requires that the table can be truncated. */
    void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("an attempt has not been answered"));
        history.checkMetadata(cluster.getLatestMetadata());
        readValues();
        for (String text : List.of(creation, "TRUNCATE " + TABLE)) {
            cluster.waitUntilNone(() -> Optional.of(cluster.getSimulation().await(sendAttempt(text, drawTimestamp())))
                    .filter(response -> !response.isSuccess())
                    .map(response -> text + " fails: " + response));
        }
    }

    private void sendNextStatement() {
        if (!isRunning) {
            return;
        }
        ClusterMetadata latest = cluster.getLatestMetadata();
        history.checkMetadata(latest);
        readValues();
        int index = ++statementIndex;
        boolean hasRole = Property.HAS_ROLE.readValue(latest).equals(true);
        int choice = random.nextInt(24);
        if (choice == 0 || (Property.HAS_TABLE.readValue(latest).equals(false) && choice < 16)) {
            changeProperty(creation, Property.HAS_TABLE, true);
        } else if (choice == 1 || (Property.HAS_COLUMN.readValue(latest).equals(false) && choice < 16)) {
            changeProperty("ALTER TABLE " + TABLE + " ADD IF NOT EXISTS " + COLUMN + " int", Property.HAS_COLUMN, true);
        } else if (choice < 12) {
            execute(
                    "INSERT INTO %s (key, position, %s) VALUES (0, %d, %d)".formatted(TABLE, COLUMN, index, index),
                    () -> history.confirmWrite(index));
        } else if (choice < 15) {
            deleteValues("TRUNCATE " + TABLE, null);
        } else if (choice < 16) {
            deleteValues("DROP TABLE IF EXISTS " + TABLE, Property.HAS_TABLE);
        } else if (choice < 17) {
            deleteValues("ALTER TABLE " + TABLE + " DROP IF EXISTS " + COLUMN, Property.HAS_COLUMN);
        } else if (choice < 19) {
            changeProperty("ALTER TABLE " + TABLE + " WITH comment = '" + index + "'", Property.COMMENT, "" + index);
        } else if (choice < 20 || !hasRole) {
            boolean createsRole = random.nextInt(4) > (hasRole ? 2 : 0);
            changeProperty(
                    (createsRole ? "CREATE ROLE IF NOT EXISTS " : "DROP ROLE IF EXISTS ") + ROLE,
                    Property.HAS_ROLE,
                    createsRole);
        } else {
            boolean grants = random.nextBoolean();
            String format = grants ? "GRANT SELECT ON KEYSPACE %s TO %s" : "REVOKE SELECT ON KEYSPACE %s FROM %s";
            changeProperty(format.formatted(KEYSPACE, ROLE), Property.HAS_GRANT, grants);
        }
    }

    private void changeProperty(String text, Property property, Object value) {
        history.beginChange(property, value);
        execute(text, () -> history.confirmChange(property, value));
    }

    /** @param droppedProperty null for a truncation */
    private void deleteValues(String text, @Nullable Property droppedProperty) {
        int index = statementIndex;
        history.beginDeletion();
        if (droppedProperty != null) {
            history.beginChange(droppedProperty, false);
        }
        execute(text, () -> {
            history.confirmDeletion(index);
            if (droppedProperty != null) {
                history.confirmChange(droppedProperty, false);
            }
        });
    }

    private void readValues() {
        Consumer<List<Integer>> check = history.beginRead();
        var rollback = cluster.getUnnoticedOldDisk().watchRead();
        deliverAttempt("SELECT " + COLUMN + " FROM " + TABLE + " WHERE key = 0", drawTimestamp(), 0, response -> {
            if (response.isSuccess() && rollback.get() == null) {
                check.accept(response.values());
            }
        });
    }

    /** Runs onSuccess if the first response is a success and precedes the timeout. */
    private void execute(String text, Runnable onSuccess) {
        var outcome = new CompletableFuture<Boolean>();
        var rollback = cluster.getUnnoticedOldDisk().watchStatement();
        Consumer<Boolean> endCall = isSuccess -> {
            if (outcome.complete(isSuccess)) {
                if (isSuccess && rollback.get() == null) {
                    onSuccess.run();
                }
                cluster.getSimulation()
                        .schedule((long) (random.nextExponential() * MEAN_INTERVAL_NANOS), this::sendNextStatement);
            }
        };
        long firstTimestamp = drawTimestamp();
        for (int attemptIndex = random.nextInt(3); attemptIndex >= 0; attemptIndex--) {
            long speculationDelayNanos = attemptIndex == 0 ? 0 : drawDurationNanos(MAX_TIMEOUT_NANOS / 10);
            cluster.getSimulation().schedule(speculationDelayNanos, () -> {
                if (!outcome.isDone()) {
                    deliverAttempt(
                            text,
                            keepsTimestamp ? firstTimestamp : drawTimestamp(),
                            random.nextInt(3) == 0 ? drawDurationNanos(MAX_DELAY_NANOS) : 0,
                            response -> endCall.accept(response.isSuccess()));
                }
            });
        }
        cluster.getSimulation().schedule(random.nextLong(MAX_TIMEOUT_NANOS), () -> endCall.accept(false));
    }

    /** Returns a duration whose logarithm is uniform, from a thousandth of maxNanos to maxNanos. */
    private long drawDurationNanos(long maxNanos) {
        return (long) (maxNanos * Math.pow(1_000, -random.nextDouble()));
    }

    private long drawTimestamp() {
        lastTimestamp = Math.max(lastTimestamp + 1, cluster.getTrueWallMicros() + clockOffsetMicros);
        return lastTimestamp;
    }

    private void deliverAttempt(String text, long timestamp, long delayNanos, Consumer<CqlResponse> onResponse) {
        pendingCount++;
        cluster.getSimulation().schedule(delayNanos, () -> {
            // A failed check must end the simulation, not a future.
            var _ = sendAttempt(text, timestamp)
                    .thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
                        LOGGER.debug("got {} for {} with timestamp={}", response, text, timestamp);
                        pendingCount--;
                        onResponse.accept(response);
                    }));
        });
    }

    /** Uses a new connection, on which no earlier request reveals the delay. */
    private CompletableFuture<CqlResponse> sendAttempt(String text, long timestamp) {
        return cluster.drawNode(SimulatedNode::isServing)
                .map(node -> {
                    LOGGER.debug("{} receives {} with timestamp={}", node, text, timestamp);
                    return frontEnds
                            .connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR)
                            .execute(QUORUM, text, timestamp);
                })
                .orElseGet(() -> CompletableFuture.completedFuture(CqlResponse.DISCONNECTED));
    }
}
