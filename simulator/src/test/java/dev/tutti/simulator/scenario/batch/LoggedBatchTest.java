package dev.tutti.simulator.scenario.batch;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.scenario.batch.BatchScenario.FIRST_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.LONG_GRACE_SECONDS;
import static dev.tutti.simulator.scenario.batch.BatchScenario.SECOND_TABLE;
import static dev.tutti.simulator.scenario.batch.BatchScenario.formatBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestSettings;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.batch.BatchWorkload;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One scenario per rule of docs/internals/batches.md. */
class LoggedBatchTest {
    private static final String BATCH = formatBatch(FIRST_TABLE, SECOND_TABLE);
    private static final int SHORT_GRACE_SECONDS = 40;

    @Test
    void finishesTheBatchOfACoordinatorThatStaysDown() {
        var batches = new BatchScenario();
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1);

        batches.simulation.runFor(Duration.ofSeconds(8));

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
    }

    @Test
    void keepsTheEntryUntilEveryPartitionHasAMajorityEvenAtOne() {
        var batches = new BatchScenario();
        batches.interruptBatch(ONE, BATCH, SECOND_TABLE);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    /** While the factor falls from seven to three, THREE is a majority of the future replicas only. */
    @Test
    void needsAMajorityOfTheCurrentReplicasWhileTheFactorFalls() {
        var batches = new BatchScenario(new Scenario(1, 7, 7), BatchScenario.LONG_GRACE_SECONDS, false);
        Predicate<Message> isTransfer =
                message -> message.getRpcMethod().startsWith("pull.") || BatchScenario.isRepair(message);
        batches.drop(isTransfer);
        batches.execute("ALTER KEYSPACE music WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        ClusterMetadata metadata = batches.cluster.getLatestMetadata();
        String batch =
                "BEGIN BATCH UPDATE " + FIRST_TABLE + " SET v = 1 WHERE k IN (1, 2, 3, 4, 5, 6, 7, 8) APPLY BATCH";
        assertThat(batches.simulation
                        .await(batches.start(ConsistencyLevel.THREE, batch))
                        .isSuccess())
                .isTrue();
        batches.drop(isTransfer.or(batches.isWriteTo(FIRST_TABLE).and(message -> {
            int range = Tokens.getRange(BatchScenario.readKey(message).token(), metadata.getRangeCount());
            int nodeId = Objects.requireNonNull(
                            metadata.getNodeByAddress(message.target().address()))
                    .id();
            return !batches.cluster.getKeyspace().replicaSets().get(range).isTarget(nodeId);
        })));

        CqlResponse response = batches.simulation.await(batches.start(ConsistencyLevel.THREE, batch));

        assertThat(response.error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isPresent();
    }

    @Test
    void logsOnePartitionKeyOfTwoTables() {
        var batches = new BatchScenario();
        batches.drop(BatchScenario::isLogWrite);

        assertThat(batches.start(QUORUM, formatBatch(FIRST_TABLE, FIRST_TABLE))
                        .resultNow()
                        .isSuccess())
                .isTrue();
        assertThat(batches.start(ONE, BATCH)).isNotDone();
        assertThat(batches.readValues(SECOND_TABLE)).isEmpty();
    }

    @Test
    void finishesABatchAfterAPowerLossOfAllNodes() {
        var batches = new BatchScenario();
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        batches.cluster.getNodes().forEach(SimulatedNode::start);
        batches.scenario.converge();

        batches.waitForReplays();
    }

    @Test
    void replaysAnEntryOfManyChunks() {
        var batches = new BatchScenario();
        String padding = "x".repeat(1_200_000);
        batches.interruptBatch(
                QUORUM,
                BATCH.replaceFirst("v\\) VALUES \\(1, 1", "v, padding) VALUES (1, 1, '" + padding + "'"),
                SECOND_TABLE);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    @Test
    void finishesABatchWhoseEntryExceedsTheLimitOnBytesInFlight() {
        ClusterLayout base = Layouts.createFixedLayout(3, 3, SHORT_GRACE_SECONDS);
        NodeSettings settings = base.settings();
        RequestSettings limits = settings.request();
        var request = new RequestSettings(
                limits.timeout(), limits.minHedgeDelay(), limits.maxInFlightCount(), 100_000, limits.maxHintBytes());
        var scenario = new Scenario(
                1,
                new ClusterLayout(
                        3,
                        3,
                        1,
                        3,
                        SHORT_GRACE_SECONDS,
                        base.maxDiskLatency(),
                        new NodeSettings(
                                settings.cluster(), settings.storageByRangeCount(), settings.convergence(), request)));
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, "CREATE TABLE music.padded (k int PRIMARY KEY, padding text)");

        scenario.executeStatement(
                client,
                "BEGIN BATCH UPDATE music.padded SET padding = '" + "x".repeat(40_000)
                        + "' WHERE k IN (1, 2, 3) APPLY BATCH");

        assertThat(scenario.executeStatement(client, "SELECT k FROM music.padded"))
                .containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void replaysWithTheOriginalTimestamps() {
        var batches = new BatchScenario();
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.execute("DELETE FROM " + FIRST_TABLE + " WHERE k = 1");
        batches.execute("UPDATE " + SECOND_TABLE + " SET v = 0 WHERE k = 1");

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(0);
    }

    @Test
    void skipsATableThatWasTruncatedAfterTheBatch() {
        var batches = new BatchScenario(LONG_GRACE_SECONDS, true);
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isLogWrite));
        batches.simulation.runFor(Duration.ofSeconds(10));
        batches.execute("TRUNCATE " + FIRST_TABLE);
        batches.drop(_ -> false);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE)).isEmpty();
        assertThat(batches.readValues(SECOND_TABLE)).containsExactly(1);
        batches.simulation.runFor(Duration.ofSeconds(10));
        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
    }

    @Test
    void finishesABatchWhoseFirstKeyspaceIsDropped() {
        var batches = new BatchScenario(LONG_GRACE_SECONDS, true);
        batches.execute(
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        batches.createTable("other.t", LONG_GRACE_SECONDS);
        batches.scenario.converge();
        batches.interruptBatch(QUORUM, formatBatch("other.t", FIRST_TABLE, SECOND_TABLE), SECOND_TABLE);
        batches.drop(BatchScenario::isLogWrite);
        batches.simulation.runFor(Duration.ofSeconds(1));
        batches.execute("DROP KEYSPACE other");
        batches.drop(_ -> false);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    @Test
    void logsNothingByASchemaThatASilentNodeHasOutlived() {
        var batches = new BatchScenario(LONG_GRACE_SECONDS, true);
        batches.scenario.isolateNode(batches.coordinator);
        batches.simulation.runFor(Duration.ofMillis(100));
        batches.execute("TRUNCATE " + FIRST_TABLE);
        String address = batches.coordinator.getAddress();
        // Only requests for data get through, so the coordinator cannot learn of the TRUNCATE.
        batches.drop(message -> message.type() != MessageType.WRITE_REQUEST
                && message.target().address().equals(address)
                && !message.getRpcMethod().startsWith("replica."));
        batches.simulation.getNetwork().heal();
        batches.simulation.runFor(Duration.ofMillis(500));

        CqlResponse response = batches.simulation.await(batches.start(QUORUM, BATCH));
        batches.drop(_ -> false);
        batches.scenario.converge();
        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).isEmpty();
        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void refusesABatchBeforeLoggingIfItsLevelLacksReplicas() {
        var batches = new BatchScenario();
        batches.scenario.getNode(2).getMachine().killProcess();
        batches.simulation.runFor(Duration.ofSeconds(3));

        CqlResponse response = batches.simulation.await(batches.start(ConsistencyLevel.ALL, BATCH));

        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
    }

    @Test
    void refusesATimestampOfHalfTheGracePeriodAgo() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));

        CqlResponse response =
                batches.start(QUORUM, batches.backdateBatch(BATCH, 21)).resultNow();

        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
        assertThat(response.message()).contains("half the grace period of table first");
        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).isEmpty();
    }

    @Test
    void finishesABatchThatBeganJustWithinHalfTheGracePeriod() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        batches.interruptBatch(QUORUM, batches.backdateBatch(BATCH, 19.8), SECOND_TABLE);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    @Test
    void finishesABackdatedBatchAfterAnOutageOfUnderHalfTheGracePeriod() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        batches.interruptBatch(QUORUM, batches.backdateBatch(BATCH, 8), SECOND_TABLE);
        batches.scenario.isolateNode(batches.reader);
        batches.simulation.runFor(Duration.ofSeconds(16));
        batches.simulation.getNetwork().heal();

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    /** The coordinator is isolated once the entry is acknowledged, and returns when the batch's timestamp is backdated. */
    @Test
    void keepsABatchAtomicWhenItsCoordinatorReturnsLate() {
        var scenario = new Scenario(1, Layouts.createFleetLayout(3));
        var batches = new BatchScenario(scenario, SHORT_GRACE_SECONDS, false);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        int peerCount = batches.cluster.getNodes().size() - 1;
        var logWriteCount = new AtomicInteger();
        batches.drop(batches.isWriteTo(FIRST_TABLE)
                .or(message -> BatchScenario.isLogWrite(message) && logWriteCount.incrementAndGet() > peerCount));
        var _ = batches.start(QUORUM, batches.backdateBatch(BATCH, 19));
        batches.scenario.isolateNode(batches.coordinator);
        batches.drop(_ -> false);
        batches.simulation.runFor(Duration.ofSeconds(25));

        batches.simulation.getNetwork().heal();
        batches.scenario.converge();

        batches.requireFinishedBatch();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 90", "true, 0", "true, 90"})
    void finishesABackdatedBatchWhoseGracePeriodIsLowered(boolean isImport, int outageSeconds) {
        var batches = new BatchScenario();
        batches.execute("ALTER TABLE " + SECOND_TABLE + " WITH import_mode = " + isImport);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        String batch = batches.backdateBatch(BATCH, 2 * SHORT_GRACE_SECONDS);
        batches.interruptBatch(QUORUM, batch, SECOND_TABLE);
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isRepair));
        batches.execute("ALTER TABLE " + SECOND_TABLE + " WITH import_mode = false AND gc_grace_seconds = "
                + SHORT_GRACE_SECONDS);
        batches.simulation.runFor(Duration.ofSeconds(outageSeconds));
        batches.drop(_ -> false);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    /** The replicas may purge by the release of the former period for as long as a batch is open. */
    @Test
    void refusesAfterARestartWhatTheGracePeriodRefusedBeforeItWasRaised() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        batches.execute("ALTER TABLE " + FIRST_TABLE + " WITH gc_grace_seconds = " + 10 * SHORT_GRACE_SECONDS);
        String batch = batches.backdateBatch(BATCH, 0.75 * SHORT_GRACE_SECONDS);
        batches.coordinator.getMachine().killProcess();
        batches.coordinator.start();
        batches.simulation.runFor(Duration.ofSeconds(5));

        assertThat(batches.simulation.await(batches.start(QUORUM, batch)).message())
                .contains("limit for a logged batch");
    }

    /** The purges that would free space wait for the batch. */
    @Test
    void finishesABatchOnFullDisks() {
        var batches = new BatchScenario();
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isRepair));
        for (SimulatedNode node : batches.cluster.listNodes(SimulatedNode::isRunning)) {
            var disk = node.getMachine().getDisk();
            for (long freeBytes = 1 << 20;
                    !node.getDataNode().getShard(0).storageHealth().isDiskFull();
                    freeBytes = freeBytes * 9 / 10) {
                disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
                batches.simulation.runFor(Duration.ofSeconds(1));
            }
        }
        batches.drop(_ -> false);

        batches.requireFinishedBatch();
    }

    /** No replay can read the entry, before it is older than the new period. */
    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void finishesAnUnreadBatchWhoseGracePeriodIsLowered(int remainingOutageSeconds) {
        var batches = new BatchScenario();
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.drop(message -> message.type() == MessageType.READ_REQUEST || BatchScenario.isRepair(message));
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        lowerGracePeriod(batches);
        batches.simulation.runFor(Duration.ofSeconds(remainingOutageSeconds));
        batches.drop(_ -> false);

        batches.waitForReplays();

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
    }

    @Test
    void refusesANewBackdatedBatchOnceTheGracePeriodIsLowered() {
        var batches = new BatchScenario();
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        lowerGracePeriod(batches);

        CqlResponse response = batches.start(QUORUM, batches.backdateBatch(BATCH, 2 * SHORT_GRACE_SECONDS))
                .resultNow();

        assertThat(response.message()).contains("half the grace period of table second");
        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).isEmpty();
    }

    private static void lowerGracePeriod(BatchScenario batches) {
        batches.execute("ALTER TABLE " + SECOND_TABLE + " WITH gc_grace_seconds = " + SHORT_GRACE_SECONDS);
    }

    @Test
    void finishesABatchThatOnlyAMinorityHadForLong() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.coordinator.getMachine().killProcess();
        batches.drop(_ -> false);
        batches.simulation.runFor(Duration.ofSeconds(2 * SHORT_GRACE_SECONDS));

        batches.restartCoordinator();

        batches.requireFinishedBatch();
    }

    @Test
    void finishesAStartedBatchAfterHalfTheGracePeriod() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.interruptBatch(QUORUM, BATCH, SECOND_TABLE);
        batches.drop(batches.isWriteTo(SECOND_TABLE).or(BatchScenario::isRepair));
        batches.simulation.runFor(Duration.ofSeconds(25));
        batches.drop(BatchScenario::isRepair);

        batches.simulation.runFor(Duration.ofSeconds(10));

        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    @Test
    void finishesABatchAfterAnOutageOfTwoGracePeriodsAndARestart() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        batches.interruptBatch(QUORUM, BATCH, FIRST_TABLE);
        batches.drop(batches.isWriteTo(FIRST_TABLE).or(BatchScenario::isRepair));
        batches.simulation.runFor(Duration.ofSeconds(2 * SHORT_GRACE_SECONDS));
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isPresent();

        batches.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        batches.drop(_ -> false);
        batches.cluster.getNodes().forEach(SimulatedNode::start);
        batches.scenario.converge();

        batches.requireFinishedBatch();
    }

    @Test
    void refusesABatchBeforeLoggingIfItsLiveReplicasAreNotReady() {
        var batches = new BatchScenario();
        batches.scenario.getNode(2).getMachine().killProcess();
        batches.scenario.rebootWithoutPulls(List.of(batches.reader));
        // The coordinator learns of the reboot from the refusal of a write.
        var _ = batches.simulation.await(batches.start(QUORUM, "DELETE FROM " + FIRST_TABLE + " WHERE k = 1"));

        CqlResponse response = batches.simulation.await(batches.start(QUORUM, BATCH));

        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(BatchWorkload.findOpenEntry(batches.cluster)).isEmpty();
    }

    @Test
    void replaysNoEntryWhoseDeletionItHasMissed() {
        var batches = new BatchScenario(SHORT_GRACE_SECONDS, false);
        SimulatedNode absent = batches.scenario.getNode(2);
        var logWriteCount = new AtomicInteger();
        batches.drop(message -> BatchScenario.isLogWrite(message)
                && message.target().address().equals(absent.getAddress())
                && logWriteCount.incrementAndGet() > 1);
        assertThat(batches.start(QUORUM, BATCH).resultNow().isSuccess()).isTrue();
        batches.scenario.isolateNode(absent);
        batches.simulation.runFor(Duration.ofSeconds(SHORT_GRACE_SECONDS));
        batches.drop(BatchScenario::isRepair);

        batches.simulation.getNetwork().heal();
        batches.simulation.runFor(Duration.ofSeconds(15));
        batches.drop(_ -> false);
        batches.scenario.converge();
        batches.simulation.runFor(Duration.ofSeconds(10));

        assertThat(BatchWorkload.countAbandonedBatches(batches.cluster)).isZero();
    }

    @Test
    void finishesABatchThatOnlyRepairHasBrought() {
        var batches = new BatchScenario();
        batches.drop(BatchScenario::isLogWrite);
        var _ = batches.start(QUORUM, BATCH);
        batches.scenario.converge();
        batches.coordinator.getMachine().killProcess();
        batches.drop(_ -> false);

        batches.simulation.runFor(Duration.ofSeconds(8));

        assertThat(batches.readValues(FIRST_TABLE, SECOND_TABLE)).containsExactly(1, 1);
    }

    @Test
    void writesNothingUnlessTheRoleMayWriteEveryKeyspace() {
        var batches = new BatchScenario();
        batches.execute(
                "CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        batches.createTable("other.t", LONG_GRACE_SECONDS);
        batches.execute("CREATE ROLE writer WITH PASSWORD = 'writer' AND LOGIN = true");
        batches.execute("GRANT MODIFY ON KEYSPACE music TO writer");
        CqlClient client = new FrontEnds(batches.cluster).connect(batches.coordinator, 0, "writer");

        CqlResponse response = batches.simulation.await(client.execute(QUORUM, formatBatch(FIRST_TABLE, "other.t")));
        batches.waitForReplays();

        assertThat(response.error()).isEqualTo(ErrorCode.UNAUTHORIZED);
        assertThat(batches.readValues(FIRST_TABLE, "other.t")).isEmpty();
    }

    @Test
    void purgesFinishedEntries() {
        var batches = new BatchScenario();
        assertThat(batches.start(QUORUM, BATCH).resultNow().isSuccess()).isTrue();
        int logTableId =
                InternalTable.BATCH_LOG.getTableId(batches.cluster.getKeyspace().id());
        batches.scenario.flush(batches.reader);
        assertThat(listStoredTableIds(batches)).contains(logTableId);

        batches.cluster.waitUntilNone(() -> {
            batches.scenario.compact(batches.reader);
            return listStoredTableIds(batches).contains(logTableId)
                    ? Optional.of("the batch log has files")
                    : Optional.empty();
        });
    }

    private static Set<Integer> listStoredTableIds(BatchScenario batches) {
        return batches.simulation
                .await(batches.reader.call(DataNode::estimateTableSizes))
                .getFirst()
                .keySet();
    }
}
