package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Identifies a partition. The order is table, signed token, unsigned key bytes.
 *
 * @param bytes the key as drivers serialize it for routing
 */
public record PartitionKey(int tableId, long token, byte[] bytes) implements Comparable<PartitionKey> {
    public static PartitionKey of(int tableId, byte[] bytes) {
        return new PartitionKey(tableId, Tokens.computeToken(bytes), bytes);
    }

    public void writeTo(ByteWriter output) {
        output.writeVarInt(tableId).writeLong(token).writeSizedBytes(bytes);
    }

    public static PartitionKey readFrom(ByteReader input) {
        return new PartitionKey(input.readVarInt(), input.readLong(), input.readSizedBytes());
    }

    @Override
    public int compareTo(PartitionKey other) {
        if (tableId != other.tableId) {
            return Integer.compare(tableId, other.tableId);
        }
        return token != other.token ? Long.compare(token, other.token) : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PartitionKey key
                && token == key.token
                && tableId == key.tableId
                && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return (int) token + tableId * 0x9E3779B9;
    }

    @Override
    public String toString() {
        return "table " + tableId + " key 0x" + HexFormat.of().formatHex(bytes);
    }
}
