package dev.tutti.replication.convergence.recovery;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.core.runtime.Clock;
import dev.tutti.replication.convergence.ConvergenceSettings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the marker's proof counts. A marker may have been restored with the disk, which only an observer of a
 * later position reveals, so the proof is withdrawn while any shard has a reachable observer that has not checked the
 * disk. Thread-safe.
 */
public final class DiskMarkerChecks {
    /** A node that may have recorded a position of this disk, and has not been asked for it since the start. */
    public record UncheckedNode(int nodeId, String address) {}

    /** A message counts as contact for this many round timeouts, in which a round with its sender begins and ends. */
    private static final int CONTACT_TIMEOUT_COUNT = 3;

    private final ClusterService cluster;
    private final FailedStarts failedStarts;
    private final Clock clock;
    private final long contactTimeoutNanos;

    /** Null until the shard has reported. */
    private final AtomicReferenceArray<@Nullable List<UncheckedNode>> uncheckedNodesByShard;

    private final Map<String, Long> contactNanosByAddress = new ConcurrentHashMap<>();
    private volatile boolean hasUncheckedNode = true;

    /** Whether the proof has counted at a time when a peer had checked the disk, so that quorums may rely on it. */
    private volatile boolean isProofInUse;

    public DiskMarkerChecks(ClusterService cluster, Clock clock, ConvergenceSettings settings, int shardCount) {
        this.cluster = cluster;
        failedStarts = new FailedStarts(cluster);
        this.clock = clock;
        contactTimeoutNanos = CONTACT_TIMEOUT_COUNT * settings.getRoundTimeoutNanos();
        uncheckedNodesByShard = new AtomicReferenceArray<>(shardCount);
    }

    public int getShardCount() {
        return uncheckedNodesByShard.length();
    }

    /**
     * Replaces the nodes for which the shard waits. Each shard calls it from its own loop only.
     *
     * @param isCheckedByPeer whether any peer of the shard has checked the disk
     */
    public void setUncheckedNodes(int shard, List<UncheckedNode> nodes, boolean isCheckedByPeer) {
        if (!nodes.equals(uncheckedNodesByShard.getAndSet(shard, nodes))) {
            updateSummary();
        }
        if (isCheckedByPeer && !isProofInUse) {
            nodes.stream()
                    .filter(node -> cluster.getLiveness().getNodeStatus(node.nodeId()) == NodeStatus.STARTING)
                    .forEach(node -> failedStarts.probeNode(node.nodeId()));
            // Between two starts a node was down, which lets the proof count although gossip was too slow to say so.
            if (areAllUnreachable(nodeId -> !failedStarts.hasFailed(nodeId))) {
                isProofInUse = true;
            }
        }
    }

    /** Records a message from address, which shows that the node is reachable before gossip does. */
    public void recordContact(String address) {
        if (hasUncheckedNode) {
            contactNanosByAddress.put(address, clock.getMonotonicNanos());
        }
    }

    /**
     * Returns whether ranges may count toward quorums on the marker's proof. Once that is in use, a starting node
     * withdraws it only by a message of its shards, since a start that hangs or keeps failing never checks the disk.
     */
    boolean mayServe() {
        return !hasUncheckedNode || areAllUnreachable(_ -> !isProofInUse);
    }

    /**
     * Returns whether the acceptor may vote on the marker's proof. A starting node that has sent nothing does not
     * count, since its shards may wait for the epoch that records its address or shard count.
     */
    boolean mayVote() {
        return !hasUncheckedNode || areAllUnreachable(_ -> false);
    }

    /** Returns the addresses of the nodes for which the proof is withdrawn. */
    public List<String> listAwaitedAddresses() {
        return IntStream.range(0, getShardCount())
                .mapToObj(uncheckedNodesByShard::get)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .filter(node -> isReachable(node, !isProofInUse))
                .map(UncheckedNode::address)
                .distinct()
                .toList();
    }

    private synchronized void updateSummary() {
        hasUncheckedNode = IntStream.range(0, getShardCount())
                .mapToObj(uncheckedNodesByShard::get)
                .anyMatch(nodes -> nodes == null || !nodes.isEmpty());
    }

    private boolean areAllUnreachable(IntPredicate countsWhileStarting) {
        for (int shard = 0; shard < getShardCount(); shard++) {
            List<UncheckedNode> nodes = uncheckedNodesByShard.get(shard);
            if (nodes == null) {
                return false;
            }
            for (UncheckedNode node : nodes) {
                if (isReachable(node, countsWhileStarting.test(node.nodeId()))) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean isReachable(UncheckedNode node, boolean includesStarting) {
        NodeStatus status = cluster.getLiveness().getNodeStatus(node.nodeId());
        Long contactNanos = contactNanosByAddress.get(node.address());
        return (status != NodeStatus.DOWN && (includesStarting || status != NodeStatus.STARTING))
                || (contactNanos != null && clock.getMonotonicNanos() - contactNanos < contactTimeoutNanos);
    }
}
