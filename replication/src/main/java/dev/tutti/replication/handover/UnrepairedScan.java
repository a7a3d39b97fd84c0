package dev.tutti.replication.handover;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.convergence.state.StoredWatermarks;
import dev.tutti.replication.snapshot.BulkWriter;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the atoms of a shard that no other replica is known to have: those above the range watermark, and all those of a
 * keyspace of which it was the last replica. A partition is read as a whole, because an atom of one write
 * may have superseded an atom of another. Create it on the shard's loop; advance it off the loop, from one thread at a time.
 */
final class UnrepairedScan implements AutoCloseable {
    /** The size of the rows of the largest CQL request. */
    static final int MAX_PARTITION_BYTES = 32 << 20;

    /**
     * @param tableIds null for all tables
     * @param stateLoader returns the watermarks by keyspace id, on the shard's loop
     * @param discardsWithheldRows whether the rows that are not handed over are lost, and do not stay in the data directory
     */
    record Selection(
            @Nullable List<Integer> tableIds,
            Supplier<Map<Integer, StoredWatermarks>> stateLoader,
            boolean discardsWithheldRows) {}

    /**
     * @param droppedKeys the partitions of dropped or truncated tables
     * @param largePartitions those above {@link #MAX_PARTITION_BYTES}
     */
    record Batch(
            List<UnrepairedRows> partitions,
            List<PartitionKey> droppedKeys,
            List<UnrepairedPartition> largePartitions,
            boolean isLast) {}

    private final ClusterMetadata metadata;
    private final Map<Integer, StoredWatermarks> states;
    private final Map<Integer, long[]> boundsByKeyspaceId = new HashMap<>();

    /** The lowest watermark, which stands in for that of a dropped table, whose keyspace is unknown. */
    private final long droppedTableBound;

    private final PartitionScanner scanner;

    UnrepairedScan(
            StorageEngine storage,
            ClusterMetadata metadata,
            long diskId,
            @Nullable List<Integer> tableIds,
            Map<Integer, StoredWatermarks> states,
            BitSet ranges) {
        this.metadata = metadata;
        this.states = states;
        droppedTableBound = findMinimum(
                states.values().stream().map(StoredWatermarks::watermarks).toList());
        states.forEach((keyspaceId, state) -> {
            KeyspaceMetadata keyspace = metadata.getKeyspace(keyspaceId);
            // A watermark shows nothing about the nodes that have taken a range over without a source.
            boolean isLastReplica =
                    keyspace != null && MemberHistory.of(metadata).wasLastReplica(diskId, keyspace);
            boundsByKeyspaceId.put(
                    keyspaceId,
                    Arrays.stream(state.watermarks())
                            .map(watermark -> isLastReplica && watermark != StoredWatermarks.NO_WHOLE_REPLICA
                                    ? ScanRequest.ALL_HLC_TIMES
                                    : watermark)
                            .toArray());
        });
        long minBound = findMinimum(List.copyOf(boundsByKeyspaceId.values()));
        scanner = storage.openScanner(new ScanRequest(tableIds, ranges, minBound, null));
    }

    Batch readBatch() throws StorageException {
        var partitions = new ArrayList<UnrepairedRows>();
        var droppedKeys = new ArrayList<PartitionKey>();
        var largePartitions = new ArrayList<UnrepairedPartition>();
        long batchBytes = 0;
        for (int count = 0; !BulkWriter.isBatchFull(count, batchBytes); count++) {
            if (!scanner.nextPartition()) {
                return new Batch(partitions, droppedKeys, largePartitions, true);
            }
            PartitionKey key = scanner.getPartitionKey();
            // A proposal that is not committed has not been acknowledged either, and a batch that only this node has
            // logged has not begun.
            if (InternalTable.findKind(key.tableId()) != null) {
                continue;
            }
            TableMetadata table = metadata.getTable(key.tableId());
            long bound = table == null ? droppedTableBound : findBound(table, key);
            byte[] rows = readRows(scanner, atom -> atom.hlcTime() > bound);
            if (rows.length == 0) {
                continue;
            }
            if (table == null) {
                droppedKeys.add(key);
                continue;
            }
            long watermark = requireNonNull(states.get(table.keyspaceId()))
                    .watermarks()[Tokens.getRange(key.token(), metadata.getRangeCount())];
            var partition = new UnrepairedPartition(key, table, bound, watermark, computeUnmarkedHlcTime());
            if (rows.length > MAX_PARTITION_BYTES) {
                largePartitions.add(partition);
            } else {
                partitions.add(new UnrepairedRows(partition, rows, bound == ScanRequest.ALL_HLC_TIMES));
                batchBytes += rows.length + key.bytes().length;
            }
        }
        return new Batch(partitions, droppedKeys, largePartitions, false);
    }

    @Override
    public void close() {
        scanner.close();
    }

    /** Returns the latest HLC time that a coordinator of protocol version 5 can have given. */
    private long computeUnmarkedHlcTime() {
        if (!metadata.isEnabled(ClusterFeature.MARKED_MIXED_WRITES)) {
            return Long.MAX_VALUE;
        }
        // One epoch enables all features of a version.
        long upgradeMicros = metadata.getCheckpoint().topology().listPathUpgradeMicros();
        return upgradeMicros == 0 ? Long.MIN_VALUE : upgradeMicros;
    }

    private long findBound(TableMetadata table, PartitionKey key) {
        long[] bounds = boundsByKeyspaceId.get(table.keyspaceId());
        return bounds == null
                ? StoredWatermarks.NO_WHOLE_REPLICA
                : bounds[Tokens.getRange(key.token(), metadata.getRangeCount())];
    }

    /** Joins the fragments of the current partition's rows, and stops once its selected atoms exceed the limit. */
    static byte[] readRows(PartitionScanner scanner, Predicate<AtomCursor> isSelected) throws StorageException {
        var rows = new RowListWriter();
        var atom = new AtomCursor();
        ByteWriter output = rows.output();
        boolean hasRow = scanner.nextRow();
        while (hasRow && output.length() <= MAX_PARTITION_BYTES) {
            byte[] rowKey = scanner.getRow().copyKey();
            rows.beginRow(rowKey);
            do {
                for (atom.reset(scanner.getRow()); atom.next(); ) {
                    if (isSelected.test(atom)) {
                        rows.copyAtom(atom);
                    }
                }
                hasRow = scanner.nextRow();
            } while (hasRow && scanner.getRow().compareKey(rowKey) == 0 && output.length() <= MAX_PARTITION_BYTES);
            rows.endRow();
        }
        return output.toByteArray();
    }

    private static long findMinimum(List<long[]> bounds) {
        return bounds.stream().flatMapToLong(Arrays::stream).min().orElse(StoredWatermarks.NO_WHOLE_REPLICA);
    }
}
