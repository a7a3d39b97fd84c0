package dev.tutti.cql.protocol;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.MalformedDataException;
import java.util.List;

/** A request's failure, as the client receives it. Carries no stack trace, so that refusing is cheap. */
public final class CqlException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_MESSAGE_LENGTH = 1_000;

    private final ErrorCode code;
    private final byte[] details;

    public CqlException(ErrorCode code, String message) {
        this(code, message, Bytes.EMPTY);
    }

    /** Creates an error whose frame carries the encoded details after the message. */
    public CqlException(ErrorCode code, String message, byte[] details) {
        super(abbreviate(message), null, false, false);
        this.code = code;
        this.details = details;
    }

    /** Shortens text that quotes client input, keeping both ends. */
    public static String abbreviate(String text) {
        int half = MAX_MESSAGE_LENGTH / 2;
        return text.length() <= MAX_MESSAGE_LENGTH
                ? text
                : text.substring(0, half) + "..." + text.substring(text.length() - half);
    }

    public static CqlException invalid(String message) {
        return new CqlException(ErrorCode.INVALID, message);
    }

    /** Refuses a part of CQL that is outside the supported subset. */
    public static CqlException unsupported(String feature) {
        return invalid("Tutti does not support " + feature);
    }

    public static CqlException limitExceeded(String quantity, long value, long limit) {
        return invalid(quantity + " " + value + " exceeds the limit of " + limit);
    }

    public static CqlException syntax(String message) {
        return new CqlException(ErrorCode.SYNTAX_ERROR, message);
    }

    public static CqlException configuration(String message) {
        return new CqlException(ErrorCode.CONFIG_ERROR, message);
    }

    /** Returns the refusal of a request that needs byteCount of memory. */
    public static CqlException outOfMemory(long byteCount) {
        return new CqlException(
                ErrorCode.OVERLOADED,
                "Requests in flight leave no memory for " + byteCount + " bytes; nothing was executed");
    }

    public static CqlException protocol(String message) {
        return new CqlException(ErrorCode.PROTOCOL_ERROR, message);
    }

    public static CqlException malformed(MalformedDataException cause) {
        return protocol("Malformed request: " + cause.getMessage());
    }

    public static CqlException unauthorized(String message) {
        return new CqlException(ErrorCode.UNAUTHORIZED, message);
    }

    /** Reports an existing table, or an existing keyspace if tableName is empty. */
    public static CqlException alreadyExists(String keyspaceName, String tableName) {
        var details = new ByteWriter();
        Wire.writeString(details, keyspaceName);
        Wire.writeString(details, tableName);
        String name = tableName.isEmpty() ? "Keyspace " + keyspaceName : "Table " + keyspaceName + "." + tableName;
        return new CqlException(ErrorCode.ALREADY_EXISTS, name + " already exists", details.toByteArray());
    }

    /** Reports that a built-in function with one argument has refused its value. */
    public static CqlException functionFailure(String functionName, String argumentType, String message) {
        var details = new ByteWriter();
        Wire.writeString(details, "system");
        Wire.writeString(details, functionName);
        Wire.writeStringList(details, List.of(argumentType));
        return new CqlException(ErrorCode.FUNCTION_FAILURE, message, details.toByteArray());
    }

    public static CqlException unprepared(byte[] statementId) {
        var details = new ByteWriter();
        Wire.writeShortBytes(details, statementId);
        return new CqlException(
                ErrorCode.UNPREPARED, "The statement is not prepared on this node", details.toByteArray());
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Writes the body of an ERROR frame. */
    public void writeBody(ByteWriter output) {
        output.writeInt(code.getWireValue());
        Wire.writeString(output, String.valueOf(getMessage()));
        output.writeBytes(details);
    }
}
