package dev.tutti.replication.convergence.state;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcException;
import dev.tutti.core.runtime.RpcMethod;
import dev.tutti.replication.convergence.ConvergenceSettings;
import dev.tutti.replication.transfer.TransferContext;
import dev.tutti.replication.transfer.TransferException;
import dev.tutti.storage.PartitionStore;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageHealth;
import dev.tutti.storage.StorageMaintenance;
import dev.tutti.storage.TransferStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The services that the parts of one shard's convergence share. */
public record ConvergenceContext(
        ConvergenceSettings settings,
        TransferContext transfer,
        ClusterService cluster,
        Supplier<ClusterMetadata> metadataView) {
    public ClusterClock closedTimestampClock() {
        return cluster.getTimeService().getClusterClock();
    }

    public EventLoop loop() {
        return transfer.loop();
    }

    public Rpc rpc() {
        return transfer.rpc();
    }

    public PartitionStore storage() {
        return transfer.engine();
    }

    public TransferStore transferStore() {
        return transfer.engine();
    }

    public StorageMaintenance storageMaintenance() {
        return transfer.engine();
    }

    public StorageHealth storageHealth() {
        return transfer.engine();
    }

    public ClusterMetadata getMetadata() {
        return metadataView.get();
    }

    public long getSchemaEpoch() {
        return getMetadata().getCheckpoint().schema().modificationEpoch();
    }

    public List<Integer> getTableIds(int keyspaceId) {
        return getMetadata().getStoredTables(keyspaceId).stream()
                .map(TableMetadata::id)
                .toList();
    }

    public RandomGenerator getRandom() {
        return loop().getRandom();
    }

    /** Calls a peer with the timeout of rounds. */
    public <Q, R> CompletableFuture<R> callPeer(Endpoint peer, RpcMethod<Q, R> method, Q request) {
        return rpc().call(peer, method, request, settings.getRoundTimeoutNanos());
    }

    /** Returns the result of a step that runs from the loop's background queue, under name. */
    public <T> CompletableFuture<T> callInBackground(String name, Supplier<CompletableFuture<T>> step) {
        return Futures.callOn(task -> loop().executeBackground(name, task), step);
    }

    /**
     * Like {@link EventLoop#requireSuccess}, for work that writes to storage. Storage closes before the loop stops, and the
     * next start repeats whatever that interrupts.
     */
    public void requireSuccessUnlessClosed(CompletableFuture<?> future) {
        loop().requireSuccess(future.handle((_, failure) -> {
            if (failure != null
                    && !(Futures.unwrap(failure) instanceof StorageException cause
                            && cause.getReason() == StorageException.Reason.CLOSED)) {
                throw new CompletionException(Futures.unwrap(failure));
            }
            return failure == null;
        }));
    }

    public long getNowNanos() {
        return loop().getClock().getMonotonicNanos();
    }

    /**
     * Returns the message of a failure that a later attempt may not have: of a peer, the network or the disk.
     *
     * @throws IllegalStateException if the failure is a bug
     */
    public static String describeTransientFailure(Throwable failure) {
        Throwable cause = Futures.unwrap(failure);
        if (cause instanceof RpcException
                || cause instanceof TransferException
                || cause instanceof MalformedDataException
                || cause instanceof IOException
                || cause instanceof UncheckedIOException) {
            return String.valueOf(cause.getMessage());
        }
        throw new IllegalStateException("convergence failed unexpectedly", cause);
    }
}
