package dev.tutti.cql.read;

import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.cql.execution.Request;
import dev.tutti.cql.execution.ResultMemory;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;

/**
 * Reads the replicas within a statement's {@link ResultMemory}. Each command states what is reserved for it, and is sent
 * again with more if a replica's result is larger. Confined to the shard's loop.
 */
final class ReservingStore implements PartitionSource {
    /** Covers a wave of answers to a range scan, which is planned to fill one page of it. */
    private static final int MIN_RANGE_SCAN_BYTES = 1 << 20;

    private final Request request;
    private final ResultMemory memory;
    private final DataService dataService;
    private final ConsistencyLevel consistency;
    private final long sliceBytes;
    private int rangeScanBytes = MIN_RANGE_SCAN_BYTES;

    /** @param sliceBytes the size of the slices, which each read carries */
    ReservingStore(Request request, long sliceBytes) {
        this.request = request;
        this.sliceBytes = sliceBytes;
        memory = request.getResultMemory();
        dataService = request.getShard().getDataService();
        consistency = request.getConsistency();
    }

    @Override
    public boolean tryReserveReadAhead() {
        return memory.tryReserveReadAhead(memory.getReadLimitBytes() + sliceBytes);
    }

    @Override
    public void read(ReadCommand command, RequestCallback<ReadResult> callback) {
        int limitBytes = memory.getReadLimitBytes();
        long byteCount = limitBytes + sliceBytes;
        memory.beginRead(byteCount);
        dataService.read(command.withReservedBytes(limitBytes), consistency, new Exchange<>(byteCount, callback) {
            @Override
            void holdResult(ReadResult result) {
                memory.holdResult(result.rows().length);
            }

            @Override
            void retry(int resultBytes) {
                memory.raiseReadLimit(resultBytes);
                read(command, callback);
            }
        });
    }

    @Override
    public void releaseResult(ReadResult result) {
        memory.releaseResult(result.rows().length);
    }

    @Override
    public void listPartitions(RangeScanCommand command, RequestCallback<PartitionPage> callback) {
        memory.setRangeScanBytes(0);
        memory.beginRead(rangeScanBytes);
        dataService.listPartitions(
                command.withReservedBytes(rangeScanBytes), consistency, new Exchange<>(rangeScanBytes, callback) {
                    @Override
                    void holdResult(PartitionPage page) {
                        memory.setRangeScanBytes(rangeScanBytes);
                    }

                    @Override
                    void retry(int resultBytes) {
                        rangeScanBytes = resultBytes + MIN_RANGE_SCAN_BYTES;
                        listPartitions(command, callback);
                    }
                });
    }

    private abstract class Exchange<T> implements RequestCallback<T> {
        private final long byteCount;
        private final RequestCallback<T> callback;

        Exchange(long byteCount, RequestCallback<T> callback) {
            this.byteCount = byteCount;
            this.callback = callback;
        }

        abstract void holdResult(T result);

        abstract void retry(int resultBytes);

        @Override
        public final void onSuccess(T result) {
            memory.endRead(byteCount);
            if (!request.isCompleted()) {
                holdResult(result);
                callback.onSuccess(result);
            }
        }

        @Override
        public final void onFailure(RequestFailure failure) {
            memory.endRead(byteCount);
            if (!(failure instanceof RequestFailure.ExceedsReservation(int resultBytes))) {
                callback.onFailure(failure);
            } else if (!request.isCompleted()) {
                try {
                    retry(resultBytes);
                } catch (RuntimeException exception) {
                    request.fail(exception);
                }
            }
        }
    }
}
