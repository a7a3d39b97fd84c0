package dev.tutti.simulator.transaction;

import static dev.tutti.testkit.history.RegisterHistory.ANY_HOLDER;
import static dev.tutti.testkit.history.RegisterHistory.NO_HOLDER;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.InternalTableInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.history.RegisterHistory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Clients with skewed clocks that take and release a few registers by conditional updates, and read them at SERIAL,
 * through random nodes. The network delivers some updates seconds late. Their table is sometimes truncated or dropped. {@link RegisterHistory} checks the results.
 */
public final class TransactionWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionWorkload.class);
    private static final String TABLE_NAME = "registers";
    private static final String TABLE = SimulatedCluster.KEYSPACE + "." + TABLE_NAME;
    private static final int OPERATIONS_PER_KEY = 30;
    private static final int OPERATIONS_PER_DELETION = 400;
    private static final int OPERATIONS_PER_HEARTBEAT = 40;
    private static final long MAX_CLIENT_SKEW_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
    private static final int OPERATIONS_PER_LATE_UPDATE = 12;
    private static final long MIN_DELIVERY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_DELIVERY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(14);

    /** The shortest default of a driver. The client may send its next update then. */
    private static final long DRIVER_TIMEOUT_MICROS = TimeUnit.MILLISECONDS.toMicros(600);

    private static final int NO_TABLE = 0;

    /** A table id is replaced by TRUNCATE, and its registers start anew. */
    private record Register(int tableId, int key) {}

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final long meanIntervalNanos;
    private final Map<SimulatedNode, CqlClient> clients = new HashMap<>();
    private final Map<Register, RegisterHistory> histories = new LinkedHashMap<>();
    private final Map<Integer, RegisterHistory.Update> possibleUpdatesById = new HashMap<>();
    private final Map<Integer, Register> registersByAppliedId = new HashMap<>();
    private final Map<Integer, Integer> lastHoldersByKey = new HashMap<>();
    private final Map<Register, Long> maxAppliedTimestampsByRegister = new HashMap<>();
    private int operationCount;
    private int pendingCount;
    private boolean isRunning;

    public TransactionWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
        meanIntervalNanos = TimeUnit.MILLISECONDS.toNanos(random.nextInt(15, 80));
    }

    public void start() {
        isRunning = true;
        scheduleOperations();
    }

    public void stop() {
        isRunning = false;
    }

    /** Requires an answer to every statement, that no ballot stays open, and a linearizable history with final reads. */
    public void requireRecovery() {
        cluster.waitUntilNone(() ->
                pendingCount == 0 ? Optional.empty() : Optional.of("a conditional statement has not been answered"));
        cluster.waitUntilNone(() -> findOpenBallot(cluster));
        for (Register register : List.copyOf(histories.keySet())) {
            cluster.waitUntilNone(() -> register.tableId != getTableId(cluster.getLatestMetadata())
                            || cluster.drawNode(node -> node.isServing()
                                            && getTableId(FrontEnds.getMetadata(node)) == register.tableId)
                                    .map(node -> cluster.getSimulation()
                                            .await(readRegister(node, register.key))
                                            .isSuccess())
                                    .orElse(false)
                    ? Optional.empty()
                    : Optional.of("a SERIAL read fails: " + register));
        }
        histories.forEach((register, history) -> history.check(id ->
                registersByAppliedId.getOrDefault(id, register).equals(register) ? possibleUpdatesById.get(id) : null));
        LOGGER.info("{} of {} conditional operations were applied", registersByAppliedId.size(), operationCount);
    }

    /** Describes a promise or a proposal that some replica stores without its commit marker. */
    public static Optional<String> findOpenBallot(SimulatedCluster cluster) {
        return InternalTableInspector.findCell(cluster, InternalTable.BALLOTS, _ -> true)
                .map(location -> "a ballot stays open: " + location);
    }

    private static int getTableId(ClusterMetadata metadata) {
        TableMetadata table = metadata.getTable(SimulatedCluster.KEYSPACE, TABLE_NAME);
        return table == null ? NO_TABLE : table.id();
    }

    private void scheduleOperations() {
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalNanos), () -> {
            if (isRunning) {
                int key = drawKey();
                for (int count = random.nextInt(5) == 0 ? random.nextInt(2, 6) : 1; count > 0; count--) {
                    cluster.drawNode(SimulatedNode::isServing).ifPresent(node -> sendOperation(node, key));
                }
                scheduleOperations();
            }
        });
    }

    /** An old key may have its ballots and tombstones purged. Keys are negative, unlike all other values. */
    private int drawKey() {
        int firstKey = operationCount / OPERATIONS_PER_KEY;
        return -1 - (random.nextInt(8) == 0 ? random.nextInt(firstKey + 1) : firstKey + random.nextInt(2));
    }

    private void sendOperation(SimulatedNode node, int key) {
        if (getTableId(FrontEnds.getMetadata(node)) == NO_TABLE) {
            administer(
                    node,
                    "CREATE TABLE IF NOT EXISTS " + TABLE
                            + " (key int PRIMARY KEY, holder int, log list<int>, heartbeat int) WITH gc_grace_seconds = "
                            + cluster.getLayout().graceSeconds());
        } else if (random.nextInt(OPERATIONS_PER_DELETION) == 0) {
            administer(node, (random.nextBoolean() ? "TRUNCATE " : "DROP TABLE ") + TABLE);
        } else if (random.nextInt(OPERATIONS_PER_HEARTBEAT) == 0) {
            writeHeartbeat(node, key);
        } else if (random.nextInt(3) == 0) {
            var _ = readRegister(node, key);
        } else if (random.nextInt(OPERATIONS_PER_LATE_UPDATE) == 0) {
            sendLateUpdate(node, key);
        } else {
            int expectedHolder = random.nextInt(4) == 0 ? ANY_HOLDER : lastHoldersByKey.getOrDefault(key, NO_HOLDER);
            updateRegister(node, key, expectedHolder, drawTimestamp(), false);
        }
    }

    private long drawTimestamp() {
        return cluster.getTrueWallMicros() + random.nextLong(-MAX_CLIENT_SKEW_MICROS, MAX_CLIENT_SKEW_MICROS);
    }

    private void sendLateUpdate(SimulatedNode node, int key) {
        long timestamp = drawTimestamp();
        cluster.getSimulation().schedule(random.nextLong(MIN_DELIVERY_DELAY_NANOS, MAX_DELIVERY_DELAY_NANOS), () -> {
            if (isRunning && node.isServing() && getTableId(FrontEnds.getMetadata(node)) != NO_TABLE) {
                updateRegister(node, key, ANY_HOLDER, timestamp, true);
            }
        });
    }

    private void administer(SimulatedNode node, String text) {
        // The clients' timestamps may be ahead of the present, and a statement older than a write is refused.
        long timestamp = cluster.getTrueWallMicros() + MAX_CLIENT_SKEW_MICROS;
        var _ = execute(node, text, client -> client.execute(ConsistencyLevel.QUORUM, text, timestamp), _ -> {});
    }

    /** The rounds on a row with an expiring value read it twice, and store their time. */
    private void writeHeartbeat(SimulatedNode node, int key) {
        String text = "UPDATE " + TABLE + " USING TTL 1 SET heartbeat = 1 WHERE key = " + key;
        var _ = execute(node, text, client -> client.execute(ConsistencyLevel.ONE, text), _ -> {});
    }

    private void updateRegister(SimulatedNode node, int key, int expectedHolder, long timestamp, boolean isLate) {
        int id = ++operationCount;
        var update =
                new RegisterHistory.Update(id, expectedHolder, random.nextInt(3) == 0 ? NO_HOLDER : id, getNowNanos());
        possibleUpdatesById.put(id, update);
        String text = "UPDATE %s SET holder = %s, log = log + [%d] WHERE key = %d IF holder %s"
                .formatted(
                        TABLE,
                        formatHolder(update.newHolder()),
                        id,
                        key,
                        expectedHolder == ANY_HOLDER ? "!= -1" : "= " + formatHolder(expectedHolder));
        ConsistencyLevel consistency = random.nextInt(10) == 0 ? ConsistencyLevel.ALL : ConsistencyLevel.QUORUM;
        var register = new Register(getTableId(FrontEnds.getMetadata(node)), key);
        boolean isOvertaken = isLate
                && maxAppliedTimestampsByRegister.getOrDefault(register, 0L) >= timestamp + DRIVER_TIMEOUT_MICROS;
        var _ = execute(node, text, client -> client.execute(consistency, text, timestamp), response -> {
            boolean isUnknown =
                    response.error() == ErrorCode.WRITE_TIMEOUT || response.error() == ErrorCode.WRITE_FAILURE;
            boolean isApplied = response.isSuccess() && response.values().getFirst() == 1;
            if (!isUnknown && !isApplied) {
                possibleUpdatesById.remove(id);
            }
            if (!isCurrent(register, node)) {
                return;
            }
            if (isApplied && isOvertaken) {
                throw new AssertionError("a late conditional update was applied after a later one: " + text);
            } else if (isApplied) {
                maxAppliedTimestampsByRegister.merge(register, timestamp, Math::max);
                registersByAppliedId.put(id, register);
                observe(
                        register,
                        update.newHolder(),
                        new RegisterHistory.Applied(id, update.startNanos(), getNowNanos()));
            } else if (response.isSuccess()) {
                int holder = response.values().size() > 1 ? response.values().get(1) : NO_HOLDER;
                observe(
                        register,
                        holder,
                        new RegisterHistory.NotApplied(expectedHolder, holder, update.startNanos(), getNowNanos()));
            } else if (isUnknown && response.message().startsWith("The outcome")) {
                observe(register, expectedHolder, new RegisterHistory.TimedOut(id, update.startNanos(), getNowNanos()));
            }
        });
    }

    private CompletableFuture<CqlResponse> readRegister(SimulatedNode node, int key) {
        operationCount++;
        long startNanos = getNowNanos();
        var register = new Register(getTableId(FrontEnds.getMetadata(node)), key);
        // The key separates the log from a holder that may be null.
        String text = "SELECT log, key, holder FROM " + TABLE + " WHERE key = " + key;
        return execute(node, text, client -> client.executeSerial(text), response -> {
            if (response.isSuccess() && isCurrent(register, node)) {
                List<Integer> values = response.values();
                int keyIndex = values.isEmpty() ? 0 : values.indexOf(key);
                int holder = keyIndex + 1 < values.size() ? values.getLast() : NO_HOLDER;
                observe(
                        register,
                        holder,
                        new RegisterHistory.Read(holder, values.subList(0, keyIndex), startNanos, getNowNanos()));
            }
        });
    }

    /** Returns false if the statement may have been planned for another table id. */
    private static boolean isCurrent(Register register, SimulatedNode node) {
        return node.isServing() && getTableId(FrontEnds.getMetadata(node)) == register.tableId;
    }

    private void observe(Register register, int holder, RegisterHistory.Observation observation) {
        lastHoldersByKey.put(register.key, Math.max(NO_HOLDER, holder));
        histories.computeIfAbsent(register, _ -> new RegisterHistory()).addObservation(observation);
    }

    private static String formatHolder(int holder) {
        return holder == NO_HOLDER ? "null" : String.valueOf(holder);
    }

    private long getNowNanos() {
        return cluster.getSimulation().getNowNanos();
    }

    /** A connection is used until one of its statements fails. The result completes after onResponse. */
    private CompletableFuture<CqlResponse> execute(
            SimulatedNode node,
            String text,
            Function<CqlClient, CompletableFuture<CqlResponse>> request,
            Consumer<CqlResponse> onResponse) {
        CqlClient client = clients.computeIfAbsent(
                node, _ -> frontEnds.connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR));
        LOGGER.debug("{} receives {}", node, text);
        pendingCount++;
        var outcome = new CompletableFuture<CqlResponse>();
        // A failed check must end the simulation, not a future.
        var _ = request.apply(client)
                .thenAccept(response -> cluster.getSimulation().schedule(0, () -> {
                    LOGGER.debug("{} answered {} to {}", node, response, text);
                    pendingCount--;
                    if (!response.isSuccess()) {
                        clients.remove(node, client);
                    }
                    onResponse.accept(response);
                    outcome.complete(response);
                }));
        return outcome;
    }
}
