package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Disks that are restored from old copies, one after another, in a cluster that has only two copies of each range. */
class RollbackTest {
    private final Scenario scenario = new Scenario(1, 2, 2);
    private final SimulatedNode first = scenario.getNode(0);
    private final SimulatedNode second = scenario.getNode(1);
    private final PartitionKey key = scenario.createKey(0);

    @Test
    void doesNotRebuildForObservedPositionOfRollbackThatIsAlreadyRepaired() {
        SimulatedDisk.Image firstImage = first.getMachine().getDisk().createImage();
        scenario.restart(first);
        scenario.converge();
        SimulatedDisk.Image secondImage = second.getMachine().getDisk().createImage();
        scenario.writeToAll(key, scenario.createValue(0, 1));
        restore(first, firstImage);
        scenario.converge();

        first.getMachine().losePower();
        restore(second, secondImage);
        first.start();
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(first)).isZero();
        assertThat(scenario.countRebuiltRanges(second)).isPositive();
        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void detectsSecondRollbackToCopyTakenAfterRebuild() {
        SimulatedDisk.Image earlierImage = first.getMachine().getDisk().createImage();
        scenario.converge();
        restore(first, earlierImage);
        scenario.converge();
        SimulatedDisk.Image laterImage = first.getMachine().getDisk().createImage();
        scenario.restart(first);
        scenario.simulation.runFor(Duration.ofMillis(300));
        restore(first, laterImage);
        scenario.converge();

        assertThat(scenario.countRebuiltRanges(first)).isPositive();
    }

    private static void restore(SimulatedNode node, SimulatedDisk.Image image) {
        node.getMachine().losePower();
        node.getMachine().getDisk().restore(image);
        node.start();
    }
}
