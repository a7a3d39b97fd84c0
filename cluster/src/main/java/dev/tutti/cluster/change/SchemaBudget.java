package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.bytes.Cbor;
import java.util.HashMap;
import java.util.Map;

/**
 * Refuses the changes of one log entry that would outgrow a node's heap. Heaps differ, so only the proposer checks this,
 * by its own heap, and never a node that applies a decided entry. Changes that free memory are always accepted.
 */
public final class SchemaBudget {
    /** The repair state of one range of one keyspace on one of its replicas, without its links. */
    private static final int BYTES_PER_REPLICA = 700;

    /** A replica has one link per other replica. */
    private static final int BYTES_PER_LINK = 100;

    private static final int HEAP_BYTES_PER_REPLICA_BYTE = 4;

    /** A node holds the metadata decoded, encoded, in its file's buffers and in the system tables. */
    private static final int HEAP_BYTES_PER_METADATA_BYTE = 24;

    private final long heapBytes;
    private final int rangeCount;
    private final int nodeCount;
    private final Map<String, Integer> factorsByKeyspace = new HashMap<>();
    private long metadataBytes;

    /** @param metadataBytes the encoded size of base */
    public SchemaBudget(ClusterMetadata base, long metadataBytes, long heapBytes) {
        this.heapBytes = heapBytes;
        this.metadataBytes = metadataBytes;
        rangeCount = base.getIdentity().rangeCount();
        nodeCount = base.getNodes().size();
        base.getSnapshot()
                .schema()
                .keyspaces()
                .forEach(keyspace -> factorsByKeyspace.put(
                        keyspace.name(), keyspace.replication().factor()));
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
            when alteration.comment() != null && !alteration.comment().isEmpty() -> applyDefinition(editor, change);
            case SchemaChange.AddColumns _, TypeChange.CreateType _, TypeChange.AddField _, TypeChange.RenameFields _ ->
                applyDefinition(editor, change);
            default -> editor.applyChange(change);
        }
    }

    private void applyFactor(MetadataEditor editor, MetadataChange change, String keyspace, int factor) {
        var factors = new HashMap<>(factorsByKeyspace);
        factors.put(keyspace, factor);
        long replicaBytes =
                factors.values().stream().mapToLong(this::estimateReplicaBytes).sum();
        requireWithinHeap(
                "the state of keyspaceCount=" + factors.size() + " keyspaces with cluster.range_count=" + rangeCount,
                replicaBytes,
                HEAP_BYTES_PER_REPLICA_BYTE);
        editor.applyChange(change);
        factorsByKeyspace.put(keyspace, factor);
    }

    private long estimateReplicaBytes(int factor) {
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
        Draft.require(
                sizeBytes <= heapBytes / heapDivisor,
                ChangeFailedException.Reason.INVALID,
                subject + " would take " + sizeBytes + " bytes per node, above the limit of 1/" + heapDivisor
                        + " of heapBytes=" + heapBytes + "; drop what is unused, or give every node a larger heap");
    }
}
