package dev.tutti.replication.replica;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.MalformedDataException;

/** A replica's verdict on a request. The ordinal is the wire code, so constants are only appended. */
public enum ReplicaStatus {
    /** The write is durable, or the read has a result. The detail of a read is the least watermark of its ranges. */
    OK("succeeded"),
    /** Like OK, for a read whose result has the hash or the rows that the request expected. */
    SAME_HASH("succeeded"),
    /** The detail is the replica's epoch. */
    STALE_METADATA("has newer placement or schema"),
    /** The detail is the closed timestamp. */
    TIMESTAMP_CLOSED("has sealed the write's stamp"),
    PROVISIONAL_ONLY("has restarted and is not yet confirmed by all other replicas"),
    NOT_READY("has not caught up, or has restarted and waits for all other replicas to confirm its disk; start them,"
            + " or see tutti status and tutti trust-disk"),
    CLOCK_AHEAD("has a clock too far behind the coordinator's"),
    BACKDATED("refuses a timestamp older than the grace period"),
    OVERLOADED("is overloaded"),
    DISK_FULL("has a full disk"),
    STORAGE_FAILED("has a storage failure"),
    /** Never sent: the coordinator's verdict on a replica that it cannot reach. */
    UNREACHABLE("is unreachable"),
    TOO_LARGE(
            "has a row whose selected columns, or a partition whose range tombstones, exceed the limit of 63 MiB,"
                    + " or what its heap allows;"
                    + " select fewer columns, select a part of a set or map of one partition with m[first..last], or delete data"),
    /** The result is larger than the command's reservedBytes. The detail is its size. */
    EXCEEDS_RESERVATION("has a result for which no memory is reserved"),
    /** The detail is the highest ballot that the replica has promised. */
    PREEMPTED("has promised a later conditional statement on the partition"),
    /** Like OK, for a read that the replica answers with its summary alone; see {@link ReplicaRead#MAY_CONFIRM} and {@link Replica#summarizePartition}. */
    CONFIRMED("succeeded"),
    /** The write was not stored. The detail is 1 if its latest time has passed, and 0 if the replica's clock is uncertain. */
    CLOCK_UNCONFIRMED("cannot confirm the coordinator's clock");

    private static final ReplicaStatus[] VALUES = values();

    private final String description;

    ReplicaStatus(String description) {
        this.description = description;
    }

    /** Returns a phrase that follows a replica's address in an error message. */
    public String getDescription() {
        return description;
    }

    /** Returns a phrase that follows a replica's address in a trace. */
    public String describeResponse() {
        return switch (this) {
            case SAME_HASH -> "has the same rows";
            case CONFIRMED -> "answered with a summary from memory";
            default -> description;
        };
    }

    public static ReplicaStatus readFrom(ByteReader input) {
        int code = input.readUnsignedByte();
        if (code >= VALUES.length) {
            throw new MalformedDataException("unknown replica status " + code);
        }
        return VALUES[code];
    }
}
