package dev.tutti.replication.request.repeat;

import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.repeat.AttemptRegistry.AttemptId;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the latest attempts that one shard has coordinated, and decides with the log of another shard whether two equal
 * attempts can belong to one statement. Confined to the shard's event loop.
 */
final class AttemptLog {
    private static final int CAPACITY = 1 << 15;

    /**
     * Two statements with one timestamp were sent at the same time. After a longer interval, the client may have repeated
     * a statement at its own timeout, which leaves the connection open.
     */
    private static final long MAX_ARRIVAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    record StatusRequest(long sequence) {}

    /** @param ageNanos the time since the attempt's arrival */
    record Status(boolean isRefused, boolean isInterrupted, long ageNanos) {}

    private static final RpcMethod<StatusRequest, Status> GET_STATUS =
            new RpcMethod<>("attempt.status", StatusRequest.class, Status.class);

    private final ShardContext shard;
    private final long timeoutNanos;

    /** Is drawn at each start, so that no sequence of an earlier process is found. */
    private final long firstSequence;

    private @Nullable ClientAttempt[] attempts = {};
    private long nextSequence;

    AttemptLog(ShardContext shard, long timeoutNanos) {
        this.shard = shard;
        this.timeoutNanos = timeoutNanos;
        firstSequence = shard.loop().getRandom().nextLong(Long.MAX_VALUE / 2);
        nextSequence = firstSequence;
        shard.rpc()
                .register(GET_STATUS, (_, request) -> CompletableFuture.completedFuture(getStatus(request.sequence())));
    }

    /** Returns the attempt's sequence. */
    long add(ClientAttempt attempt) {
        if (attempts.length == 0) {
            attempts = new ClientAttempt[CAPACITY];
        }
        attempts[(int) (nextSequence % CAPACITY)] = attempt;
        return nextSequence++;
    }

    private Status getStatus(long sequence) {
        boolean isRetained = sequence >= Math.max(firstSequence, nextSequence - CAPACITY) && sequence < nextSequence;
        ClientAttempt attempt = isRetained ? attempts[(int) (sequence % CAPACITY)] : null;
        return attempt == null
                ? new Status(false, true, 0)
                : new Status(attempt.isRefused(), attempt.isInterrupted(), getAgeNanos(attempt));
    }

    /**
     * Completes with false unless other was refused, or the client is anonymous and neither attempt has given it a reason to
     * repeat it. One driver instance does not generate a timestamp twice by default, but it can repeat a statement at any time.
     */
    CompletableFuture<Boolean> isIndependent(ClientAttempt attempt, AttemptId other) {
        return shard.rpc()
                .call(other.coordinator(), GET_STATUS, new StatusRequest(other.sequence()), timeoutNanos)
                .handle((status, failure) -> failure == null
                        && (status.isRefused()
                                || (!attempt.isIdentified()
                                        && !status.isInterrupted()
                                        && !attempt.isInterrupted()
                                        && Math.abs(status.ageNanos() - getAgeNanos(attempt))
                                                <= MAX_ARRIVAL_INTERVAL_NANOS)));
    }

    private long getAgeNanos(ClientAttempt attempt) {
        return shard.getMonotonicNanos() - attempt.getArrivalNanos();
    }
}
