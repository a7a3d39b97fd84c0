package dev.tutti.simulator.scenario.diskproof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.workload.Client;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored disk returns a replica to an earlier replica set, which the only other member of that set never left. */
class MetadataRollbackTest {
    private static final Duration REBUILD_DURATION = Duration.ofSeconds(10);

    private final Scenario scenario = new Scenario(1, 3, 2);
    private final SimulatedNode restored = scenario.getNode(0);
    private final SimulatedNode newMember = scenario.getNode(1);
    private final SimulatedNode stale = scenario.getNode(2);
    private final PartitionKey key = findKeyWithoutReplicaAt(scenario, newMember);

    @Test
    void repairsWriteThatOnlyNewMemberKept() {
        rollBackAfterWriteToNewReplicaSet();

        healCluster();

        scenario.requireAllReplicas(key, 1);
    }

    /** The marker proves the second start, which says nothing about the epoch that the first one lacked. */
    @Test
    void repairsWriteThatOnlyNewMemberKeptAfterRestartDuringRebuild() {
        rollBackAfterWriteToNewReplicaSet();
        restored.getMachine().killProcess();
        restored.start();
        scenario.simulation.runFor(REBUILD_DURATION);

        healCluster();

        scenario.requireAllReplicas(key, 1);
    }

    @Test
    void refusesQuorumReadFromEarlierReplicaSet() {
        rollBackAfterWriteToNewReplicaSet();

        assertThat(scenario.simulation.await(new Client(scenario.cluster, stale, 0).read(key, ConsistencyLevel.QUORUM)))
                .as("the response while the only holder of the write is down")
                .isNull();

        healCluster();
        assertThat(scenario.readFrom(List.of(stale, restored), key)).containsExactly(1);
    }

    /** The stale node has observed nothing that the old disk lacks, so nothing starts a rebuild. */
    @Test
    void completesNoHlcTimeInEarlierReplicaSetBeforeRollbackIsDetected() {
        scenario.isolateNode(stale);
        scenario.simulation.runFor(Duration.ofSeconds(2));
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        raiseReplicationFactor();
        scenario.writeOnlyTo(List.of(restored, newMember), key, scenario.createValue(0, 1));

        newMember.getMachine().losePower();
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restoreFiles(image);
        scenario.simulation.getNetwork().heal();
        restored.start();
        scenario.simulation.runFor(REBUILD_DURATION);
        healCluster();

        scenario.requireAllReplicas(key, 1);
    }

