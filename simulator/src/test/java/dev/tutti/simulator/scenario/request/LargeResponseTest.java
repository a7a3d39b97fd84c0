package dev.tutti.simulator.scenario.request;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.ONE;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static dev.tutti.simulator.statement.FrontEnds.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.statement.SmallReadService;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A response that joins several reads of a partition shows every write whole, whatever happens between them. */
class LargeResponseTest {
    private static final int ROW_COUNT = 24;
    private static final String COUNT = "SELECT count(*) FROM music.large WHERE k = 1";
    private static final String OUTER_PAIR = " WHERE k = 1 AND c IN (-1, 1000)";

    private final Queue<Runnable> waitingReads = new ArrayDeque<>();
    private Scenario scenario;
    private FrontEnds plainFrontEnds;
    private FrontEnds steppedFrontEnds;

    private List<SimulatedNode> replicas = List.of();
    private SimulatedNode otherNode;

    /** The nodes that get read requests and write requests from others; all if empty. */
    private List<SimulatedNode> readTargets = List.of();

    private List<SimulatedNode> writeTargets = List.of();
    private boolean isRepairPaused;
    private int range;

    /** The node whose read requests arrive only after the coordinator has hedged them. */
    private String slowAddress = "";

    @BeforeEach
    void createPartition() {
        createPartition(new Scenario(1, 4, 3));
    }

    private void createPartition(Scenario newScenario) {
        scenario = newScenario;
        plainFrontEnds = new FrontEnds(scenario.cluster);
        steppedFrontEnds = new FrontEnds(scenario.cluster)
                .decorateDataServices((loop, service) ->
                        new SmallReadService(service, read -> waitingReads.add(() -> loop.execute(read))));
        otherNode = scenario.getNode(0);
        execute(
                otherNode,
                ALL,
                "CREATE TABLE music.large (k int, c int, v int, PRIMARY KEY (k, c)) WITH gc_grace_seconds = 5");
        execute(otherNode, ALL, createUpdate(0));
        range = Tokens.getRange(
                PartitionKey.of(0, Values.ofInt(1)).token(),
                scenario.cluster.getLatestMetadata().getRangeCount());
        var replicaSet = scenario.cluster.getKeyspace().replicaSets().get(range);
        replicas = scenario.cluster.listNodes(node -> replicaSet.isCurrent(node.getNodeId()));
        otherNode = scenario.cluster.listNodes(node -> !replicas.contains(node)).getFirst();
        scenario.converge();
        scenario.simulation.getNetwork().setDropFilter(this::shouldDrop);
    }

