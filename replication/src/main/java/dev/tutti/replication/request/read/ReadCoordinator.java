package dev.tutti.replication.request.read;

import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.memory.Reusable;
import dev.tutti.replication.replica.ReadBatcher;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts one shard's reads, and holds what they share. Confined to the shard's event loop. */
public final class ReadCoordinator {
    final CoordinatorContext context;
    final Reusable<Reconciler> reconciler = new Reusable<>(Reconciler::new);
    long hedgedReadCount;
    long repairedReadCount;
    long confirmableReadCount;
    long sampleMismatchCount;

    private final long[] countsByOutcome = new long[ConfirmationOutcome.values().length];
    private final ReadCoalescer coalescer;

    public ReadCoordinator(CoordinatorContext context) {
        this.context = context;
        coalescer = new ReadCoalescer(
                new ReadBatcher(context.shard.loop(), context.shard.storage()::prefetch),
                (command, consistency, callback) ->
                        new ReadRequest(this, command, null, null, consistency, callback).start());
    }

    public void read(
            ReadCommand command,
            @Nullable RangeScanScope rangeScan,
            @Nullable ReplicaBinding binding,
            ConsistencyLevel consistency,
            RequestCallback<ReadResult> callback) {

        if (rangeScan == null && binding == null && callback.getTrace() == null && !callback.isBackground()) {
            coalescer.add(command, consistency, callback);
        } else {

            new ReadRequest(this, command, rangeScan, binding, consistency, callback).start();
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
