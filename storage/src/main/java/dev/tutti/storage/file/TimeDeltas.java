package dev.tutti.storage.file;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;

/**
 * Encodes the times of a {@link PackedBlock}'s atoms as differences from the preceding ones. Not thread-safe.
 *
 * <pre>
 * times:  control (1), timestamp difference, HLC time difference; both signed, in as many bytes as control says
 * expiry: the difference of (expiry - timestamp in seconds) from the preceding one, as a zigzag varint
 * </pre>
 *
 * The high half of control is the first length. The low three bits are the second length, where 7 stands for 8. The HLC time
 * is relative to the preceding one if control has {@link #FOLLOWS_HLC_TIME}, and otherwise to its own timestamp.
 */
final class TimeDeltas {
    private static final int FOLLOWS_HLC_TIME = 8;
    private static final int MAX_HLC_LENGTH_CODE = 7;
    private static final int TIMESTAMP_LENGTH_SHIFT = 4;
    private static final long MICROS_PER_SECOND = 1_000_000;

    private long timestamp;
    private long hlcTime;
    private long ttlSeconds;

    long getTimestamp() {
        return timestamp;
    }

    long getHlcTime() {
        return hlcTime;
    }

    void clear() {
        timestamp = 0;
        hlcTime = 0;
        ttlSeconds = 0;
    }

    void copyFrom(TimeDeltas other) {
        timestamp = other.timestamp;
        hlcTime = other.hlcTime;
        ttlSeconds = other.ttlSeconds;
    }

    void writeTimes(long newTimestamp, long newHlcTime, ByteWriter output) {
        int timestampLength = countSignedBytes(newTimestamp - timestamp);
        boolean followsHlcTime = countSignedBytes(newHlcTime - hlcTime) < countSignedBytes(newHlcTime - newTimestamp);
        long hlcDifference = newHlcTime - (followsHlcTime ? hlcTime : newTimestamp);
        int hlcCode = Math.min(MAX_HLC_LENGTH_CODE, countSignedBytes(hlcDifference));
        output.writeByte(timestampLength << TIMESTAMP_LENGTH_SHIFT | (followsHlcTime ? FOLLOWS_HLC_TIME : 0) | hlcCode);
        output.writeLowBytes(newTimestamp - timestamp, timestampLength);
        output.writeLowBytes(hlcDifference, decodeHlcLength(hlcCode));
        timestamp = newTimestamp;
        hlcTime = newHlcTime;
    }

    /** Returns the offset after the times, which at least eight bytes of array must precede. */
    int readTimes(byte[] array, int offset) {
        int control = array[offset] & 0xFF;
        int timestampLength = control >>> TIMESTAMP_LENGTH_SHIFT;
        int hlcLength = decodeHlcLength(control & MAX_HLC_LENGTH_CODE);
        int hlcOffset = offset + 1 + timestampLength;
        timestamp += readSigned(array, hlcOffset, timestampLength);
        hlcTime = ((control & FOLLOWS_HLC_TIME) != 0 ? hlcTime : timestamp)
                + readSigned(array, hlcOffset + hlcLength, hlcLength);
        return hlcOffset + hlcLength;
    }

    /** Writes the expiry of an atom that has the current timestamp. */
    void writeExpiry(long expirySeconds, ByteWriter output) {
        long difference = expirySeconds - getExpirySeconds();
        output.writeVarLong(difference << 1 ^ difference >> (Long.SIZE - 1));
        ttlSeconds += difference;
    }

    /** Returns the offset after the expiry. */
    int readExpiry(byte[] array, int offset) {
        if (array[offset] == 0) {
            return offset + 1;
        }
        var input = new ByteReader(array, offset, array.length - offset);
        long zigzag = input.readVarLong();
        ttlSeconds += zigzag >>> 1 ^ -(zigzag & 1);
        return input.position();
    }

    long getExpirySeconds() {
        return timestamp / MICROS_PER_SECOND + ttlSeconds;
    }

    /** Writes the whole state. */
    void writeTo(ByteWriter output) {
        output.writeLong(timestamp).writeLong(hlcTime).writeVarLong(ttlSeconds);
    }

    void readFrom(ByteReader input) {
        timestamp = input.readLong();
        hlcTime = input.readLong();
        ttlSeconds = input.readVarLong();
    }

    private static int decodeHlcLength(int code) {
        return code == MAX_HLC_LENGTH_CODE ? Long.BYTES : code;
    }

    private static int countSignedBytes(long value) {
        return value == 0
                ? 0
                : (Long.SIZE - Long.numberOfLeadingZeros(value ^ value >> (Long.SIZE - 1))) / Byte.SIZE + 1;
    }

    private static long readSigned(byte[] array, int endOffset, int length) {
        int unusedBits = Long.SIZE - Byte.SIZE * length;
        return length == 0 ? 0 : Bytes.getLong(array, endOffset - Long.BYTES) << unusedBits >> unusedBits;
    }
}
