package dev.tutti.simulator.cluster;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Looks into the {@link InternalTable}s of all serving nodes. */
public final class InternalTableInspector {
    private InternalTableInspector() {}

    /** Names the partition and the node of a cell that nothing shadows and that passes filter, or a scan that fails. */
    public static Optional<String> findCell(
            SimulatedCluster cluster, InternalTable kind, Predicate<AtomCursor> filter) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<Integer> tableIds = metadata.getStoredTables().stream()
                .map(TableMetadata::id)
                .filter(tableId -> InternalTable.findKind(tableId) == kind)
                .toList();
        var ranges = new BitSet();
        ranges.set(0, metadata.getRangeCount());
        var request = new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null);
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            for (int shard = 0; shard < node.getShardCount(); shard++) {
                try (PartitionScanner scanner =
                        node.getDataNode().getShard(shard).transferStore().openScanner(request)) {
                    if (advanceToCell(scanner, filter)) {
                        return Optional.of(scanner.getPartitionKey() + " at " + node);
                    }
                } catch (StorageException e) {
                    return Optional.of("a scan fails: " + e.getMessage());
                }
            }
        }
        return Optional.empty();
    }

    private static boolean advanceToCell(PartitionScanner scanner, Predicate<AtomCursor> filter)
            throws StorageException {
        var atom = new AtomCursor();
        while (scanner.nextPartition()) {
            while (scanner.nextRow()) {
                for (atom.reset(scanner.getRow()); atom.next(); ) {
                    if (atom.columnId() >= Atoms.FIRST_USER_COLUMN && filter.test(atom)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
