package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Cancellable;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.SyncedReplica.ImportCheck;
import dev.tutti.replication.replica.ResponseBarrier;
import dev.tutti.replication.snapshot.CutProtocol.BeginRequest;
import dev.tutti.replication.snapshot.CutProtocol.BeginResponse;
import dev.tutti.replication.snapshot.CutProtocol.KeyspaceScope;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A replica's side of each {@link ConsistentCut}, those of its own shard included. Confined to the shard's event loop. */
public final class CutParticipant {
    /** An abandoned cut keeps its files on the disk for this long. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(90);

    private final ShardContext shard;
    private final ResponseBarrier barrier;
    private final Map<Long, FrozenView> viewsByCutId = new HashMap<>();

    public CutParticipant(ShardContext shard, ResponseBarrier barrier) {
        this.shard = shard;
        this.barrier = barrier;
    }

    public void start() {
        shard.rpc()
                .register(
                        CutProtocol.BEGIN,
                        (_, request) ->
                                CompletableFuture.completedFuture(request).thenApply(this::beginCut));
        shard.rpc()
                .register(
                        CutProtocol.RESUME, (_, cutId) -> requireView(cutId).thenCompose(FrozenView::resumeResponses));
        shard.rpc()
                .register(
                        CutProtocol.OPEN,
                        (_, request) -> requireView(request.cutId())
                                .thenCompose(view -> view.openSession(request.scopeIndex())));
        shard.rpc().register(CutProtocol.CLOSE, (_, cutId) -> CompletableFuture.completedFuture(closeCut(cutId)));
    }

    private BeginResponse beginCut(BeginRequest request) {
        long cutId = request.cutId();
        if (shard.metadata().refresh().getEpoch() < request.minEpoch()) {
            throw new SnapshotException("a replica lacks epoch=" + request.minEpoch());
        }
        if (!viewsByCutId.containsKey(cutId)) {
            List<TransferScope> scopes =
                    request.scopes().stream().map(this::chooseScope).toList();
            scopes.forEach(this::checkScope);
            viewsByCutId.put(cutId, new FrozenView(request, scopes));
            shard.loop().schedule(EXPIRY_NANOS, () -> closeCut(cutId));
        }
        return Objects.requireNonNull(viewsByCutId.get(cutId)).createResponse();
    }

    private TransferScope chooseScope(KeyspaceScope requested) {
        long[] minHlcTimes = requested.scope().minHlcTimes().clone();
        for (int index = 0; index < minHlcTimes.length; index++) {
            ImportCheck check = requested.importChecks().get(index);
            if (!shard.convergence()
                    .passesImportCheck(requested.keyspaceId(), requested.scope().ranges()[index], check)) {
                minHlcTimes[index] = Math.min(minHlcTimes[index], check.completeHlcTime());
            }
        }
        return requested.scope().withMinHlcTimes(minHlcTimes);
    }

    private CompletableFuture<FrozenView> requireView(long cutId) {
        FrozenView view = viewsByCutId.get(cutId);
        return view == null
                ? CompletableFuture.failedFuture(new SnapshotException("cutId=" + cutId + " has ended"))
                : CompletableFuture.completedFuture(view);
    }

    private boolean closeCut(long cutId) {
        FrozenView view = viewsByCutId.remove(cutId);
        if (view != null) {
            view.close();
        }
        return view != null;
    }

    /** Throws if this replica may have lost or purged an atom that scope selects. */
    private void checkScope(TransferScope scope) {
        ClusterMetadata metadata = shard.metadata().refresh();
        List<TableMetadata> tables = scope.tableIds().stream()
                .map(tableId -> Optional.ofNullable(metadata.getTable(tableId))
                        .orElseThrow(() -> new SnapshotException("tableId=" + tableId + " is unknown")))
                .toList();
        int keyspaceId = tables.getFirst().keyspaceId();
        long minGraceMicros = tables.stream()
                .mapToLong(table -> table.gracePolicy().graceMicros())
                .min()
                .orElseThrow();
        for (int index = 0; index < scope.ranges().length; index++) {
            int range = scope.ranges()[index];
            if (!shard.eligibility().canRead(keyspaceId, range)) {
                throw new SnapshotException("range=" + range + " is not readable");
            }
            if (shard.convergence().getRangeWatermark(keyspaceId, range) - minGraceMicros
                    > scope.minHlcTimes()[index]) {
                throw new SnapshotException(
                        "range=" + range + " may be purged above minStamp=" + scope.minHlcTimes()[index]);
            }
        }
    }

    private final class FrozenView {
        private final BeginRequest request;
        private final List<TransferScope> scopes;
        private final CompletableFuture<List<PartitionScanner>> scanners;
        private final CompletableFuture<Void> validation;

        /** Each session owns the scanner with its index. */
        private final Map<Integer, CompletableFuture<OpenedSession>> sessionsByScopeIndex = new HashMap<>();

        private final Cancellable suspensionTimeout;
        private boolean hasTimedOut;

        FrozenView(BeginRequest request, List<TransferScope> scopes) {
            this.scopes = scopes;
            this.request = request;
            List<ScanRequest> scans =
                    scopes.stream().map(TransferScope::toScanRequest).toList();
            var ranges = new BitSet();
            scans.forEach(scan -> ranges.or(scan.ranges()));
            barrier.suspendRanges(request.cutId(), ranges);
            suspensionTimeout = shard.loop()
                    .schedule(
                            request.suspensionTimeoutNanos(),
                            () -> hasTimedOut = barrier.resumeRanges(request.cutId()));
            scanners = shard.transferStore().openFrozenScanners(scans);
            validation = scanners.thenRun(() -> scopes.forEach(CutParticipant.this::checkScope));
        }

        BeginResponse createResponse() {
            var loweredRangeBits = new ArrayList<byte[]>();
            for (int scopeIndex = 0; scopeIndex < scopes.size(); scopeIndex++) {
                TransferScope chosen = scopes.get(scopeIndex);
                long[] requestedHlcTimes =
                        request.scopes().get(scopeIndex).scope().minHlcTimes();
                var ranges = new BitSet();
                for (int index = 0; index < requestedHlcTimes.length; index++) {
                    ranges.set(chosen.ranges()[index], chosen.minHlcTimes()[index] < requestedHlcTimes[index]);
                }
                loweredRangeBits.add(ranges.toByteArray());
            }
            return new BeginResponse(loweredRangeBits);
        }

        CompletableFuture<Long> resumeResponses() {
            endSuspension();
            if (hasTimedOut) {
                throw new SnapshotException(
                        "the cut exceeded suspensionTimeoutNanos=" + request.suspensionTimeoutNanos());
            }
            return validation.thenApply(_ -> shard.metadata().refresh().getEpoch());
        }

        CompletableFuture<OpenedSession> openSession(int scopeIndex) {
            TransferScope scope = scopes.get(scopeIndex);
            return sessionsByScopeIndex.computeIfAbsent(
                    scopeIndex,
                    _ -> scanners.thenCompose(opened ->
                            shard.convergence().getTransferSource().openFromScanner(scope, opened.get(scopeIndex))));
        }

        private void endSuspension() {
            suspensionTimeout.cancel();
            var _ = barrier.resumeRanges(request.cutId());
        }

        void close() {
            endSuspension();
            var _ = scanners.thenAccept(opened -> IntStream.range(0, opened.size())
                    .filter(index -> !sessionsByScopeIndex.containsKey(index))
                    .forEach(index -> opened.get(index).close()));
        }
    }
}
