package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.Shards;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.simulator.cluster.PullHistory.ActivePull;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds up, for each thing that a step of recovery waits for, the time in which no pull advanced it. Those are every
 * lagging range, the ring, and the step as a whole.
 */
final class StallTimers {
    /** A range that converged during the step lags again once its watermark is this old. */
    private static final Duration MAX_WATERMARK_AGE = Duration.ofSeconds(10);

    /** The number of pulls at which a shard's lane for backlogs is full. */
    private static final int FULL_LANE_PULL_COUNT = 2;

    private final SimulatedCluster cluster;
    private final long startMicros;
    private final Map<Long, Long> stallNanosByReplicaId = new HashMap<>();
    private long ringStallNanos;
    private long stepStallNanos;
    private long sampleNanos;

    StallTimers(SimulatedCluster cluster) {
        this.cluster = cluster;
        startMicros = cluster.getTrueWallMicros();
        sampleNanos = cluster.getSimulation().getNowNanos();
    }

    long getMaxStallNanos() {
        return stallNanosByReplicaId.values().stream().reduce(Math.max(ringStallNanos, stepStallNanos), Math::max);
    }

    void sampleRanges(List<ActivePull> pulls) {
        long elapsedNanos = cluster.getSimulation().getNowNanos() - sampleNanos;
        sampleNanos += elapsedNanos;
        var nodesById = new HashMap<Integer, SimulatedNode>();
        cluster.listNodes(SimulatedNode::isServing)
                .forEach(node ->
                        nodesById.put(node.getDataNode().getShard(0).cluster().getLocalNodeId(), node));
        boolean isRingChanging = nodesById.size() < cluster.getNodes().size();
        boolean isRingAdvancing = false;
        boolean isStepAdvancing = false;
        for (KeyspaceMetadata keyspace : cluster.getLatestMetadata().getKeyspaces()) {
            for (int range = 0; range < cluster.getLatestMetadata().getRangeCount(); range++) {
                long replicaId = RangeReplica.createId(keyspace.id(), range);
                boolean isMoving = keyspace.replicaSets().get(range).isMoving();
                Set<ShardContext> laggingShards = findLaggingShards(keyspace, range, nodesById);
                boolean isAdvancing =
                        pulls.stream().anyMatch(active -> active.pull().replicaId() == replicaId)
                                || laggingShards.stream().anyMatch(shard -> hasFullLane(shard, pulls));
                if (!laggingShards.isEmpty() && !isAdvancing) {
                    stallNanosByReplicaId.merge(replicaId, elapsedNanos, Long::sum);
                }
                isRingChanging |= isMoving;
                isRingAdvancing |= isAdvancing && isMoving;
                isStepAdvancing |= isAdvancing && (isMoving || !laggingShards.isEmpty());
            }
        }
        ringStallNanos += isRingChanging && !isRingAdvancing ? elapsedNanos : 0;
        stepStallNanos += isStepAdvancing ? 0 : elapsedNanos;
    }

    private Set<ShardContext> findLaggingShards(
            KeyspaceMetadata keyspace, int range, Map<Integer, SimulatedNode> nodesById) {
        long minMicros = Math.max(startMicros, cluster.getTrueWallMicros() - MAX_WATERMARK_AGE.toNanos() / 1_000);
        ReplicaSet replicas = keyspace.replicaSets().get(range);
        var shards = new HashSet<ShardContext>();
        for (int nodeId : replicas.members()) {
            SimulatedNode node = nodesById.get(nodeId);
            if (node != null) {
                ShardContext shard = node.getDataNode().getShard(Shards.getShard(range, node.getShardCount()));
                if (shard.convergence().getRangeWatermark(keyspace.id(), range) < minMicros
                        || !(replicas.isLearner(nodeId) || shard.eligibility().canVote(keyspace.id(), range))) {
                    shards.add(shard);
                }
            }
        }
        return shards;
    }

    /** Returns whether a further range of shard has to wait for its running pulls. */
    private static boolean hasFullLane(ShardContext shard, List<ActivePull> pulls) {
        return pulls.stream()
                        .filter(active -> active.receiver().equals(shard))
                        .map(active ->
                                Map.entry(active.pull().source(), active.pull().startNanos()))
                        .distinct()
                        .count()
                >= FULL_LANE_PULL_COUNT;
    }
}
