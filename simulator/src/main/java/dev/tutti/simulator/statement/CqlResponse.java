package dev.tutti.simulator.statement;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Frame;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.cql.types.CollectionType;
import dev.tutti.cql.types.NativeType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client learns from one response.
 *
 * @param error null on success
 * @param values the non-null values of all rows, whose columns must be booleans, which become 0 and 1, integers within the range of int, or lists of int
 */
public record CqlResponse(@Nullable ErrorCode error, String message, List<String> warnings, List<Integer> values) {
    /** The outcome is unknown, as after a timeout. */
    static final CqlResponse DISCONNECTED =
            new CqlResponse(ErrorCode.WRITE_TIMEOUT, "the coordinator stopped", List.of(), List.of());

    private static final int ROWS_RESULT = 2;
    private static final int LIST_OPTION_ID = 0x20;

    public boolean isSuccess() {
        return error == null;
    }

    static CqlResponse decode(byte[] frame) {
        var body = new ByteReader(frame, Frame.HEADER_LENGTH, frame.length - Frame.HEADER_LENGTH);
        List<String> warnings =
                (frame[Frame.FLAGS_OFFSET] & Frame.WARNING_FLAG) == 0 ? List.of() : Wire.readStringList(body);
        if (frame[Frame.OPCODE_OFFSET] == Frame.ERROR) {
            int wireValue = body.readInt();
            ErrorCode error = Arrays.stream(ErrorCode.values())
                    .filter(code -> code.getWireValue() == wireValue)
                    .findFirst()
                    .orElseThrow();
            return new CqlResponse(error, Wire.readString(body), warnings, List.of());
        }
        boolean hasRows = frame[Frame.OPCODE_OFFSET] == Frame.RESULT && body.readInt() == ROWS_RESULT;
        return new CqlResponse(null, "", warnings, hasRows ? readValues(body) : List.of());
    }

    /** Reads an unpaged result, whose metadata names one table. */
    private static List<Integer> readValues(ByteReader body) {
        body.readInt();
        int columnCount = body.readInt();
        Wire.readString(body);
        Wire.readString(body);
        var isList = new boolean[columnCount];
        for (int index = 0; index < columnCount; index++) {
            Wire.readString(body);
            isList[index] = body.readUnsignedShort() == LIST_OPTION_ID;
            body.skip(isList[index] ? Short.BYTES : 0);
        }
        var values = new ArrayList<Integer>();
        for (int index = 0, count = body.readInt() * columnCount; index < count; index++) {
            byte[] value = Wire.readBytes(body);
            if (value != null && isList[index % columnCount]) {
                CollectionType.listOf(NativeType.INT)
                        .forEachItem(value, element -> values.add(Bytes.getInt(element, 0)));
            } else if (value != null) {
                values.add(value.length == 1 ? value[0] : Bytes.getInt(value, value.length - Integer.BYTES));
            }
        }
        return values;
    }
}
