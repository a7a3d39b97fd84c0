package dev.tutti.replication.transfer;

import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.RpcRelay;
import dev.tutti.replication.transfer.TransferProtocol.CloseRequest;
import dev.tutti.replication.transfer.TransferProtocol.FileRequest;
import dev.tutti.replication.transfer.TransferProtocol.FileResponse;
import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.replication.transfer.TransferProtocol.PageResponse;
import dev.tutti.replication.transfer.TransferProtocol.PartRequest;
import dev.tutti.storage.Export;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ShippedFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves the transfers that peers pull from this shard. Confined to the shard's event loop. */
public final class TransferSource {
    /** The minShippedBytes of a session that ships no file. */
    public static final long NO_SHIPPING = Long.MAX_VALUE;

    /** Read repairs leave the other sessions to the catch-ups that make them unnecessary. */
    private static final double MAX_READ_REPAIR_SESSION_SHARE = 0.75;

    /**
     * A session that a {@link TransferReceiver} can now pull.
     *
     * @param files those that are shipped unopened; the pages hold everything else
     * @param maxEntryBytes about how far a page can exceed its usual size
     */
    public record OpenedSession(long sessionId, PageSummary firstPage, List<ShippedFile> files, long maxEntryBytes) {}

    private record PageContent(RowBatch rows, @Nullable PageSummary next) {}

    private final TransferContext context;
    private final Map<Long, Session> sessions = new HashMap<>();

    /** The closed sessions whose last slice still runs. On a hung disk it never ends, and they keep their memory. */
    private int closingSessionCount;

    public TransferSource(TransferContext context) {
        this.context = context;
    }

    public TransferContext getContext() {
        return context;
    }

    public void start() {
        RpcRelay.registerMethod(context.rpc(), TransferProtocol.FETCH_PAGE, (_, request) -> fetchPage(request));
        RpcRelay.registerMethod(context.rpc(), TransferProtocol.FETCH_PART, (_, request) -> fetchPart(request));
        RpcRelay.registerMethod(context.rpc(), TransferProtocol.FETCH_FILE, (_, request) -> fetchFile(request));
        RpcRelay.registerMethod(context.rpc(), TransferProtocol.RENEW, (_, sessionId) -> renewSession(sessionId));
        RpcRelay.registerMethod(context.rpc(), TransferProtocol.CLOSE, (_, request) -> close(request));
    }

    /**
     * Opens a session over at least everything that is visible now.
     *
     * @param minShippedBytes see {@link dev.tutti.storage.TransferStore#openExport}
     * @param sendsWholePartitions see {@link Page#selectRows}
     * @param isValid checked after each page is read; false ends the session with a failure
     */
    public CompletableFuture<OpenedSession> open(
            TransferScope scope, long minShippedBytes, boolean sendsWholePartitions, BooleanSupplier isValid) {

        var memory = new TransferMemory(context, scope.purpose(), MemoryPool.TRANSFER_SOURCE);
        return memory.reserveScan(scope, 0)
                .thenCompose(_ -> openSession(scope, null, minShippedBytes, sendsWholePartitions, isValid, memory));
    }

