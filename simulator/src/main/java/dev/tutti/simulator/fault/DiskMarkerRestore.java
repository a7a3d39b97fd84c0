package dev.tutti.simulator.fault;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of a node's marker. The guarantees cover its restore if the nodes that the restored one reaches have recorded a
 * later position. Other faults decide which those are, so every other node must be its peer.
 */
final class DiskMarkerRestore {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMarkerRestore.class);
    private static final long POLL_INTERVAL_NANOS = 5_000_000;

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final SimulatedMachine machine;
    private final SimulatedDisk.Image image;
    private final String kernelBootId;

    /** Empty unless all of them were peers of the node when the copy was taken. */
    private final List<NodeInfo> members;

    DiskMarkerRestore(SimulatedCluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.node = node;
        machine = node.getMachine();
        image = machine.getMemoryDisk().createImage();
        kernelBootId = machine.getKernelBootId();
        members = node.isServing() && areAllPeers(node.getMetadata())
                ? node.getMetadata().getNodes()
                : List.of();
    }

    /** Returns whether the machine has not rebooted, and the nodes are those of the copy and still all peers. */
    boolean canRestore() {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        return kernelBootId.equals(machine.getKernelBootId())
                && cluster.getNodes().size() == members.size()
                && metadata.getNodes().equals(members)
                && areAllPeers(metadata);
    }

    /** Call this while the node is stopped. */
    void restoreMarker() {
        LOGGER.info("restoring the marker of {}", node);
        machine.getMemoryDisk().restore(image);
        watchMembers();
    }

    /**
     * A node without an observer may become reachable before the rollback is found. A reboot then erases the marker.
     */
    private void watchMembers() {
        if (!kernelBootId.equals(machine.getKernelBootId()) || hasRebuiltRange()) {
            return;
        }
        if (canRestore()) {
            cluster.getSimulation().schedule(POLL_INTERVAL_NANOS, this::watchMembers);
        } else {
            LOGGER.info("rebooting {}, whose peers have changed", node);
            machine.losePower();
        }
    }

    private boolean hasRebuiltRange() {
        return node.isServing()
                && IntStream.range(0, node.getShardCount())
                        .mapToObj(shard ->
                                node.getDataNode().getShard(shard).convergence().getStatus())
                        .anyMatch(status -> status.counters().rebuiltRangeCount() > 0);
    }

    private boolean areAllPeers(ClusterMetadata metadata) {
        NodeInfo local = metadata.getNodeByAddress(node.getAddress());
        KeyspaceMetadata keyspace = metadata.getKeyspace(SimulatedCluster.KEYSPACE);
        return local != null
                && keyspace != null
                && IntStream.range(0, metadata.getRangeCount())
                                .mapToObj(range -> keyspace.replicaSets().get(range))
                                .filter(replicaSet -> !replicaSet.isMoving() && replicaSet.isCurrent(local.id()))
                                .flatMapToInt(replicaSet -> Arrays.stream(replicaSet.current()))
                                .distinct()
                                .count()
                        == metadata.getNodes().size();
    }
}
