package dev.tutti.simulator.statement;

import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.AdditionHistory;
import dev.tutti.simulator.model.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Increments, deletes and reads counters, and appends to lists, removes from them and reads them, for {@link
 * AdditionHistory}. The increment with id i adds 4^i, so a counter's digits in base 4 say how often each was counted. A
 * counter's increment may also change a second counter of its row, and a delete may be delivered again late. A
 * row takes a few additions and is then replaced. Some rows live for milliseconds, and others until their cells are folded.
 */
public final class AdditionWorkload {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdditionWorkload.class);
    private static final String COUNTER_TABLE = "counters";
    private static final String LIST_TABLE = "lists";
    private static final String COUNTERS = SimulatedCluster.KEYSPACE + "." + COUNTER_TABLE;
    private static final String LISTS = SimulatedCluster.KEYSPACE + "." + LIST_TABLE;
    private static final int DIGIT_BITS = 2;

    /** A value must fit an int. The last id is kept for {@link #requireRecovery}. */
    private static final int ID_COUNT = 15;

    private static final int PARTITION_COUNT = 4;
    private static final int ACTIVE_ROW_COUNT = 16;
    private static final int MAX_BURST_SIZE = 4;
    private static final int FOLLOWING_READ_COUNT = 2;
    private static final int MEAN_WRITES_PER_WRITER = 20;
    private static final long MAX_BURST_NANOS = 10_000_000;
    private static final long MEAN_BURST_INTERVAL_NANOS = 60_000_000;

    private static final long MAX_ATTEMPT_DELAY_NANOS = 2_000_000_000;
    private static final long MAX_CLIENT_CLOCK_LAG_MICROS = 1_500_000;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FrontEnds frontEnds;
    private final boolean trustsQuorums;
    private final double deleteProbability;
    private final List<Row> rows = new ArrayList<>();
    private final List<Row> activeRows = new ArrayList<>();

    /** The deletes of ranges and partitions, which may also cover rows that are created later. */
    private final List<RangeDelete> rangeDeletes = new ArrayList<>();

    private @Nullable SimulatedNode preferredWriter;
    private long startMicros;
    private long lastTimestamp;
    private int pendingCount;
    private boolean isRunning;

    private record RangeDelete(int key, int firstIndex, AdditionHistory.Write write) {}

    private final class Row {
        final int key = random.nextInt(PARTITION_COUNT);
        final int index = rows.size();
        final boolean isCounter;
        final AdditionHistory history;
        int nextId;

        Row(boolean isCounter) {
            this.isCounter = isCounter;
            history = new AdditionHistory(getTable() + formatWhere());
        }

        String getTable() {
            return isCounter ? COUNTERS : LISTS;
        }

        PartitionKey createKey() {
            int tableId =
                    cluster.getTable(isCounter ? COUNTER_TABLE : LIST_TABLE).id();
            return PartitionKey.of(tableId, new ByteWriter().writeInt(key).toByteArray());
        }

        String formatWhere() {
            return " WHERE k = " + key + " AND c = " + index;
        }
    }

    /** @param trustsQuorums see {@link AdditionHistory#check} */
    public AdditionWorkload(SimulatedCluster cluster, boolean trustsQuorums) {
        this.cluster = cluster;
        this.trustsQuorums = trustsQuorums;
        random = cluster.getSimulation().createRandom();
        frontEnds = new FrontEnds(cluster);
        deleteProbability = random.nextInt(3) == 0 ? 0 : random.nextDouble(0.1);
    }

    /** Returns the names of the workload's tables, if it has started. */
    public static List<String> listTables(SimulatedCluster cluster) {
        return Stream.of(COUNTER_TABLE, LIST_TABLE)
                .filter(name -> cluster.getLatestMetadata().getTable(SimulatedCluster.KEYSPACE, name) != null)
                .toList();
    }

    /** Creates the tables, and runs until folds are due. Call it before faults begin. */
    public void start() {
        for (String table : List.of(COUNTERS + " (v counter, w counter", LISTS + " (v list<int>")) {
            String text = "CREATE TABLE IF NOT EXISTS %s, k int, c int, PRIMARY KEY (k, c)) WITH gc_grace_seconds = %d"
                    .formatted(table, cluster.getLayout().graceSeconds());
            retryUntilSuccessful(
                    "a table cannot be created",
                    () -> execute(drawNode(), ConsistencyLevel.ALL, text, drawTimestamp()));
        }
        while (activeRows.size() < ACTIVE_ROW_COUNT) {
            activeRows.add(createRow(random.nextInt(4) > 0));
        }
        startMicros = cluster.getTrueWallMicros();
        isRunning = true;
        sendBurst();
        cluster.getSimulation().runFor(Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(getWindowMicros())));
    }

    public void stop() {
        isRunning = false;
    }

    /** Call it once the cluster has converged. Checks all rows before and after a further addition, which may fold. */
    public void requireRecovery() {
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("an addition has not been answered"));
        cluster.waitUntilSettled(cluster.getTrueWallMicros() + getWindowMicros() / 2);
        readAllRows(true);
        for (Row row : rows) {
            if (row.nextId < ID_COUNT) {
                cluster.getSimulation().await(sendAddition(row, ConsistencyLevel.QUORUM));
            }
        }
        retryUntilSuccessful("an increment fails", () -> sendAddition(createRow(true), ConsistencyLevel.QUORUM));
        readAllRows(false);
        cluster.waitUntilNone(
                () -> pendingCount == 0 ? Optional.empty() : Optional.of("an addition has not been answered"));
        for (RangeDelete delete : rangeDeletes) {
            rows.stream()
                    .filter(row -> row.isCounter && row.key == delete.key() && row.index >= delete.firstIndex())
                    .forEach(row -> row.history.recordDelete(delete.write()));
        }
        rows.forEach(row -> row.history.check(trustsQuorums));
    }

    private long getWindowMicros() {
        return CounterPolicy.of(cluster.getLatestMetadata().getIdentity()).writeWindowMicros();
    }

    private void readAllRows(boolean followsConvergence) {
        rows.forEach(row -> retryUntilSuccessful(
                "a read of " + row.getTable() + " fails",
                () -> sendRead(row, ConsistencyLevel.QUORUM, followsConvergence)));
    }

    private void retryUntilSuccessful(String obstacle, Supplier<CompletableFuture<CqlResponse>> request) {
        cluster.waitUntilNone(() -> Optional.of(cluster.getSimulation().await(request.get()))
                .filter(response -> !response.isSuccess())
                .map(response -> obstacle + ": " + response));
    }

    private Row createRow(boolean isCounter) {
        rows.add(new Row(isCounter));
        return rows.getLast();
    }

    private void sendBurst() {
        if (!isRunning) {
            return;
        }
        int slot = (int) (Math.pow(random.nextDouble(), 2) * ACTIVE_ROW_COUNT);
        for (int count = random.nextInt(slot == 0 ? 2 * MAX_BURST_SIZE : MAX_BURST_SIZE); count >= 0; count--) {
            cluster.getSimulation().schedule(random.nextLong(MAX_BURST_NANOS), () -> sendStatement(slot));
        }
        cluster.getSimulation()
                .schedule((long) (random.nextExponential() * MEAN_BURST_INTERVAL_NANOS), this::sendBurst);
    }

    private void sendStatement(int slot) {
        if (!isRunning) {
            return;
        }
        if (activeRows.get(slot).nextId >= ID_COUNT - 1) {
            activeRows.set(slot, createRow(activeRows.get(slot).isCounter));
        }
        Row row = activeRows.get(slot);
        ConsistencyLevel consistency = switch (random.nextInt(10)) {
            case 0, 1 -> ConsistencyLevel.ONE;
            case 2 -> ConsistencyLevel.ALL;
            default -> ConsistencyLevel.QUORUM;
        };
        double draw = random.nextDouble();
        var _ = draw < deleteProbability
                ? sendDelete(row, consistency)
                : draw < 0.5
                        ? sendAddition(row, consistency)
                        : sendRead(
                                random.nextInt(4) == 0 ? rows.get(random.nextInt(rows.size())) : row,
                                consistency,
                                false);
    }

    private CompletableFuture<CqlResponse> sendAddition(Row row, ConsistencyLevel consistency) {
        int id = row.nextId++;
        String value = row.isCounter
                ? "v + " + (1 << (DIGIT_BITS * id))
                : random.nextBoolean() ? "v + [" + id + "]" : "[" + id + "] + v";
        if (row.isCounter && random.nextBoolean()) {
            value += ", w = w + " + (1 << (DIGIT_BITS * id));
            row.history.recordPairedAddition(id);
        }
        String text = "UPDATE " + row.getTable() + " SET v = " + value + row.formatWhere();
        return sendWrite(row, id, consistency, text, drawTimestamp(), write -> {
            row.history.recordAddition(write);
            // A replica that has missed an earlier write shows that only until it is repaired.
            for (int count = isRunning && row.isCounter ? FOLLOWING_READ_COUNT : 0; count > 0; count--) {
                var _ = sendRead(row, ConsistencyLevel.ONE, false);
            }
        });
    }

    private CompletableFuture<CqlResponse> sendDelete(Row row, ConsistencyLevel consistency) {
        if (!row.isCounter) {
            int id = random.nextInt(row.nextId + 1) - 1;
            String text = "UPDATE " + LISTS + " SET v = v - [" + id + "]" + row.formatWhere();
            return sendWrite(row, id, consistency, text, drawTimestamp(), id < 0 ? _ -> {} : row.history::recordDelete);
        }
        int kind = random.nextInt(10);
        if (kind > 1) {
            String text = (kind % 2 == 0 ? "DELETE FROM " : "DELETE v, w FROM ") + COUNTERS + row.formatWhere();
            return sendCounterDelete(row, consistency, text, row.history::recordDelete);
        }
        int firstIndex = kind == 0 ? 0 : row.index;
        String text =
                "DELETE FROM " + COUNTERS + " WHERE k = " + row.key + (kind == 0 ? "" : " AND c >= " + firstIndex);
        return sendCounterDelete(
                row, consistency, text, write -> rangeDeletes.add(new RangeDelete(row.key, firstIndex, write)));
    }

    /**
     * A driver may have sent another attempt, with the same timestamp or an earlier one. Once the delete is acknowledged,
     * that attempt is not recorded, and so must remove no later increment.
     */
    private CompletableFuture<CqlResponse> sendCounterDelete(
            Row row, ConsistencyLevel consistency, String text, Consumer<AdditionHistory.Write> recorder) {
        long timestamp = drawTimestamp() - (random.nextInt(4) == 0 ? random.nextLong(MAX_CLIENT_CLOCK_LAG_MICROS) : 0);
        CompletableFuture<CqlResponse> response =
                sendWrite(row, AdditionHistory.ALL_IDS, consistency, text, timestamp, recorder);
        if (random.nextBoolean()) {
            long otherTimestamp = timestamp - (random.nextBoolean() ? 0 : random.nextLong(MAX_CLIENT_CLOCK_LAG_MICROS));
            Consumer<AdditionHistory.Write> otherRecorder = write -> {
                var _ = response.thenAccept(first -> {
                    if (!first.isSuccess()) {
                        recorder.accept(write.withUnknownOutcome());
                    }
                });
            };
            pendingCount++;
            cluster.getSimulation()
                    .schedule((long) (Math.pow(random.nextDouble(), 4) * MAX_ATTEMPT_DELAY_NANOS), () -> {
                        pendingCount--;
                        var _ = sendWrite(
                                row, AdditionHistory.ALL_IDS, consistency, text, otherTimestamp, otherRecorder);
                    });
        }
        return response;
    }

    private CompletableFuture<CqlResponse> sendWrite(
            Row row,
            int id,
            ConsistencyLevel consistency,
            String text,
            long timestamp,
            Consumer<AdditionHistory.Write> recorder) {
        // The delete of a counter has at least the guarantees of QUORUM.
        Supplier<Operation.Span> span = cluster.getHistory()
                .beginSpan(
                        "a client",
                        id == AdditionHistory.ALL_IDS && consistency != ConsistencyLevel.ALL
                                ? ConsistencyLevel.QUORUM
                                : consistency);
        return execute(drawWriter(), consistency, text, timestamp).thenApply(response -> {
            boolean isUnknown =
                    response.error() == ErrorCode.WRITE_TIMEOUT || response.error() == ErrorCode.WRITE_FAILURE;
            Operation.Outcome outcome = response.isSuccess()
                    ? Operation.Outcome.ACKNOWLEDGED
                    : isUnknown ? Operation.Outcome.UNKNOWN : Operation.Outcome.REFUSED;
            Operation.Span writeSpan = span.get();
            // A partition of counters is handed over as a whole, so its oldest cell decides.
            long minTimestamp = row.isCounter ? startMicros - getWindowMicros() : timestamp;
            recorder.accept(new AdditionHistory.Write(
                    id,
                    writeSpan,
                    outcome,
                    readSpan ->
                            cluster.getHistory().mayHaveLostWrite(row.createKey(), minTimestamp, writeSpan, readSpan)));
            return response;
        });
    }

    private CompletableFuture<CqlResponse> sendRead(Row row, ConsistencyLevel consistency, boolean followsConvergence) {
        Supplier<Operation.Span> span = cluster.getHistory().beginSpan("a client", consistency);
        String text = (row.isCounter ? "SELECT v, w FROM " : "SELECT v FROM ") + row.getTable() + row.formatWhere();
        return execute(drawNode(), consistency, text, drawTimestamp()).thenApply(response -> {
            if (response.isSuccess()) {
                List<Integer> ids = row.isCounter ? decodeCounter(response.values(), 0) : response.values();
                List<Integer> pairedIds = row.isCounter ? decodeCounter(response.values(), 1) : List.of();
                row.history.recordRead(new AdditionHistory.Read(span.get(), ids, pairedIds, followsConvergence));
            }
            return response;
        });
    }

    private static List<Integer> decodeCounter(List<Integer> values, int index) {
        var ids = new ArrayList<Integer>();
        for (int id = 0, rest = index < values.size() ? values.get(index) : 0; rest != 0; id++, rest >>>= DIGIT_BITS) {
            ids.addAll(Collections.nCopies(rest & ((1 << DIGIT_BITS) - 1), id));
        }
        return ids;
    }

    private long drawTimestamp() {
        lastTimestamp = Math.max(lastTimestamp + 1, cluster.getTrueWallMicros());
        return lastTimestamp;
    }

    private @Nullable SimulatedNode drawNode() {
        return cluster.drawNode(SimulatedNode::isServing).orElse(null);
    }

    /** Most writes go through one node for a while, so that they add to the same cells. */
    private @Nullable SimulatedNode drawWriter() {
        if (preferredWriter == null || !preferredWriter.isServing() || random.nextInt(MEAN_WRITES_PER_WRITER) == 0) {
            preferredWriter = drawNode();
        }
        return random.nextInt(3) == 0 ? drawNode() : preferredWriter;
    }

    private CompletableFuture<CqlResponse> execute(
            @Nullable SimulatedNode node, ConsistencyLevel consistency, String text, long timestamp) {
        if (node == null) {
            return CompletableFuture.completedFuture(
                    new CqlResponse(ErrorCode.UNAVAILABLE, "no node is serving", List.of(), List.of()));
        }
        LOGGER.debug("{} gets {} at {}", node, text, consistency);
        pendingCount++;
        return frontEnds
                .connect(node, random.nextInt(node.getShardCount()), FrontEnds.ADMINISTRATOR)
                .execute(consistency, text, timestamp)
                .thenApply(response -> {
                    LOGGER.debug("{} answers {} to {}", node, response, text);
                    pendingCount--;
                    return response;
                });
    }
}
