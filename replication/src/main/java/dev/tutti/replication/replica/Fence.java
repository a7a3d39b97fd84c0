package dev.tutti.replication.replica;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import org.jspecify.annotations.Nullable;

/**
 * The metadata by which a coordinator routed a request.
 *
 * @param version the version of the range's replica set, which the replica must share
 * @param definitionEpoch an epoch since which the coordinator's schema and roles are unchanged
 */
public record Fence(long epoch, long version, long definitionEpoch) {
    /** Returns whether a replica would judge a request for key otherwise by earlierMetadata than at the fence's epoch. */
    boolean needsLaterEpoch(ClusterMetadata earlierMetadata, PartitionKey key) {
        TableMetadata table = earlierMetadata.getTable(key.tableId());
        int range = Tokens.getRange(key.token(), earlierMetadata.getRangeCount());
        return definitionEpoch > earlierMetadata.getEpoch()
                || table == null
                || earlierMetadata.getReplicaSet(table.keyspaceId(), range).version() != version;
    }

    public void writeTo(ByteWriter output) {
        output.writeVarLong(epoch).writeVarLong(version).writeVarLong(definitionEpoch);
    }

    public static Fence readFrom(ByteReader input) {
        return readFrom(input, null);
    }

    /** Returns reusableFence itself if it equals the next fence in input. */
    static Fence readFrom(ByteReader input, @Nullable Fence reusableFence) {
        long epoch = input.readVarLong();
        long version = input.readVarLong();
        long definitionEpoch = input.readVarLong();
        return reusableFence != null
                        && reusableFence.epoch == epoch
                        && reusableFence.version == version
                        && reusableFence.definitionEpoch == definitionEpoch
                ? reusableFence
                : new Fence(epoch, version, definitionEpoch);
    }
}
