package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** A snapshot of what every node's storage holds for the live tables, taken past the request path. */
public final class ReplicaInspector {
    private final ClusterMetadata metadata;
    private final long nowSeconds;
    private final Map<PartitionKey, Map<Integer, byte[]>> rowsByKeyAndNodeId = new TreeMap<>();

    /** @throws StorageException if a scan meets a damaged file */
    public ReplicaInspector(SimulatedCluster cluster) throws StorageException {
        metadata = cluster.getLatestMetadata();
        nowSeconds = cluster.getTrueWallMicros() / 1_000_000;
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        List<Integer> tableIds =
                metadata.getTables().stream().map(TableMetadata::id).toList();
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_STAMPS, null);
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            for (int shard = 0; shard < node.getShardCount(); shard++) {
                try (PartitionScanner scanner =
                        node.getDataNode().getShard(shard).storage().openScanner(request)) {
                    addPartitions(node.getNodeId(), scanner);
                }
            }
        }
    }

    private void addPartitions(int nodeId, PartitionScanner scanner) throws StorageException {
        while (scanner.nextPartition()) {
            PartitionKey key = scanner.getPartitionKey();
            List<Integer> droppedColumnIds = getTable(key).droppedColumnIds();
            var writer = new RowListWriter();
            while (scanner.nextRow()) {
                writer.copyRow(scanner.getRow(), atom -> !droppedColumnIds.contains(atom.columnId()));
            }
            rowsByKeyAndNodeId
                    .computeIfAbsent(key, _ -> new HashMap<>())
                    .put(nodeId, writer.output().toByteArray());
        }
    }

    /** Returns what a client would see of the partition on one node alone. */
    public List<Atom> getLiveAtoms(PartitionKey key, int nodeId) {
        byte[] rows = rowsByKeyAndNodeId.getOrDefault(key, Map.of()).get(nodeId);
        return rows == null ? List.of() : RowCodec.decodeLiveAtoms(rows, nowSeconds);
    }

    /** Throws {@link AssertionError} unless the replicas of each partition have the same live atoms. */
    public void requireIdenticalCopies() {
        for (PartitionKey key : rowsByKeyAndNodeId.keySet()) {
            var copies = new TreeMap<Integer, List<Atom>>();
            for (int nodeId : getReplicas(key).members()) {
                copies.put(nodeId, getLiveAtoms(key, nodeId));
            }
            if (copies.values().stream().distinct().count() > 1) {
                throw new AssertionError("copies differ below the watermark: " + key + " by node id " + copies);
            }
        }
    }

    /** Describes a partition that a former owner still holds, or that has a tombstone or an expired cell. */
    public Optional<String> findGarbage() {
        for (var partition : rowsByKeyAndNodeId.entrySet()) {
            PartitionKey key = partition.getKey();
            for (var copy : partition.getValue().entrySet()) {
                if (!getReplicas(key).isMember(copy.getKey())) {
                    return Optional.of("a former owner keeps data: " + key + " at nodeId=" + copy.getKey());
                }
                if (hasDeadAtom(copy.getValue())) {
                    return Optional.of("a tombstone is not purged: " + key + " at nodeId=" + copy.getKey());
                }
            }
        }
        return Optional.empty();
    }

    private boolean hasDeadAtom(byte[] rows) {
        var atom = new AtomCursor();
        for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
            for (atom.reset(row); atom.next(); ) {
                if (!atom.isLive(nowSeconds)) {
                    return true;
                }
            }
        }
        return false;
    }

    private TableMetadata getTable(PartitionKey key) {
        return Objects.requireNonNull(metadata.getTable(key.tableId()));
    }

    private ReplicaSet getReplicas(PartitionKey key) {
        return metadata.getReplicaSet(
                getTable(key).keyspaceId(), Tokens.getRange(key.token(), metadata.getRangeCount()));
    }
}
