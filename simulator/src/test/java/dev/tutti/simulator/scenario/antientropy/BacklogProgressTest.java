package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The receiver has pulled the backlog of source. No node can pull unresponsivePeer, so every completeHlcTime stays
 * below that backlog.
 */
class BacklogProgressTest {
    private static final int BACKLOG_ROW_COUNT = 200;
    private static final int RECENT_ROW_COUNT = 30;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(8);

    private final Scenario scenario = new Scenario(1, 4, 4);
    private final SimulatedNode receiver = scenario.getNode(0);
    private final SimulatedNode source = scenario.getNode(1);
    private final SimulatedNode otherPeer = scenario.getNode(2);
    private final SimulatedNode unresponsivePeer = scenario.getNode(3);

    @BeforeEach
    void pullBacklog() {
        scenario.pauseRepair();
        for (int index = 0; index < BACKLOG_ROW_COUNT; index++) {
            scenario.writeOnlyTo(List.of(source), scenario.createKey(index), scenario.createValue(0, 1));
        }
        scenario.simulation.getNetwork().setDropFilter(this::isDropped);
        assertThat(countComparedRows()).isGreaterThanOrEqualTo(BACKLOG_ROW_COUNT);
    }

    @AfterEach
    void requireConvergence() {
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.converge();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    @Test
    void skipsPulledBacklogAfterRingChange() {
        assertThat(countComparedRowsDuringJoin()).isZero();
    }

    @Test
    void skipsPulledBacklogAfterImportAndRingChange() {
        importRecentRowsIntoSource();

        assertThat(countComparedRowsDuringJoin())
                .as("rows compared after the ring change")
                .isLessThanOrEqualTo(RECENT_ROW_COUNT);
    }

    @Test
    void skipsPulledBacklogAfterMissedWrites() {
        writeRecentRows(source, 1);

        assertThat(countComparedRows()).isBetween((long) RECENT_ROW_COUNT, 2L * RECENT_ROW_COUNT);
    }

    @Test
    void skipsPulledBacklogAfterImportAndMissedWrites() {
        importRecentRowsIntoSource();
        writeRecentRows(source, 1);

        assertThat(countComparedRows())
                .as("rows compared after the missed writes")
                .isLessThanOrEqualTo(3 * RECENT_ROW_COUNT);
    }

    @Test
    void scansBelowPairWatermarkAfterImportOfOlderRow() {
        PartitionKey key = scenario.createKey(BACKLOG_ROW_COUNT);
        dropPullsFromOtherPeer(List.of(receiver, source));
        scenario.writeOnlyTo(List.of(otherPeer), key, scenario.createValue(0, 7));
        scenario.simulation.runFor(SETTLE_TIME);
        dropPullsFromOtherPeer(List.of(receiver));
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(scenario.getCopy(source, key)).containsExactly(7);
        writeRecentRows(source, 1);

        assertThat(countComparedRows()).isLessThanOrEqualTo(3 * RECENT_ROW_COUNT);
        assertThat(scenario.getCopy(receiver, key)).containsExactly(7, 2);
    }

    private void dropPullsFromOtherPeer(List<SimulatedNode> nodes) {
        List<String> addresses = nodes.stream().map(SimulatedNode::getAddress).toList();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> isDropped(message)
                        || (message.getRpcMethod().equals("pull.open")
                                && message.target().address().equals(otherPeer.getAddress())
                                && addresses.contains(message.sender().address())));
    }

    /** The rows are newer than the pair watermark that covers the backlog. */
    private void importRecentRowsIntoSource() {
        writeRecentRows(otherPeer, 0);
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(scenario.getCopy(source, scenario.createKey(BACKLOG_ROW_COUNT)))
                .containsExactly(2);
    }

    private void writeRecentRows(SimulatedNode node, int row) {
        for (int index = BACKLOG_ROW_COUNT; index < BACKLOG_ROW_COUNT + RECENT_ROW_COUNT; index++) {
            scenario.writeOnlyTo(List.of(node), scenario.createKey(index), scenario.createValue(row, 2));
        }
    }

    private long countComparedRowsDuringJoin() {
        scenario.cluster.addNode(source.getRack()).start();
        scenario.simulation.runUntil(() -> scenario.cluster.getLatestMetadata().countRanges(ReplicaSet::isMoving) > 0);
        return countComparedRows();
    }

    /** Runs the simulation for SETTLE_TIME, and returns the number of rows in the pages that receiver got from source. */
    private long countComparedRows() {
        long endNanos = scenario.simulation.getNowNanos() + SETTLE_TIME.toNanos();
        var rowCountsByStartNanos = new HashMap<Long, Long>();
        scenario.simulation.runUntil(() -> {
            for (RangePull pull :
                    receiver.getDataNode().getShard(0).convergence().listRunningPulls()) {
                if (pull.source().address().equals(source.getAddress())) {
                    rowCountsByStartNanos.put(pull.startNanos(), pull.sourceRowCount());
                }
            }
            return scenario.simulation.getNowNanos() >= endNanos;
        });
        return rowCountsByStartNanos.values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private boolean isDropped(Message message) {
        return message.getRpcMethod().startsWith("hints.")
                || message.type() == MessageType.WRITE_REQUEST
                || (Set.of("round", "pull.open").contains(message.getRpcMethod())
                        && List.of(message.sender().address(), message.target().address())
                                .contains(unresponsivePeer.getAddress()));
    }
}
