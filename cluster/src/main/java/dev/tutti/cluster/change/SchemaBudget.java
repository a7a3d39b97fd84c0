package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.bytes.Cbor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses the changes of one log entry that would outgrow a node's heap. Only the proposer checks this,
 * by the smallest heap that it knows, and never a node that applies a decided entry. Changes that free memory are always accepted.
 */
public final class SchemaBudget {
    /** The repair state of one range of one keyspace on one of its replicas, without its links. */
    private static final int BYTES_PER_REPLICA = 700;

    /** A replica has one link per other replica. */
    private static final int BYTES_PER_LINK = 100;

    private static final int HEAP_BYTES_PER_REPLICA_BYTE = 4;

    /** More is allowed for a departure, so that a schema at its limit lets a quarter of the nodes or a rack leave. */
    private static final int HEAP_BYTES_PER_REPLICA_BYTE_AFTER_DEPARTURE = 2;

    /** No node is assumed to have a smaller heap. */
    private static final long MIN_HEAP_BYTES = 128L << 20;

    /** A node holds the metadata decoded, encoded, in its file's buffers and in the system tables. */
    private static final int HEAP_BYTES_PER_METADATA_BYTE = 24;

    private final long heapBytes;
    private final int rangeCount;
    private final Set<Integer> stayingIds = new HashSet<>();
    private final Map<String, Integer> factorsByKeyspace = new HashMap<>();
    private long metadataBytes;
    private boolean isExceeded;

    /** @param metadataBytes the encoded size of base */
    public SchemaBudget(ClusterMetadata base, long metadataBytes, long heapBytes) {
        this.heapBytes = heapBytes;
        this.metadataBytes = metadataBytes;
        rangeCount = base.getIdentity().rangeCount();
        base.getNodes().stream()
                .filter(node -> !node.state().isDeparting())
                .map(NodeInfo::id)
                .forEach(stayingIds::add);
        base.getCheckpoint()
                .schema()
                .keyspaces()
                .forEach(keyspace -> factorsByKeyspace.put(
                        keyspace.name(), keyspace.replication().factor()));
    }

    /** Returns whether one of changes, applied in order, would be refused for some heap, so that the members' heaps must be known. */
    public static boolean dependsOnHeap(ClusterMetadata base, long metadataBytes, List<MetadataChange> changes) {
        List<MetadataChange> budgetedChanges = changes.stream()
                .filter(change -> change instanceof SchemaChange
                        || change instanceof RingChange.Decommission
                        || change instanceof RingChange.RemoveNode)
                .toList();
        if (budgetedChanges.isEmpty()) {
            return false;
        }
        var budget = new SchemaBudget(base, metadataBytes, MIN_HEAP_BYTES);
        var editor = new MetadataEditor(base, base.getEpoch() + 1, 0, 0, List.of());
        for (MetadataChange change : budgetedChanges) {
            try {
                budget.applyChange(editor, change);
            } catch (ChangeFailedException _) {
                if (budget.isExceeded) {
                    return true;
                }
            }
        }
        return false;
    }

    /** @throws ChangeFailedException if this or editor rejects the change, which then is not counted */
    public void applyChange(MetadataEditor editor, MetadataChange change) {
        switch (change) {
            case SchemaChange.CreateKeyspace(var keyspace, var replication)
            when !factorsByKeyspace.containsKey(keyspace) ->
                applyFactor(editor, change, keyspace, replication.factor());
            case SchemaChange.AlterKeyspace(var keyspace, var replication, var _)
            when replication.factor() > factorsByKeyspace.getOrDefault(keyspace, Integer.MAX_VALUE) ->
                applyFactor(editor, change, keyspace, replication.factor());
            case SchemaChange.CreateTable creation
            when !editor.hasTable(creation.keyspace(), creation.table()) -> applyDefinition(editor, change);
            case SchemaChange.AlterTableOptions alteration
            when (alteration.comment() != null && !alteration.comment().isEmpty())
                    || !alteration.tuningValues().isEmpty() -> applyDefinition(editor, change);
            case SchemaChange.AddColumns _, TypeChange.CreateType _, TypeChange.AddField _, TypeChange.RenameFields _ ->
                applyDefinition(editor, change);
            case RingChange.Decommission(var nodeId) -> applyDeparture(editor, change, nodeId);
            case RingChange.RemoveNode(var nodeId, var _) -> applyDeparture(editor, change, nodeId);
            default -> editor.applyChange(change);
        }
    }

    private void applyFactor(MetadataEditor editor, MetadataChange change, String keyspace, int factor) {
        var factors = new HashMap<>(factorsByKeyspace);
        factors.put(keyspace, factor);
        requireReplicasWithinHeap(factors, stayingIds.size(), HEAP_BYTES_PER_REPLICA_BYTE);
        editor.applyChange(change);
        factorsByKeyspace.put(keyspace, factor);
    }

    private void applyDeparture(MetadataEditor editor, MetadataChange change, int nodeId) {
        if (stayingIds.contains(nodeId) && stayingIds.size() > 1) {
            requireReplicasWithinHeap(
                    factorsByKeyspace, stayingIds.size() - 1, HEAP_BYTES_PER_REPLICA_BYTE_AFTER_DEPARTURE);
        }
        editor.applyChange(change);
        stayingIds.remove(nodeId);
    }

    private void requireReplicasWithinHeap(Map<String, Integer> factors, int nodeCount, int heapDivisor) {
        requireWithinHeap(
                "with nodeCount=" + nodeCount + ", the state of keyspaceCount=" + factors.size()
                        + " keyspaces with cluster.range_count=" + rangeCount,
                factors.values().stream()
                        .mapToLong(factor -> estimateReplicaBytes(factor, Math.max(1, nodeCount)))
                        .sum(),
                heapDivisor);
    }

    private long estimateReplicaBytes(int factor, int nodeCount) {
        long copyCount = Math.min(factor, nodeCount);
        return rangeCount * copyCount * (BYTES_PER_REPLICA + (copyCount - 1) * BYTES_PER_LINK) / nodeCount;
    }

    private void applyDefinition(MetadataEditor editor, MetadataChange change) {
        long newMetadataBytes = metadataBytes + Cbor.encode(change).length;
        requireWithinHeap("the cluster's metadata", newMetadataBytes, HEAP_BYTES_PER_METADATA_BYTE);
        editor.applyChange(change);
        metadataBytes = newMetadataBytes;
    }

    private void requireWithinHeap(String subject, long sizeBytes, int heapDivisor) {
        isExceeded = sizeBytes > heapBytes / heapDivisor;
        MetadataBuilder.require(
                !isExceeded,
                ChangeFailedException.Reason.INVALID,
                subject + " would take " + sizeBytes + " bytes per node, above the limit of 1/" + heapDivisor
                        + " of the smallest member's heapBytes=" + heapBytes
                        + "; drop what is unused, or give every node a larger heap");
    }
}
