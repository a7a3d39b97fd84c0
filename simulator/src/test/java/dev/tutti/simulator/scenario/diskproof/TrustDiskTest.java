package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which rebuilds the operator's override ends. */
class TrustDiskTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(3);
    private static final int OVERRIDE_COUNT = 300;

    @Test
    void endsNoRebuildWhosePeersHaveNotReportedYet() {
        var scenario = new Scenario(1, 3, 3);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        SimulatedNode replaced = scenario.getNode(2);

        replaceDisk(scenario, replaced);
        for (int count = 0; count < OVERRIDE_COUNT; count++) {
            trustDisk(scenario, replaced);
        }
        scenario.converge();

        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void endsNoRebuildThatHasYetToPullReachablePeer() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode holder = scenario.getNode(1);
        SimulatedNode replaced = scenario.getNode(2);
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                        && message.target().address().equals(holder.getAddress()));

        replaceDisk(scenario, replaced);
        for (int count = 0; count < OVERRIDE_COUNT; count++) {
            scenario.simulation.runFor(Duration.ofMillis(20));
            trustDisk(scenario, replaced);
        }

        assertThat(countUnreadyRanges(replaced))
                .isEqualTo(replaced.getMetadata().getRangeCount());
    }

    @Test
    void confirmsRangesOfRebootedNodeWhileTheyPull() {
        Scenario scenario = Scenario.createWithTimedProofs(false, 1, 3, 3);
        SimulatedNode rebooted = scenario.getNode(0);
        var pullCount = new AtomicInteger();
        scenario.getNode(2).getMachine().losePower();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                        && message.sender().address().equals(rebooted.getAddress())
                        && pullCount.incrementAndGet() > 0);
        scenario.restart(rebooted);
        pullCount.set(0);
        scenario.simulation.runUntil(() -> pullCount.get() > 0);

        trustDisk(scenario, rebooted);

        assertThat(countUnreadyRanges(rebooted)).isZero();
    }

    @Test
    void endsRebuildWhenEveryCopyIsLost() {
        var scenario = new Scenario(1, 2, 2);
        List<SimulatedNode> nodes = scenario.cluster.getNodes();
        scenario.writeToAll(scenario.createKey(0), scenario.createValue(0, 1));
        scenario.pauseRepair();
        nodes.forEach(scenario::damageAllRows);
        scenario.resumeRepair();
        scenario.simulation.runFor(SETTLE_TIME);
        assertThat(nodes).allMatch(node -> countUnreadyRanges(node) > 0);

        trustDisk(scenario, nodes.getFirst());

        assertThat(countUnreadyRanges(nodes.getFirst())).isZero();
        scenario.converge();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void endsNoRebuildOfEmptyCopyWhilePeerHasOldRows(boolean isRestarted, boolean losesOnlyManifest) {
        var scenario = new Scenario(
                1,
                Layouts.createFixedLayout(2, 2, (int) Scenario.GRACE.toSeconds())
                        .withAcceptedDataLoss());
        SimulatedNode damaged = scenario.getNode(0);
        SimulatedNode replaced = scenario.getNode(1);
        PartitionKey key = scenario.createKey(0);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.flush(damaged);
        var disk = damaged.getMachine().getDisk();
        var damagedFiles = disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
        scenario.writeToAll(key, scenario.createValue(1, 2));
        scenario.converge();
        replaced.getMachine().losePower();
        damagedFiles.forEach(file -> disk.flipBit(file, disk.readFile(file).length - 1));
        scenario.restart(damaged);
        if (losesOnlyManifest) {
            corruptManifests(scenario, replaced);
        } else {
            // The rebooted sole acceptor would wait for the lost disk before it decides the replacement.
            scenario.simulation.await(damaged.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
            replaceDisk(scenario, replaced);
        }
        if (isRestarted) {
            scenario.cluster.getNodes().forEach(scenario::restart);
        }
        scenario.simulation.runFor(SETTLE_TIME);

        trustDisk(scenario, replaced);
        scenario.simulation.runFor(SETTLE_TIME);
        trustDisk(scenario, damaged);
        scenario.converge();

        scenario.requireAllReplicas(key, 2);
    }

    @Test
    void endsNoRebuildOfEmptyCopyAfterRestartBesideRebuiltRanges() {
        var scenario = new Scenario(1, 3, 2);
        SimulatedNode damaged = scenario.getNode(0);
        SimulatedNode emptied = scenario.getNode(1);
        List<PartitionKey> keys =
                IntStream.range(0, 32).mapToObj(scenario::createKey).toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 1)));
        scenario.flush(damaged);
        var disk = damaged.getMachine().getDisk();
        var damagedFiles = disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .toList();
        keys.forEach(key -> scenario.writeToAll(key, scenario.createValue(0, 2)));
        scenario.converge();
        emptied.getMachine().losePower();
        damagedFiles.forEach(file -> disk.flipBit(file, disk.readFile(file).length - 1));
        scenario.restart(damaged);
        corruptManifests(scenario, emptied);
        scenario.simulation.runFor(SETTLE_TIME);
        scenario.restart(emptied);
        scenario.simulation.runFor(SETTLE_TIME);

        trustDisk(scenario, emptied);
        scenario.simulation.runFor(SETTLE_TIME);
        trustDisk(scenario, damaged);
        scenario.converge();

        keys.forEach(key -> assertThat(scenario.readAtAll(key)).containsExactly(2));
    }

    private static void corruptManifests(Scenario scenario, SimulatedNode node) {
        var disk = node.getMachine().getDisk();
        disk.listFiles().stream().filter(file -> file.endsWith("manifest")).forEach(file -> {
            disk.flipBit(file, 0);
            disk.flipBit(file, disk.readFile(file).length / 2);
        });
        node.start();
        scenario.simulation.runUntil(node::isServing);
    }

    private static void replaceDisk(Scenario scenario, SimulatedNode node) {
        node.getMachine().losePower();
        node.getMachine().getDisk().erase();
        node.setReplacedAddress(node.getAddress());
        node.start();
        scenario.simulation.runUntil(node::isServing);
    }

    private static void trustDisk(Scenario scenario, SimulatedNode node) {
        scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS)));
    }

    private static int countUnreadyRanges(SimulatedNode node) {
        return node.getDataNode().getShard(0).convergence().getStatus().unreadyRanges().stream()
                .mapToInt(ranges -> ranges.rangeCount())
                .sum();
    }
}
