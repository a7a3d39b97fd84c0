package dev.tutti.replication.convergence.pull;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.pull.PullProtocol.PullRequest;
import dev.tutti.replication.convergence.pull.PullProtocol.PullResponse;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.ObservedLogPosition;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.StateStore;
import dev.tutti.replication.transfer.DeferredDiscard;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.replication.transfer.ImportGuard;
import dev.tutti.replication.transfer.ImportedTimes;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.RowBatch;
import dev.tutti.replication.transfer.TransferException;
import dev.tutti.replication.transfer.TransferReceiver;
import dev.tutti.replication.transfer.TransferReceiver.Tally;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One transfer into some ranges of one keyspace from one peer. While it runs, purging in those ranges does not
 * advance. Confined to the shard's event loop.
 */
public final class Pull {
    public record Factory(ConvergenceContext context, ReplicaTable table, StateStore store) {
        /**
         * Pulls what the replicas may lack. Nothing at or below their completeHlcTime is sent, so no purge is undone.
         */
        Pull createRangePull(List<ReplicaLink> links, Purpose purpose, long closedTimestamp) {
            List<Integer> tableIds = context.getTableIds(links.getFirst().replica.keyspace.keyspaceId);
            return new Pull(this, links, closedTimestamp, createRecentScope(links, purpose, tableIds, null));
        }

        Pull createPartitionPull(ReplicaLink link, PartitionKey key) {
            List<ReplicaLink> links = List.of(link);
            return new Pull(this, links, 0, createRecentScope(links, Purpose.READ_REPAIR, List.of(key.tableId()), key));
        }

        /** Pulls whatever differs in one table, at any HLC time. */
        Pull createAuditPull(List<ReplicaLink> links, int tableId, TransferScope.Garbage garbage) {
            long[] minHlcTimes = collect(links, _ -> Convergence.NO_WATERMARK);
            var scope =
                    new TransferScope(Purpose.AUDIT, List.of(tableId), getRanges(links), minHlcTimes, null, garbage);
            return new Pull(this, links, 0, scope);
        }
    }

    private final Factory factory;
    private final ConvergenceContext context;
    /** Ascending by range. */
    private final List<ReplicaLink> links;

    private final PullRequest request;
    private final PeerShard source;
    private final long incarnationChangeCount;
    private final boolean advancesLinks;

    /** Whether the replicas have yet to discard, and do so when the snapshot has arrived. */
    private final boolean isReplacingOldRows;

    private final long startNanos;
    private long checkedChangeCount = -1;
    private long openDurationNanos;
    private boolean isImporting;
    private long reportedStepCount;
    private long reportedBytes;
    private long observedSourcePosition = -1;
    private @Nullable TransferReceiver receiver;

    private Pull(Factory factory, List<ReplicaLink> links, long closedTimestamp, TransferScope scope) {
        this.factory = factory;
        context = factory.context();
        this.links = links;
        startNanos = context.getNowNanos();
        source = links.getFirst().peer;
        incarnationChangeCount = source.getIncarnationChangeCount();
        boolean isAudit = scope.purpose() == Purpose.AUDIT;
        advancesLinks = !isAudit && scope.partition() == null;
        isReplacingOldRows = advancesLinks && links.getFirst().replica.isDiscarding();
        request = new PullRequest(
                links.getFirst().replica.keyspace.keyspaceId,
                context.getSchemaEpoch(),
                closedTimestamp,
                factory.table().getIncarnation(),
                scope,
                collect(links, link -> link.replica.getReplicaSet().version()),
                collect(links, link -> link.getSyncedHlcTime()),
                collect(links, link -> isAudit ? ReplicaLink.NO_TOKEN : link.getPulledImportToken()),
                collect(links, link -> advancesLinks ? link.replica.getMaxSourceWatermark() : Long.MAX_VALUE),
                advancesLinks ? computeMinShippedBytes(scope) : TransferSource.NO_SHIPPING,
                /* acceptsEmptyPages= */ true,
                advancesLinks ? collectEqualTimes() : null);
    }

