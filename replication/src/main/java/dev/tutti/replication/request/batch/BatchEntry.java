package dev.tutti.replication.request.batch;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.LoggedBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * What {@link InternalTable#BATCH_LOG} stores of a batch.
 *
 * @param logKeys one per keyspace of the batch. Each has the whole entry, so that dropping a keyspace or losing its only
 *     replica does not leave the batch partial in the others.
 * @param plannedEpoch a replay needs this epoch, in order to know all tables and columns
 */
record BatchEntry(List<PartitionKey> logKeys, long plannedEpoch, List<Mutation> mutations) {
    /**
     * Places each copy in the range of its keyspace's first mutation, so that the log needs no further replica.
     *
     * @param metadata has all tables of batch
     */
    static BatchEntry create(LoggedBatch batch, ClusterMetadata metadata, RandomGenerator random) {
        byte[] id = new ByteWriter(2 * Long.BYTES)
                .writeLong(random.nextLong())
                .writeLong(random.nextLong())
                .takeBytes();
        int rangeCount = metadata.getRangeCount();
        var logKeys = new ArrayList<PartitionKey>(1);
        var keyspaceIds = new BitSet();
        for (Mutation mutation : batch.mutations()) {
            int keyspaceId = Objects.requireNonNull(
                            metadata.getTable(mutation.key().tableId()))
                    .keyspaceId();
            if (!keyspaceIds.get(keyspaceId)) {
                keyspaceIds.set(keyspaceId);
                int range = Tokens.getRange(mutation.key().token(), rangeCount);
                long token = random.nextLong(
                        Tokens.getFirstToken(range, rangeCount) + 1, Tokens.getLastToken(range, rangeCount));
                logKeys.add(new PartitionKey(InternalTable.BATCH_LOG.getTableId(keyspaceId), token, id));
            }
        }
        return new BatchEntry(logKeys, batch.plannedEpoch(), batch.mutations());
    }

    byte[] encode() {
        ByteWriter output = new ByteWriter().writeVarLong(plannedEpoch).writeVarInt(logKeys.size());
        logKeys.forEach(key -> key.writeTo(output));
        mutations.forEach(mutation -> mutation.writeTo(output));
        return output.takeBytes();
    }

    static BatchEntry decode(ByteReader input) {
        long plannedEpoch = input.readVarLong();
        var logKeys = new ArrayList<PartitionKey>();
        for (int count = input.readVarInt(); count > 0; count--) {
            logKeys.add(PartitionKey.readFrom(input));
        }
        var mutations = new ArrayList<Mutation>();
        while (input.hasRemaining()) {
            mutations.add(Mutation.readFrom(input));
        }
        return new BatchEntry(logKeys, plannedEpoch, mutations);
    }
}
