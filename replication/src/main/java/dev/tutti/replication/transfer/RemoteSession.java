package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.CloseRequest;
import dev.tutti.replication.transfer.TransferProtocol.FileRequest;
import dev.tutti.replication.transfer.TransferProtocol.FileResponse;
import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.replication.transfer.TransferProtocol.PageResponse;
import dev.tutti.replication.transfer.TransferProtocol.PartRequest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The receiver's handle of a session of a {@link TransferSource}. Confined to the shard's event loop. */
final class RemoteSession {
    final Endpoint source;

    private final TransferContext context;
    private final long sessionId;
    private long renewalNanos;

    RemoteSession(TransferContext context, Endpoint source, long sessionId) {
        this.context = context;
        this.source = source;
        this.sessionId = sessionId;
        renewalNanos = context.loop().getClock().getMonotonicNanos();
    }

    /** Fetches the rows of a page, in parts if they exceed one message. */
    CompletableFuture<PageResponse> fetchRows(PageRequest request) {
        context.counters().sentDigestBytes +=
                request.differingLeaves().length + (long) Long.BYTES * request.knownHashes().length;
        return context.callPeer(source, TransferProtocol.FETCH_PAGE, request)
                .thenCompose(response -> response.rows().compressed().length < response.compressedBytes()
                        ? fetchRemainingParts(request.pageIndex(), response)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<PageResponse> fetchRemainingParts(int pageIndex, PageResponse first) {
        var compressed =
                new ByteWriter(first.compressedBytes()).writeBytes(first.rows().compressed());
        return Futures.repeatWhile(context.loop(), () -> {
                    var request = new PartRequest(sessionId, pageIndex, compressed.length());
                    return context.callPeer(source, TransferProtocol.FETCH_PART, request)
                            .thenApply(part -> compressed.writeBytes(part).length() < first.compressedBytes());
                })
                .thenApply(_ -> first.withCompressed(compressed.array()));
    }

    CompletableFuture<FileResponse> fetchFilePart(int fileIndex, long offset, int length) {
        return context.callPeer(
                source, TransferProtocol.FETCH_FILE, new FileRequest(sessionId, fileIndex, offset, length));
    }

    /** Call this before each slice of long work. A timer would also renew the session of a receiver that hangs. */
    void renewIfDue() {
        long nowNanos = context.loop().getClock().getMonotonicNanos();
        if (nowNanos - renewalNanos >= context.settings().timeout().toNanos() / 2) {
            renewalNanos = nowNanos;
            // If the session has ended, the next fetch fails.
            var _ = context.callPeer(source, TransferProtocol.RENEW, sessionId);
        }
    }

    /** If the request is lost, the source ends the session after its timeout. */
    void close(@Nullable Integer corruptFileIndex) {
        var _ = context.callPeer(source, TransferProtocol.CLOSE, new CloseRequest(sessionId, corruptFileIndex));
    }
}
