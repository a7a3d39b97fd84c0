package dev.tutti.replication.request.repeat;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.repeat.AttemptRegistry.AttemptId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The replica's side of the {@link RepeatDetector}. It uses no disk. Confined to the shard's event loop.
 *
 * <pre>
 * request   sequence (8 bytes), slot (1), fingerprint (8)
 * response  sequence (8), slot (1), {@link Reply}
 * </pre>
 */
final class RegistryServer {
    /** A reply with this many attempts may omit others. */
    static final int MAX_EQUAL_ATTEMPT_COUNT = 64;

    /** The registry takes 36 bytes per entry, once the shard has got its first attempt. */
    private static final int CAPACITY = 1 << 17;

    /** A driver stops repeating a statement at its request timeout, which is at most this by default. */
    private static final long MAX_REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(12);

    /** @param isComplete false if the replica may have forgotten an equal attempt in a restart */
    record Reply(boolean isComplete, List<AttemptId> equalAttempts) {
        void writeTo(ByteWriter output) {
            output.writeBoolean(isComplete);
            for (AttemptId attempt : equalAttempts) {
                output.writeSizedBytes(attempt.coordinator().address().getBytes(UTF_8))
                        .writeVarInt(attempt.coordinator().shard())
                        .writeLong(attempt.sequence());
            }
        }

        static Reply readFrom(ByteReader input) {
            var reply = new Reply(input.readBoolean(), new ArrayList<>(0));
            while (input.hasRemaining()) {
                var coordinator = new Endpoint(new String(input.readSizedBytes(), UTF_8), input.readVarInt());
                reply.equalAttempts.add(new AttemptId(coordinator, input.readLong()));
            }
            return reply;
        }
    }

    private final ShardContext shard;
    private final long startNanos;
    private final ByteWriter message = new ByteWriter();
    private @Nullable AttemptRegistry registry;

    RegistryServer(ShardContext shard) {
        this.shard = shard;
        startNanos = shard.getMonotonicNanos();
        shard.transport().setHandler(MessageType.REGISTRATION_REQUEST, this::handleRequest);
    }

    Reply register(long fingerprint, AttemptId attempt) {
        if (registry == null) {
            registry = new AttemptRegistry(CAPACITY);
        }
        return new Reply(
                shard.getMonotonicNanos() - startNanos >= MAX_REPEAT_DELAY_NANOS,
                registry.register(fingerprint, attempt, MAX_EQUAL_ATTEMPT_COUNT));
    }

    private void handleRequest(Endpoint sender, ByteReader payload) {
        long sequence = payload.readLong();
        message.clear().writeLong(sequence).writeByte(payload.readUnsignedByte());
        register(payload.readLong(), new AttemptId(sender, sequence)).writeTo(message);
        var _ = shard.transport().send(sender, MessageType.REGISTRATION_RESPONSE, message);
    }
}
