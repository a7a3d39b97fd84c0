package dev.tutti.simulator.scenario.schema;

import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A TRUNCATE or DROP that is interrupted, repeated or forgotten invalidates no later write. */
class InterruptedChangeTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(15);
    private static final String CREATE_KEYSPACE =
            "CREATE KEYSPACE IF NOT EXISTS shop WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %d}";
    private static final String CREATE_TABLE =
            "CREATE TABLE IF NOT EXISTS shop.pairs (key int PRIMARY KEY, value int, other int)";
    private static final String TRUNCATE = "TRUNCATE shop.pairs";
    private static final String INSERT = "INSERT INTO shop.pairs (key, value) VALUES (1, 1)";
    private static final String SELECT = "SELECT value FROM shop.pairs WHERE key = 1";

    private Scenario scenario;
    private FrontEnds frontEnds;
    private SimulatedNode coordinator;
    private SimulatedNode survivor;

    private void startCluster(int nodeCount, int replicationFactor) {
        scenario = new Scenario(1, nodeCount, 3);
        frontEnds = new FrontEnds(scenario.cluster);
        coordinator = scenario.getNode(0);
        survivor = scenario.getNode(nodeCount - 1);
        requireSuccess(survivor, CREATE_KEYSPACE.formatted(replicationFactor), CREATE_TABLE);
        scenario.simulation.runFor(SETTLE_TIME);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "7, true", "3, false"})
    void keepsWriteThatFollowsTruncateWhoseCoordinatorDied(int nodeCount, boolean isDecided) {
        startCluster(nodeCount, 3);
        long initialEpoch = coordinator.getMetadata().getEpoch();
        var initialVersion = coordinator.getMetadata().getSchemaVersion();
        var response = submit(coordinator, TRUNCATE, scenario.getTimestamp());
        scenario.simulation.runUntil(() -> isDecided
                ? !coordinator.getMetadata().getSchemaVersion().equals(initialVersion)
                : coordinator.getMetadata().getEpoch() > initialEpoch);
        coordinator.getMachine().killProcess();
        assertThat(scenario.simulation.await(response).isSuccess()).isFalse();

        requireSuccess(survivor, INSERT);
        coordinator.start();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(survivor.getMetadata().getIntents()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE shop.pairs", "DROP KEYSPACE shop", "ALTER TABLE shop.pairs DROP value"})
    void refusesWriteThatFollowsDropWhoseCoordinatorDied(String drop) {
        startCluster(3, 3);
        killCoordinatorAfterDecision(drop, scenario.getTimestamp());

        assertThat(execute(survivor, QUORUM, INSERT).error()).isEqualTo(ErrorCode.INVALID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                TRUNCATE,
                "DROP TABLE shop.pairs",
                "DROP KEYSPACE shop",
                "ALTER TABLE shop.pairs DROP value",
                "ALTER TABLE shop.pairs WITH default_time_to_live = 9"
            })
    void reportsUnknownOutcomeToRepeatOfChangeWhoseCoordinatorDied(String change) {
        startCluster(3, 3);
        long timestamp = scenario.getTimestamp();
        killCoordinatorAfterDecision(change, timestamp);

        assertThat(scenario.simulation
                        .await(submit(survivor, change, timestamp))
                        .error())
                .isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    @Test
    void agreesWithRepeatWhereverCoordinatorLosesPower() {
        for (int messageLimit = 1; ; messageLimit += 2) {
            startCluster(3, 3);
            var initialVersion = survivor.getMetadata().getSchemaVersion();
            var messageCount = new AtomicInteger();
            scenario.simulation.getNetwork().setDropFilter(message -> {
                messageCount.addAndGet(message.getRpcMethod().equals("paxos.vote") ? 1 : 0);
                return false;
            });
            long timestamp = scenario.getTimestamp();
            var response = submit(coordinator, TRUNCATE, timestamp);
            int limit = messageLimit;
            scenario.simulation.runUntil(() -> messageCount.get() >= limit || response.isDone());
            if (response.isDone()) {
                assertThat(messageLimit).isGreaterThan(6);
                return;
            }
            coordinator.getMachine().losePower();

            var repeat = submit(survivor, TRUNCATE, timestamp);
            requireSuccess(survivor, INSERT);
            ErrorCode error = scenario.simulation.await(repeat).error();
            coordinator.start();
            scenario.simulation.runFor(SETTLE_TIME);

            boolean isTruncated = !survivor.getMetadata().getSchemaVersion().equals(initialVersion);
            assertThat(error)
                    .as("messageLimit=%d", limit)
                    .isEqualTo(isTruncated ? ErrorCode.WRITE_TIMEOUT : ErrorCode.UNAVAILABLE);
            assertThat(execute(survivor, QUORUM, SELECT).values())
                    .as("messageLimit=%d", limit)
                    .containsExactly(1);
        }
    }

    @Test
    void refusesOnlyInvalidatedWritesWhileOutcomeIsUnknown() {
        startCluster(3, 3);
        var _ = submit(coordinator, "ALTER TABLE shop.pairs DROP value", scenario.getTimestamp());
        scenario.simulation.runUntil(() -> !survivor.getMetadata().getIntents().isEmpty());
        scenario.isolateNode(survivor);

        assertThat(execute(survivor, ONE, INSERT).error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(execute(
                                survivor,
                                ONE,
                                "INSERT INTO shop.pairs (key, other) VALUES (1, 1) USING TIMESTAMP "
                                        + scenario.getTimestamp())
                        .message())
                .isEmpty();
        assertThat(execute(survivor, ONE, SELECT).message()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWriteThatFollowsTimeoutOfTruncateWhoseCoordinatorIsPaused(boolean isIntentDecided) {
        startCluster(3, 3);
        var hasVoteBegun = new AtomicBoolean();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            hasVoteBegun.compareAndSet(false, message.getRpcMethod().equals("paxos.vote"));
            return false;
        });
        var response = submit(coordinator, TRUNCATE, scenario.getTimestamp());
        scenario.simulation.runUntil(
                () -> isIntentDecided ? !coordinator.getMetadata().getIntents().isEmpty() : hasVoteBegun.get());
        coordinator.getProcess().pause();
        scenario.simulation.runFor(scaleToProbeInterval(2100));

        requireSuccess(survivor, INSERT);
        coordinator.getProcess().resume();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(scenario.simulation.await(response).message())
                .contains("not applied", isIntentDecided ? "timed out" : "later writes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {TRUNCATE, "DROP TABLE shop.pairs", "DROP KEYSPACE shop", "ALTER TABLE shop.pairs DROP value"})
    void keepsWriteThatFollowsTimeoutOfChangeThatArrivedDuringPause(String change) {
        startCluster(3, 3);
        var response = submitDuringPause(change);

        requireSuccess(survivor, INSERT);
        coordinator.getProcess().resume();

        assertThat(scenario.simulation.await(response).message()).contains("not applied", "later writes");
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        requireSuccess(coordinator, INSERT, change);
    }

    @Test
    void keepsWriteThatFollowsTimeoutOfTruncateThatSpansTwoPauses() {
        startCluster(3, 3);
        var response = submitDuringPause(TRUNCATE);
        requireSuccess(survivor, INSERT);

        scenario.isolateNode(coordinator);
        coordinator.getProcess().resume();
        scenario.simulation.runFor(scaleToProbeInterval(1300));
        coordinator.getProcess().pause();
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(scaleToProbeInterval(800));
        coordinator.getProcess().resume();
        scenario.simulation.runFor(SETTLE_TIME);

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(scenario.simulation.await(response).message()).contains("not applied", "later writes");
    }

    @Test
    void appliesDelayedTruncateIfOnlyOtherTablesWereWritten() {
        startCluster(3, 3);
        requireSuccess(survivor, "CREATE TABLE shop.others (key int PRIMARY KEY)", INSERT);
        var response = submitDuringPause(TRUNCATE);

        requireSuccess(survivor, "INSERT INTO shop.others (key) VALUES (1)");
        coordinator.getProcess().resume();
        scenario.simulation.runUntil(() -> !survivor.getMetadata().getIntents().isEmpty());
        requireSuccess(survivor, "INSERT INTO shop.pairs (key, value) VALUES (2, 2)");

        assertThat(scenario.simulation.await(response).message()).isEmpty();
        assertThat(execute(survivor, QUORUM, "SELECT value FROM shop.pairs").values())
                .containsExactly(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 2000", "900, 1100", "1300, 6000"})
    void keepsWriteThatFollowsTimeoutOfTruncateThatNetworkDelayed(long selectDelayMillis, long truncateDelayMillis) {
        startCluster(3, 3);
        CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(client.execute(QUORUM, SELECT, scenario.getTimestamp()));
        long selectMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofMillis(selectDelayMillis));
        scenario.simulation.await(client.execute(QUORUM, SELECT, selectMicros));
        long sendMicros = scenario.getTimestamp();
        Duration clientTimeout = scaleToProbeInterval(2000);
        scenario.simulation.runFor(clientTimeout);
        requireSuccess(survivor, INSERT);
        scenario.simulation.runFor(Duration.ofMillis(truncateDelayMillis).minus(clientTimeout));

        var response = scenario.simulation.await(client.execute(QUORUM, TRUNCATE, sendMicros));

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(response.error()).isEqualTo(ErrorCode.INVALID);
    }

    @Test
    void refusesEveryTruncateWhoseTimestampPrecedesWrite() {
        startCluster(3, 3);
        CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
        long timestamp = scenario.getTimestamp();
        scenario.simulation.runFor(SETTLE_TIME);
        requireSuccess(survivor, INSERT);

        for (int index = 1; index <= 2; index++) {
            assertThat(scenario.simulation
                            .await(client.execute(QUORUM, TRUNCATE, timestamp + index))
                            .error())
                    .isEqualTo(ErrorCode.INVALID);
        }

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(scenario.simulation
                        .await(client.execute(QUORUM, TRUNCATE, scenario.getTimestamp()))
                        .message())
                .isEmpty();
    }

    @Test
    void keepsWriteWhoseCoordinatorLeftDuringDelayOfTruncate() {
        startCluster(4, 3);
        CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(client.execute(QUORUM, SELECT, scenario.getTimestamp()));
        long sendMicros = scenario.getTimestamp();
        scenario.simulation.runFor(Duration.ofSeconds(2));
        requireSuccess(survivor, INSERT);
        int departingId = survivor.getNodeId();
        scenario.cluster.apply(new RingChange.Decommission(departingId));
        scenario.simulation.runUntil(() -> coordinator.getMetadata().isNodeRemoved(departingId));

        scenario.simulation.await(client.execute(QUORUM, TRUNCATE, sendMicros));

        assertThat(execute(coordinator, QUORUM, SELECT).values()).containsExactly(1);
    }

    @Test
    void keepsBatchThatWaitedForOtherTableDuringDelayOfTruncate() {
        startCluster(3, 3);
        requireSuccess(survivor, "CREATE TABLE shop.others (key int PRIMARY KEY)");
        for (int offsetMicros = 0; offsetMicros < 10_000; offsetMicros += 500) {
            CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
            scenario.simulation.await(client.execute(QUORUM, SELECT, scenario.getTimestamp()));
            long sendMicros = scenario.getTimestamp();
            scenario.simulation.runFor(scaleToProbeInterval(3000));
            var _ = submit(coordinator, "TRUNCATE shop.others", scenario.getTimestamp());
            scenario.simulation.schedule(TimeUnit.MICROSECONDS.toNanos(offsetMicros), () -> {
                var _ = client.execute(QUORUM, TRUNCATE, sendMicros);
            });
            scenario.simulation.runUntil(
                    () -> !survivor.getMetadata().getIntents().isEmpty());

            CqlResponse response = execute(
                    survivor,
                    QUORUM,
                    "BEGIN UNLOGGED BATCH INSERT INTO shop.others (key) VALUES (1); " + INSERT + "; APPLY BATCH");
            scenario.simulation.runFor(scaleToProbeInterval(1000));

            assertThat(response.message()).isEmpty();
            assertThat(execute(survivor, QUORUM, SELECT).values())
                    .as("offsetMicros=%d", offsetMicros)
                    .containsExactly(1);
        }
    }

    @Test
    void refusesNoWriteWhileDiskOfIntentOwnerIsStalled() {
        startCluster(3, 3);
        var _ = submit(coordinator, TRUNCATE, scenario.getTimestamp());
        scenario.simulation.runUntil(() -> !survivor.getMetadata().getIntents().isEmpty());
        coordinator.getProcess().stallDisk(SETTLE_TIME.toNanos());

        requireSuccess(survivor, INSERT);
        scenario.simulation.runFor(SETTLE_TIME.multipliedBy(2));

        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
    }

    @Test
    void refusesNoWriteWhileMemberMissesIntent() {
        startCluster(3, 3);
        var response = submit(coordinator, TRUNCATE, scenario.getTimestamp());
        scenario.simulation.runUntil(
                () -> !coordinator.getMetadata().getIntents().isEmpty());
        survivor.getProcess().pause();

        requireSuccess(coordinator, INSERT);

        assertThat(scenario.simulation.await(response).error()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 150})
    void refusesNoWriteWhileOtherNodesProposeContinuously(int maxDiskLatencyMillis) {
        startCluster(3, 3);
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getProcess()
                    .setMaxDiskLatencyNanos(
                            scaleToProbeInterval(maxDiskLatencyMillis).toNanos());
            requireSuccess(node, "CREATE TABLE shop.node" + node.getNodeId() + " (key int PRIMARY KEY)");
        }
        scenario.cluster.getNodes().forEach(node -> repeatStatement(node, "TRUNCATE shop.node" + node.getNodeId()));

        for (int index = 0; index < 100; index++) {
            for (SimulatedNode node : scenario.cluster.getNodes()) {
                requireSuccess(node, "INSERT INTO shop.node" + node.getNodeId() + " (key) VALUES (1)");
                scenario.simulation.runFor(scaleToProbeInterval(50));
            }
        }
    }

    @Test
    void changesNothingIfMemberMissesIntent() {
        startCluster(3, 3);
        requireSuccess(coordinator, INSERT);
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.getRpcMethod().equals("paxos.vote")) {
                scenario.isolateNode(survivor);
            }
            return false;
        });

        assertThat(execute(coordinator, QUORUM, TRUNCATE).error()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(coordinator.getMetadata().getIntents()).isEmpty();
        assertThat(execute(coordinator, QUORUM, SELECT).values()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE shop.pairs", "DROP KEYSPACE shop", "ALTER TABLE shop.pairs DROP value"})
    void keepsObjectThatWasCreatedBetweenDropAndItsRepeat(String drop) {
        startCluster(3, 3);
        long timestamp = scenario.getTimestamp();
        assertThat(scenario.simulation
                        .await(submit(coordinator, drop, timestamp))
                        .message())
                .isEmpty();
        requireSuccess(
                survivor,
                CREATE_KEYSPACE.formatted(3),
                CREATE_TABLE,
                "ALTER TABLE shop.pairs ADD IF NOT EXISTS value int",
                INSERT);

        assertThat(scenario.simulation.await(submit(survivor, drop, timestamp)).error())
                .isEqualTo(ErrorCode.WRITE_TIMEOUT);
        assertThat(execute(survivor, QUORUM, SELECT).values()).containsExactly(1);
        assertThat(scenario.simulation
                        .await(submit(survivor, drop, scenario.getTimestamp()))
                        .message())
                .isEmpty();
    }

    @Test
    void requiresAllMembersForTruncateThatReusesExpiredTimestamp() {
        startCluster(3, 3);
        long timestamp = scenario.getTimestamp();
        assertThat(scenario.simulation
                        .await(submit(coordinator, TRUNCATE, timestamp))
                        .message())
                .isEmpty();
        scenario.cluster
                .getNodes()
                .forEach(node -> node.getMachine().getClock().setOffsetMicros(TimeUnit.MINUTES.toMicros(11)));
        scenario.simulation.runFor(SETTLE_TIME.multipliedBy(2));
        requireSuccess(coordinator, INSERT);
        scenario.isolateNode(survivor);

        assertThat(scenario.simulation
                        .await(submit(coordinator, TRUNCATE, timestamp))
                        .error())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(execute(coordinator, QUORUM, SELECT).values()).containsExactly(1);
    }

    @Test
    void returnsNoTruncatedRowAfterRestartOfMemberWhoseDiskWasFull() {
        startCluster(3, 3);
        assertThat(execute(coordinator, ConsistencyLevel.ALL, INSERT).message()).isEmpty();
        survivor.getMachine().getDisk().setCapacityBytes(0);
        requireSuccess(coordinator, TRUNCATE);
        survivor.getMachine().killProcess();
        survivor.getMachine().getDisk().setCapacityBytes(Long.MAX_VALUE);
        // Pings pass, but the transfer of the metadata is slower than they are.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("metadata.fetch"));
        survivor.start();
        scenario.simulation.runUntil(survivor::isServing);

        assertThat(execute(survivor, ONE, INSERT).error()).isEqualTo(ErrorCode.IS_BOOTSTRAPPING);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(execute(survivor, ONE, SELECT)).isEqualTo(new CqlResponse(null, "", List.of(), List.of()));
    }

    @Test
    void reportsNoSuccessWhileTwoMembersCouldForgetTruncation() {
        startCluster(7, 1);
        scenario.cluster
                .listNodes(node -> !coordinator.getMetadata().getAcceptorIds().contains(node.getNodeId()))
                .forEach(node -> node.getMachine().getDisk().setCapacityBytes(0));
        SimulatedNode acceptor = scenario.cluster
                .listNodes(node -> node.getMetadata().getAcceptorIds().contains(node.getNodeId()))
                .getFirst();

        assertThat(execute(acceptor, QUORUM, TRUNCATE).error()).isEqualTo(ErrorCode.WRITE_TIMEOUT);
    }

    /** Returns the duration that corresponds to defaultMillis at the default probe interval of 1 s. */
    private Duration scaleToProbeInterval(long defaultMillis) {
        return scenario.cluster
                .getLayout()
                .settings()
                .cluster()
                .probeInterval()
                .multipliedBy(defaultMillis)
                .dividedBy(1000);
    }

    /** Pauses the coordinator, sends it change without a timestamp, and runs until a client would have timed out. */
    private CompletableFuture<CqlResponse> submitDuringPause(String change) {
        CqlClient client = frontEnds.connect(coordinator, 0, FrontEnds.ADMINISTRATOR);
        scenario.simulation.await(client.getLogin());
        coordinator.getProcess().pause();
        var response = client.execute(QUORUM, change);
        scenario.simulation.runFor(scaleToProbeInterval(2000));
        return response;
    }

    private void repeatStatement(SimulatedNode node, String text) {
        var _ = submit(node, text, scenario.getTimestamp()).thenRun(() -> repeatStatement(node, text));
    }

    private void killCoordinatorAfterDecision(String change, long timestamp) {
        var initialVersion = coordinator.getMetadata().getSchemaVersion();
        var _ = submit(coordinator, change, timestamp);
        scenario.simulation.runUntil(
                () -> !coordinator.getMetadata().getSchemaVersion().equals(initialVersion));
        coordinator.getMachine().killProcess();
    }

    private void requireSuccess(SimulatedNode node, String... statements) {
        for (String text : statements) {
            assertThat(execute(node, QUORUM, text).message()).as(text).isEmpty();
        }
    }

    private CompletableFuture<CqlResponse> submit(SimulatedNode node, String text, long timestamp) {
        return frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(QUORUM, text, timestamp);
    }

    private CqlResponse execute(SimulatedNode node, ConsistencyLevel consistency, String text) {
        return scenario.simulation.await(
                frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(consistency, text));
    }
}
