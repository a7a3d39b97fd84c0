package dev.tutti.simulator.scenario.transaction;

import static dev.tutti.simulator.scenario.transaction.PaxosScenario.TIMEOUT;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isFrom;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isOfKind;
import static dev.tutti.simulator.scenario.transaction.PaxosScenario.isTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.scenario.transaction.PaxosScenario.Kind;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.storage.StorageSettings;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Conditional statements succeed, within bounded memory, wherever their coordinator reaches a working quorum. */
class ConditionalAvailabilityTest {
    private static final String VALUES = "music.large_values";
    private static final long DISK_RESERVE_BYTES = 4 << 20;

    private final PaxosScenario paxos = new PaxosScenario(true, 3_600);
    private final SimulatedNode first = paxos.first;
    private final SimulatedNode second = paxos.second;
    private final SimulatedNode third = paxos.third;

    private void executeStatement(String text) {
        var _ = paxos.getValues(paxos.start(second, text));
    }

    private TransactionStatistics getStatistics(SimulatedNode node) {
        return paxos.simulation.await(node.call(DataNode::getStatus)).getFirst().transactions();
    }

    private static long getVoteBytes(SimulatedNode node) {
        return node.getProcess().getLoop(0).getMemory().getReservedBytes(MemoryPool.VOTE);
    }

    @Test
    void boundsAndExpiresVotesOfReplicaWhoseDiskHangs() {
        executeStatement("CREATE TABLE " + VALUES + " (k int PRIMARY KEY, v text)");
        String update = "UPDATE " + VALUES + " SET v = '" + "x".repeat(200_000) + "' WHERE k = 1 IF v != ''";
        var refusalCount = new AtomicInteger();
        paxos.drop(message -> {
            // The status follows the request id and the slot.
            if (isFrom(third).and(isOfKind(Kind.RESPONSE)).test(message)
                    && message.payload()[Long.BYTES + 1] == ReplicaStatus.OVERLOADED.ordinal()) {
                refusalCount.incrementAndGet();
            }
            return false;
        });
        third.getProcess().stallDisk(TIMEOUT.multipliedBy(10).toNanos());
        paxos.hold(isOfKind(Kind.COMMIT).and(isTo(third)));
        int keyCount = 20;
        int updateCount = 5 * keyCount;
        for (int index = 0; index < updateCount; index++) {
            assertThat(paxos.isApplied(
                            paxos.start(first, update.replace("k = 1", "k = " + findKeyOfFirst(index % keyCount)))))
                    .isTrue();
        }

        assertThat(getVoteBytes(third)).isBetween(1L << 20, 11L << 20);
        assertThat(refusalCount).hasPositiveValue();
        paxos.simulation.runFor(TIMEOUT.multipliedBy(2));
        assertThat(getVoteBytes(third)).isLessThan(1L << 20);
    }

    /** Returns the key at index among those whose proposer is the first node, like that of key 1. */
    private static int findKeyOfFirst(int index) {
        return IntStream.iterate(1, key -> key + 1)
                .filter(key -> Math.floorMod(Tokens.computeToken(Values.ofInt(key)), 3)
                        == Math.floorMod(Tokens.computeToken(Values.ofInt(1)), 3))
                .skip(index)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void refusesForwardedStatementsBeyondMemoryOfReplica() {
        executeStatement("CREATE TABLE " + VALUES + " (k int PRIMARY KEY, v text)");
        String update = "UPDATE " + VALUES + " SET v = '" + "x".repeat(500_000) + "' WHERE k = 1 IF v != ''";
        paxos.hold(isOfKind(Kind.PREPARE));
        var responses = new ArrayList<CompletableFuture<CqlResponse>>();
        for (int index = 0; index < 20; index++) {
            responses.add(paxos.start(index % 2 == 0 ? second : third, update));
        }
        assertThat(responses.getLast().resultNow().message()).contains("no memory for further statements");

        paxos.holdNothing();
        paxos.deliver(isOfKind(Kind.PREPARE));
        responses.forEach(paxos.simulation::await);

        assertThat(paxos.isApplied(paxos.start(second, update))).isTrue();
        assertThat(first.getProcess().getLoop(0).getMemory().getReservedBytes(MemoryPool.FORWARDED))
                .isZero();
    }

    @Test
    void turnsToNextReplicaIfFirstReachesNoQuorum() {
        var scenario = new Scenario(1, 4, 3);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, "CREATE TABLE " + VALUES + " (k int PRIMARY KEY, v int)");
        scenario.executeStatement(client, "CREATE TABLE music.plays (k int PRIMARY KEY, n counter)");
        scenario.simulation
                .getNetwork()
                .partition(
                        List.of(scenario.getNode(2).getAddress()),
                        List.of(
                                scenario.getNode(1).getAddress(),
                                scenario.getNode(3).getAddress()));
        scenario.simulation.runFor(Duration.ofSeconds(20));

        for (int key = 0; key < 60; key++) {
            String row = " WHERE k = " + key;
            assertThat(scenario.executeStatement(client, "UPDATE " + VALUES + " SET v = 5" + row + " IF v = null"))
                    .containsExactly(1);
            assertThat(scenario.simulation
                            .await(client.executeSerial("SELECT v FROM " + VALUES + row))
                            .values())
                    .containsExactly(5);
            scenario.executeStatement(client, "UPDATE music.plays SET n = n + 1" + row);
        }
    }

