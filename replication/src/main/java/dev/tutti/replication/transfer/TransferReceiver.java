package dev.tutti.replication.transfer;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.transfer.TransferProtocol.PageRequest;
import dev.tutti.replication.transfer.TransferProtocol.PageResponse;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pulls one opened session: compares each page with the local rows, fetches the rows that differ, and applies them
 * while the next page is fetched. Shipped files follow. Confined to the shard's event loop.
 */
public final class TransferReceiver {
    /**
     * What a transfer has done so far.
     *
     * @param sourceRowCount the rows in the source's pages
     * @param receivedRowBytes uncompressed
     * @param shippedBytes the size of the received files
     * @param lostRowCount the received rows of an audit that no write in flight explains
     * @param hasRefusedRows whether a full disk took only the deletions, so that the transfer fails at its end
     */
    public record Tally(
            long sourceRowCount,
            long receivedRowCount,
            long receivedRowBytes,
            long shippedBytes,
            long lostRowCount,
            boolean hasRefusedRows) {
        public static final Tally EMPTY = new Tally(0, 0, 0, 0, 0, false);
    }

    /** A received entry is held compressed and decompressed while the next one arrives. */
    static final int RECEIVED_COPY_COUNT = 3;

    private final TransferContext context;
    private final Purpose purpose;
    private final long sessionId;
    private final TransferScope localScope;
    private final @Nullable DeferredDiscard discard;
    private final RowImporter importer;
    private final DeletionImporter deletions;
    private final RemoteSession remote;
    private final FileFetcher files;
    private final TransferMemory memory;
    private final long receivedEntryBytes;
    private final @Nullable LostRowCounter lostRows;

    private PageSummary summary;
    private int pageIndex;
    private CompletableFuture<Void> runningImport = CompletableFuture.completedFuture(null);
    private long sourceRowCount;
    private long receivedRowCount;
    private long receivedBytes;
    private long fetchNanos;
    private int fetchCount;
    private long comparedSliceCount;
    private boolean isCancelled;

    /** The first partition of the page in summary, or null if that is the first page. */
    private @Nullable PartitionKey pageStartKey;

    /** See {@link #setSourceReturnHlcTime}. It is 0 once the comparison has been limited to it. */
    private long sourceReturnHlcTime;

    /** The caller must call {@link #run}, which releases the resources that this acquires. */
    public TransferReceiver(
            TransferContext context, Endpoint source, TransferScope scope, OpenedSession session, ImportGuard guard) {
        this(context, source, scope, session, guard, null);
    }

    /** @param discard if not null, all rows are staged until it has run, and the atoms that it drops are not compared */
    public TransferReceiver(
            TransferContext context,
            Endpoint source,
            TransferScope scope,
            OpenedSession session,
            ImportGuard guard,
            @Nullable DeferredDiscard discard) {
        this.discard = discard;
        this.context = context;
        purpose = scope.purpose();
        sessionId = session.sessionId();
        summary = session.firstPage();
        localScope = discard == null ? scope : scope.withMinHlcTimes(discard.maxHlcTimes());
        TransferScope.Garbage garbage = scope.garbage();
        lostRows = garbage == null ? null : new LostRowCounter(garbage);
        memory = new TransferMemory(context, purpose, MemoryPool.TRANSFER_TARGET);
        receivedEntryBytes = RECEIVED_COPY_COUNT * session.maxEntryBytes();
        importer = new RowImporter(
                context, scope, guard, discard != null || !session.files().isEmpty());
        deletions = new DeletionImporter(context, importer);
        remote = new RemoteSession(context, source, sessionId);
        files = new FileFetcher(context, remote, purpose, session.files(), importer);
    }

    /** Applies rows that arrived without a session. The future completes like that of {@link #run}. */
    public static CompletableFuture<Void> applyBatch(
            TransferContext context, TransferScope scope, RowBatch rows, long sourcePosition, ImportGuard guard) {
        var importer = new RowImporter(context, scope, guard);
        CompletableFuture<Void> result = CompletableFuture.completedFuture(rows)
                .thenCompose(batch -> importer.apply(batch, sourcePosition, false))
                .thenCompose(_ -> importer.finish());
        return result.exceptionallyCompose(_ -> importer.close().thenCompose(_ -> result));
    }

    /**
     * Succeeds once this shard durably has every atom of the session, or one that supersedes it. After the future has
     * completed either way, no further row becomes visible.
     */
    public CompletableFuture<Void> run() {
        CompletableFuture<Void> result = memory.reserveScan(localScope, receivedEntryBytes)
                .thenCompose(_ -> pullPages())
                .thenCompose(_ -> runningImport)
                .thenCompose(_ -> files.run())
                .thenCompose(_ -> discard == null ? importer.finish() : importer.finishAfter(discard))
                .thenRun(deletions::checkNoRowRefused);
        return result.exceptionallyCompose(_ -> runningImport.exceptionally(_ -> null))
                .thenCompose(_ -> {
                    memory.release();
                    remote.close(files.getCorruptFileIndex());
                    return result.exceptionallyCompose(_ -> importer.close().thenCompose(_ -> result));
                });
    }

