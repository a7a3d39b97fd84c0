package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.snapshot.SnapshotProtocol.Assignment;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses the replica that saves each range. The choice is the same each time, so that a snapshot shares its files with
 * the previous one, and racks take turns by long runs of ranges, so that few files hold ranges that another node saves.
 */
final class SnapshotPlanner {
    private static final Comparator<NodeInfo> RACK_ORDER =
            Comparator.comparing(NodeInfo::rack).thenComparingInt(NodeInfo::id);

    private SnapshotPlanner() {}

    /** @throws SnapshotException if a range has no usable replica */
    static List<Assignment> assignRanges(
            ClusterMetadata metadata, List<KeyspaceRanges> selection, Predicate<NodeInfo> isUsable) {
        var rangesByAddress = new TreeMap<String, List<KeyspaceRanges>>();
        for (KeyspaceRanges selected : selection) {
            KeyspaceMetadata keyspace = requireKeyspace(metadata, selected.keyspace());
            var bitsByAddress = new TreeMap<String, BitSet>();
            BitSet.valueOf(selected.rangeBits()).stream()
                    .forEach(range -> bitsByAddress
                            .computeIfAbsent(
                                    chooseReplica(metadata, keyspace, range, isUsable)
                                            .address(),
                                    _ -> new BitSet())
                            .set(range));
            bitsByAddress.forEach((address, bits) -> rangesByAddress
                    .computeIfAbsent(address, _ -> new ArrayList<>())
                    .add(new KeyspaceRanges(keyspace.name(), bits.toByteArray())));
        }
        return rangesByAddress.entrySet().stream()
                .map(entry -> new Assignment(entry.getKey(), entry.getValue()))
                .toList();
    }

    static KeyspaceMetadata requireKeyspace(ClusterMetadata metadata, String name) {
        KeyspaceMetadata keyspace = metadata.getKeyspace(name);
        if (keyspace == null) {
            throw new SnapshotException("keyspace " + name + " was dropped; start again in a new directory");
        }
        return keyspace;
    }

    /** Throws if storage may have discarded atoms of table. It discards those of a dropped column file by file. */
    static void requireTable(ClusterMetadata metadata, Table table) {
        TableMetadata current = metadata.getTable(table.id());
        if (current == null) {
            throw new SnapshotException(
                    "table " + table.getQualifiedName() + " was dropped or truncated; start again in a new directory");
        }
        for (ColumnMetadata column : table.columns()) {
            if (current.droppedColumnIds().contains(column.id())) {
                throw new SnapshotException("column " + column.name() + " of table " + table.getQualifiedName()
                        + " was dropped; start again in a new directory");
            }
        }
    }

    private static NodeInfo chooseReplica(
            ClusterMetadata metadata, KeyspaceMetadata keyspace, int range, Predicate<NodeInfo> isUsable) {
        List<NodeInfo> replicas = Arrays.stream(
                        keyspace.replicaSets().get(range).current())
                .mapToObj(metadata::requireNode)
                .sorted(RACK_ORDER)
                .toList();
        long runCount = (long) replicas.size()
                * Integer.highestOneBit(metadata.getNodes().size() / replicas.size());
        long run = range * runCount / metadata.getRangeCount();
        for (int offset = 0; offset < replicas.size(); offset++) {
            NodeInfo replica = replicas.get((int) ((run + offset) % replicas.size()));
            if (isUsable.test(replica)) {
                return replica;
            }
        }
        throw new SnapshotException("no replica can save range " + range + " of keyspace " + keyspace.name() + ": "
                + replicas.stream().map(NodeInfo::address).toList() + " are down or have failed");
    }
}
