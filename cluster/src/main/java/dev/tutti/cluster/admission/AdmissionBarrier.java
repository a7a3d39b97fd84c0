package dev.tutti.cluster.admission;

import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.log.EpochBroadcaster;
import dev.tutti.cluster.log.MemberContext;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a new member from starting until two members have stored its admission. An old image of a sole acceptor asks
 * only the members of its own epoch, so one of those must know of every other node that has ever run; see {@link
 * dev.tutti.cluster.paxos.SoleAcceptorGuard} and journal/design/sole-acceptor-growth.md. The futures fail with {@link
 * ChangeFailedException}. Confined to the control loop.
 */
record AdmissionBarrier(MemberContext context, EpochBroadcaster broadcaster) {
    /** Precedes a join, which could otherwise make acceptors of a node that is down and of one that waits for it. */
    CompletableFuture<Void> requireReachablePeer() {
        ClusterMetadata metadata = context.getMetadata();
        return metadata.getAcceptorIds().size() > 1
                ? CompletableFuture.completedFuture(null)
                : requireSecondHolder(metadata.getEpoch(), Long.MAX_VALUE);
    }

    /** Precedes the first metadata that the member gets. */
    CompletableFuture<Void> requireStoredAdmission(NodeInfo member) {
        NodeInfo localNode = context.getMetadata().getNode(context.localNodeId());
        // A node that was admitted no earlier has passed this barrier with an epoch that lists the member.
        boolean hasPassed = localNode != null && localNode.incarnationEpoch() >= member.incarnationEpoch();
        // An image that lists the replaced disk gets no answer from it, and all other members may be lost too.
        // That holds only once the member has served: no second member may have stored the replaced disk either.
        return hasPassed || (member.isReplacement() && member.state() != NodeState.ADMITTED)
                ? CompletableFuture.completedFuture(null)
                : requireSecondHolder(member.incarnationEpoch(), member.incarnationEpoch());
    }

    /** This node holds epoch. One of the other members that were admitted before admissionEpoch, if any, must too. */
    private CompletableFuture<Void> requireSecondHolder(long epoch, long admissionEpoch) {
        List<NodeInfo> peers = context.getMetadata().getNodes().stream()
                .filter(node -> node.id() != context.localNodeId() && node.state() != NodeState.REMOVING)
                .filter(node -> node.incarnationEpoch() < admissionEpoch)
                .toList();
        if (peers.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return broadcaster
                .announceToAny(peers.stream().map(NodeInfo::id).toList(), epoch)
                .thenAccept(isStored -> {
                    if (!isStored) {
                        throw new ChangeFailedException(
                                ChangeFailedException.Reason.UNAVAILABLE,
                                "a second member must store the admission of a new node, and "
                                        + peers.getFirst().address() + " is down or its disk is full;"
                                        + " start that member, or replace or remove it");
                    }
                });
    }
}
