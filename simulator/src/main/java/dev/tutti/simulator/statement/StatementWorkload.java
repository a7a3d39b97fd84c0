package dev.tutti.simulator.statement;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;
import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static dev.tutti.simulator.statement.SchemaHistory.COLUMN;
import static dev.tutti.simulator.statement.SchemaHistory.ROLE;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.model.Rollback;
import dev.tutti.simulator.statement.SchemaHistory.Version;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends statements at QUORUM and ONE through random nodes, as the administrator and as a role, while the administrator
 * keeps changing their table and that role. Each key is written once, and read after its acknowledgement: at ALL if it
 * was written at ONE. A lost copy may cost a write at ONE and the schema that it acts by, so those are then not judged.
 * An {@link OrderingWorkload} runs beside it.
 */
public final class StatementWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatementWorkload.class);
    private static final String TABLE = KEYSPACE + "." + SchemaHistory.TABLE;
    private static final long MEAN_STATEMENT_INTERVAL_NANOS = 40_000_000;
    private static final long MEAN_CHANGE_INTERVAL_NANOS = 600_000_000;
    private static final int RECENT_WRITE_COUNT = 12;

    private record Write(
            int key,
            ConsistencyLevel consistency,
            List<Version> versions,
            long startNanos,
            long endNanos,
            BooleanSupplier hadReplicaLoss) {
        boolean mayBeLostBy(@Nullable Rollback rollback) {
            return rollback != null && rollback.overlaps(startNanos, endNanos);
        }
    }

    private record ClientKey(SimulatedNode node, String roleName) {}

    private final SimulatedCluster cluster;
    private final History dataHistory;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final OrderingWorkload ordering;
    private final SchemaHistory history = new SchemaHistory();
    private final Map<ClientKey, CqlClient> clients = new HashMap<>();
    private final Map<ConsistencyLevel, List<Write>> acknowledgedWrites = new EnumMap<>(ConsistencyLevel.class);
    private int nextKey;
    private int pendingCount;
    private boolean isRunning;

    public StatementWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        dataHistory = cluster.getHistory();
        random = cluster.getSimulation().createRandom();
        // The default refuses most changes during faults, which leaves few stale nodes to check.
        frontEnds = new FrontEnds(cluster, random.nextBoolean());
        ordering = new OrderingWorkload(cluster);
    }

    public void start() {
        isRunning = true;
        history.recordEpoch(cluster.getLatestMetadata());
        cluster.addMetadataObserver(history::recordEpoch);
        repeat(MEAN_STATEMENT_INTERVAL_NANOS, node -> sendStatement(node, ConsistencyLevel.QUORUM));
        repeat(2 * MEAN_STATEMENT_INTERVAL_NANOS, node -> sendStatement(node, ConsistencyLevel.ONE));
        repeat(MEAN_CHANGE_INTERVAL_NANOS, this::sendChange);
        repeat(MEAN_CHANGE_INTERVAL_NANOS / 4, this::restoreObjects);
        ordering.start();
    }

    public void stop() {
        isRunning = false;
        ordering.stop();
    }

    /** Requires an answer to every statement, and that every node plans statements again. */
    public void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("a statement has not been answered"));
        cluster.waitUntilNone(() -> cluster.getNodes().stream()
                .filter(node -> node.isServing() && !plansStatements(node))
                .findFirst()
                .map(node -> "a node refuses statements: " + node));
        ordering.requireRecovery();
    }

    private boolean plansStatements(SimulatedNode node) {
        CqlClient client = frontEnds.connect(node, 0, ADMINISTRATOR);
        return cluster.getSimulation()
                .await(client.execute(ConsistencyLevel.ONE, "USE " + KEYSPACE))
                .isSuccess();
    }

    private void repeat(long meanIntervalNanos, Consumer<SimulatedNode> action) {
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalNanos), () -> {
            if (isRunning) {
                cluster.drawNode(SimulatedNode::isServing).ifPresent(action);
                repeat(meanIntervalNanos, action);
            }
        });
    }

    /** With consistency QUORUM, reads only keys that were written at QUORUM. */
    private void sendStatement(SimulatedNode node, ConsistencyLevel consistency) {
        String roleName = random.nextInt(3) == 0 ? ROLE : ADMINISTRATOR;
        List<Write> readableWrites = acknowledgedWrites.getOrDefault(
                random.nextInt(3) == 0 ? ConsistencyLevel.QUORUM : consistency, List.of());
        if (readableWrites.isEmpty() || random.nextBoolean()) {
            int key = nextKey++;
            long startNanos = getNowNanos();
            BooleanSupplier hadReplicaLoss = dataHistory.watchReplicaLoss();
            access(
                    node,
                    roleName,
                    consistency,
                    "INSERT INTO %s (key, %s) VALUES (%d, %d)".formatted(TABLE, COLUMN, key, key),
                    (versions, _) -> acknowledgedWrites
                            .computeIfAbsent(consistency, _ -> new ArrayList<>())
                            .add(new Write(key, consistency, versions, startNanos, getNowNanos(), hadReplicaLoss)));
        } else {
            Supplier<@Nullable Rollback> rollback =
                    cluster.getUnnoticedOldDisk().watchRead();
            int writeCount = readableWrites.size();
            Write write = readableWrites.get(random.nextInt(Math.max(0, writeCount - RECENT_WRITE_COUNT), writeCount));
            boolean isWrittenAtOne = write.consistency() == ConsistencyLevel.ONE;
            ConsistencyLevel readConsistency = isWrittenAtOne ? ConsistencyLevel.ALL : consistency;
            access(
                    node,
                    roleName,
                    readConsistency,
                    "SELECT %s, ttl(%s) FROM %s WHERE key = %d".formatted(COLUMN, COLUMN, TABLE, write.key()),
                    (versions, values) -> {
                        boolean mayMiss = readConsistency == ConsistencyLevel.ONE
                                || write.mayBeLostBy(rollback.get())
                                || (isWrittenAtOne && write.hadReplicaLoss().getAsBoolean());
                        if (!values.isEmpty() || !mayMiss) {
                            SchemaHistory.requireConsistent(write.key(), write.versions(), versions, values);
                        }
                    });
        }
    }

    private long getNowNanos() {
        return cluster.getSimulation().getNowNanos();
    }

    private void access(
            SimulatedNode node,
            String roleName,
            ConsistencyLevel consistency,
            String text,
            BiConsumer<List<Version>, List<Integer>> onSuccess) {
        Supplier<List<Version>> versions = history.beginStatement(
                consistency, cluster.getUnnoticedOldDisk().watchStatement());
        BooleanSupplier hadReplicaLoss = dataHistory.watchReplicaLoss();
        execute(node, roleName, consistency, text, response -> {
            if (consistency == ConsistencyLevel.ONE && hadReplicaLoss.getAsBoolean()) {
                return;
            }
            if (roleName.equals(ROLE)) {
                SchemaHistory.requireAuthorized(versions.get());
            }
            onSuccess.accept(versions.get(), response.values());
        });
    }

    private void sendChange(SimulatedNode node) {
        String text = switch (random.nextInt(8)) {
            case 0, 1 -> "ALTER TABLE " + TABLE + " DROP " + COLUMN;
            case 2, 3 ->
                "ALTER TABLE " + TABLE + " WITH default_time_to_live = "
                        + random.nextInt(4) * SchemaHistory.TTL_STEP_SECONDS;
            case 4 -> "TRUNCATE " + TABLE;
            case 5 -> "DROP TABLE " + TABLE;
            case 6 -> "REVOKE ALL ON KEYSPACE " + KEYSPACE + " FROM " + ROLE;
            default -> "DROP ROLE " + ROLE;
        };
        long startEpoch = history.getLatestEpoch();
        boolean mayChangeNothing = text.contains("default_time_to_live") || text.startsWith("REVOKE");
        execute(
                node,
                ADMINISTRATOR,
                ConsistencyLevel.QUORUM,
                text,
                response -> history.recordChange(startEpoch, mayChangeNothing, response, getNowNanos()));
    }

    private void restoreObjects(SimulatedNode node) {
        Version latest = history.getLatestVersion();
        if (latest.tableId() == 0) {
            administer(
                    node,
                    "CREATE TABLE %s (key int PRIMARY KEY, %s int) WITH gc_grace_seconds = %d"
                            .formatted(TABLE, COLUMN, cluster.getLayout().graceSeconds()));
        } else if (latest.columnId() == 0) {
            administer(node, "ALTER TABLE " + TABLE + " ADD " + COLUMN + " int");
        } else if (!latest.hasRole()) {
            administer(node, "CREATE ROLE " + ROLE + " WITH PASSWORD = '" + ROLE + "' AND LOGIN = true");
        } else if (!latest.hasPermissions() && random.nextInt(3) == 0) {
            administer(node, "GRANT ALL ON KEYSPACE " + KEYSPACE + " TO " + ROLE);
        }
    }

    private void administer(SimulatedNode node, String text) {
        execute(node, ADMINISTRATOR, ConsistencyLevel.QUORUM, text, _ -> {});
    }

    /** A connection is used until one of its statements fails. */
    private void execute(
            SimulatedNode node,
            String roleName,
            ConsistencyLevel consistency,
            String text,
            Consumer<CqlResponse> onSuccess) {
        var key = new ClientKey(node, roleName);
        CqlClient client = clients.computeIfAbsent(
                key, _ -> frontEnds.connect(node, random.nextInt(node.getShardCount()), roleName));
        LOGGER.debug("{} at {} sends {} at {}", roleName, node, text, consistency);
        pendingCount++;
        CompletableFuture<CqlResponse> outcome = client.execute(consistency, text);
        // A failed check must end the simulation, not a future.
        var _ = outcome.thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
            LOGGER.debug("{} at {} got {} for {}", roleName, node, response, text);
            pendingCount--;
            if (response.isSuccess()) {
                onSuccess.accept(response);
            } else {
                clients.remove(key, client);
            }
        }));
    }
}
