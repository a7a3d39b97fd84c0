package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.DiskOverride;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One of three racks reboots while another is excluded. The third cannot tell that from a history in which the reboot has
 * lost a write; see journal/design/reboots-beside-an-excluded-rack.md.
 */
class RackRebootTest {
    private static final String SERVES_QUORUM = "the result of a QUORUM read after the reboot";
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(8);

    private final Scenario scenario = new Scenario(1, 6, 3);
    private final PartitionKey key = scenario.createKey(0);
    private final List<SimulatedNode> observingRack = listRack(0);
    private final List<SimulatedNode> rebootedRack = listRack(1);
    private final List<SimulatedNode> excludedRack = listRack(2);

    @BeforeEach
    void excludeRackAndCutOffObservers() {
        scenario.writeToAll(key, scenario.createValue(0, 1));
        // It keeps its markers, which the other racks cannot tell from a power loss.
        excludedRack.forEach(node -> node.getMachine().killProcess());
        scenario.cluster.waitUntilNone(() -> scenario.cluster.findUncoveredState(excludedRack));
        scenario.simulation
                .getNetwork()
                .partition(
                        observingRack.stream().map(SimulatedNode::getAddress).toList(),
                        Stream.concat(rebootedRack.stream(), excludedRack.stream())
                                .map(SimulatedNode::getAddress)
                                .toList());
        scenario.simulation.runFor(Duration.ofMillis(100));
    }

    @Test
    @ExpectedFailure(SERVES_QUORUM)
    void servesAfterRackRebootsBesideExcludedRack() {
        rebootWithIntactDisks();

        assertThat(readAtQuorum()).as(SERVES_QUORUM).containsExactly(1);
    }

    @Test
    void servesAfterOverrideIfDisksAreIntact() {
        rebootWithIntactDisks();

        trustDisks();

        assertThat(readAtQuorum()).containsExactly(1);
    }

    @Test
    void answersNoReadAfterRackIsRestoredToBeforeInclusion() {
        rebootWithImagesThatLackWrite();

        assertThat(readAtQuorum()).isNull();

        excludedRack.forEach(SimulatedNode::start);
        scenario.converge();
        assertThat(readAtQuorum()).containsExactly(2);
    }

    /** The override is refused on any evidence of a loss, so no running node has such evidence. */
    @Test
    void findsNoEvidenceAgainstRackThatIsRestoredToBeforeInclusion() {
        rebootWithImagesThatLackWrite();

        trustDisks();

        assertThat(readAtQuorum()).containsExactly(1);
    }

    private void rebootWithIntactDisks() {
        scenario.simulation.runFor(RECOVERY_TIME);
        rebootedRack.forEach(node -> node.getMachine().losePower());
        startRebootedRack();
    }

    /** Two racks serve QUORUM without the third, so they can decide the inclusion without it. */
    private void rebootWithImagesThatLackWrite() {
        List<SimulatedDisk.Image> images = rebootedRack.stream()
                .map(node -> node.getMachine().getDisk().createImage())
                .toList();
        excludedRack.forEach(SimulatedNode::start);
        scenario.simulation.runFor(RECOVERY_TIME);
        assertThat(scenario.write(rebootedRack.getFirst(), QUORUM, key, scenario.createValue(0, 2)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        excludedRack.forEach(node -> node.getMachine().losePower());
        for (int index = 0; index < images.size(); index++) {
            rebootedRack.get(index).getMachine().losePower();
            rebootedRack.get(index).getMachine().getDisk().restore(images.get(index));
        }
        startRebootedRack();
    }

    private void startRebootedRack() {
        scenario.simulation.getNetwork().heal();
        rebootedRack.forEach(SimulatedNode::start);
        scenario.simulation.runFor(RECOVERY_TIME);
    }

    private void trustDisks() {
        for (SimulatedNode node : rebootedRack) {
            scenario.simulation.await(node.call(dataNode -> dataNode.trustDisk(DiskOverride.Mode.NOT_RESTORED)));
        }
    }

    private @Nullable List<Integer> readAtQuorum() {
        List<Atom> atoms =
                scenario.simulation.await(new Client(scenario.cluster, observingRack.getFirst(), 0).read(key, QUORUM));
        return atoms == null ? null : atoms.stream().map(Atom::value).toList();
    }

    private List<SimulatedNode> listRack(int nodeIndex) {
        return scenario.cluster.listNodes(
                node -> node.getRack().equals(scenario.getNode(nodeIndex).getRack()));
    }
}
