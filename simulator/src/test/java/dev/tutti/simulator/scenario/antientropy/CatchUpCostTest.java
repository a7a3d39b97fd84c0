package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Cbor;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the return of a replica costs, and how little one slow survivor delays it. */
class CatchUpCostTest {
    private static final int ROWS_PER_WRITE = 50;
    private static final Duration SLOW_PAGE_DELAY = Duration.ofMillis(300);
    private static final Duration INGEST_INTERVAL = Duration.ofMillis(50);

    private record PullId(String receiver, String source, long startNanos) {}

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNetwork network = scenario.simulation.getNetwork();
    private final SimulatedNode survivor = scenario.getNode(0);
    private final SimulatedNode otherSurvivor = scenario.getNode(1);
    private final SimulatedNode returning = scenario.getNode(2);
    private final Map<PullId, Long> comparedRowCounts = new HashMap<>();
    private int nextKeyIndex;

    @AfterEach
    void requireConvergence() {
        network.setDropFilter(_ -> false);
        scenario.converge();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    @Test
    void transfersOnlyTheBacklogDespiteLaterWrites() {
        long backlogRowCount = createBacklog(200);
        long importedRowCount = countRowsImportedBySurvivors();
        network.setDropFilter(message -> message.getRpcMethod().equals("pull.open"));
        returning.start();
        scenario.simulation.runFor(Duration.ofSeconds(2));
        int laterRowCount = 600;
        for (int count = 0; count < laterRowCount; count++) {
            scenario.writeToAll(scenario.createKey(nextKeyIndex++), scenario.createValue(0, 1));
        }

        // The survivors' pulls outlast the time for which returning waits without a sign of progress.
        long holdEndNanos =
                scenario.simulation.getNowNanos() + Duration.ofSeconds(1).toNanos();
        network.setDropFilter(message -> isPageRequestTo(message, returning)
                ? delayMessage(message, SLOW_PAGE_DELAY)
                : message.getRpcMethod().equals("pull.open")
                        && message.sender().address().equals(returning.getAddress())
                        && scenario.simulation.getNowNanos() < holdEndNanos);
        scenario.simulation.runUntil(() -> {
            samplePulls();
            return getStatus(returning).unreadyRanges().isEmpty();
        });
        scenario.converge();

        assertThat(getStatus(returning).counters().receivedRowCount()).isEqualTo(backlogRowCount);
        assertThat(countComparedRows(id -> id.receiver().equals(returning.getAddress())))
                .isBetween(backlogRowCount, backlogRowCount + 2L * laterRowCount);
        assertThat(countRowsImportedBySurvivors()).isEqualTo(importedRowCount);
        for (SimulatedNode node : List.of(survivor, otherSurvivor)) {
            assertThat(countComparedRows(id -> id.receiver().equals(node.getAddress())))
                    .isLessThanOrEqualTo(laterRowCount);
        }
    }

    /** The slow survivor would need over 7 s for one range. */
    @Test
    void leavesTheBacklogToTheFasterSurvivor() {
        createBacklog(200);
        network.setDropFilter(message -> isPageRequestTo(message, survivor) && delayMessage(message, SLOW_PAGE_DELAY));
        returning.start();

        scenario.simulation.runFor(Duration.ofSeconds(6));

        assertThat(getStatus(returning).unreadyRanges()).isEmpty();
    }

    /** One survivor counts as slow, and the other just does not. */
    @Test
    void repeatsNoPullForASlightlyFasterSurvivor() {
        long backlogRowCount = createBacklog(100);
        network.setDropFilter(message -> isPageRequestTo(message, survivor)
                ? delayMessage(message, Duration.ofMillis(60))
                : isPageRequestTo(message, otherSurvivor) && delayMessage(message, Duration.ofMillis(35)));
        returning.start();

        scenario.converge();

        assertThat(getStatus(returning).counters().receivedRowCount()).isEqualTo(backlogRowCount);
    }

    @Test
    void finishesPullsFromSlowSurvivorIfTheOtherOneFails() {
        createBacklog(100);
        network.setDropFilter(message -> isPageRequestTo(message, otherSurvivor)
                ? failRequest(message)
                : isPageRequestTo(message, survivor) && delayMessage(message, SLOW_PAGE_DELAY));
        returning.start();

        scenario.simulation.runFor(Duration.ofMinutes(2));

        assertThat(getStatus(returning).unreadyRanges()).isEmpty();
    }

    @Test
    void comparesRowsInProportionToTheBacklogUnderIngest() {
        requireProportionalCatchUp(/* missedWriteIndexes= */ Set.of());
    }

    @Test
    void comparesRowsInProportionToTheBacklogIfLaterWritesAreMissedToo() {
        requireProportionalCatchUp(/* missedWriteIndexes= */ Set.of(5, 60, 120));
    }

    private void requireProportionalCatchUp(Set<Integer> missedWriteIndexes) {
        long backlogRowCount = createBacklog(20);
        long holdEndNanos =
                scenario.simulation.getNowNanos() + Duration.ofSeconds(10).toNanos();
        int firstKeyIndex = nextKeyIndex;
        network.setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                ? message.sender().address().equals(returning.getAddress())
                        && scenario.simulation.getNowNanos() < holdEndNanos
                        && failRequest(message)
                : message.type() == MessageType.WRITE_REQUEST
                        && message.target().address().equals(returning.getAddress())
                        && missedWriteIndexes.contains(nextKeyIndex - firstKeyIndex));
        returning.start();
        scenario.simulation.runFor(Duration.ofSeconds(2));

        // The pulls start late, as those of the last ranges do.
        var client = new Client(scenario.cluster, survivor, 0);
        while (!getStatus(returning).unreadyRanges().isEmpty()) {
            assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - holdEndNanos))
                    .as("duration of the pulls")
                    .isLessThan(Duration.ofSeconds(30));
            var _ = client.write(scenario.createKey(nextKeyIndex++), ConsistencyLevel.ALL, _ -> List.of(createRows()));
            long nextWriteNanos = scenario.simulation.getNowNanos() + INGEST_INTERVAL.toNanos();
            scenario.simulation.runUntil(() -> {
                samplePulls();
                return scenario.simulation.getNowNanos() >= nextWriteNanos;
            });
        }

        long missedRowCount = backlogRowCount + (long) missedWriteIndexes.size() * ROWS_PER_WRITE;
        assertThat(getStatus(returning).counters().receivedRowCount()).isBetween(missedRowCount, 2 * missedRowCount);
        assertThat(countComparedRows(id -> id.receiver().equals(returning.getAddress())))
                .as("rows compared during the catch-up")
                .isLessThanOrEqualTo(3 * missedRowCount);
    }

    /** Returns the number of rows that returning has missed. */
    private long createBacklog(int writeCount) {
        returning.getMachine().killProcess();
        for (int count = 0; count < writeCount; count++) {
            var _ = scenario.write(survivor, ConsistencyLevel.QUORUM, scenario.createKey(nextKeyIndex++), createRows());
        }
        scenario.simulation.runFor(Duration.ofSeconds(15));
        return (long) writeCount * ROWS_PER_WRITE;
    }

    private Atom[] createRows() {
        return IntStream.range(0, ROWS_PER_WRITE)
                .mapToObj(row -> scenario.createValue(row, 1))
                .toArray(Atom[]::new);
    }

    /** Answers an RPC request with an error. Returns true, so that the drop filter discards the request. */
    private boolean failRequest(Message request) {
        byte[] payload = new ByteWriter()
                .writeLong(request.getRpcCallId())
                .writeBoolean(false)
                .writeBytes(Cbor.encode("injected failure"))
                .toByteArray();
        return delayMessage(
                new Message(request.target(), request.sender(), MessageType.RPC_RESPONSE, payload),
                Duration.ofMillis(1));
    }

    private static boolean isPageRequestTo(Message message, SimulatedNode source) {
        return message.getRpcMethod().equals("transfer.page")
                && message.target().address().equals(source.getAddress());
    }

    private boolean delayMessage(Message message, Duration delay) {
        scenario.simulation.schedule(delay.toNanos(), () -> network.deliver(message));
        return true;
    }

    private long countRowsImportedBySurvivors() {
        return getStatus(survivor).counters().receivedRowCount()
                + getStatus(otherSurvivor).counters().receivedRowCount();
    }

    private void samplePulls() {
        for (SimulatedNode node : scenario.cluster.getNodes()) {
            for (RangePull pull : node.getDataNode().getShard(0).convergence().listRunningPulls()) {
                comparedRowCounts.put(
                        new PullId(node.getAddress(), pull.source().address(), pull.startNanos()),
                        pull.sourceRowCount());
            }
        }
    }

    private long countComparedRows(Predicate<PullId> isCounted) {
        return comparedRowCounts.entrySet().stream()
                .filter(entry -> isCounted.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private static ConvergenceStatus getStatus(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence().getStatus();
    }
}
