package dev.tutti.replication.replica;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.ReadCommand;

/**
 * What a coordinator asks one replica to read.
 *
 * @param flags a combination of this record's constants
 * @param expectedHash with {@link #HAS_EXPECTED_HASH}, the hash of a result that the coordinator already has
 */
public record ReplicaRead(ReadCommand command, int flags, long expectedHash) {
    /** The command lists partitions; see {@link PartitionListing}. */
    public static final int IS_LISTING = 1;

    /** The consistency level cannot be met without a replica that is only vouched for. */
    public static final int ACCEPTS_VOUCHED = 2;

    /** The replica first waits until the writes that it has admitted are visible. */
    public static final int AWAITS_ADMITTED_WRITES = 4;

    public static final int HAS_EXPECTED_HASH = 8;

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    public void writeTo(ByteWriter output) {
        command.writeTo(output);
        output.writeByte(flags).writeLong(expectedHash);
    }

    public static ReplicaRead readFrom(ByteReader input) {
        return new ReplicaRead(ReadCommand.readFrom(input), input.readUnsignedByte(), input.readLong());
    }
}
