package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.io.IOException;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads all rows of a session that ships no file, without comparing or applying them. Confined to the shard's event loop. */
public final class SessionReader {
    /** Called off the loop, from one thread at a time, with ascending rows. */
    public interface RowConsumer {
        void addRow(PartitionKey key, RowCursor row) throws IOException;
    }

    private final TransferContext context;
    private final RemoteSession remote;
    private final TransferScope scope;
    private final OpenedSession session;
    private final RowConsumer consumer;
    private @Nullable PageSummary nextPage;
    private int pageIndex;

    public SessionReader(
            TransferContext context,
            Endpoint source,
            TransferScope scope,
            OpenedSession session,
            RowConsumer consumer) {
        this.context = context;
        remote = new RemoteSession(context, source, session.sessionId());
        this.scope = scope;
        this.session = session;
        this.consumer = consumer;
        nextPage = session.firstPage();
    }

    /** Closes the session at its end, and after a failure. */
    public CompletableFuture<Void> readRows() {
        var memory = new TransferMemory(context, scope.purpose(), MemoryPool.TRANSFER_TARGET);
        return memory.reserveBytes(TransferReceiver.RECEIVED_COPY_COUNT * session.maxEntryBytes())
                .thenCompose(_ -> Futures.repeatWhile(context.loop(), this::readPage))
                .whenComplete((_, _) -> {
                    memory.release();
                    remote.close(null);
                });
    }

    /** Returns whether another page follows. */
    private CompletableFuture<Boolean> readPage() {
        var leaves = new BitSet();
        leaves.set(0, Objects.requireNonNull(nextPage).leafSums().length);
        var request = new PageRequest(session.sessionId(), pageIndex++, leaves.toByteArray(), new long[0]);
        return remote.fetchRows(request).thenCompose(response -> {
            nextPage = response.next();
            return context.runBlocking(scope.purpose(), () -> {
                consumeRows(response.rows().decompress());
                return response.next() != null;
            });
        });
    }

    private void consumeRows(ByteReader input) throws IOException {
        var row = new RowCursor();
        while (input.hasRemaining()) {
            PartitionKey key = PartitionKey.readFrom(input);
            int rowsLength = input.readVarInt();
            for (row.reset(input.array(), input.skip(rowsLength), rowsLength); row.next(); ) {
                consumer.addRow(key, row);
            }
        }
    }
}
