package dev.tutti.cql.execution;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.Wire;
import dev.tutti.replication.request.RequestFailure;

/** Converts a coordinator's failures to protocol errors that make the same guarantees. */
public final class Failures {
    /** The kinds of write that an error names. BATCH promises that the batch log will finish the write. */
    public enum WriteType {
        SIMPLE,
        BATCH,
        UNLOGGED_BATCH,
        CAS,
        COUNTER
    }

    private Failures() {}

    public static CqlException toReadError(StatementAttempt attempt, RequestFailure failure) {
        return convert(
                attempt.getOptions().consistencyCode(),
                failure,
                ErrorCode.READ_TIMEOUT,
                ErrorCode.READ_FAILURE,
                "",
                new byte[] {0});
    }

    public static CqlException toWriteError(StatementAttempt attempt, RequestFailure failure, WriteType writeType) {
        var suffix = new ByteWriter();
        Wire.writeString(suffix, writeType.name());
        return convert(
                writeType == WriteType.CAS
                        ? attempt.getOptions().serialConsistencyCode()
                        : attempt.getOptions().consistencyCode(),
                failure,
                ErrorCode.WRITE_TIMEOUT,
                ErrorCode.WRITE_FAILURE,
                "The outcome of the write is unknown: ",
                suffix.toByteArray());
    }

    private static CqlException convert(
            int consistencyCode,
            RequestFailure failure,
            ErrorCode timeoutCode,
            ErrorCode failureCode,
            String messagePrefix,
            byte[] detailsSuffix) {
        var details = new ByteWriter().writeShort(consistencyCode);
        return switch (failure) {
            case RequestFailure.Unavailable(int requiredCount, int aliveCount, String message) ->
                new CqlException(
                        ErrorCode.UNAVAILABLE,
                        message,
                        details.writeInt(requiredCount).writeInt(aliveCount).toByteArray());
            case RequestFailure.Overloaded(String message) -> new CqlException(ErrorCode.OVERLOADED, message);
            case RequestFailure.ExceedsReservation _, RequestFailure.OutdatedPlan _ ->
                new CqlException(ErrorCode.OVERLOADED, failure.message());
            case RequestFailure.NotCoordinating(String message) ->
                new CqlException(ErrorCode.IS_BOOTSTRAPPING, message);
            case RequestFailure.Invalid(String message) -> CqlException.invalid(message);
            case RequestFailure.TimedOut(int requiredCount, int receivedCount, String message) -> {
                details.writeInt(receivedCount).writeInt(requiredCount).writeBytes(detailsSuffix);
                yield new CqlException(timeoutCode, messagePrefix + message, details.toByteArray());
            }
            case RequestFailure.Failed(
                    int requiredCount,
                    int receivedCount,
                    int failureCount,
                    String message,
                    boolean _) -> {
                details.writeInt(receivedCount).writeInt(requiredCount).writeInt(failureCount);
                yield new CqlException(
                        failureCode,
                        messagePrefix + message,
                        details.writeBytes(detailsSuffix).toByteArray());
            }
        };
    }
}
