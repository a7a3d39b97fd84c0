package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.FileResponse;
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
    private final RemoteSession session;
    private final Purpose purpose;
    private final List<ShippedFile> files;
    private final RowImporter importer;

    private int fileIndex;
    private long offset;
    private CompletableFuture<?> runningWrite = CompletableFuture.completedFuture(null);
    private @Nullable Integer corruptFileIndex;
    private long receivedBytes;
    private long stepCount;

    FileFetcher(
            TransferContext context,
            RemoteSession session,
            Purpose purpose,
            List<ShippedFile> files,
            RowImporter importer) {
        this.context = context;
        this.session = session;
        this.purpose = purpose;
        this.files = files;
        this.importer = importer;
    }

    /** Once the future has completed either way, nothing is being written. */
    CompletableFuture<Void> run() {
        if (files.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = Futures.repeatWhile(
                context.loop(), () -> fetchFile(files.get(fileIndex)).thenApply(_ -> ++fileIndex < files.size()));
        return result.exceptionallyCompose(
                _ -> runningWrite.handle((_, _) -> true).thenCompose(_ -> result));
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns how many writes and checks of parts have started. */
    long getStepCount() {
        return stepCount;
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
                                    stepCount++;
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
            parts.add(session.fetchFilePart(fileIndex, offset, (int) Math.min(partBytes, sizeBytes - offset)));
        }
        return Futures.collect(parts);
    }

    private static IncomingFile appendParts(IncomingFile file, List<FileResponse> parts) throws IOException {
        file.append(parts.stream().map(FileResponse::bytes).toList());
        return file;
    }

    private CompletableFuture<Void> verifyFile(IncomingFile file) {
        return Futures.repeatWhile(context.loop(), () -> {
                    session.renewIfDue();
                    stepCount++;
                    return context.runBlocking(purpose, file::verifyNext);
                })
                .exceptionallyCompose(failure -> {
                    if (!(Futures.unwrap(failure) instanceof MalformedDataException malformed)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    corruptFileIndex = fileIndex;
                    throw new TransferException(
                            "a file from " + session.source + " is corrupt: " + malformed.getMessage());
                });
    }
}