    private PullProtocol.@Nullable EqualTimes collectEqualTimes() {
        List<HlcIntervals> times =
                links.stream().map(ReplicaLink::getEqualTimes).toList();
        return context.getMetadata().isEnabled(ClusterFeature.SKIPPED_EQUAL_TIMES)
                        && !times.stream().allMatch(HlcIntervals::isEmpty)
                ? new PullProtocol.EqualTimes(source.getLastIncarnation(), times)
                : null;
    }

    /** Shipped files are not compared with local rows, so they pay only for a snapshot that is mostly missing here. */
    private long computeMinShippedBytes(TransferScope scope) {
        TransferScope localScope = isReplacingOldRows ? scope.withMinHlcTimes(getDiscardBounds()) : scope;
        return links.stream().allMatch(link -> link.replica.getStep() != ReplicaState.Step.ROUNDS)
                ? 2 * context.transferStore().estimateBytes(localScope.toScanRequest())
                : TransferSource.NO_SHIPPING;
    }

    /**
     * Runs the transfer. It succeeds only if the links are still current, and then returns the source's state.
     *
     * @param openListener sees that state before any row is pulled, and may throw {@link TransferException}
     */
    CompletableFuture<PullResponse> run(Consumer<PullResponse> openListener) {
        long[] pins = collect(links, link -> link.replica.pinWatermark());
        return context.transfer()
                .callPeer(source.endpoint, PullProtocol.OPEN, request)
                .whenComplete((_, _) -> openDurationNanos = context.getNowNanos() - startNanos)
                .thenCompose(response -> {
                    Supplier<CompletableFuture<PullResponse>> receive = () -> {
                        openListener.accept(response);
                        return receiveRows(response).thenApply(_ -> response);
                    };
                    // A read waits for the pull of a partition.
                    return request.scope().partition() == null
                            ? context.callInBackground("pull receipt", receive)
                            : receive.get();
                })
                .whenComplete((_, _) -> release(pins))
                .thenApply(response -> {
                    checkLinks();
                    return response;
                });
    }

    long getStartNanos() {
        return startNanos;
    }

    Purpose getPurpose() {
        return request.scope().purpose();
    }

    PeerShard getSource() {
        return source;
    }

    List<ReplicaLink> getLinks() {
        return links;
    }

    /** Returns how long the source has taken to answer a request, on average. One that is outstanding does not count. */
    long getMeanResponseNanos() {
        return receiver == null
                ? openDurationNanos
                : (openDurationNanos + receiver.getFetchNanos()) / (1 + receiver.getFetchCount());
    }

    /** Makes the pull fail before its next page, if it has been opened and has one. */
    void cancel() {
        if (receiver != null) {
            receiver.cancel();
        }
    }

    List<RangePull> listRangePulls() {
        return IntStream.range(0, links.size())
                .mapToObj(index -> new RangePull(
                        links.get(index).replica.getId(),
                        getVersion(index),
                        source.endpoint,
                        startNanos,
                        getTally().sourceRowCount()))
                .toList();
    }

    /** Adds what has happened since the last call to progress. */
    void reportProgress(TransferProgress progress) {
        long stepCount = receiver == null ? 0 : receiver.getStepCount();
        long receivedBytes = getTally().receivedRowBytes() + getTally().shippedBytes();
        // The first page is opened and compared also by a pull that fails each time.
        boolean hasAdvanced = stepCount > Math.max(2, reportedStepCount);
        progress.recordActivity(
                links.getFirst().replica.keyspace.keyspaceId, receivedBytes - reportedBytes, hasAdvanced);
        reportedStepCount = stepCount;
        reportedBytes = receivedBytes;
    }

    Tally getTally() {
        return receiver == null ? Tally.EMPTY : receiver.getTally();
    }

