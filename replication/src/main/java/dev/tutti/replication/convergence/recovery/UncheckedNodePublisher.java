package dev.tutti.replication.convergence.recovery;

import dev.tutti.replication.convergence.recovery.DiskMarkerChecks.UncheckedNode;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import java.util.List;
import java.util.stream.Stream;

/** Tells {@link DiskMarkerChecks} which nodes have yet to check a shard's disk. Confined to the shard's event loop. */
public record UncheckedNodePublisher(
        ConvergenceContext context, ReplicaTable table, RackObservers rackObservers, DiskMarkerChecks markerChecks) {
    /** Once its peers have confirmed or rebuilt every range, the shard needs no further check of the marker. */
    public void publishNodes() {
        boolean isConfirmed = !table.getReplicas().isEmpty()
                && table.countReplicas(state -> state != ReplicaState.READY && state.getPhase() != Phase.BOOTSTRAPPING)
                        == 0;
        List<UncheckedNode> nodes = isConfirmed
                ? List.of()
                : Stream.concat(
                                table.getPeers().stream()
                                        .filter(peer -> !peer.hasCheckedDisk() && !peer.isDeclaredDead())
                                        .map(peer -> new UncheckedNode(peer.nodeId, peer.endpoint.address())),
                                rackObservers.streamUncheckedNodes())
                        .distinct()
                        .toList();
        markerChecks.setUncheckedNodes(
                context.rpc().getLocalEndpoint().shard(),
                nodes,
                table.getPeers().stream().anyMatch(peer -> peer.hasCheckedDisk()));
    }
}
