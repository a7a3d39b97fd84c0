package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.replication.transfer.TransferProtocol.PageResponse;
import dev.tutti.replication.transfer.TransferProtocol.PartRequest;
import java.util.concurrent.CompletableFuture;

/** Fetches the rows of a session's page, in parts if they exceed one message. Confined to the shard's event loop. */
record PageFetcher(TransferContext context, Endpoint source) {
    CompletableFuture<PageResponse> fetchRows(PageRequest request) {
        context.counters().sentDigestBytes +=
                request.differingLeaves().length + (long) Long.BYTES * request.knownHashes().length;
        return context.rpc()
                .call(source, TransferProtocol.FETCH_PAGE, request, getTimeoutNanos())
                .thenCompose(response -> response.rows().compressed().length < response.compressedBytes()
                        ? fetchRemainingParts(request, response)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<PageResponse> fetchRemainingParts(PageRequest request, PageResponse first) {
        var compressed =
                new ByteWriter(first.compressedBytes()).writeBytes(first.rows().compressed());
        return Futures.repeatWhile(
                        context.loop(),
                        () -> context.rpc()
                                .call(
                                        source,
                                        TransferProtocol.FETCH_PART,
                                        new PartRequest(request.sessionId(), request.pageIndex(), compressed.length()),
                                        getTimeoutNanos())
                                .thenApply(part -> compressed.writeBytes(part).length() < first.compressedBytes()))
                .thenApply(_ -> first.withCompressed(compressed.array()));
    }

    private long getTimeoutNanos() {
        return context.settings().timeout().toNanos();
    }
}
