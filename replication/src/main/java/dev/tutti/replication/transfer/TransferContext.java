package dev.tutti.replication.transfer;

import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.core.runtime.RpcRelay;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.PartitionStore;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageHealth;
import dev.tutti.storage.TransferStore;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a transfer use on their shard.
 *
 * @param relay carries the calls of {@link #callPeer}, unless it is null
 */
public record TransferContext(
        TransferSettings settings,
        EventLoop loop,
        Rpc rpc,
        StorageEngine engine,
        BackgroundScheduler scheduler,
        int rangeCount,
        TransferCounters counters,
        @Nullable Endpoint relay) {
    public TransferContext(
            TransferSettings settings,
            EventLoop loop,
            Rpc rpc,
            StorageEngine engine,
            BackgroundScheduler scheduler,
            int rangeCount,
            TransferCounters counters) {
        this(settings, loop, rpc, engine, scheduler, rangeCount, counters, null);
    }

    public TransferContext withRelay(Endpoint newRelay) {
        return new TransferContext(settings, loop, rpc, engine, scheduler, rangeCount, counters, newRelay);
    }

    public PartitionStore storage() {
        return engine;
    }

    public TransferStore transferStore() {
        return engine;
    }

    public StorageHealth storageHealth() {
        return engine;
    }

    /** Calls a peer with the timeout of transfers. */
    public <Q, R> CompletableFuture<R> callPeer(Endpoint peer, RpcMethod<Q, R> method, Q request) {
        long timeoutNanos = settings.timeout().toNanos();
        return relay == null
                ? rpc.call(peer, method, request, timeoutNanos)
                : RpcRelay.callThroughRelay(rpc, relay, peer, method, request, timeoutNanos);
    }

    /** Runs a slice off the loop. It is paced unless a client waits for it. */
    <T> CompletableFuture<T> runBlocking(Purpose purpose, Callable<T> slice) {
        return purpose.isUrgent()
                ? loop.submitBlocking(WorkClass.READ, slice)
                : scheduler.runBlocking(getJobKind(purpose), slice);
    }

    /** Runs a slice on the loop. It is paced unless a client waits for it. */
    <T> CompletableFuture<T> runOnLoop(Purpose purpose, Callable<T> slice) {
        if (!purpose.isUrgent()) {
            return scheduler.runOnLoop(getJobKind(purpose), slice);
        }
        try {
            return CompletableFuture.completedFuture(slice.call());
        } catch (Exception e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    void recordScannedBytes(Purpose purpose, long byteCount) {
        if (purpose != Purpose.AUDIT) {
            counters.scannedBytes += byteCount;
        }
    }

    private static JobKind getJobKind(Purpose purpose) {
        return switch (purpose) {
            case READ_REPAIR, REPAIR, CATCH_UP, RECOVERY -> JobKind.REPAIR;
            case BOOTSTRAP -> JobKind.MOVE;
            case AUDIT -> JobKind.AUDIT;
        };
    }
}
