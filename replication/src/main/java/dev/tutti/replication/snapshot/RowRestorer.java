package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.RequestTime;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Writes a snapshot's rows to the table that was created for them, to a majority of their replicas, with their original timestamps and expiry
 * times. The conversions may run on any thread; writes are confined to the loop of the {@link DataService}.
 */
final class RowRestorer {
    static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int MAX_BATCH_MUTATION_COUNT = 512;

    /** A bulk load outruns flushes now and then, and its writes can be repeated. */
    private static final int MAX_WRITE_ATTEMPT_COUNT = 6;

    private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EventLoop loop;
    private final DataService data;
    private final ClusterService cluster;
    private final int keyspaceId;
    private final int tableId;
    private final Map<Integer, Integer> columnIdsBySourceId = new HashMap<>();

    /** @param target was created with the columns of source, in their order */
    RowRestorer(EventLoop loop, DataService data, ClusterService cluster, Table source, TableMetadata target) {
        this.loop = loop;
        this.data = data;
        this.cluster = cluster;
        keyspaceId = target.keyspaceId();
        tableId = target.id();
        columnIdsBySourceId.put(Atoms.ROW_TOMBSTONE_COLUMN, Atoms.ROW_TOMBSTONE_COLUMN);
        columnIdsBySourceId.put(Atoms.ROW_MARKER_COLUMN, Atoms.ROW_MARKER_COLUMN);
        // By position and not by name, because a column that is dropped and added again must not get the old values.
        for (int index = 0; index < source.columns().size(); index++) {
            int columnId = ColumnMetadata.FIRST_ID + index;
            if (!target.droppedColumnIds().contains(columnId)) {
                columnIdsBySourceId.put(source.columns().get(index).id(), columnId);
            }
        }
    }

    static boolean isBatchFull(int mutationCount, long byteCount) {
        return mutationCount >= MAX_BATCH_MUTATION_COUNT || byteCount >= MAX_BATCH_BYTES;
    }

    /**
     * Appends the current row's atoms of the snapshot's columns to target, and returns whether any is live at nowSeconds.
     * Tombstones and expired cells are kept, because they delete older writes that have yet to arrive.
     */
    boolean convertRow(RowCursor row, long nowSeconds, RowListWriter target) {
        boolean isLive = false;
        target.beginRow(row);
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            Integer columnId = columnIdsBySourceId.get(atom.columnId());
            if (columnId != null) {
                writeAtom(atom, columnId, target);
                isLive |= atom.isLive(nowSeconds);
            }
        }
        target.endRow();
        return isLive;
    }

    private static void writeAtom(AtomCursor atom, int columnId, RowListWriter target) {
        byte[] path = atom.hasPath()
                ? Arrays.copyOfRange(atom.array(), atom.pathOffset(), atom.pathOffset() + atom.pathLength())
                : null;
        if (atom.isTombstone()) {
            target.writeTombstone(columnId, path, atom.timestamp());
        } else {
            target.writeCell(
                    columnId,
                    path,
                    atom.timestamp(),
                    atom.expirySeconds(),
                    atom.array(),
                    atom.valueOffset(),
                    atom.valueLength());
        }
    }

    Mutation createMutation(PartitionKey sourceKey, byte[] convertedRows) {
        return new Mutation(new PartitionKey(tableId, sourceKey.token(), sourceKey.bytes()), convertedRows);
    }

    /** Writes a page of a snapshot of format version 1. */
    CompletableFuture<Void> writePage(byte[] partitions) {
        var input = new ByteReader(partitions);
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(loop.getClock().getWallMicros());
        return Futures.repeatWhile(loop, () -> {
            var batch = new ArrayList<Mutation>();
            for (int start = input.position();
                    input.hasRemaining() && !isBatchFull(batch.size(), input.position() - start); ) {
                Mutation source = Mutation.readFrom(input);
                var rows = new RowListWriter();
                for (RowCursor row = new RowCursor().reset(source.rows()); row.next(); ) {
                    convertRow(row, nowSeconds, rows);
                }
                if (rows.output().length() > 0) {
                    batch.add(createMutation(source.key(), rows.output().toByteArray()));
                }
            }
            return writeBatch(batch).thenApply(_ -> input.hasRemaining());
        });
    }

    CompletableFuture<List<WriteAcknowledgement>> writeBatch(List<Mutation> batch) {
        return Futures.collect(
                batch.stream().map(mutation -> write(mutation, 0)).toList());
    }

    private CompletableFuture<WriteAcknowledgement> write(Mutation mutation, int failureCount) {
        CompletableFuture<WriteAcknowledgement> attempt = RequestFuture.startRequest(callback -> {
            RequestTime time = cluster.getTimeService().readRequestTime();
            if (time == null) {
                callback.onFailure(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
            } else {
                data.write(mutation, time, ClockDependency.NONE, chooseConsistency(mutation.key()), callback);
            }
        });
        // A replica may still hold the rows of the failed attempt, which the next one would assign another HLC time.
        return failureCount + 1 == MAX_WRITE_ATTEMPT_COUNT
                ? attempt
                : attempt.exceptionallyCompose(_ -> loop.delay(FIRST_RETRY_DELAY_NANOS << failureCount)
                        .thenCompose(_ -> write(
                                new Mutation(mutation.key(), mutation.rows().clone()), failureCount + 1)));
    }

    /** A cluster with fewer nodes than a quorum of the replication factor has no QUORUM, but has a majority of its replicas. */
    private ConsistencyLevel chooseConsistency(PartitionKey key) {
        ClusterMetadata latest = cluster.getMetadata();
        KeyspaceMetadata keyspace = latest.getKeyspace(keyspaceId);
        if (keyspace == null) {
            return ConsistencyLevel.QUORUM;
        }
        ReplicaSet replicas = keyspace.replicaSets().get(Tokens.getRange(key.token(), latest.getRangeCount()));
        int replicaCount = replicas.current().length;
        if (replicas.isMoving()
                || replicaCount
                        >= ConsistencyLevel.QUORUM.getRequiredCount(
                                keyspace.replication().factor())) {
            return ConsistencyLevel.QUORUM;
        }
        return switch (ConsistencyLevel.QUORUM.getRequiredCount(replicaCount)) {
            case 1 -> ConsistencyLevel.ONE;
            case 2 -> ConsistencyLevel.TWO;
            case 3 -> ConsistencyLevel.THREE;
            default -> ConsistencyLevel.QUORUM;
        };
    }
}
