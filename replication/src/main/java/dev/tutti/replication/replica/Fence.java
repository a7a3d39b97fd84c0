package dev.tutti.replication.replica;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;

/**
 * The metadata by which a coordinator routed a request.
 *
 * @param version the version of the range's replica set, which the replica must share
 */
public record Fence(long epoch, long version) {
    public void writeTo(ByteWriter output) {
        output.writeVarLong(epoch).writeVarLong(version);
    }

    public static Fence readFrom(ByteReader input) {
        return new Fence(input.readVarLong(), input.readVarLong());
    }
}
