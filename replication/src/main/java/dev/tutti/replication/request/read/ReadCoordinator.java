package dev.tutti.replication.request.read;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.replica.ReadBatcher;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.attempt.AttemptTable;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import dev.tutti.replication.request.clock.ExpiryGuard;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts one shard's reads, and holds what they share. Confined to the shard's event loop. */
public final class ReadCoordinator {
    final CoordinatorContext context;
    final Reusable<Reconciler> reconciler = new Reusable<>(Reconciler::new);
    final SourceHedgeLimiter sourceHedges;
    final long boundSkewMicros;
    long hedgedReadCount;
    long repairedReadCount;
    long confirmableReadCount;
    long sampleMismatchCount;

    private final long[] countsByOutcome = new long[ConfirmationOutcome.values().length];
    private final TimeService timeService;
    private final ReadCoalescer guardedReads;
    private final ReadCoalescer timelessReads;

    /** The one reading of the clocks for the reads that the batcher is starting. Null if the clock is untrusted. */
    private @Nullable RequestTime batchTime;

    public ReadCoordinator(CoordinatorContext context) {
        this.context = context;
        timeService = context.shard.cluster().getTimeService();
        boundSkewMicros = context.shard.convergence().getSummarizer().getBoundSkewMicros();
        sourceHedges = new SourceHedgeLimiter(context.shard.loop(), new ActiveAttempts(context.attempts));
        var batcher = new ReadBatcher(context.shard.loop(), this::prepareBatch);
        guardedReads = new ReadCoalescer(
                batcher,
                (command, consistency, callback) -> startGuardedRead(command, null, consistency, batchTime, callback));
        timelessReads = new ReadCoalescer(
                batcher,
                (command, consistency, callback) -> startRead(command, null, null, consistency, batchTime, callback));
    }

    /** Reads one partition under an {@link ExpiryGuard}, or starts a range scan, which the caller must guard. */
    public void read(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {
        if (rangeScan != null) {
            startRead(command, rangeScan, binding, consistency, timeService.readRequestTime(), callback);
        } else if (binding == null && callback.getTrace() == null && !callback.isBackground()) {
            guardedReads.add(command, consistency, callback);
        } else {
            startGuardedRead(command, binding, consistency, timeService.readRequestTime(), callback);
        }
    }

    /** Reads a partition in which nothing expires, so that the command's time may be arbitrary. */
    public void readWithoutExpiry(
            ReadCommand command, ConsistencyLevel consistency, RequestCallback<ReadResult> callback) {
        timelessReads.add(command, consistency, callback);
    }

    private void prepareBatch(List<PartitionKey> keys) {
        batchTime = timeService.readRequestTime();
        context.shard.storage().prefetch(keys);
    }

    private void startGuardedRead(
            ReadCommand command,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            @Nullable RequestTime time,
            RequestCallback<ReadResult> callback) {
        ExpiryGuard guard = ExpiryGuard.create(command.nowSeconds(), time, timeService);
        startRead(
                guard == null ? command : command.withNowSeconds(guard.minSeconds()),
                null,
                binding,
                consistency,
                time,
                guard == null ? callback : guard.guardRead(callback));
    }

    private void startRead(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            @Nullable RequestTime time,
            RequestCallback<ReadResult> callback) {
        if (time == null) {
            callback.onFailure(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK);
        } else {
            new ReadRequest(this, command, rangeScan, binding, consistency, time, callback).start();
        }
    }

    private record ActiveAttempts(AttemptTable table) implements SourceHedgeLimiter.Attempts {
        @Override
        public boolean needsHedge(long attemptId) {
            return table.get(attemptId) instanceof ReadAttempt attempt && attempt.getSucceededMask() == 0;
        }

        @Override
        public boolean tryHedge(long attemptId) {
            return table.get(attemptId) instanceof ReadAttempt attempt && attempt.tryHedgeSource();
        }
    }

    void recordOutcome(ConfirmationOutcome outcome) {
        countsByOutcome[outcome.ordinal()]++;
    }

    public Map<ConfirmationOutcome, Long> getConfirmationCounts() {
        var counts = new EnumMap<ConfirmationOutcome, Long>(ConfirmationOutcome.class);
        for (ConfirmationOutcome outcome : ConfirmationOutcome.values()) {
            counts.put(outcome, countsByOutcome[outcome.ordinal()]);
        }
        return counts;
    }

    public long getSampleMismatchCount() {
        return sampleMismatchCount;
    }

    public long getHedgedReadCount() {
        return hedgedReadCount;
    }

    public long getRepairedReadCount() {
        return repairedReadCount;
    }
}