    /**
     * The image is from before the new member was admitted, or from its bootstrap. No round can reveal the rollback.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersNoReadByBootstrapThatEndedOnLostDisk(boolean isImageFromBootstrap) {
        SimulatedNetwork network = scenario.simulation.getNetwork();
        SimulatedDisk disk = newMember.getMachine().getDisk();
        SimulatedDisk.Image earlyImage = disk.createImage();
        network.setDropFilter(message -> message.getRpcMethod().startsWith("pull."));
        raiseReplicationFactor();
        SimulatedDisk.Image image = isImageFromBootstrap ? disk.createImage() : earlyImage;
        network.setDropFilter(_ -> false);
        scenario.converge();
        scenario.writeToAll(key, scenario.createValue(0, 1));

        newMember.getMachine().losePower();
        disk.restoreFiles(image);
        network.setDropFilter(message -> message.getRpcMethod().startsWith("round"));
        newMember.start();
        scenario.simulation.runFor(REBUILD_DURATION);
        restored.getMachine().losePower();
        stale.getMachine().losePower();

        assertThat(scenario.simulation.await(
                        new Client(scenario.cluster, newMember, 0).read(key, ConsistencyLevel.ONE)))
                .as("the response while no replica has the write")
                .isNull();
    }

    /** The rule for one of two replicas does not apply to three, so only the wait for the acceptors stops this rebuild. */
    @Test
    void endsNoRebuildInEarlierReplicaSetOfThree() {
        var threeReplicas = new Scenario(1, 4, 3);
        SimulatedCluster cluster = threeReplicas.cluster;
        List<Integer> acceptorIds = cluster.getLatestMetadata().getAcceptorIds();
        List<SimulatedNode> acceptors = cluster.listNodes(node -> acceptorIds.contains(node.getNodeId()));
        SimulatedNode addedReplica = acceptors.get(0);
        SimulatedNode restoredReplica = acceptors.get(1);
        List<String> staleAddresses =
                cluster.listNodes(node -> !node.equals(addedReplica) && !node.equals(restoredReplica)).stream()
                        .map(SimulatedNode::getAddress)
                        .toList();
        PartitionKey movingKey = findKeyWithoutReplicaAt(threeReplicas, addedReplica);
        SimulatedDisk.Image image = restoredReplica.getMachine().getDisk().createImage();
        threeReplicas.converge();
        long staleEpoch = restoredReplica.getMetadata().getEpoch();
        threeReplicas
                .simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("metadata.")
                        && (staleAddresses.contains(message.sender().address())
                                || staleAddresses.contains(message.target().address())));
        var change = new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(4));
        threeReplicas.simulation.await(
                restoredReplica.call(node -> node.getCluster().propose(change)));
        threeReplicas.simulation.runFor(REBUILD_DURATION);
        threeReplicas.write(restoredReplica, ConsistencyLevel.ONE, movingKey, threeReplicas.createValue(0, 1));
        threeReplicas.simulation.runFor(Duration.ofSeconds(1));
        assertThat(threeReplicas.getCopy(addedReplica, movingKey)).containsExactly(1);

        addedReplica.getMachine().losePower();
        restoredReplica.getMachine().losePower();
        restoredReplica.getMachine().getDisk().restore(image);
        restoredReplica.start();
        threeReplicas.simulation.runFor(REBUILD_DURATION);
        assertThat(restoredReplica.getMetadata().getEpoch()).isEqualTo(staleEpoch);
        long rebuiltRangeCount = threeReplicas.countRebuiltRanges(restoredReplica);
        threeReplicas.simulation.getNetwork().setDropFilter(_ -> false);
        addedReplica.start();
        threeReplicas.converge();

        threeReplicas.requireAllReplicas(movingKey, 1);
        assertThat(rebuiltRangeCount)
                .as("ranges rebuilt at epoch %d", staleEpoch)
                .isZero();
    }

    private void raiseReplicationFactor() {
        var change = new SchemaChange.AlterKeyspace(SimulatedCluster.KEYSPACE, SimulatedCluster.createReplication(3));
        scenario.simulation.await(restored.call(node -> node.getCluster().propose(change)));
        scenario.simulation.runFor(REBUILD_DURATION);
    }

    private void rollBackAfterWriteToNewReplicaSet() {
        SimulatedDisk.Image image = restored.getMachine().getDisk().createImage();
        scenario.converge();
        long staleEpoch = stale.getMetadata().getEpoch();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().startsWith("metadata.")
                        && (message.sender().address().equals(stale.getAddress())
                                || message.target().address().equals(stale.getAddress())));
        raiseReplicationFactor();
        assertThat(getReplicas(scenario, key).current()).hasSize(3);
        scenario.writeOnlyTo(List.of(restored, newMember), key, scenario.createValue(0, 1));

        newMember.getMachine().losePower();
        restored.getMachine().losePower();
        restored.getMachine().getDisk().restore(image);
        restored.start();
        scenario.simulation.runFor(REBUILD_DURATION);
        assertThat(stale.getMetadata().getEpoch()).isEqualTo(staleEpoch);
        assertThat(restored.getMetadata().getEpoch()).isEqualTo(staleEpoch);
    }

    private void healCluster() {
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        newMember.start();
        scenario.converge();
    }

    private static PartitionKey findKeyWithoutReplicaAt(Scenario scenario, SimulatedNode node) {
        return IntStream.range(0, 100)
                .mapToObj(scenario::createKey)
                .filter(candidate -> !getReplicas(scenario, candidate).isMember(node.getNodeId()))
                .findFirst()
                .orElseThrow();
    }

    private static ReplicaSet getReplicas(Scenario scenario, PartitionKey partition) {
        int rangeCount = scenario.cluster.getLatestMetadata().getRangeCount();
        return scenario.cluster.getKeyspace().replicaSets().get(Tokens.getRange(partition.token(), rangeCount));
    }
}
