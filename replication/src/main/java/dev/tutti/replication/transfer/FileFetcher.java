package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.FileRequest;
import dev.tutti.replication.transfer.TransferProtocol.FileResponse;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import dev.tutti.storage.ShippedFile;
import dev.tutti.storage.file.IncomingFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches the shipped files of one session into its ingest. Confined to the shard's event loop. */
final class FileFetcher {
    /** This many messages are in flight while the ones before are written, with one sync. */
    private static final int MESSAGES_PER_WRITE = 4;

    private final TransferContext context;
    private final Endpoint source;
    private final Purpose purpose;
    private final OpenedSession session;
    private final RowImporter importer;
    private final SessionRenewer renewer;
    private int fileIndex;
    private long offset;
    private CompletableFuture<?> runningWrite = CompletableFuture.completedFuture(null);
    private @Nullable Integer corruptFileIndex;
    private long receivedBytes;

    FileFetcher(
            TransferContext context,
            Endpoint source,
            Purpose purpose,
            OpenedSession session,
            RowImporter importer,
            SessionRenewer renewer) {
        this.renewer = renewer;
        this.context = context;
        this.source = source;
        this.purpose = purpose;
        this.session = session;
        this.importer = importer;
    }

    /** Once the future has completed either way, nothing is being written. */
    CompletableFuture<Void> run() {
        if (session.files().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = Futures.repeatWhile(
                context.loop(),
                () -> fetchFile(session.files().get(fileIndex))
                        .thenApply(_ -> ++fileIndex < session.files().size()));
        return result.exceptionallyCompose(
                _ -> runningWrite.handle((_, _) -> true).thenCompose(_ -> result));
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    @Nullable
    Integer getCorruptFileIndex() {
        return corruptFileIndex;
    }

    private CompletableFuture<Void> fetchFile(ShippedFile description) {
        IncomingFile file = importer.receiveFile(description);
        offset = 0;
        return Futures.repeatWhile(
                        context.loop(),
                        () -> fetchParts(description.sizeBytes())
                                .thenCompose(parts -> runningWrite.thenApply(_ -> {
                                    importer.checkFileImport(parts.getLast().sourcePosition());
                                    runningWrite = context.runBlocking(purpose, () -> appendParts(file, parts));
                                    return offset < description.sizeBytes();
                                })))
                .thenCompose(_ -> runningWrite)
                .thenCompose(_ -> verifyFile(file))
                .thenRun(() -> receivedBytes += description.sizeBytes());
    }

    private CompletableFuture<List<FileResponse>> fetchParts(long sizeBytes) {
        var parts = new ArrayList<CompletableFuture<FileResponse>>();
        int partBytes = context.settings().pageBytes();
        for (; parts.size() < MESSAGES_PER_WRITE && offset < sizeBytes; offset += partBytes) {
            var request = new FileRequest(
                    session.sessionId(), fileIndex, offset, (int) Math.min(partBytes, sizeBytes - offset));
            parts.add(context.rpc()
                    .call(
                            source,
                            TransferProtocol.FETCH_FILE,
                            request,
                            context.settings().timeout().toNanos()));
        }
        return Futures.collect(parts);
    }

    private static IncomingFile appendParts(IncomingFile file, List<FileResponse> parts) throws IOException {
        file.append(parts.stream().map(FileResponse::bytes).toList());
        return file;
    }

    private CompletableFuture<Void> verifyFile(IncomingFile file) {
        return Futures.repeatWhile(context.loop(), () -> {
                    renewer.renewIfDue();
                    return context.runBlocking(purpose, file::verifyNext);
                })
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof MalformedDataException malformed)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    corruptFileIndex = fileIndex;
                    throw new TransferException("a file from " + source + " is corrupt: " + malformed.getMessage());
                });
    }
}
