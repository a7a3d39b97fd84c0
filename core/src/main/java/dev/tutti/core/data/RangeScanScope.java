package dev.tutti.core.data;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import java.util.BitSet;

/**
 * What turns a {@link ReadCommand} into a {@link RangeScan} of the partitions above its key.
 *
 * @param ranges the ranges to list, which must not be modified. The first one holds the command's key.
 * @param rowLimit the range scan ends with the partition that reaches this many live rows; each counts as at least one
 */
public record RangeScanScope(BitSet ranges, int rowLimit) {
    public boolean hasSeveralRanges() {
        return ranges.nextSetBit(0) + 1 < ranges.length();
    }

    public void writeTo(ByteWriter output) {
        output.writeSizedBytes(ranges.toByteArray()).writeVarInt(rowLimit);
    }

    public static RangeScanScope readFrom(ByteReader input) {
        return new RangeScanScope(BitSet.valueOf(input.readSizedBytes()), input.readVarInt());
    }
}
