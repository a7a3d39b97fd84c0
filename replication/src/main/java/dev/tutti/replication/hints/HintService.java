package dev.tutti.replication.hints;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.memory.Reusable;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Hinted handoff for short outages. Hints never count toward a quorum and are never needed for correctness: whatever
 * is dropped here, anti-entropy delivers. A sender has one batch in flight per replica, and the replica answers only
 * after its background scheduler has let it apply the batch, so the receiver sets the pace. Confined to the shard's
 * event loop.
 */
public final class HintService {
    record HintBatch(List<Mutation> hints) {}

    /** @param appliedCount the hints that are durable; the replica refused the others, usually as closed */
    record HintReceipt(int appliedCount) {}

    private static final RpcMethod<HintBatch, HintReceipt> DELIVER =
            new RpcMethod<>("hints.deliver", HintBatch.class, HintReceipt.class);
    private static final int MAX_BATCH_BYTES = 16 << 10;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Lets a delivery outlast two attempts that time out, however short the closed timestamp margin is. */
    private static final long MIN_OUTAGE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ShardContext shard;
    private final Replica replica;
    private final long maxStoredBytes;

    /**
     * After an outage this long, the replica has closed the HLC times of the oldest hints; see journal/design/hints.md.
     */
    private final long maxOutageNanos;

    private final Map<Endpoint, Delivery> deliveries = new HashMap<>();
    private final Function<Endpoint, Delivery> deliveryFactory = Delivery::new;
    private final Reusable<RowMerger> merger = new Reusable<>(RowMerger::new);
    private final long[] missedCounts = new long[HintCause.values().length];
    private long storedBytes;
    private long deliveredCount;
    private long droppedCount;

    public HintService(ShardContext shard, Replica replica, long maxStoredBytes, Duration sealMargin) {
        maxOutageNanos = Math.max(MIN_OUTAGE_LIMIT_NANOS, sealMargin.toNanos());
        this.shard = shard;
        this.replica = replica;
        this.maxStoredBytes = maxStoredBytes;
    }

    /** Starts accepting hints from other nodes. */
    public void start() {
        shard.rpc().register(DELIVER, (_, batch) -> applyBatch(batch));
    }

    /** Keeps a write that target missed, if there is room. */
    public void add(Endpoint target, Mutation mutation, HintCause cause) {
        missedCounts[cause.ordinal()]++;
        if (storedBytes + mutation.rows().length > maxStoredBytes) {
            droppedCount++;
            return;
        }
        deliveries.computeIfAbsent(target, deliveryFactory).add(mutation);
    }

    public long getStoredBytes() {
        return storedBytes;
    }

    public long getStoredCount() {
        return deliveries.values().stream()
                .mapToLong(delivery -> delivery.queue.getCount())
                .sum();
    }

    public Map<HintCause, Long> getMissedCounts() {
        return Arrays.stream(HintCause.values())
                .collect(Collectors.toMap(cause -> cause, cause -> missedCounts[cause.ordinal()]));
    }

    public long getDeliveredCount() {
        return deliveredCount;
    }

    public long getDroppedCount() {
        return droppedCount;
    }

    private CompletableFuture<HintReceipt> applyBatch(HintBatch batch) {
        return shard.scheduler()
                .runOnLoop(
                        JobKind.HINTS,
                        () -> batch.hints().stream().map(this::applyHint).toList())
                .thenCompose(Futures::collect)
                .thenApply(outcomes -> new HintReceipt(Collections.frequency(outcomes, true)));
    }

    /** Admits a hint like a live write, unless its range has moved away. Completes with whether it is durable. */
    private CompletableFuture<Boolean> applyHint(Mutation hint) {
        ClusterMetadata metadata = shard.metadata().refresh();
        TableMetadata table = metadata.getTable(hint.key().tableId());
        if (table == null) {
            return CompletableFuture.completedFuture(false);
        }
        int range = Tokens.getRange(hint.key().token(), metadata.getRangeCount());
        ReplicaSet replicas = metadata.getReplicaSet(table.keyspaceId(), range);
        int nodeId = shard.cluster().getLocalNodeId();
        var isApplied = new CompletableFuture<Boolean>();
        if (replicas.isMember(nodeId)
                && metadata.getEndpoint(nodeId, range).equals(shard.rpc().getLocalEndpoint())) {
            replica.write(
                    shard.metadata().createFence(replicas),
                    hint,
                    hint.computeTimes(),
                    (status, _, _) -> isApplied.complete(status == ReplicaStatus.OK));
        } else {
            isApplied.complete(false);
        }
        return isApplied;
    }

    /** Exists from a replica's first missed write until it has taken all its hints or left the cluster. */
    private final class Delivery {
        private final Endpoint target;
        private final HintQueue queue = new HintQueue();
        private long lastProgressNanos = shard.getMonotonicNanos();
        private boolean isAbandoned;

        Delivery(Endpoint target) {
            this.target = target;
            shard.loop()
                    .requireSuccess(shard.loop()
                            .delay(RETRY_DELAY_NANOS)
                            .thenCompose(_ -> Futures.repeatWhile(shard.loop(), this::deliverBatch)));
        }

        void add(Mutation mutation) {
            long previousBytes = queue.getSizeBytes();
            if (isAbandoned || !queue.add(mutation, merger.get())) {
                droppedCount++;
            }
            storedBytes += queue.getSizeBytes() - previousBytes;
        }

        /** An abandoned delivery sends empty batches, only to learn when the outage ends. */
        private CompletableFuture<Boolean> deliverBatch() {
            long previousBytes = queue.getSizeBytes();
            List<Mutation> hints = queue.removeBatch(MAX_BATCH_BYTES);
            storedBytes += queue.getSizeBytes() - previousBytes;
            return shard.rpc()
                    .call(target, DELIVER, new HintBatch(hints), DELIVERY_TIMEOUT_NANOS)
                    .exceptionally(_ -> null)
                    .thenCompose(receipt -> receipt == null ? handleUndelivered(hints) : handleReceipt(hints, receipt));
        }

        /** A refusal is final. */
        private CompletableFuture<Boolean> handleReceipt(List<Mutation> hints, HintReceipt receipt) {
            deliveredCount += receipt.appliedCount();
            droppedCount += hints.size() - receipt.appliedCount();
            lastProgressNanos = shard.getMonotonicNanos();
            return CompletableFuture.completedFuture(continueIf(queue.getCount() > 0));
        }

        private CompletableFuture<Boolean> handleUndelivered(List<Mutation> hints) {
            hints.forEach(this::add);
            if (shard.getMonotonicNanos() - lastProgressNanos > maxOutageNanos) {
                isAbandoned = true;
                droppedCount += queue.getCount();
                storedBytes -= queue.getSizeBytes();
                queue.clear();
            }
            return shard.loop()
                    .delay(isAbandoned ? DELIVERY_TIMEOUT_NANOS : RETRY_DELAY_NANOS)
                    .thenApply(_ ->
                            continueIf(!isAbandoned || shard.metadata().get().hasEndpoint(target)));
        }

        private boolean continueIf(boolean hasWork) {
            if (!hasWork) {
                deliveries.remove(target);
            }
            return hasWork;
        }
    }
}
