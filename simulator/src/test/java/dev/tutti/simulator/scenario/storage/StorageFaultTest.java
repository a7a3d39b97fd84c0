package dev.tutti.simulator.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What damaged and full disks may discard, and what they must keep. */
class StorageFaultTest {
    private final Scenario scenario = new Scenario(1, 3, 3);
    private final PartitionKey key = scenario.createKey(0);
    private final SimulatedNode node = scenario.getNode(0);
    private final SimulatedDisk disk = node.getMachine().getDisk();

    @Test
    void rebuildsOnlyTheKeyspaceOfDamagedBlock() {
        createKeyspaceWithOneCopy();
        scenario.writeToAll(key, scenario.createValue(0, 1));

        scenario.damageAllRows(node);
        scenario.simulation.runFor(Duration.ofSeconds(10));

        assertThat(scenario.countRebuiltRanges(node)).isPositive();
        assertThat(node.getDataNode().getShard(0).convergence().getStatus().unreadyRanges())
                .isEmpty();
        for (SimulatedNode other : scenario.cluster.listNodes(candidate -> !candidate.equals(node))) {
            scenario.damageAllRows(other);
            scenario.converge();
        }
        scenario.requireAllReplicas(key, 1);
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "false, false, false", "true, true, false"})
    void deletesQuarantinedFilesOnlyFromFullDiskWithoutOnlyCopy(
            boolean isFull, boolean hasOnlyCopy, boolean areDeleted) {
        if (hasOnlyCopy) {
            createKeyspaceWithOneCopy();
        }
        for (int index = 0; index < 30; index++) {
            scenario.writeToAll(
                    scenario.createKey(index), scenario.createValue(0, (index + 1) * RowCodec.LARGE_VALUE_PERIOD));
            scenario.simulation.runFor(Duration.ofMillis(50));
        }
        scenario.converge();
        scenario.flush(node);
        node.getMachine().killProcess();
        for (Path manifest : listFiles("manifest")) {
            disk.flipBit(manifest, 0);
            disk.flipBit(manifest, disk.readFile(manifest).length - 1);
        }
        if (isFull) {
            long spareBytes = listFiles("spare-").stream()
                    .mapToLong(file -> disk.readFile(file).length)
                    .sum();
            node.start();
            scenario.simulation.runUntil(() -> !listFiles("quarantined-").isEmpty());
            scenario.simulation.runUntil(node::isServing);
            disk.setCapacityBytes(disk.getUsedBytes() - spareBytes);
        } else {
            node.start();
        }
        scenario.simulation.runFor(Duration.ofSeconds(10));

        assertThat(listFiles("quarantined-").isEmpty()).isEqualTo(areDeleted);
        if (!hasOnlyCopy) {
            scenario.converge();
            scenario.requireAllReplicas(key, RowCodec.LARGE_VALUE_PERIOD);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void quarantinesUnreadableFileOnlyOnceAllRangesAreRebuilt(boolean hasOnlyCopy, boolean isQuarantined) {
        if (hasOnlyCopy) {
            createKeyspaceWithOneCopy();
        }
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.converge();
        scenario.flush(node);
        Path file = listFiles("data-").getFirst();
        disk.failReads(file, disk.readFile(file).length - 1, Integer.MAX_VALUE);
        node.getMachine().killProcess();
        node.start();
        scenario.simulation.runFor(Duration.ofSeconds(20));

        assertThat(listFiles("quarantined-")).hasSize(isQuarantined ? 1 : 0);
        assertThat(listFiles("data-").contains(file)).isNotEqualTo(isQuarantined);
        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void keepsIntactRowsOfDamagedPartitionAfterAcceptedDataLoss() {
        var single = new Scenario(1, 1, 1);
        SimulatedNode owner = single.getNode(0);
        single.writeToAll(
                key,
                IntStream.range(1, 41)
                        .mapToObj(row -> single.createValue(row, row))
                        .toArray(Atom[]::new));
        single.damageAllRows(owner);
        single.simulation.runFor(Duration.ofSeconds(10));

        single.simulation.await(owner.getDataNode().trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS));

        List<Integer> values = single.getCopy(owner, key);
        assertThat(values).hasSizeBetween(30, 39).endsWith(40);
        single.simulation.runFor(Duration.ofSeconds(10));
        single.compact(owner);
        assertThat(single.getCopy(owner, key)).isEqualTo(values);
    }

    @Test
    void keepsUnreadableBlockOfOnlyCopyUntilTrustDisk() {
        var single = new Scenario(1, 1, 1);
        SimulatedNode owner = single.getNode(0);
        SimulatedDisk ownerDisk = owner.getMachine().getDisk();
        single.writeToAll(key, single.createValue(0, 1));
        single.flush(owner);
        Path file = ownerDisk.createImage().files().keySet().stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        ownerDisk.failAllReads(file);
        assertThatThrownBy(() -> single.compact(owner)).hasMessageContaining("unreadable");
        ownerDisk.failReads(file, 0, 0);
        single.simulation.runFor(Duration.ofSeconds(10));

        var _ = catchThrowable(() -> single.compact(owner));
        single.simulation.await(owner.getDataNode().trustDisk(DiskOverride.Mode.ACCEPT_DATA_LOSS));
        single.simulation.runFor(Duration.ofSeconds(10));
        single.compact(owner);

        single.requireAllReplicas(key, 1);
    }

    @Test
    void dropsExpiredValueWhileReplicaIsAbsentWithoutRestoringItsOlderValue() {
        SimulatedNode absent = scenario.getNode(2);
        scenario.writeToAll(key, scenario.createValue(0, 1));
        scenario.passGrace();
        absent.getMachine().killProcess();
        List<SimulatedNode> present = List.of(node, scenario.getNode(1));
        scenario.writeOnlyTo(present, key, createExpiringValue());
        scenario.simulation.runFor(Scenario.GRACE.multipliedBy(2));

        present.forEach(scenario::compact);

        assertThat(listFiles("data-")).isNotEmpty().allMatch(file -> disk.readFile(file).length < 2_000);
        absent.start();
        scenario.purge();
        scenario.requireAllReplicas(key);
    }

    private Atom createExpiringValue() {
        long timestamp = scenario.getTimestamp();
        return Atom.ofValue(
                new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH),
                timestamp,
                timestamp / 1_000_000 + 2,
                RowCodec.LARGE_VALUE_PERIOD);
    }

    private void createKeyspaceWithOneCopy() {
        scenario.cluster.apply(new SchemaChange.CreateKeyspace("single", SimulatedCluster.createReplication(1)));
        scenario.converge();
    }

    private List<Path> listFiles(String namePrefix) {
        return disk.listFiles().stream()
                .filter(file -> file.getFileName().toString().startsWith(namePrefix))
                .toList();
    }
}
