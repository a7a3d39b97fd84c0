package dev.tutti.replication.request.forward;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;

/**
 * The messages between a {@link StatementForwarder} and a {@link ForwardingServer}.
 *
 * <pre>
 * request   requestId (8 bytes), sessionId (8), sequence (8), deadlineMicros (8), {@link ForwardedStatement},
 *           and the byte 1 if the update needs {@link StatementOrigin#confirmWaiting}
 * response  requestId (8), the epoch since which the replica's schema and roles are unchanged (varint),
 *           0 and the sized result, or the kind of {@link RequestFailure} and its components
 * origin request   requestId (8), confirmationId (8)
 * origin response  confirmationId (8), whether the coordinator still waits (1)
 * </pre>
 */
final class ForwardingProtocol {
    /**
     * @param id is drawn at each start of the server, which forgets the sequence numbers that it has admitted
     * @param highestSequence the highest that the server has admitted from the caller
     */
    record SessionState(long id, long highestSequence) {}

    static final RpcMethod<Boolean, SessionState> OPEN =
            new RpcMethod<>("forward.open", Boolean.class, SessionState.class);

    private static final int SUCCESS = 0;
    private static final int UNAVAILABLE = 1;
    private static final int OVERLOADED = 2;
    private static final int NOT_COORDINATING = 3;
    private static final int INVALID = 4;
    private static final int EXCEEDS_RESERVATION = 5;
    private static final int OUTDATED_PLAN = 6;
    private static final int TIMED_OUT = 7;
    private static final int FAILED = 8;

    private ForwardingProtocol() {}

    static void writeSuccess(ByteWriter output, byte[] result) {
        output.writeByte(SUCCESS).writeSizedBytes(result);
    }

    static void writeFailure(ByteWriter output, RequestFailure failure) {
        ByteWriter message = switch (failure) {
            case RequestFailure.Unavailable refusal ->
                output.writeByte(UNAVAILABLE)
                        .writeVarInt(refusal.requiredCount())
                        .writeVarInt(refusal.aliveCount());
            case RequestFailure.Overloaded _ -> output.writeByte(OVERLOADED);
            case RequestFailure.NotCoordinating _ -> output.writeByte(NOT_COORDINATING);
            case RequestFailure.Invalid _ -> output.writeByte(INVALID);
            case RequestFailure.ExceedsReservation(int resultBytes) ->
                output.writeByte(EXCEEDS_RESERVATION).writeVarInt(resultBytes);
            case RequestFailure.OutdatedPlan _ -> output.writeByte(OUTDATED_PLAN);
            case RequestFailure.TimedOut timeout ->
                output.writeByte(TIMED_OUT).writeVarInt(timeout.requiredCount()).writeVarInt(timeout.receivedCount());
            case RequestFailure.Failed failed ->
                output.writeByte(FAILED)
                        .writeVarInt(failed.requiredCount())
                        .writeVarInt(failed.receivedCount())
                        .writeVarInt(failed.failureCount());
        };
        message.writeSizedBytes(failure.message().getBytes(UTF_8));
    }

    /** Passes what {@link #writeSuccess} or {@link #writeFailure} has written to callback. */
    static void readOutcome(ByteReader input, RequestCallback<byte[]> callback) {
        int code = input.readUnsignedByte();
        if (code == SUCCESS) {
            callback.onSuccess(input.readSizedBytes());
            return;
        }
        callback.onFailure(
                switch (code) {
                    case UNAVAILABLE ->
                        new RequestFailure.Unavailable(input.readVarInt(), input.readVarInt(), readText(input));
                    case OVERLOADED -> new RequestFailure.Overloaded(readText(input));
                    case NOT_COORDINATING -> new RequestFailure.NotCoordinating(readText(input));
                    case INVALID -> new RequestFailure.Invalid(readText(input));
                    case EXCEEDS_RESERVATION -> new RequestFailure.ExceedsReservation(input.readVarInt());
                    case OUTDATED_PLAN -> new RequestFailure.OutdatedPlan(readText(input));
                    case TIMED_OUT ->
                        new RequestFailure.TimedOut(input.readVarInt(), input.readVarInt(), readText(input));
                    case FAILED ->
                        new RequestFailure.Failed(
                                input.readVarInt(), input.readVarInt(), input.readVarInt(), readText(input));
                    default -> throw new MalformedDataException("unknown outcome of a forwarded statement " + code);
                });
    }

    private static String readText(ByteReader input) {
        return new String(input.readSizedBytes(), UTF_8);
    }
}
