package dev.tutti.simulator.scenario.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.replica.Fence;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Three replicas of two tables, with control over which writes arrive. The first node coordinates, and the second reads. */
final class BatchScenario {
    static final String FIRST_TABLE = "music.first";
    static final String SECOND_TABLE = "music.second";
    static final int LONG_GRACE_SECONDS = 3_600;

    private static final int COMPACTION_INTERVAL_SECONDS = 5;

    final Scenario scenario;
    final Simulation simulation;
    final SimulatedCluster cluster;
    final SimulatedNode coordinator;
    final SimulatedNode reader;
    private final FrontEnds frontEnds;
    private Predicate<Message> dropFilter = _ -> false;

    BatchScenario(int firstGraceSeconds, boolean allowsSilentNodes) {
        this(new Scenario(1, 3, 3), firstGraceSeconds, allowsSilentNodes);
    }

    BatchScenario(Scenario scenario, int firstGraceSeconds, boolean allowsSilentNodes) {
        this.scenario = scenario;
        simulation = scenario.simulation;
        cluster = scenario.cluster;
        coordinator = scenario.getNode(0);
        reader = scenario.getNode(1);
        frontEnds = new FrontEnds(cluster, allowsSilentNodes);
        createTable(FIRST_TABLE, firstGraceSeconds);
        createTable(SECOND_TABLE, LONG_GRACE_SECONDS);
        // The scan that follows the new epochs must not find the test's batch.
        simulation.runFor(Duration.ofSeconds(5));
        simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("hints.") || dropFilter.test(message));
    }

    BatchScenario() {
        this(LONG_GRACE_SECONDS, false);
    }

    void createTable(String table, int graceSeconds) {
        execute("CREATE TABLE " + table + " (k int PRIMARY KEY, v int, padding text) WITH gc_grace_seconds = "
                + graceSeconds);
    }

    /** Returns a batch that sets v to 1 in partition 1 of each table. */
    static String formatBatch(String... tables) {
        return Stream.of(tables)
                .map(table -> "INSERT INTO " + table + " (k, v) VALUES (1, 1);")
                .collect(Collectors.joining(" ", "BEGIN BATCH ", " APPLY BATCH"));
    }

    String backdateBatch(String batch, double ageSeconds) {
        return batch.replace(
                "BEGIN BATCH", "BEGIN BATCH USING TIMESTAMP " + (scenario.getTimestamp() - (long) (ageSeconds * 1e6)));
    }

    /** Matches the writes to a table of the user. */
    Predicate<Message> isWriteTo(String table) {
        int tableId = getTableId(table);
        return message ->
                message.type() == MessageType.WRITE_REQUEST && readKey(message).tableId() == tableId;
    }

    static boolean isLogWrite(Message message) {
        return message.type() == MessageType.WRITE_REQUEST
                && InternalTable.findKind(readKey(message).tableId()) == InternalTable.BATCH_LOG;
    }

    static boolean isRepair(Message message) {
        return message.getRpcMethod().startsWith("round");
    }

    static PartitionKey readKey(Message message) {
        var input = new ByteReader(message.payload());
        input.skip(Long.BYTES + 1);
        var _ = Fence.readFrom(input);
        return PartitionKey.readFrom(input);
    }

    /** Replaces the filter of the messages that are lost. */
    void drop(Predicate<Message> filter) {
        dropFilter = filter;
    }

    /** Sends a statement to the coordinator, and runs until all messages that are not lost have had their effects. */
    CompletableFuture<CqlResponse> start(ConsistencyLevel consistency, String text) {
        CompletableFuture<CqlResponse> response =
                frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR).execute(consistency, text);
        simulation.runFor(Duration.ofMillis(100));
        return response;
    }

    /** Leaves a batch logged and written to all tables but missedTable, and its coordinator down. */
    void interruptBatch(ConsistencyLevel consistency, String text, String missedTable) {
        drop(isWriteTo(missedTable).or(BatchScenario::isRepair));
        var _ = start(consistency, text);
        coordinator.getMachine().killProcess();
        drop(_ -> false);
    }

    List<Integer> execute(String text) {
        return scenario.executeStatement(frontEnds.connect(reader, 0, FrontEnds.ADMINISTRATOR), text);
    }

    /** Returns the values of v in each table, in one list. */
    List<Integer> readValues(String... tables) {
        return Stream.of(tables)
                .flatMap(table -> execute("SELECT v FROM " + table + " WHERE k = 1").stream())
                .toList();
    }

    /** Waits until no serving node has an entry that needs a replay. */
    void waitForReplays() {
        cluster.waitUntilNone(() -> BatchWorkload.findOpenEntry(cluster));
    }

    void restartCoordinator() {
        scenario.restart(coordinator);
        scenario.converge();
    }

    /** Requires the batch of {@link #formatBatch} in both tables. */
    void requireFinishedBatch() {
        waitForReplays();
        assertThat(readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
        assertThat(BatchWorkload.countAbandonedBatches(cluster)).isZero();
    }

    /** Runs for the duration, and has the serving nodes purge what they may every few seconds. */
    void compactFor(Duration duration) {
        for (long seconds = 0; seconds < duration.toSeconds(); seconds += COMPACTION_INTERVAL_SECONDS) {
            simulation.runFor(Duration.ofSeconds(COMPACTION_INTERVAL_SECONDS));
            cluster.listNodes(SimulatedNode::isServing).forEach(scenario::compact);
        }
    }

    /** Returns whether a file of the reader has atoms of the table, after a compaction. */
    boolean isStored(String table) {
        scenario.compact(reader);
        return simulation.await(reader.call(DataNode::estimateTableSizes)).stream()
                .anyMatch(sizes -> sizes.containsKey(getTableId(table)));
    }

    private int getTableId(String table) {
        String[] names = table.split("\\.", 2);
        return Objects.requireNonNull(cluster.getLatestMetadata().getTable(names[0], names[1]))
                .id();
    }

    void requireAbandonedBatch() {
        waitForReplays();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(BatchWorkload.countAbandonedBatches(cluster)).isPositive();
    }
}
