package dev.tutti.replication.replica;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.replication.convergence.PartitionSummary;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator asks one replica to read.
 *
 * @param rangeScan if not null, the answer is a {@link dev.tutti.core.data.RangeScan}
 * @param flags a combination of this record's constants
 * @param expectedHash with {@link #HAS_EXPECTED_HASH}, the hash of a result that the coordinator already has
 * @param expectedRows with {@link #HAS_EXPECTED_ROWS}, atoms that another replica has shown; otherwise empty
 * @param sourceSummary with {@link #MAY_CONFIRM}, that of the replica that reads the rows, if the coordinator has it
 */
public record ReplicaRead(
        ReadCommand command,
        @Nullable RangeScanScope rangeScan,
        int flags,
        long expectedHash,
        byte[] expectedRows,
        @Nullable PartitionSummary sourceSummary) {
    /** The response ends with the {@link PartitionSummary} of the copy that it describes. */
    public static final int REPORTS_SUMMARY = 1;

    /** The consistency level cannot be met without a replica that is only provisional. */
    public static final int ACCEPTS_PROVISIONAL = 2;

    /** The replica first waits until the writes to the partition that it has admitted are visible. */
    public static final int AWAITS_ADMITTED_WRITES = 4;

    public static final int HAS_EXPECTED_HASH = 8;

    /** The replica answers as for a matching hash if it has applied the writes of expectedRows. */
    public static final int HAS_EXPECTED_ROWS = 16;

    /** Set in every message, and ignored. */
    private static final int HAS_LAST_KEY_COLUMN = 32;

    /** The response ends with the replica's incarnation.  */
    public static final int REPORTS_INCARNATION = 64;

    /** The replica reads nothing if it expects its summary to prove that its copy is that of another replica. */
    public static final int MAY_CONFIRM = 128;

    /**
     * With {@link #ACCEPTS_PROVISIONAL}: the consistency level is ONE, so a replica that can only read alone may answer. It is
     * in a second byte of flags, which ends the message if it is not zero.
     */
    public static final int ACCEPTS_UNCONFIRMED = 256;

    /** The read needs an answer from every replica but the learners, so one with an unconfirmed disk may give its own. */
    public static final int NEEDS_ALL_REPLICAS = 512;

    /** The read is not live traffic. If it is a range scan, it yields to such traffic. */
    public static final int BACKGROUND = 1024;

    public ReplicaRead(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            int flags,
            long expectedHash,
            byte[] expectedRows) {
        this(command, rangeScan, flags, expectedHash, expectedRows, null);
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    public void writeTo(ByteWriter output) {
        command.writeTo(output);
        output.writeBoolean(rangeScan != null);
        if (rangeScan != null) {
            rangeScan.writeTo(output);
        }
        output.writeByte(flags | HAS_LAST_KEY_COLUMN).writeLong(expectedHash);
        if (hasFlag(HAS_EXPECTED_ROWS)) {
            output.writeSizedBytes(expectedRows);
        }
        output.writeVarInt(command.lastKeyColumnId());
        if (hasFlag(MAY_CONFIRM)) {
            output.writeBoolean(sourceSummary != null);
        }
        if (sourceSummary != null) {
            sourceSummary.writeTo(output);
        }
        if (flags >>> Byte.SIZE != 0) {
            output.writeByte(flags >>> Byte.SIZE);
        }
    }

    public static ReplicaRead readFrom(ByteReader input) {
        ReadCommand command = ReadCommand.readFrom(input);
        RangeScanScope rangeScan = input.readBoolean() ? RangeScanScope.readFrom(input) : null;
        int flags = input.readUnsignedByte();
        long expectedHash = input.readLong();
        byte[] expectedRows = (flags & HAS_EXPECTED_ROWS) == 0 ? Bytes.EMPTY : input.readSizedBytes();
        command = command.withColumns(command.unselectedColumnMask(), input.readVarInt());
        PartitionSummary sourceSummary =
                (flags & MAY_CONFIRM) != 0 && input.readBoolean() ? PartitionSummary.readFrom(input) : null;
        flags |= input.hasRemaining() ? input.readUnsignedByte() << Byte.SIZE : 0;
        return new ReplicaRead(
                command, rangeScan, flags & ~HAS_LAST_KEY_COLUMN, expectedHash, expectedRows, sourceSummary);
    }
}
