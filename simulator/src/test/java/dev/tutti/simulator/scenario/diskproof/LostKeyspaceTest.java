package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.ReadReadiness;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored disk learns of a keyspace that is newer than its image, and whose writes it may have lost. */
class LostKeyspaceTest {
    private static final String LATER_KEYSPACE = "later";
    private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

    private Scenario scenario;
    private SimulatedNode restored;
    private SimulatedNode stale;
    private SimulatedDisk.Image memoryImage;

    /** With a marker the rollback is detected. Without, ranges with one copy need no peer and are all confirmed. */
    @ParameterizedTest
    @CsvSource({"3, 3, true", "3, 1, true", "1, 3, true", "1, 3, false"})
    void answersNoReadOfKeyspaceThatItLearnsInItsSecondStart(int knownFactor, int laterFactor, boolean hasMarker) {
        restoreImageWithoutKeyspace(knownFactor, laterFactor, hasMarker);
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        restored.getMachine().killProcess();
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);

        requireRefusalBesideStalePeer();
    }

    @Test
    void answersNoReadOfLaterKeyspaceWhenWallClockWasBehindAtTheStart() {
        restoreImageWithoutKeyspace(3, 3, false);
        restored.getMachine().getClock().setOffsetMicros(-Duration.ofHours(1).toNanos() / 1_000);
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        restored.getMachine().getClock().setOffsetMicros(0);

        requireRefusalBesideStalePeer();
    }

    /** With one copy of each known range, no peer withdraws the marker's proof before the keyspace is learned. */
    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_000_000L})
    void answersNoReadOfLaterKeyspaceByRestoredMarkerBeforePeersCheckTheDisk(long clockOffsetMicros) {
        restoreImageWithoutKeyspace(1, 3, true);
        restored.getMachine().getMemoryDisk().restore(memoryImage);
        restored.getMachine().getClock().setOffsetMicros(clockOffsetMicros);
        restored.start();
        scenario.simulation.runFor(SETTLE_TIME);
        restored.getMachine().getClock().setOffsetMicros(0);
        scenario.pauseRepair();

        requireRefusalBesideStalePeer();
    }

    /** Stops all nodes. The stale peer knows the later keyspace, but has observed nothing that the image lacks. */
    private void restoreImageWithoutKeyspace(int knownFactor, int laterFactor, boolean hasMarker) {
        scenario = new Scenario(1, 3, knownFactor);
        restored = scenario.getNode(0);
        stale = scenario.getNode(1);
        scenario.pauseRepair();
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        memoryImage = restored.getMachine().getMemoryDisk().createImage();
        scenario.cluster.apply(
                new SchemaChange.CreateKeyspace(LATER_KEYSPACE, SimulatedCluster.createReplication(laterFactor)));
        var column = new SchemaChange.ColumnDefinition("id", ColumnKind.PARTITION_KEY, "int", false);
        scenario.cluster.apply(
                new SchemaChange.CreateTable(LATER_KEYSPACE, "likes", List.of(column), new TableOptions(5, 0, "")));
        scenario.simulation.runFor(Duration.ofMillis(100));
        scenario.cluster.getNodes().forEach(node -> node.getMachine().killProcess());
        if (!hasMarker) {
            restored.getMachine().losePower();
        }
        restored.getMachine().getDisk().restore(image);
        scenario.resumeRepair();
    }

    private void requireRefusalBesideStalePeer() {
        stale.start();
        scenario.simulation.runFor(SETTLE_TIME);

        int keyspaceId = restored.getMetadata().getKeyspace(LATER_KEYSPACE).id();
        Convergence convergence = restored.getDataNode().getShard(0).convergence();
        assertThat(IntStream.range(0, restored.getMetadata().getRangeCount()))
                .allMatch(range ->
                        convergence.getEligibility().getReadReadiness(keyspaceId, range) == ReadReadiness.NOT_READY)
                .noneMatch(range -> convergence.getEligibility().canAcknowledge(keyspaceId, range));
    }
}
