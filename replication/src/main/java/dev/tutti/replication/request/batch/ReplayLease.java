package dev.tutti.replication.request.batch;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestException;
import dev.tutti.replication.request.RequestFailure;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a replay write old timestamps for a short time after a majority has shown that its entry is open. Purging waits that
 * long after the entry's deletion, so a replay that is paused cannot undo a purged delete. Confined to the shard's event loop.
 */
final class ReplayLease {
    private static final RequestFailure CLOSED_ENTRY =
            new RequestFailure.NotCoordinating("another replay has finished the batch");

    private final BatchCoordinator coordinator;
    private final PartitionKey logKey;
    private long maxHlcTime = Long.MIN_VALUE;
    private @Nullable CompletableFuture<Optional<BatchRows.Header>> renewal;

    ReplayLease(BatchCoordinator coordinator, PartitionKey logKey) {
        this.coordinator = coordinator;
        this.logKey = logKey;
    }

    long getMaxHlcTime() {
        return maxHlcTime;
    }

    BatchReader createReader() {
        return new BatchReader(coordinator, logKey, ConsistencyLevel.findMajority(coordinator.getMetadata(), logKey));
    }

    /** Completes with nothing unless the entry needs a replay, and otherwise extends the lease. */
    CompletableFuture<Optional<BatchRows.Header>> readOpenHeader(BatchReader reader) {
        if (!coordinator.getTimeService().getClusterClock().isSet()) {
            return CompletableFuture.failedFuture(new RequestException(RequestFailure.NotCoordinating.UNTRUSTED_CLOCK));
        }
        long deadline = coordinator.getClusterMicros() + coordinator.admission.writeWindowMicros;
        return reader.readHeader().thenApply(found -> {
            Optional<BatchRows.Header> open =
                    found.filter(header -> header.state().needsReplay());
            maxHlcTime = open.isPresent() ? deadline : Long.MIN_VALUE;
            return open;
        });
    }

    /** Runs task at once, or after a renewal if under half of the lease remains. */
    void runWithLease(Runnable task, Consumer<RequestFailure> failureHandler) {
        if (coordinator.getClusterMicros() + coordinator.admission.writeWindowMicros / 2 <= maxHlcTime) {
            task.run();
        } else {
            renewLease(task, failureHandler);
        }
    }

    /** Concurrent callers share one read. */
    void renewLease(Runnable task, Consumer<RequestFailure> failureHandler) {
        if (renewal == null || renewal.isDone()) {
            renewal = readOpenHeader(createReader());
        }
        coordinator.context.shard.loop().requireSuccess(renewal.handle((header, failure) -> {
            if (failure != null) {
                failureHandler.accept(((RequestException) Futures.unwrap(failure)).getFailure());
            } else if (header.isEmpty()) {
                failureHandler.accept(CLOSED_ENTRY);
            } else {
                task.run();
            }
            return null;
        }));
    }
}