    public Tally getTally() {
        return new Tally(
                sourceRowCount,
                receivedRowCount,
                receivedBytes,
                files.getReceivedBytes(),
                lostRows == null ? 0 : lostRows.getLostRowCount(),
                deletions.hasRefusedRows());
    }

    /**
     * Says that the source was unreachable before hlcTime. If it turns out to lack most local rows, the comparison skips
     * the atoms up to then, so that the rows which both have admitted since are still not sent.
     */
    public void setSourceReturnHlcTime(long hlcTime) {
        sourceReturnHlcTime = hlcTime;
    }

    /** Returns the number of requests for pages that have ended. */
    public int getFetchCount() {
        return fetchCount;
    }

    /** Returns the time that those requests took. */
    public long getFetchNanos() {
        return fetchNanos;
    }

    /** Rises while the transfer advances, also through pages without rows and within a file. */
    public long getStepCount() {
        return pageIndex + comparedSliceCount + files.getStepCount();
    }

    /** Makes {@link #run} fail instead of requesting a further page. */
    public void cancel() {
        isCancelled = true;
    }

    private CompletableFuture<Void> pullPages() {
        var comparator = new PageComparator(new ScopedScanner(context, localScope), lostRows);
        return Futures.repeatWhile(context.loop(), () -> pullPage(comparator)).whenComplete((_, _) -> {
            comparator.close();
            context.recordScannedBytes(purpose, comparator.getScannedBytes());
        });
    }

    private CompletableFuture<Boolean> pullPage(PageComparator comparator) {
        PageSummary page = summary;
        if (page.rowCount() == 0 && page.end() == null && pageIndex == 0) {
            return CompletableFuture.completedFuture(false);
        }
        if (isCancelled && page.end() != null) {
            return CompletableFuture.failedFuture(new TransferException("the source is slower than another replica"));
        }
        sourceRowCount += page.rowCount();
        return createPageRequest(comparator, page, pageIndex++)
                .thenCompose(this::fetchRows)
                .thenCompose(response -> runningImport.thenApply(_ -> startImport(page, response)));
    }

    private CompletableFuture<PageResponse> fetchRows(PageRequest request) {
        long startNanos = context.loop().getClock().getMonotonicNanos();
        return remote.fetchRows(request).whenComplete((_, _) -> {
            fetchNanos += context.loop().getClock().getMonotonicNanos() - startNanos;
            fetchCount++;
        });
    }

    private CompletableFuture<PageRequest> createPageRequest(PageComparator comparator, PageSummary page, int index) {
        if (page.rowCount() == 0) {
            return CompletableFuture.completedFuture(new PageRequest(sessionId, index, Bytes.EMPTY, new long[0]));
        }
        comparator.beginPage(page, canSkipToReturn());
        return comparePage(comparator, page, index);
    }

    private CompletableFuture<PageRequest> comparePage(PageComparator comparator, PageSummary page, int index) {
        remote.renewIfDue();
        comparedSliceCount++;
        int sliceBytes = 2 * context.settings().pageBytes();
        return context.runBlocking(
                        purpose,
                        () -> comparator.hashRows(page, sliceBytes)
                                ? Optional.<PageRequest>empty()
                                : Optional.of(comparator.createRequest(sessionId, index, page)))
                .thenCompose(request -> {
                    if (comparator.isStopped() && canSkipToReturn()) {
                        comparator.replaceScanner(openScannerSinceReturn());
                        return createPageRequest(comparator, page, index);
                    }
                    return request.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> comparePage(comparator, page, index));
                });
    }

    private boolean canSkipToReturn() {
        return sourceReturnHlcTime > localScope.getLowestMinHlcTime();
    }

    private ScopedScanner openScannerSinceReturn() {
        TransferScope scope = localScope.withMinHlcTimes(Arrays.stream(localScope.minHlcTimes())
                .map(hlcTime -> Math.max(hlcTime, sourceReturnHlcTime))
                .toArray());
        sourceReturnHlcTime = 0;
        return new ScopedScanner(
                context, scope, context.transferStore().openScanner(scope.toScanRequestFrom(pageStartKey)));
    }

    /** Returns whether another page follows. */
    private boolean startImport(PageSummary page, PageResponse response) {
        receivedRowCount += response.rows().rowCount();
        receivedBytes += response.rows().sizeBytes();
        if (lostRows != null) {
            lostRows.countReceivedRows(response.rows(), page);
        }
        runningImport = deletions.isStarted() || importer.isLimitedToDeletions(response.rows())
                ? deletions.apply(response.rows(), response.sourcePosition(), page.endsInsidePartition())
                : importer.apply(response.rows(), response.sourcePosition(), page.endsInsidePartition());
        if (response.next() == null) {
            return false;
        }
        summary = response.next();
        pageStartKey = Objects.requireNonNull(page.end(), "only the last page has no end")
                .key();
        return true;
    }
}