    /** Opens a session over scanner, which returns what scope selects. The session's end, or a failure, closes scanner. */
    public CompletableFuture<OpenedSession> openFromScanner(TransferScope scope, PartitionScanner scanner) {
        var memory = new TransferMemory(context, scope.purpose(), MemoryPool.TRANSFER_SOURCE);
        return memory.reserveBytes(scanner.estimateMemoryBytes())
                .thenCompose(_ -> openSession(scope, scanner, NO_SHIPPING, false, () -> true, memory))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        scanner.close();
                    }
                });
    }

    private CompletableFuture<OpenedSession> openSession(
            TransferScope scope,
            @Nullable PartitionScanner openScanner,
            long minShippedBytes,
            boolean sendsWholePartitions,
            BooleanSupplier isValid,
            TransferMemory memory) {
        int maxSessionCount = context.settings().maxSessionCount();
        if (sessions.size() + closingSessionCount >= maxSessionCount
                || (scope.purpose() == Purpose.READ_REPAIR && isAtReadRepairLimit())) {
            memory.release();
            return CompletableFuture.failedFuture(new TransferException(
                    "the source has no session for " + scope.purpose() + " within maxSessionCount=" + maxSessionCount));
        }
        var session = new Session(
                context.loop().getRandom().nextLong(),
                scope,
                openScanner,
                minShippedBytes,
                sendsWholePartitions,
                isValid,
                memory);
        sessions.put(session.id, session);
        session.scheduleExpiry();
        return session.runSlice(session.page::readNext).thenApply(summary -> {
            session.recordPage(summary);
            return new OpenedSession(session.id, summary, session.getFiles(), session.scanner.getMaxEntryBytes());
        });
    }

    private boolean isAtReadRepairLimit() {
        return sessions.values().stream()
                        .filter(session -> session.purpose == Purpose.READ_REPAIR)
                        .count()
                >= Math.max(1, (int)
                        (MAX_READ_REPAIR_SESSION_SHARE * context.settings().maxSessionCount()));
    }

    private CompletableFuture<Boolean> renewSession(long sessionId) {
        Session session = sessions.get(sessionId);
        if (session != null) {
            session.scheduleExpiry();
        }
        return CompletableFuture.completedFuture(session != null);
    }

    private CompletableFuture<PageResponse> fetchPage(PageRequest request) {
        Session session = sessions.get(request.sessionId());
        return session == null
                ? CompletableFuture.failedFuture(new TransferException("the session has ended"))
                : session.fetchPage(request).thenApply(response -> response.withCompressed(copyPart(response, 0)));
    }

    private CompletableFuture<byte[]> fetchPart(PartRequest request) {
        Session session = sessions.get(request.sessionId());
        if (session == null || request.pageIndex() != session.nextPageIndex - 1) {
            return CompletableFuture.failedFuture(
                    new TransferException("pageIndex=" + request.pageIndex() + " is no longer held"));
        }
        session.scheduleExpiry();
        return session.lastResponse.thenApply(response -> copyPart(response, request.offset()));
    }

    private CompletableFuture<FileResponse> fetchFile(FileRequest request) {
        Session session = sessions.get(request.sessionId());
        return session == null
                ? CompletableFuture.failedFuture(new TransferException("the session has ended"))
                : session.fetchFile(request);
    }

    private byte[] copyPart(PageResponse response, int offset) {
        byte[] compressed = response.rows().compressed();
        int length = Math.min(compressed.length - offset, context.settings().maxMessageBytes());
        return length == compressed.length ? compressed : Arrays.copyOfRange(compressed, offset, offset + length);
    }

    private CompletableFuture<Boolean> close(CloseRequest request) {
        Session session = sessions.get(request.sessionId());
        if (session != null) {
            if (session.export != null && request.corruptFileIndex() != null) {
                session.export.rejectFile(request.corruptFileIndex());
            }
            session.close();
        }
        return CompletableFuture.completedFuture(session != null);
    }

    private final class Session {
        private final long id;
        private final Purpose purpose;
        private final boolean sendsWholePartitions;
        private final BooleanSupplier isValid;

        private final @Nullable Export export;
        private final ScopedScanner scanner;
        private final Page page;
        private final TransferMemory memory;
        private CompletableFuture<?> runningSlice = CompletableFuture.completedFuture(null);
        private CompletableFuture<PageResponse> lastResponse = new CompletableFuture<>();
        private int nextPageIndex;
        private int requestCount;
        private boolean hasNextPage;

        Session(
                long id,
                TransferScope scope,
                @Nullable PartitionScanner openScanner,
                long minShippedBytes,
                boolean sendsWholePartitions,
                BooleanSupplier isValid,
                TransferMemory memory) {
            this.id = id;
            this.sendsWholePartitions = sendsWholePartitions;
            this.memory = memory;
            this.isValid = isValid;

            purpose = scope.purpose();
            export = minShippedBytes != NO_SHIPPING && scope.selectsAllAtoms()
                    ? context.transferStore().openExport(scope.toScanRequest(), minShippedBytes)
                    : null;
            PartitionScanner rows = export == null ? openScanner : export.getScanner();
            scanner = rows == null ? new ScopedScanner(context, scope) : new ScopedScanner(context, scope, rows);
            page = new Page(scanner, context.settings().pageBytes(), purpose);
        }

        CompletableFuture<PageResponse> fetchPage(PageRequest request) {
            if (request.pageIndex() == nextPageIndex - 1) {
                return lastResponse;
            }
            if (request.pageIndex() != nextPageIndex) {
                return CompletableFuture.failedFuture(new TransferException(
                        "pageIndex=" + request.pageIndex() + " is not nextPageIndex=" + nextPageIndex));
            }
            nextPageIndex++;
            scheduleExpiry();
            boolean readsNextPage = hasNextPage;
            lastResponse = runSlice(() -> {
                        RowBatch rows = page.selectRows(
                                BitSet.valueOf(request.differingLeaves()), request.knownHashes(), sendsWholePartitions);
                        return new PageContent(rows, readsNextPage ? page.readNext() : null);
                    })
                    .thenApply(this::createResponse);
            return lastResponse;
        }

        List<ShippedFile> getFiles() {
            return export == null ? List.of() : export.getFiles();
        }

        CompletableFuture<FileResponse> fetchFile(FileRequest request) {
            int fileIndex = request.fileIndex();
            if (export == null || fileIndex >= getFiles().size()) {
                return CompletableFuture.failedFuture(
                        new TransferException("the session has no fileIndex=" + fileIndex));
            }
            scheduleExpiry();

            return runSlice(() -> export.readFile(fileIndex, request.offset(), request.length()))
                    .whenComplete((_, failure) -> {
                        if (failure != null && Futures.unwrap(failure) instanceof IOException) {
                            export.rejectFile(fileIndex);
                        }
                    })
                    .thenApply(bytes -> {
                        context.counters().sentRowBytes += bytes.length;
                        return new FileResponse(bytes, context.storageHealth().getDurablePosition());
                    });
        }

        private PageResponse createResponse(PageContent content) {
            int compressedBytes = content.rows().compressed().length;
            if (content.rows().rowCount() > 0) {
                context.counters().sentRowBytes += compressedBytes;
            }
            if (content.next() != null) {
                recordPage(content.next());
            }
            return new PageResponse(
                    content.rows(), compressedBytes, context.storageHealth().getDurablePosition(), content.next());
        }

        void recordPage(PageSummary summary) {
            hasNextPage = summary.end() != null;
            context.recordScannedBytes(purpose, page.getSizeBytes());
            context.counters().sentDigestBytes += (long) Long.BYTES * summary.leafSums().length;
        }

        <T> CompletableFuture<T> runSlice(Callable<T> slice) {
            CompletableFuture<T> result = context.runBlocking(purpose, slice);
            runningSlice = runningSlice.isDone() ? result : CompletableFuture.allOf(runningSlice, result);
            return result.thenApply(value -> {
                        if (!isValid.getAsBoolean()) {
                            throw new TransferException("the source's ranges changed during the transfer");
                        }
                        return value;
                    })
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            close();
                        }
                    });
        }

        /** Closes the session unless another request arrives in time. */
        void scheduleExpiry() {
            scheduleExpiryCheck(id, ++requestCount);
        }

        void close() {
            if (sessions.remove(id) != null) {
                closingSessionCount++;
                var _ = runningSlice.whenComplete((_, _) -> {
                    closingSessionCount--;
                    scanner.close();
                    memory.release();
                });
            }
        }
    }

    /** The timer must not retain the session, whose page may be large. */
    private void scheduleExpiryCheck(long sessionId, int requestCount) {
        context.loop().schedule(2 * context.settings().timeout().toNanos(), () -> expire(sessionId, requestCount));
    }

    private void expire(long sessionId, int requestCount) {
        Session session = sessions.get(sessionId);
        if (session != null && session.requestCount == requestCount) {
            session.close();
        }
    }
}
