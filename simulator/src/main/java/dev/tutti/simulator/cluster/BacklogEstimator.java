package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Shards;
import dev.tutti.replication.ShardContext;
import dev.tutti.storage.ScanRequest;
import java.util.BitSet;
import java.util.List;

/**
 * Estimates how long the replicas need to exchange their present backlogs, without reading a block. The backlog of a
 * range is what its fullest replica holds above the lowest watermark, and all of its data if a replica must be filled.
 */
final class BacklogEstimator {
    private BacklogEstimator() {}

    /**
     * Allows each range one pass over its backlog per member, and one disk access of maxDiskLatency per page. A replica
     * pulls each of its peers in turn, and the further pass is for the rows that reach it meanwhile.
     */
    static long estimatePullNanos(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        long byteCount = 0;
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            for (int range = 0; range < metadata.getRangeCount(); range++) {
                byteCount += estimateBacklogBytes(cluster, keyspace, range)
                        * keyspace.replicaSets().get(range).members().length;
            }
        }
        ClusterLayout layout = cluster.getLayout();
        return byteCount
                / layout.settings().convergence().transfer().pageBytes()
                * layout.maxDiskLatency().toNanos();
    }

    private static long estimateBacklogBytes(SimulatedCluster cluster, KeyspaceMetadata keyspace, int range) {
        ReplicaSet replicas = keyspace.replicaSets().get(range);
        List<ShardContext> shards = cluster.listNodes(SimulatedNode::isServing).stream()
                .map(node -> node.getDataNode().getShard(Shards.getShard(range, node.getShardCount())))
                .filter(shard -> replicas.isMember(shard.cluster().getLocalNodeId()))
                .toList();
        var ranges = new BitSet();
        ranges.set(range);
        long minHlcTime = replicas.isMoving() || shards.size() < replicas.members().length
                ? ScanRequest.ALL_HLC_TIMES
                : shards.stream()
                        .mapToLong(shard -> shard.convergence()
                                .findWatermarkIfReady(keyspace.id(), ranges)
                                .orElse(ScanRequest.ALL_HLC_TIMES))
                        .min()
                        .orElseThrow();
        List<Integer> tableIds = cluster.getLatestMetadata().getStoredTables(keyspace.id()).stream()
                .map(TableMetadata::id)
                .toList();
        var request = new ScanRequest(tableIds, ranges, minHlcTime, null);
        return shards.stream()
                .mapToLong(shard -> shard.transferStore().estimateBytes(request))
                .max()
                .orElse(0);
    }
}
