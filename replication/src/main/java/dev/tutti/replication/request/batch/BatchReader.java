package dev.tutti.replication.request.batch;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestFuture;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads one {@link BatchEntry} from its replicas. Its futures fail with {@link RequestException}. Confined to the shard's loop. */
final class BatchReader {
    private final BatchCoordinator coordinator;
    private final PartitionKey logKey;
    private final ConsistencyLevel consistency;
    private final ByteWriter encodedEntry = new ByteWriter();

    BatchReader(BatchCoordinator coordinator, PartitionKey logKey, ConsistencyLevel consistency) {
        this.coordinator = coordinator;
        this.logKey = logKey;
        this.consistency = consistency;
    }

    /** Completes with nothing if the entry is deleted or has expired. */
    CompletableFuture<Optional<BatchRows.Header>> readHeader() {
        return readRows().thenApply(this::decodeFirstRows);
    }

    /** Stands for {@link #readHeader} if a scan has returned the entry's first row already. */
    Optional<BatchRows.Header> decodeFirstRows(byte[] rows) {
        var _ = BatchRows.appendChunks(rows, encodedEntry);
        return Optional.ofNullable(BatchRows.findHeader(rows, coordinator.getWallSeconds()));
    }

    /** Call it after {@link #readHeader}. Completes with nothing if the entry has been deleted since. */
    CompletableFuture<Optional<BatchEntry>> readEntry(BatchRows.Header header) {
        return Futures.repeatWhile(
                        coordinator.context.shard.loop(),
                        () -> encodedEntry.length() >= header.byteCount()
                                ? CompletableFuture.completedFuture(false)
                                : readRows().thenApply(rows -> BatchRows.appendChunks(rows, encodedEntry)))
                .thenApply(_ -> encodedEntry.length() == header.byteCount()
                        ? Optional.of(BatchEntry.decode(new ByteReader(encodedEntry.takeBytes())))
                        : Optional.empty());
    }

    private CompletableFuture<byte[]> readRows() {
        ReadCommand command = BatchRows.createRead(logKey, encodedEntry.length(), coordinator.getWallSeconds());
        return RequestFuture.<ReadResult>startRequest(callback -> new RetriedRequest<>(
                                coordinator.context,
                                outcome -> coordinator.data.read(command, consistency, outcome),
                                callback)
                        .start())
                .thenApply(ReadResult::rows);
    }
}
