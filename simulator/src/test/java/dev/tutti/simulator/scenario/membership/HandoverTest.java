package dev.tutti.simulator.scenario.membership;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.replication.handover.HandoverException.Result;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.junit.ExpectedFailure;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the writes of a node that is removed or replaced while it is only cut off. */
class HandoverTest extends HandoverScenario {
    private static final int LARGE_ROW_COUNT = 34;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void handsOverWritesAndDeletesFromBeforeAndAfterItsExclusion(boolean isReplaced) {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        scenario.writeToAll(key, scenario.createValue(0, 1), scenario.createValue(1, 2));
        cutOffNode();
        writeThroughNode(scenario.createDelete(0), scenario.createValue(2, 3));
        excludeNode(isReplaced);
        writeThroughNode(scenario.createValue(3, 4));

        HandoverException exit = healAndAwaitExit();

        assertThat(exit.getResult()).isEqualTo(Result.COMPLETE);
        assertThat(exit).hasMessageContainingAll("removed", "in 1 partitions", "empty the data directory");
        assertThat(scenario.readAtAll(key)).containsExactly(2, 3, 4);
    }

    @Test
    void handsOverOnlyUnrepairedWritesAndLetsLaterOnesWin() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        IntStream.range(1, 20)
                .forEach(index -> scenario.writeToAll(scenario.createKey(index), scenario.createValue(0, 100 + index)));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1), scenario.createValue(1, 2));
        excludeNode(false);
        scenario.writeToAll(key, scenario.createDelete(0), scenario.createValue(1, 3));

        assertThat(healAndAwaitExit()).hasMessageContaining("in 1 partitions");
        assertThat(scenario.readAtAll(key)).containsExactly(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 10, 30, 100})
    void resumesAfterPowerLoss(int delayMillis) {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runUntil(() -> !node.isServing());
        scenario.simulation.runFor(Duration.ofMillis(delayMillis));

        node.getMachine().losePower();
        exits.clear();
        node.start();

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void keepsDataUntilMemberIsReachable() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runUntil(() -> !node.isServing());
        scenario.isolateNode(node);

        HandoverException exit = awaitExit();

        assertThat(exit.getResult()).isEqualTo(Result.INTERRUPTED);
        assertThat(exit).hasMessageContainingAll("NOT handed", "Keep the data directory");
        node.start();
        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void repeatsItsReportOnceTheWritesAreOlderThanTheGracePeriod() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        HandoverException first = healAndAwaitExit();
        scenario.simulation.runFor(Duration.ofSeconds(60));

        node.start();

        assertThat(first.getResult()).isEqualTo(Result.COMPLETE);
        assertThat(awaitExit()).hasMessage(first.getMessage());
    }

    @Test
    void handsOverRecentWriteButRestoresNoRowWhoseDeleteIsPurged() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        scenario.writeToAll(key, scenario.createDelete(0));
        scenario.simulation.runFor(Duration.ofSeconds(30));
        scenario.purge();
        writeThroughNode(scenario.createValue(1, 2));

        HandoverException exit = healAndAwaitExit();

        assertThat(exit.getResult()).isEqualTo(Result.PARTIAL);
        assertThat(exit).hasMessageContainingAll("could NOT hand over 1 partitions of music.likes", "grace period");
        assertThat(exit.mayRetain(key.token())).isTrue();
        assertThat(exit.mayRetain(scenario.createKey(1).token())).isFalse();
        assertThat(scenario.readAtAll(key)).containsExactly(2);
    }

    /** The second write has a timestamp on each side of the grace period, and has superseded a cell of the third. */
    @Test
    void handsOverNoPartOfWriteThatIsEntangledWithBackdatedOne() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        excludeNode(false);
        Atom oldValue = scenario.createValue(0, 1);
        scenario.simulation.runFor(Duration.ofSeconds(20));
        Atom[] supersededWrite = {scenario.createValue(1, 2), scenario.createValue(2, 3)};
        writeThroughNode(supersededWrite);
        writeThroughNode(oldValue, scenario.createValue(1, 4));
        writeThroughNode(scenario.createValue(3, 5));
        scenario.simulation.runFor(Duration.ofSeconds(11));

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.PARTIAL);
        assertThat(scenario.readAtAll(key)).containsExactly(5);
    }

    /** The first slice has the atom that has superseded a part of the oldest write, and one replica misses it. */
    @Test
    void handsOverPartitionThatExceedsLargestWrite() {
        FrontEnds frontEnds = cutOffNodeWithLargeTable();
        executeThroughNode(frontEnds, "UPDATE music.large SET v = 'first' WHERE k = 1 AND c IN (100, 101)");
        fillLargePartition(frontEnds);
        executeThroughNode(frontEnds, "UPDATE music.large SET v = 'second' WHERE k = 1 AND c = 101");
        excludeNode(true);
        SimulatedNode lagging = listReplicas().getFirst();
        var missedWriteCount = new AtomicInteger();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            boolean isForLagging = message.target().address().equals(lagging.getAddress());
            return message.getRpcMethod().matches("(round|hints).*")
                    || (isForLagging && message.getRpcMethod().equals("handover.write"))
                    || (isForLagging
                            && message.type() == MessageType.WRITE_REQUEST
                            && missedWriteCount.getAndIncrement() == 0);
        });

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);

        scenario.simulation.runFor(Duration.ofMillis(500));
        CqlClient memberClient = frontEnds.connect(lagging, 0, FrontEnds.ADMINISTRATOR);
        assertThat(missedWriteCount).hasPositiveValue();
        assertThat(readLastRows(memberClient, ConsistencyLevel.ONE)).isIn(List.of(), List.of(100, 101));
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        assertThat(scenario.executeStatement(memberClient, "SELECT c FROM music.large WHERE k = 1"))
                .hasSize(LARGE_ROW_COUNT + 2);
    }

    @Test
    void showsNoPartOfMixedBatchBetweenSlices() {
        FrontEnds frontEnds = cutOffNodeWithLargeTable();
        long oldTimestamp = scenario.getTimestamp();
        executeThroughNode(frontEnds, "UPDATE music.large SET v = 'newer' WHERE k = 1 AND c = 101");
        fillLargePartition(frontEnds);
        executeThroughNode(
                frontEnds,
                "BEGIN UNLOGGED BATCH UPDATE music.large SET v = 'batch' WHERE k = 1 AND c = 100;"
                        + " UPDATE music.large USING TIMESTAMP " + (oldTimestamp - 1)
                        + " SET v = 'batch' WHERE k = 1 AND c = 101; APPLY BATCH");
        excludeNode(true);
        CqlClient memberClient = frontEnds.connect(listReplicas().getFirst(), 0, FrontEnds.ADMINISTRATOR);

        scenario.simulation.getNetwork().heal();

        while (exits.isEmpty()) {
            assertThat(readLastRows(memberClient, ConsistencyLevel.QUORUM)).isNotEqualTo(List.of(100));
        }
        assertThat(awaitExit().getResult()).isEqualTo(Result.PARTIAL);
    }

    @Test
    @ExpectedFailure("the result of the handover")
    void handsOverPartitionThatExceedsLargestWriteBeforeTheUpgrade() {
        fillLargePartition(cutOffNodeWithLargeTable(
                Layouts.createFixedLayout(3, 3, LONG_GRACE_SECONDS).withMaxProtocolVersion(5)));
        excludeNode(true);

        assertThat(healAndAwaitExit().getResult())
                .as("the result of the handover")
                .isEqualTo(Result.COMPLETE);
    }

    private FrontEnds cutOffNodeWithLargeTable() {
        return cutOffNodeWithLargeTable(Layouts.createFixedLayout(3, 3, LONG_GRACE_SECONDS));
    }

    private FrontEnds cutOffNodeWithLargeTable(ClusterLayout layout) {
        formCluster(layout);
        var frontEnds = new FrontEnds(scenario.cluster);
        scenario.executeStatement(
                frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR),
                "CREATE TABLE music.large (k int, c int, v text, PRIMARY KEY (k, c))");
        cutOffNode();
        return frontEnds;
    }

    private void fillLargePartition(FrontEnds frontEnds) {
        String value = "x".repeat(1 << 20);
        for (int row = 0; row < LARGE_ROW_COUNT; row++) {
            executeThroughNode(
                    frontEnds,
                    "INSERT INTO music.large (k, c, v) VALUES (1, %d, '%s')"
                            .formatted(7 * row % LARGE_ROW_COUNT, value));
        }
    }

    private void executeThroughNode(FrontEnds frontEnds, String text) {
        CqlClient client = frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR);
        scenario.cluster.waitUntilNone(() -> Optional.of(scenario.simulation
                        .await(client.execute(ConsistencyLevel.ONE, text, scenario.getTimestamp()))
                        .message())
                .filter(message -> !message.isEmpty()));
    }

    private List<Integer> readLastRows(CqlClient client, ConsistencyLevel consistency) {
        return scenario.simulation
                .await(client.execute(consistency, "SELECT c FROM music.large WHERE k = 1 AND c >= 100"))
                .values();
    }

    @Test
    void handsOverOtherShardsWhilePartitionKeepsFailing() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        node.changeShardCount(2);
        scenario.restart(node);
        cutOffNode();
        List<PartitionKey> keys = IntStream.range(0, 40)
                .mapToObj(scenario::createKey)
                .filter(candidate -> scenario.write(node, ConsistencyLevel.ONE, candidate, scenario.createValue(0, 1))
                        == Outcome.ACKNOWLEDGED)
                .sorted()
                .toList();
        excludeNode(false);
        int rangeCount = scenario.cluster.getLatestMetadata().getRangeCount();
        BitSet firstRanges = Shards.selectRanges(0, 2, rangeCount);
        Map<Boolean, List<PartitionKey>> keysByIsFirstShard = keys.stream()
                .collect(Collectors.partitioningBy(
                        candidate -> firstRanges.get(Tokens.getRange(candidate.token(), rangeCount))));
        var failingKey = new ByteWriter();
        keysByIsFirstShard.get(true).getFirst().writeTo(failingKey);
        String failingText = new String(failingKey.toByteArray(), ISO_8859_1);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST
                        && new String(message.payload(), ISO_8859_1).contains(failingText));

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.INTERRUPTED);
        assertThat(keysByIsFirstShard.get(false))
                .isNotEmpty()
                .allSatisfy(other -> assertThat(scenario.readAtAll(other)).containsExactly(1));
    }

    /** Each retry of a write that has just become too old would let later writes become too old as well. */
    @Test
    void retriesNoWriteAtTheEndOfTheGracePeriod() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        excludeNode(false);
        for (int index = 0; index < 200; index++) {
            scenario.write(node, ConsistencyLevel.ONE, scenario.createKey(index), scenario.createValue(0, index));
            scenario.simulation.runFor(Duration.ofMillis(200));
        }
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runUntil(() -> !node.isServing());
        // The members' connections to the former process end meanwhile, so that no response is lost with them.
        node.getMachine().killProcess();
        scenario.simulation.runFor(DETECTION_TIME);
        node.start();
        long startNanos = scenario.simulation.getNowNanos();

        assertThat(awaitExit().getResult()).isEqualTo(Result.PARTIAL);
        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void writesNothingToTruncatedTable() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        scenario.cluster.apply(
                new SchemaChange.TruncateTable(SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst()));

        assertThat(healAndAwaitExit()).hasMessageContaining("in 0 partitions, and left out 1 of dropped or truncated");
        assertThat(scenario.readAtAll(scenario.createKey(0))).isEmpty();
    }

    @Test
    void leavesOutDamagedRanges() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        scenario.flush(node);
        writeThroughNode(scenario.createValue(1, 2));
        excludeNode(false);
        var disk = node.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 0));

        HandoverException exit = healAndAwaitExit();

        assertThat(exit.getResult()).isEqualTo(Result.PARTIAL);
        assertThat(exit).hasMessageContaining("ranges that are damaged");
        assertThat(scenario.readAtAll(key)).isEmpty();
    }

    /** It learns only of an epoch without it, as after the end of its decommission. */
    @Test
    void handsOverAfterRemovalDuringItsDecommission() {
        formCluster(Layouts.createFixedLayout(4, 3, LONG_GRACE_SECONDS));
        scenario.pauseRepair();
        scenario.cluster.apply(new RingChange.Decommission(nodeId));
        scenario.simulation.runFor(Duration.ofSeconds(1));
        // Its successors are still learners, so it acknowledges the write alone.
        scenario.isolateNode(node);
        assertThat(scenario.write(node, ConsistencyLevel.ONE, key, scenario.createValue(0, 1)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        excludeNode(false);
        // The members then retain no entry of its removal.
        IntStream.range(0, 70).forEach(_ -> scenario.cluster.apply(new RingChange.RefreshAcceptors()));

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void handsOverAllRowsOfOnlyReplica(int laterFactor) {
        formCluster(Layouts.createFixedLayout(4, 1, LONG_GRACE_SECONDS).withAcceptedDataLoss());
        writeThroughNode(scenario.createValue(0, 1));
        cutOffNode();
        acceptDataLoss(startReplacement());
        changeFactor(laterFactor);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    void handsOverRepairedRowsOnceAllReplicasWereReplaced() {
        formCluster(Layouts.createFixedLayout(6, 2, LONG_GRACE_SECONDS).withAcceptedDataLoss());
        scenario.writeToAll(key, scenario.createValue(0, 1));
        cutOffNode();
        SimulatedNode peer = listReplicas().getFirst();
        peer.getMachine().losePower();
        peer.getMachine().getDisk().erase();
        peer.setReplacedAddress(peer.getAddress());
        peer.start();
        scenario.simulation.runUntil(peer::isServing);
        acceptDataLoss(startReplacement(), peer);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    /** The repaired row is older than the grace period, and would keep its partition back. */
    @Test
    void handsOverOnlyUnrepairedWritesAfterFactorWasLoweredToOne() {
        formCluster(Layouts.createFixedLayout(4, 3, 120));
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.simulation.runFor(Duration.ofSeconds(130));
        cutOffNode();
        writeThroughNode(scenario.createValue(1, 2));
        excludeNode(false);
        changeFactor(1);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void handsOverOldRowsOfOnlyReplica(int laterFactor) {
        replaceOnlyReplicaOfOldRow();
        changeFactor(laterFactor);

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        scenario.converge();
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    /** Less of the grace period of 60 s is left than the write window of counters. */
    @Test
    void handsOverOldRowsOfOnlyReplicaUntilTheEndOfTheGracePeriod() {
        replaceOnlyReplicaOfOldRow();
        long startMicros = MemberHistory.of(scenario.cluster.getLatestMetadata())
                .handoverPeriods()
                .getLast()
                .startMicros();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("handover.write"));
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runUntil(() -> scenario.getTimestamp() > startMicros + 57_000_000);

        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        node.getMachine().killProcess();
        node.start();

        assertThat(awaitExit().getResult()).isEqualTo(Result.COMPLETE);
    }

    @Test
    void restoresNoOldRowOfOnlyReplicaWhoseDeleteIsPurged() {
        replaceOnlyReplicaOfOldRow();
        scenario.write(listReplicas().getFirst(), ConsistencyLevel.ALL, key, scenario.createDelete(0));
        scenario.simulation.runFor(Duration.ofSeconds(60));
        scenario.purge();

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.PARTIAL);
        assertThat(scenario.readAtAll(key)).isEmpty();
    }

    private void replaceOnlyReplicaOfOldRow() {
        formCluster(Layouts.createFixedLayout(4, 1, 60).withAcceptedDataLoss());
        writeThroughNode(scenario.createValue(0, 1));
        scenario.simulation.runFor(Duration.ofSeconds(61));
        cutOffNode();
        acceptDataLoss(startReplacement());
    }

    @Test
    void handsOverNoPartOfBatchWhoseBackdatedCellWasSuperseded() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        excludeNode(false);
        Atom backdatedValue = scenario.createValue(0, 1);
        scenario.simulation.runFor(Duration.ofMillis(1));
        writeThroughNode(scenario.createValue(0, 2));
        scenario.simulation.runFor(Duration.ofSeconds(25));
        writeThroughNode(backdatedValue, scenario.createValue(1, 3));
        scenario.simulation.runFor(Duration.ofSeconds(6));

        healAndAwaitExit();

        assertThat(scenario.readAtAll(key)).isNotEqualTo(List.of(3));
    }

    /** Before the upgrade, the second write looks exactly like the rest of a batch whose backdated cell the first has superseded. */
    @Test
    void dividesNoPartitionWhileCoordinatorsMayNotMarkMixedWrites() {
        formCluster(Layouts.createFixedLayout(4, 3, 30).withMaxProtocolVersion(5));
        cutOffNode();
        excludeNode(false);
        writeThroughNode(scenario.createValue(0, 2));
        scenario.simulation.runFor(Duration.ofSeconds(25));
        writeThroughNode(scenario.createValue(1, 3));
        scenario.simulation.runFor(Duration.ofSeconds(6));

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.PARTIAL);
        assertThat(scenario.readAtAll(key)).isNotEqualTo(List.of(3));
    }

    /** The older write arrives last, and the plain write above the batch depends on neither. */
    @Test
    void handsOverOnlyWritesAboveBatchWhoseBackdatedCellIsSupersededLater() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        excludeNode(false);
        Atom backdatedValue = scenario.createValue(0, 1);
        scenario.simulation.runFor(Duration.ofMillis(1));
        Atom supersedingValue = scenario.createValue(0, 2);
        scenario.simulation.runFor(Duration.ofSeconds(25));
        writeThroughNode(backdatedValue, scenario.createValue(1, 3));
        writeThroughNode(supersedingValue);
        writeThroughNode(scenario.createValue(2, 4));
        scenario.simulation.runFor(Duration.ofSeconds(6));

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.PARTIAL);
        assertThat(scenario.readAtAll(key)).containsExactly(4);
    }

    /** Both writes are older than the grace period at the handover. The node has had the delete of the second for longer. */
    @Test
    void handsOverBackdatedWritesOfNodeThatWasCutOffForLessThanTheGracePeriod() {
        formCluster(Layouts.createFixedLayout(4, 3, 120));
        Atom backdatedValue = scenario.createValue(0, 1);
        Atom deletedValue = scenario.createValue(1, 2);
        scenario.simulation.runFor(Duration.ofMillis(1));
        scenario.writeToAll(key, scenario.createDelete(1));
        scenario.simulation.runFor(Duration.ofSeconds(100));
        scenario.flush(node);
        cutOffNode();
        writeThroughNode(backdatedValue);
        writeThroughNode(deletedValue);
        excludeNode(false);
        scenario.simulation.runFor(Duration.ofSeconds(30));
        // A compaction of the node would apply the tombstone itself.
        scenario.cluster.waitUntilNone(() -> {
            listReplicas().forEach(scenario::compact);
            return scenario.inspectReplicas().findGarbage();
        });

        assertThat(healAndAwaitExit().getResult()).isEqualTo(Result.COMPLETE);
        assertThat(scenario.readAtAll(key)).containsExactly(1);
    }

    @Test
    @ExpectedFailure("the acknowledged write")
    void handsOverWriteOfNodeThatWasCutOffForLongerThanTheGracePeriod() {
        formCluster(Layouts.createFixedLayout(4, 3, 30));
        cutOffNode();
        writeThroughNode(scenario.createValue(0, 1));
        excludeNode(false);
        scenario.simulation.runFor(Duration.ofSeconds(31));

        healAndAwaitExit();

        assertThat(scenario.readAtAll(key)).as("the acknowledged write").containsExactly(1);
    }

    private void changeFactor(int factor) {
        scenario.cluster.apply(
                new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(factor)));
        scenario.converge();
    }
}
