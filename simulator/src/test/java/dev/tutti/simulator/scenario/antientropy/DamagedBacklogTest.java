package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica is down, so a rebuild keeps the whole backlog, and with it every damaged block that no read has found yet. */
class DamagedBacklogTest {
    private static final int BACKLOG_ROW_COUNT = 600;
    private static final int DAMAGE_SPACING_BYTES = 700;
    private static final Duration PAGE_DELAY = Duration.ofMillis(100);

    private record PullId(SimulatedNode receiver, long startNanos) {}

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode damaged = scenario.getNode(0);
    private final SimulatedNode intact = scenario.getNode(1);
    private final SimulatedNode absent = scenario.getNode(2);

    @Test
    void comparesBacklogAFewTimesDespiteManyDamagedBlocks() {
        absent.getMachine().killProcess();
        List<PartitionKey> keys = IntStream.iterate(0, index -> index + 1)
                .mapToObj(scenario::createKey)
                .filter(key ->
                        Tokens.getRange(key.token(), damaged.getMetadata().getRangeCount()) == 0)
                .limit(BACKLOG_ROW_COUNT)
                .toList();
        keys.forEach(key -> scenario.write(intact, ConsistencyLevel.QUORUM, key, scenario.createValue(0, 1)));
        scenario.compact(damaged);
        scenario.simulation.runFor(Duration.ofSeconds(5));
        delayPages();

        corruptBlocks();
        var _ = damaged.call(DataNode::compact);
        long comparedRowCount = countComparedRows(Duration.ofSeconds(90));

        assertThat(damaged.getDataNode()
                        .getShard(0)
                        .storageMaintenance()
                        .getStatistics()
                        .damageCount())
                .isGreaterThan(8);
        assertThat(keys)
                .allSatisfy(key -> assertThat(scenario.getCopy(damaged, key)).containsExactly(1));
        // Per direction, one pass that the damage may end, and one that succeeds.
        assertThat(comparedRowCount).isBetween((long) BACKLOG_ROW_COUNT, 4L * BACKLOG_ROW_COUNT);
        absent.start();
        scenario.converge();
        scenario.inspectReplicas().requireIdenticalReplicas();
    }

    private void delayPages() {
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.setDropFilter(message -> {
            boolean isPage = message.getRpcMethod().equals("transfer.page");
            if (isPage) {
                scenario.simulation.schedule(PAGE_DELAY.toNanos(), () -> network.deliver(message));
            }
            return isPage;
        });
    }

    /** Leaves the indexes at the end of each file intact. */
    private void corruptBlocks() {
        SimulatedDisk disk = damaged.getMachine().getDisk();
        for (Path file : disk.listFiles()) {
            int length = file.toString().endsWith(".sst") ? disk.readFile(file).length : 0;
            for (int offset = 0; offset < length / 2; offset += DAMAGE_SPACING_BYTES) {
                disk.flipBit(file, offset);
            }
        }
    }

    private long countComparedRows(Duration duration) {
        long endNanos = scenario.simulation.getNowNanos() + duration.toNanos();
        var rowCounts = new HashMap<PullId, Long>();
        scenario.simulation.runUntil(() -> {
            for (SimulatedNode node : List.of(damaged, intact)) {
                for (RangePull pull :
                        node.getDataNode().getShard(0).convergence().listRunningPulls()) {
                    rowCounts.put(new PullId(node, pull.startNanos()), pull.sourceRowCount());
                }
            }
            return scenario.simulation.getNowNanos() >= endNanos;
        });
        return rowCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
