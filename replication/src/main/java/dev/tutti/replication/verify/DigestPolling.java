package dev.tutti.replication.verify;

import dev.tutti.core.runtime.Cancellable;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * Lets the scan of one page outlast any timeout, since a page ends only between partitions: the replica answers that the scan
 * is pending, and the caller repeats its request. Confined to the shard's loop.
 */
final class DigestPolling {
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** For one request, and for which a finished scan waits for the next request. */
    private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final EventLoop loop;
    private final Function<DigestRequest, CompletableFuture<DigestPage>> startScan;
    private final Map<Long, CompletableFuture<DigestPage>> pendingScansById = new HashMap<>();

    DigestPolling(EventLoop loop, Function<DigestRequest, CompletableFuture<DigestPage>> startScan) {
        this.loop = loop;
        this.startScan = startScan;
    }

    /** Returns a page that is not pending. */
    static CompletableFuture<DigestPage> fetchPage(EventLoop loop, Rpc rpc, Endpoint replica, DigestRequest request) {
        var lastPage = new AtomicReference<>(DigestPage.PENDING);
        return Futures.repeatWhile(
                        loop,
                        () -> rpc.call(replica, VerifyProtocol.DIGEST, request, TIMEOUT_NANOS)
                                .thenApply(page -> {
                                    lastPage.set(page);
                                    return page.isPending();
                                }))
                .thenApply(_ -> lastPage.get());
    }

    CompletableFuture<DigestPage> answerRequest(DigestRequest request) {
        long scanId = request.scanId();
        CompletableFuture<DigestPage> pendingScan = pendingScansById.get(scanId);
        CompletableFuture<DigestPage> scan = pendingScan == null ? startScan.apply(request) : pendingScan;
        CompletableFuture<DigestPage> answer = scan.copy();
        Cancellable timer = loop.schedule(MAX_WAIT_NANOS, () -> {
            retainScan(scanId, scan);
            answer.complete(DigestPage.PENDING);
        });
        return answer.whenComplete((_, _) -> timer.cancel());
    }

    private void retainScan(long scanId, CompletableFuture<DigestPage> scan) {
        if (pendingScansById.putIfAbsent(scanId, scan) == null) {
            var _ = scan.whenComplete((_, _) -> loop.schedule(TIMEOUT_NANOS, () -> {
                var _ = pendingScansById.remove(scanId);
            }));
        }
    }
}
