package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a QUERY, EXECUTE or BATCH request.
 *
 * @param consistencyCode the protocol's [consistency]
 * @param valueNames empty unless the values are named
 * @param pageSize not positive if the result is not paged
 * @param timestampMicros the client's default timestamp, or {@link #NO_TIMESTAMP}
 */
public record QueryOptions(
        int consistencyCode,
        byte[] @Nullable [] values,
        List<String> valueNames,
        boolean skipsMetadata,
        int pageSize,
        byte @Nullable [] pagingState,
        int serialConsistencyCode,
        long timestampMicros) {
    public static final long NO_TIMESTAMP = Long.MIN_VALUE;

    /** The protocol's consistency levels, by code. */
    public static final List<String> CONSISTENCY_NAMES = List.of(
            "ANY",
            "ONE",
            "TWO",
            "THREE",
            "QUORUM",
            "ALL",
            "LOCAL_QUORUM",
            "EACH_QUORUM",
            "SERIAL",
            "LOCAL_SERIAL",
            "LOCAL_ONE");

    private static final int SERIAL_CODE = CONSISTENCY_NAMES.indexOf("SERIAL");
    private static final int LOCAL_SERIAL_CODE = CONSISTENCY_NAMES.indexOf("LOCAL_SERIAL");

    private static final byte[][] NO_VALUES = {};
    public static final QueryOptions DEFAULT = new QueryOptions(1, NO_VALUES, List.of(), false, 0, null, NO_TIMESTAMP);

    private static final int VALUES_FLAG = 0x01;
    private static final int SKIP_METADATA_FLAG = 0x02;
    private static final int PAGE_SIZE_FLAG = 0x04;
    private static final int PAGING_STATE_FLAG = 0x08;
    private static final int SERIAL_CONSISTENCY_FLAG = 0x10;
    private static final int TIMESTAMP_FLAG = 0x20;
    private static final int VALUE_NAMES_FLAG = 0x40;

    /** The same with the default serial consistency level. */
    public QueryOptions(
            int consistencyCode,
            byte[] @Nullable [] values,
            List<String> valueNames,
            boolean skipsMetadata,
            int pageSize,
            byte @Nullable [] pagingState,
            long timestampMicros) {
        this(consistencyCode, values, valueNames, skipsMetadata, pageSize, pagingState, SERIAL_CODE, timestampMicros);
    }

    /** With one data center, SERIAL and LOCAL_SERIAL are the same. */
    public static boolean isSerial(int consistencyCode) {
        return consistencyCode == SERIAL_CODE || consistencyCode == LOCAL_SERIAL_CODE;
    }

    public static QueryOptions read(ByteReader input) {
        return readOptions(input, false);
    }

    public static QueryOptions readForBatch(ByteReader input) {
        return readOptions(input, true);
    }

    private static QueryOptions readOptions(ByteReader input, boolean isBatch) {
        int consistencyCode = readConsistency(input);
        int flags = input.readUnsignedByte();
        if (isBatch && (flags & ~(SERIAL_CONSISTENCY_FLAG | TIMESTAMP_FLAG)) != 0) {
            throw CqlException.protocol("Invalid BATCH flags 0x" + Integer.toHexString(flags)
                    + ": only a serial consistency level and a default timestamp are allowed");
        }
        List<String> valueNames = (flags & VALUE_NAMES_FLAG) == 0 ? List.of() : new ArrayList<>();
        byte[] @Nullable [] values = (flags & VALUES_FLAG) == 0
                ? NO_VALUES
                : readValues(input, (flags & VALUE_NAMES_FLAG) == 0 ? null : valueNames);
        int pageSize = (flags & PAGE_SIZE_FLAG) == 0 ? 0 : input.readInt();
        byte[] pagingState = (flags & PAGING_STATE_FLAG) == 0 ? null : Wire.readBytes(input);
        int serialConsistencyCode = (flags & SERIAL_CONSISTENCY_FLAG) == 0 ? SERIAL_CODE : readConsistency(input);
        long timestampMicros = (flags & TIMESTAMP_FLAG) == 0 ? NO_TIMESTAMP : input.readLong();
        if ((flags & TIMESTAMP_FLAG) != 0 && timestampMicros == NO_TIMESTAMP) {
            throw CqlException.protocol("Timestamp " + timestampMicros + " is out of bounds");
        }
        return new QueryOptions(
                consistencyCode,
                values,
                valueNames,
                (flags & SKIP_METADATA_FLAG) != 0,
                pageSize,
                pagingState,
                serialConsistencyCode,
                timestampMicros);
    }

    /** Reads a counted list of values, each preceded by a name that is added to names unless that is null. */
    public static byte[] @Nullable [] readValues(ByteReader input, @Nullable List<String> names) {
        int count = input.readUnsignedShort();
        if (count > input.remaining()) {
            throw new MalformedDataException(count + " values do not fit in " + input.remaining() + " bytes");
        }
        var values = new byte[count][];
        for (int index = 0; index < count; index++) {
            if (names != null) {
                names.add(Wire.readString(input));
            }
            values[index] = Wire.readValue(input);
        }
        return values;
    }

    private static int readConsistency(ByteReader input) {
        int code = input.readUnsignedShort();
        if (code >= CONSISTENCY_NAMES.size()) {
            throw CqlException.protocol("Unknown consistency level " + code);
        }
        return code;
    }
}