    @Test
    void sendsNoRemovedElementsInPrepareButWritesAboveThem() {
        executeStatement("CREATE TABLE " + VALUES + " (k int PRIMARY KEY, version int, pending set<int>)");
        String elements =
                IntStream.range(0, 5_000).mapToObj(String::valueOf).collect(Collectors.joining(",", "{", "}"));
        executeStatement("UPDATE " + VALUES + " SET version = 0, pending = pending - " + elements + " WHERE k = 1");
        long futureTimestamp = paxos.scenario.getTimestamp() + 1_900_000;
        executeStatement("UPDATE " + VALUES + " USING TIMESTAMP " + futureTimestamp
                + " SET pending = pending - {4000} WHERE k = 1");
        var responseSizes = new ArrayList<Integer>();
        paxos.drop(isOfKind(Kind.RESPONSE).and(message -> !responseSizes.add(message.payload().length)));

        assertThat(paxos.isApplied(paxos.start(
                        second,
                        "UPDATE " + VALUES
                                + " SET version = 1, pending = pending + {4000} WHERE k = 1 IF version = 0")))
                .isTrue();

        assertThat(responseSizes).isNotEmpty().allMatch(size -> size < 500);
        String select = "SELECT WRITETIME(version) FROM " + VALUES + " WHERE k = 1";
        assertThat(paxos.getValues(paxos.start(second, select))).containsExactly((int) (futureTimestamp + 2));
    }

    @Test
    void appliesConditionalDeleteOnFullDisks() {
        var scenario = new Scenario(1, createLayoutWithDiskReserve());
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, "CREATE TABLE " + VALUES + " (k int PRIMARY KEY, v int)");
        String insert = "INSERT INTO " + VALUES + " (k, v) VALUES (1, 5) IF NOT EXISTS";
        scenario.executeStatement(client, insert);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            SimulatedDisk disk = node.getMachine().getDisk();
            disk.setCapacityBytes(disk.getUsedBytes() + DISK_RESERVE_BYTES / 2);
        }
        scenario.simulation.runFor(Duration.ofSeconds(3));

        assertThat(scenario.executeStatement(client, "DELETE FROM " + VALUES + " WHERE k = 1 IF v = 5"))
                .containsExactly(1);

        CqlResponse refusal = scenario.simulation.await(client.execute(ConsistencyLevel.QUORUM, insert));
        assertThat(refusal.error()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.message()).contains("full disk");
        assertThat(scenario.simulation.await(client.executeSerial("SELECT v FROM " + VALUES + " WHERE k = 1")))
                .matches(response -> response.isSuccess() && response.values().isEmpty());
    }

    private static ClusterLayout createLayoutWithDiskReserve() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, 3_600);
        NodeSettings settings = base.settings();
        StorageSettings tiny = StorageSettings.createTiny(8);
        IntFunction<StorageSettings> storage = rangeCount -> new StorageSettings(
                rangeCount,
                tiny.memtableBytes(),
                tiny.partitionCacheBytes(),
                tiny.indexCacheBytes(),
                tiny.blockBytes(),
                tiny.logSegmentBytes(),
                tiny.maxLogBytes(),
                tiny.maxBacklogBytes(),
                tiny.minSyncIntervalNanos(),
                DISK_RESERVE_BYTES,
                tiny.maintenanceIntervalNanos());
        return new ClusterLayout(
                3,
                3,
                1,
                3,
                3_600,
                base.maxDiskLatency(),
                new NodeSettings(settings.cluster(), storage, settings.convergence(), settings.request()));
    }

    /** Returns the responses to statements that all wait for one round. */
    private List<CompletableFuture<CqlResponse>> startTogether(List<String> texts) {
        CqlClient client = paxos.connect(first);
        paxos.simulation.await(client.getLogin());
        return texts.stream()
                .map(text -> client.execute(ConsistencyLevel.QUORUM, text))
                .toList();
    }

    private void createPartitionWithStaticColumns() {
        executeStatement(
                "CREATE TABLE " + VALUES + " (k int, c int, s int STATIC, l list<int> STATIC, PRIMARY KEY (k, c))");
        for (int row = 0; row < 8; row++) {
            executeStatement("INSERT INTO " + VALUES + " (k, c) VALUES (1, " + row + ")");
        }
    }

    @Test
    void appliesStaticConditionsOfWidePartitionInOneRound() {
        createPartitionWithStaticColumns();
        long roundCount = getStatistics(first).roundCount();

        var responses = startTogether(IntStream.range(0, 32)
                .mapToObj(index -> "UPDATE " + VALUES + " SET l = l + [" + index + "] WHERE k = 1 IF s = null")
                .toList());

        assertThat(responses).allMatch(paxos::isApplied);
        assertThat(getStatistics(first).roundCount() - roundCount).isLessThan(5);
    }

    /** Each update deletes the row that has filled the read of the next, which therefore waits for another round. */
    @Test
    void keepsOrderOfDeferredUpdates() {
        createPartitionWithStaticColumns();

        var responses = startTogether(IntStream.range(0, 6)
                .mapToObj(index -> "BEGIN BATCH UPDATE " + VALUES + " SET l = l + [" + index
                        + "] WHERE k = 1 IF s = null; DELETE FROM " + VALUES + " WHERE k = 1 AND c = " + index
                        + "; APPLY BATCH")
                .toList());

        assertThat(responses).allMatch(paxos::isApplied);
        assertThat(paxos.getValues(paxos.start(second, "SELECT l FROM " + VALUES + " WHERE k = 1 LIMIT 1")))
                .containsExactly(0, 1, 2, 3, 4, 5);
    }
}