    @Test
    void showsWholeWriteThatOnlyTheReplicaOfOneReadHas() {
        isRepairPaused = true;
        writeTargets = replicas.subList(1, 2);
        execute(replicas.get(1), ONE, createUpdate(1));
        readTargets = replicas.subList(0, 1);
        String select = "SELECT v FROM music.large WHERE k = 1";

        for (int readIndex : listReadIndexes(otherNode, ONE, select)) {
            List<Integer> values = select(
                    otherNode, ONE, select, index -> readTargets = List.of(replicas.get(index == readIndex ? 1 : 0)));

            assertThat(values).hasSize(ROW_COUNT).containsOnly(values.getFirst());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM", "ALL"})
    void countsWholeWriteWhoseDeletionIsRepairedBetweenTwoReads(ConsistencyLevel consistency) {
        requireWholeCounts(otherNode, consistency, () -> {
            execute(otherNode, ALL, "DELETE FROM music.large" + OUTER_PAIR);
            scenario.converge();
            // This tells the coordinator the new watermark.
            execute(otherNode, ALL, COUNT);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM", "ALL"})
    void countsWholeWriteWhoseDeletionIsPurgedBetweenTwoReads(ConsistencyLevel consistency) {
        requireWholeCounts(otherNode, consistency, () -> {
            execute(otherNode, ALL, "DELETE FROM music.large" + OUTER_PAIR);
            scenario.passGrace();
            scenario.passGrace();
            replicas.forEach(scenario::compact);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsWholeWriteThatARebuildLosesBetweenTwoReads(boolean isReplicaLocal) {
        SimulatedNode replica = replicas.getFirst();
        readTargets = List.of(replica);
        writeTargets = List.of(replica);
        SimulatedNode coordinator = isReplicaLocal ? replica : otherNode;
        for (int readIndex : listReadIndexes(coordinator, ONE, COUNT)) {
            List<Integer> count = select(coordinator, ONE, COUNT, index -> {
                if (index == readIndex) {
                    isRepairPaused = true;
                    execute(replica, ONE, "UPDATE music.large SET v = 1" + OUTER_PAIR);
                } else if (index == readIndex + 1) {
                    scenario.damageAllRows(replica);
                    isRepairPaused = false;
                    scenario.converge();
                }
            });

            assertThat(count.getFirst()).isIn(ROW_COUNT, ROW_COUNT + 2);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void countsOnOtherReplicasAfterOneStops(ConsistencyLevel consistency) {
        for (SimulatedNode replica : replicas) {
            List<Integer> count = select(otherNode, consistency, COUNT, index -> {
                if (index == 6) {
                    replica.getMachine().losePower();
                }
            });

            assertThat(count).containsExactly(ROW_COUNT);
            replica.start();
            scenario.converge();
        }
    }

    @Test
    void countsBesideWritesAtTheHeadWhileRepairPassesEarlierDeletes() {
        for (int row = 0; row < 20; row++) {
            execute(otherNode, ALL, "DELETE FROM music.large WHERE k = 1 AND c = " + (100 + row));
            scenario.simulation.runFor(Duration.ofMillis(50));
        }

        List<Integer> count = select(otherNode, ALL, COUNT, index -> {
            execute(otherNode, ALL, "UPDATE music.large SET v = " + index + " WHERE k = 1 AND c = 0");
            scenario.simulation.runFor(Duration.ofMillis(100));
        });

        assertThat(count).containsExactly(ROW_COUNT);
    }

    @Test
    void countsUnchangedPartitionForLongerThanTheGracePeriod() {
        List<Integer> count = select(otherNode, ALL, COUNT, _ -> scenario.simulation.runFor(Duration.ofSeconds(2)));

        assertThat(count).containsExactly(ROW_COUNT);
    }

    @Test
    void countsUnchangedPartitionWhileDeletesOfOtherPartitionsArePurged() {
        List<Integer> count = select(replicas.getFirst(), ALL, COUNT, index -> {
            if (index % 6 == 0) {
                execute(otherNode, ALL, "DELETE FROM music.large WHERE k IN (2, 3, 4, 5, 6, 7, 8, 9)");
                scenario.passGrace();
                replicas.forEach(scenario::compact);
            }
        });

        assertThat(count).containsExactly(ROW_COUNT);
    }

    /** The response sees the value as live, and compactions can remove the values of one write at different moments. */
    @Test
    void startsOverAfterCompactionRemovesValueThatExpiredDuringTheResponse() {
        execute(otherNode, ALL, "UPDATE music.large USING TTL 20 SET v = 1 WHERE k = 1 AND c = 1000");
        scenario.converge();
        int lastReadIndex = listReadIndexes(otherNode, ALL, COUNT).length;
        var readCount = new AtomicInteger();

        List<Integer> count = select(otherNode, ALL, COUNT, index -> {
            readCount.incrementAndGet();
            if (index == lastReadIndex) {
                scenario.simulation.runFor(Duration.ofSeconds(20));
                scenario.passGrace();
                replicas.forEach(scenario::compact);
            }
        });

        assertThat(readCount).hasValueGreaterThan(lastReadIndex + 1);
        assertThat(count).containsExactly(ROW_COUNT);
    }

    @Test
    void needsNoFurtherReadBecauseRepairPassesEarlierDeletes() {
        execute(otherNode, ALL, "ALTER TABLE music.large WITH gc_grace_seconds = 600");
        isRepairPaused = true;
        for (int row = 0; row < 20; row++) {
            execute(otherNode, ALL, "DELETE FROM music.large WHERE k = 1 AND c = " + (100 + row));
        }
        int expectedReadCount = listReadIndexes(otherNode, ALL, COUNT).length + 1;
        var readCount = new AtomicInteger();

        List<Integer> count = select(otherNode, ALL, COUNT, index -> {
            readCount.incrementAndGet();
            if (index == expectedReadCount / 2) {
                isRepairPaused = false;
                scenario.converge();
                execute(otherNode, ALL, COUNT);
            }
        });

        assertThat(count).containsExactly(ROW_COUNT);
        assertThat(readCount).hasValue(expectedReadCount);
    }

    /** With a replica down, reads hash the old tombstones of all columns, and each update here replaces two. */
    @ParameterizedTest
    @EnumSource(names = {"ONE", "QUORUM"})
    void countsBesideUpdatesOfAnUnselectedColumnWhileAReplicaIsDown(ConsistencyLevel consistency) {
        execute(otherNode, ALL, "ALTER TABLE music.large ADD tags set<int>");
        replicas.getLast().getMachine().losePower();
        for (int row = 0; row < ROW_COUNT; row++) {
            execute(otherNode, QUORUM, "INSERT INTO music.large (k, c) VALUES (1, " + row + ")");
        }
        String removal = "UPDATE music.large SET tags = tags - {%s} WHERE k = 1 AND c IN (0, " + (ROW_COUNT - 1) + ")";
        execute(otherNode, QUORUM, removal.formatted(joinRange(200)));
        scenario.simulation.runFor(Duration.ofSeconds(15));

        List<Integer> count = select(
                otherNode, consistency, COUNT, index -> execute(otherNode, QUORUM, removal.formatted(199 - index)));

        assertThat(count).containsExactly(ROW_COUNT);
    }

    /** A hedge adds the leaving replica to the first read's, although the two retained ones are a quorum without it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void countsDuringAMoveWhileAReplicaIsSlowInEveryOtherRead(int slowParity) {
        isRepairPaused = true;
        readTargets = replicas;
        scenario.cluster.apply(new RingChange.Decommission(replicas.getLast().getNodeId()));
        scenario.simulation.runFor(Duration.ofSeconds(1));

        List<Integer> count = select(replicas.getFirst(), QUORUM, COUNT, index -> {
            slowAddress = index % 2 == slowParity ? replicas.get(1).getAddress() : "";
        });

        assertThat(count).containsExactly(ROW_COUNT);
        assertThat(scenario.cluster.getKeyspace().replicaSets().get(range).isMoving())
                .isTrue();
    }

    /** Writes a row at each end of the partition before one read, and runs removal before the next; for every read. */
    private void requireWholeCounts(SimulatedNode coordinator, ConsistencyLevel consistency, Runnable removal) {
        for (int readIndex : listReadIndexes(coordinator, consistency, COUNT)) {
            List<Integer> count = select(coordinator, consistency, COUNT, index -> {
                if (index == readIndex) {
                    execute(otherNode, ALL, "UPDATE music.large SET v = 1" + OUTER_PAIR);
                } else if (index == readIndex + 1) {
                    removal.run();
                }
            });

            assertThat(count.getFirst())
                    .as("with a write before read %d", readIndex)
                    .isIn(ROW_COUNT, ROW_COUNT + 2);
        }
    }

    /** Returns the indexes of all reads but the last that the statement takes without writes. */
    private int[] listReadIndexes(SimulatedNode coordinator, ConsistencyLevel consistency, String text) {
        IntStream.Builder indexes = IntStream.builder();
        select(coordinator, consistency, text, indexes);
        int readCount = (int) indexes.build().count();
        assertThat(readCount).isGreaterThan(7);
        return IntStream.range(0, readCount - 1).toArray();
    }

    /** Requires success. beforeRead gets the index of each read that is about to start. */
    private List<Integer> select(
            SimulatedNode coordinator, ConsistencyLevel consistency, String text, IntConsumer beforeRead) {
        CompletableFuture<CqlResponse> response =
                steppedFrontEnds.connect(coordinator, 0, ADMINISTRATOR).execute(consistency, text);
        for (int readIndex = 0; !response.isDone(); readIndex++) {
            scenario.simulation.runUntil(() -> response.isDone() || !waitingReads.isEmpty());
            if (!waitingReads.isEmpty()) {
                beforeRead.accept(readIndex);
                waitingReads.remove().run();
            }
        }
        assertThat(response.resultNow().message()).isEmpty();
        return response.resultNow().values();
    }

    private static String createUpdate(int value) {
        return "UPDATE music.large SET v = %d WHERE k = 1 AND c IN (%s)".formatted(value, joinRange(ROW_COUNT));
    }

    private static String joinRange(int count) {
        return IntStream.range(0, count).mapToObj(String::valueOf).collect(Collectors.joining(","));
    }

    private void execute(SimulatedNode coordinator, ConsistencyLevel consistency, String text) {
        var response = plainFrontEnds.connect(coordinator, 0, ADMINISTRATOR).execute(consistency, text);
        assertThat(scenario.simulation.await(response).message()).as(text).isEmpty();
    }

    private boolean shouldDrop(Message message) {

        if (message.type() == MessageType.READ_REQUEST
                && message.target().address().equals(slowAddress)) {
            scenario.simulation.schedule(
                    Duration.ofMillis(400).toNanos(),
                    () -> scenario.simulation.getNetwork().deliver(message));
            return true;
        }
        if (message.type() == MessageType.READ_REQUEST || message.type() == MessageType.WRITE_REQUEST) {
            List<SimulatedNode> targets = message.type() == MessageType.READ_REQUEST ? readTargets : writeTargets;
            return !targets.isEmpty()
                    && targets.stream()
                            .noneMatch(node ->
                                    node.getAddress().equals(message.target().address()));
        }
        String method = message.getRpcMethod();
        return method.startsWith("hints.") || (isRepairPaused && method.startsWith("round"));
    }
}