    private CompletableFuture<Void> receiveRows(PullResponse response) {
        TransferScope scope =
                request.scope().withMinHlcTimes(response.minHlcTimes()).withSkippedTimes(response.skippedTimes());
        var guard = new ImportGuard() {
            @Override
            public void checkImport(long sourcePosition) {
                Pull.this.checkImport(response.position().withPosition(sourcePosition));
            }

            @Override
            public void recordAtoms(int rangeIndex, ImportedTimes times) {
                links.get(rangeIndex).recordImportedAtoms(times);
            }
        };
        RowBatch rows = response.rows();
        if (rows != null) {
            return TransferReceiver.applyBatch(
                    context.transfer(), scope, rows, response.position().position(), guard);
        }
        OpenedSession session = Objects.requireNonNull(response.session(), "a response has rows or a session");
        receiver = new TransferReceiver(
                context.transfer(),
                source.endpoint,
                scope,
                session,
                guard,
                isReplacingOldRows ? new DeferredDiscard(getDiscardBounds(), this::checkLinks) : null);
        if (advancesLinks) {
            long reachableNanos = startNanos - source.getReachabilityChangeNanos();
            receiver.setSourceReturnHlcTime(request.closedTimestamp() - TimeUnit.NANOSECONDS.toMicros(reachableNanos));
        }
        return receiver.run();
    }

    /** They are fixed while the pull runs. */
    private long[] getDiscardBounds() {
        return collect(links, link -> link.replica.getDiscardBound());
    }

    private void checkLinks() {
        if (checkedChangeCount != factory.table().getChangeCount()
                && !IntStream.range(0, links.size()).allMatch(this::mayContinue)) {
            throw new TransferException("a range moved or began a rebuild during the transfer");
        }
        checkedChangeCount = factory.table().getChangeCount();
    }

    /** A read's repair must reach its target before a bootstrap of the next version reads that. */
    private boolean mayContinue(int index) {
        ReplicaLink link = links.get(index);
        return link.isCurrent()
                && (advancesLinks || link.replica.getReplicaSet().version() == getVersion(index));
    }

    /** Returns the version of the replica set at which the range with that index was requested. */
    long getVersion(int index) {
        return request.versions()[index];
    }

    private boolean hasIncarnationChanged() {
        return source.getIncarnationChangeCount() != incarnationChangeCount;
    }

    /**
     * Rounds take a row to the other replicas only from one that admitted it. A source that loses an imported row must
     * therefore notice that and recover the row from here, or else the row must be refused.
     */
    private void checkImport(ObservedLogPosition sourcePosition) {
        checkLinks();
        if (hasIncarnationChanged()) {
            throw new TransferException("the source restarted or began a rebuild during the transfer");
        }
        if (sourcePosition.position() > observedSourcePosition) {
            if (!source.advanceObservedPosition(sourcePosition)) {
                throw new TransferException("no round has witnessed the start of the source yet");
            }
            observedSourcePosition = sourcePosition.position();
            // The rows follow in the log, so they fail if this does.
            var _ = factory.store().saveObservedPositions(factory.table());
        }
        if (!isImporting) {
            beginImport();
        }
    }

    private void beginImport() {
        isImporting = true;
        source.imports.recordStart();
        links.forEach(link -> link.recordImportStart(context.getRandom()));
    }

    private void release(long[] pins) {
        if (isImporting) {
            source.imports.recordEnd(hasIncarnationChanged());
        }

        for (int index = 0; index < pins.length; index++) {
            ReplicaLink link = links.get(index);
            link.replica.unpinWatermark(pins[index]);
            if (isImporting) {
                link.recordImportEnd();
            }
        }
    }

    private static TransferScope createRecentScope(
            List<ReplicaLink> links, Purpose purpose, List<Integer> tableIds, @Nullable PartitionKey partition) {
        long[] minHlcTimes = collect(links, link -> link.replica.getCompleteHlcTime());
        return new TransferScope(purpose, tableIds, getRanges(links), minHlcTimes, partition, null);
    }

    private static int[] getRanges(List<ReplicaLink> links) {
        return links.stream().mapToInt(link -> link.replica.range).toArray();
    }

    static long[] collect(List<ReplicaLink> links, ToLongFunction<ReplicaLink> getter) {
        var values = new long[links.size()];
        Arrays.setAll(values, index -> getter.applyAsLong(links.get(index)));
        return values;
    }
}
