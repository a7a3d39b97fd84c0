package dev.tutti.cql.read;

import dev.tutti.cluster.metadata.Role;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.execution.ResultMemory;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.ReplicaBinding;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.SerialRead;
import org.jspecify.annotations.Nullable;

/**
 * Reads the replicas within a statement's {@link ResultMemory}. Each command states what is reserved for it, and fails
 * with {@link RequestFailure.ExceedsReservation} if a replica's result is larger. Confined to the shard's loop.
 */
public final class ReservingStore implements PartitionSource {
    /** Covers a wave of answers to a range scan, which is planned to fill one page of it. */
    private static final int MIN_RANGE_SCAN_BYTES = 1 << 20;

    private final StatementAttempt attempt;
    private final ResultMemory memory;
    private final DataService dataService;
    private final ConsistencyLevel consistency;
    private final boolean isSerial;
    private final long sliceBytes;
    private int rangeScanBytes = MIN_RANGE_SCAN_BYTES;

    /** @param sliceBytes the size of the slices, which each read carries */
    public ReservingStore(StatementAttempt attempt, long sliceBytes) {
        this.attempt = attempt;
        this.sliceBytes = sliceBytes;
        memory = attempt.getResultMemory();
        dataService = attempt.getDataService();
        isSerial = QueryOptions.isSerial(attempt.getOptions().consistencyCode());
        consistency = isSerial ? ConsistencyLevel.QUORUM : attempt.getConsistency();
    }

    @Override
    public int getReadLimitBytes() {
        return memory.getReadLimitBytes();
    }

    @Override
    public boolean tryReserveReadAhead() {
        return memory.tryReserveReadAhead(memory.getReadLimitBytes() + sliceBytes);
    }

    @Override
    public void read(ReadCommand command, @Nullable ReplicaBinding binding, RequestCallback<ReadResult> callback) {
        attempt.getContext().recordAccess(command.key().token());
        int limitBytes = memory.getReadLimitBytes();
        long byteCount = limitBytes + sliceBytes;
        if (!attempt.tryUseReplicas(command.key(), consistency) || !memory.tryBeginRead(byteCount)) {
            return;
        }
        var exchange = new Exchange<ReadResult>(byteCount, callback) {
            @Override
            boolean tryHoldResult(ReadResult result) {
                memory.holdResult(result.rows().length);
                return true;
            }
        };
        if (!isSerial) {
            dataService.read(command.withReservedBytes(limitBytes), consistency, binding, exchange);
        } else if (binding == null) {
            SerialRead.start(
                    dataService,
                    command.withReservedBytes(limitBytes),
                    attempt.getPlannedMetadata().getEpoch(),
                    exchange);
        } else {
            attempt.fail(
                    CqlException.invalid(
                            "A response at SERIAL is limited to what one read returns, 16 MiB of a partition; use paging, or QUORUM"));
            memory.endRead(byteCount);
        }
    }

    @Override
    public void raiseReadLimit(int resultBytes) {
        memory.raiseReadLimit(resultBytes);
    }

    @Override
    public void raiseRangeScanLimit(int resultBytes) {
        rangeScanBytes = resultBytes + MIN_RANGE_SCAN_BYTES;
    }

    @Override
    public void releaseResult(ReadResult result) {
        memory.releaseResult(result.rows().length);
    }

    @Override
    public void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback) {
        attempt.getContext().recordAccess(RequestObserver.NO_TOKEN);
        if (!memory.tryHoldRangeScan(0) || !memory.tryBeginRead(rangeScanBytes)) {
            return;
        }
        dataService.listPartitions(
                command.withReservedBytes(rangeScanBytes), consistency, new Exchange<>(rangeScanBytes, callback) {
                    @Override
                    boolean tryHoldResult(PartitionPage page) {
                        return memory.tryHoldRangeScan(rangeScanBytes);
                    }
                });
    }

    /** An aggregate or a filter cannot return a short page, so by default it stops yielding before its client times out. */
    private boolean mayYield() {
        return attempt.getContext().isBackground()
                && (attempt.getSession().getPriority() == Role.Priority.BACKGROUND
                        || attempt.getShard().getLoop().getClock().getMonotonicNanos() - attempt.getStartNanos()
                                < PageAssembler.MAX_PAGE_NANOS);
    }

    private abstract class Exchange<T> implements RequestCallback<T> {
        private final long byteCount;
        private final RequestCallback<T> callback;
        private final boolean isBackground = mayYield();

        Exchange(long byteCount, RequestCallback<T> callback) {
            this.byteCount = byteCount;
            this.callback = callback;
        }

        abstract boolean tryHoldResult(T result);

        @Override
        public final boolean isBackground() {
            return isBackground;
        }

        @Override
        public final void onSuccess(T result) {
            memory.endRead(byteCount);
            if (!attempt.isEnded() && tryHoldResult(result)) {
                callback.onSuccess(result);
            }
        }

        @Override
        public final void onFailure(RequestFailure failure) {
            memory.endRead(byteCount);
            callback.onFailure(failure);
        }
    }
}
