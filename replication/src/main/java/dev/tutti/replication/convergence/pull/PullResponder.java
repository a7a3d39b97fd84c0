package dev.tutti.replication.convergence.pull;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.RpcRelay;
import dev.tutti.replication.convergence.pull.PullProtocol.PullRequest;
import dev.tutti.replication.convergence.pull.PullProtocol.PullResponse;
import dev.tutti.replication.convergence.round.ResponderContext;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaLinks;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.transfer.HlcIntervals;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.RowBatch;
import dev.tutti.replication.transfer.TransferException;
import dev.tutti.replication.transfer.TransferScope;
import dev.tutti.replication.transfer.TransferSource;
import dev.tutti.replication.transfer.TransferSource.OpenedSession;
import dev.tutti.storage.ReadCallback;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides what a peer may pull from this shard, and opens the transfer. Confined to the shard's event loop. */
public final class PullResponder {
    /** A partition with more live rows is scanned off the loop instead of being read on it. */
    private static final int MAX_DIRECT_READ_ROW_COUNT = 256;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final ResponderContext shard;
    private final TransferSource transferSource;

    public PullResponder(ResponderContext shard) {
        this.shard = shard;
        context = shard.context();
        table = shard.table();
        transferSource = new TransferSource(context.transfer());
    }

    public TransferSource getTransferSource() {
        return transferSource;
    }

    public void start() {
        transferSource.start();
        RpcRelay.registerMethod(context.rpc(), PullProtocol.OPEN, this::open);
    }

    private CompletableFuture<PullResponse> open(Endpoint sender, PullRequest request) {
        PeerShard peer = shard.recordRequest(sender, request.incarnation());
        // Their rows may be ones that the sender has lost, and would become visible after the scan.
        if (peer != null && peer.imports.hasStale()) {
            return CompletableFuture.failedFuture(
                    new TransferException("imports from an earlier incarnation of " + sender + " are still running"));
        }
        if (request.scope().partition() != null) {
            return CompletableFuture.completedFuture(request).thenCompose(_ -> new Offer(sender, request, 0).open());
        }
        long enforcedEpoch = table.getExclusions().getEnforcedEpoch();
        // A bootstrap must see every write that this replica admitted before it applied the version.
        return context.callInBackground("pull check", () -> {
                    var _ = findLinks(sender, request);
                    return context.storage().awaitDurable();
                })
                .thenCompose(_ ->
                        context.callInBackground("pull offer", () -> new Offer(sender, request, enforcedEpoch).open()));
    }

    /** @throws TransferException unless every range may be pulled at the receiver's version and schema */
    private List<ReplicaLink> findLinks(Endpoint sender, PullRequest request) {
        TransferScope scope = request.scope();
        // An epoch that adds only an internal table leaves the schema's epoch as it is.
        if (coversKeyspace(scope)
                && request.schemaEpoch() <= context.getSchemaEpoch()
                && !scope.tableIds().containsAll(context.getTableIds(request.keyspaceId()))) {
            throw new TransferException("schemaEpoch=" + request.schemaEpoch() + " lacks a table of the source");
        }
        var links = new ArrayList<ReplicaLink>();
        for (int index = 0; index < scope.ranges().length; index++) {
            ReplicaLink link =
                    table.getLink(RangeReplica.createId(request.keyspaceId(), scope.ranges()[index]), sender);
            if (link == null
                    || link.replica.getReplicaSet().version() != request.versions()[index]
                    || !link.replica.isPullable()) {
                throw new TransferException(
                        "range=" + scope.ranges()[index] + " cannot be pulled at version=" + request.versions()[index]);
            }
            // Without the token, the receiver would scan everything above its completeHlcTime.
            if (coversKeyspace(scope) && link.isTokenUnchecked()) {
                throw new TransferException(sender + " has yet to record this start");
            }
            if (scope.purpose() == Purpose.READ_REPAIR && !shard.eligibility().canJoinReadRepair(link.replica)) {
                throw new TransferException("range=" + scope.ranges()[index] + " may have lost what a read saw in it");
            }
            links.add(link);
        }
        return links;
    }

    /** Returns whether the receiver will take the pull as proof that it has all of the ranges' atoms. */
    private static boolean coversKeyspace(TransferScope scope) {
        return scope.partition() == null && scope.purpose() != Purpose.AUDIT;
    }

    /** The state of the requested ranges, captured in the task that begins to read them. */
    private final class Offer {
        private final PullRequest request;
        private final List<ReplicaLink> links;
        private final TransferScope scope;
        private final PullResponse state;
        private final boolean sendsWholePartitions;
        private final boolean letsPeerCatchUp;
        private long validChangeCount = -1;

        Offer(Endpoint sender, PullRequest request, long enforcedEpoch) {
            this.request = request;
            links = findLinks(sender, request);
            if (coversKeyspace(request.scope())) {
                links.forEach(link -> link.replica.recordServedPull());
            }
            sendsWholePartitions = requiresWholePartitions();
            letsPeerCatchUp = request.scope().purpose() == Purpose.REPAIR && recordServedPull();
            scope = request.scope()
                    .withMinHlcTimes(IntStream.range(0, links.size())
                            .mapToLong(this::chooseMinHlcTime)
                            .toArray())
                    .withSkippedTimes(chooseSkippedTimes());
            long hlcTime = shard.closedTimestampPublisher().chooseCommonHlcTime(request.closedTimestamp());
            state = new PullResponse(
                    hlcTime,
                    scope.minHlcTimes(),
                    scope.skippedTimes(),
                    links.stream()
                            .mapToInt(link -> shard.eligibility().getSourceFlags(link.replica))
                            .toArray(),
                    Pull.collect(links, link -> link.replica.total.getValue(hlcTime)),
                    Pull.collect(links, link -> link.replica.getCompleteHlcTime()),
                    IntStream.range(0, links.size())
                            .mapToLong(this::chooseImportToken)
                            .toArray(),
                    coversKeyspace(scope) ? shard.purgeRules().getTimestampFloors() : List.of(),
                    shard.rollbacks().getDurablePosition(),
                    table.getRestarts().getToken(),
                    context.getNowNanos() - links.getFirst().replica.getSuspicionNanos(),
                    enforcedEpoch,
                    null,
                    null);
        }

        CompletableFuture<PullResponse> open() {
            PartitionKey partition = scope.partition();
            return partition == null ? openSession() : readPartition(partition);
        }

        /** An import from a third replica can add atoms below the pair watermark, so the scan starts below them. */
        private long chooseMinHlcTime(int index) {
            long minHlcTime = Math.max(
                    request.scope().minHlcTimes()[index],
                    links.get(index).replica.getObsoleteHlcTime());
            long unchangedHlcTime = links.get(index).getUnchangedHlcTime(request.importTokens()[index]);
            return Math.max(minHlcTime, Math.min(request.syncedHlcTimes()[index], unchangedHlcTime));
        }

        /** Equal totals say nothing about the atoms that the total does not count. */
        private @Nullable List<HlcIntervals> chooseSkippedTimes() {
            PullProtocol.EqualTimes equalTimes = request.equalTimes();
            return equalTimes == null || equalTimes.sourceIncarnation() != table.getIncarnation()
                    ? null
                    : IntStream.range(0, links.size())
                            .mapToObj(index -> registerSkippedTimes(
                                    links.get(index), equalTimes.times().get(index)))
                            .toList();
        }

        private static HlcIntervals registerSkippedTimes(ReplicaLink link, HlcIntervals equalTimes) {
            return link.replica.total.registerSkippedTimes(link.peer.nodeId, equalTimes);
        }

        /** An atom that is imported during the scan can supersede a selected one, so the scan must not skip it. */
        private void checkSkippedTimes() {
            for (int index = 0; scope.skippedTimes() != null && index < links.size(); index++) {
                ReplicaLink link = links.get(index);
                if (!link.replica.total.canSkipTimes(link.peer.nodeId, scope.getSkippedTimes(index))) {
                    throw new TransferException("range=" + scope.ranges()[index]
                            + " has imported atoms at an HLC time that the scan skips");
                }
            }
        }

        private long chooseImportToken(int index) {
            ReplicaLink link = links.get(index);
            return coversKeyspace(scope) ? link.issueImportToken(request.importTokens()[index]) : link.getImportToken();
        }

        /**
         * Returns whether the pull is worth waiting for; see {@link BacklogPolicy#isAwaitingPeerPulls}. A repeated one
         * may never succeed, and none completes the peer while another replica is unreachable.
         */
        private boolean recordServedPull() {
            boolean isAwaited = false;
            for (ReplicaLink link : links) {
                ReplicaLinks all = link.replica.getLinks();
                isAwaited |=
                        link.recordServedPull() && !link.hasPeerCaughtUp() && all.countReachablePeers() == all.size();
            }
            return isAwaited;
        }

        private boolean recordPage() {
            if (letsPeerCatchUp) {
                links.getFirst().peer.recordCatchUpProgress(context.getNowNanos());
            }
            checkSkippedTimes();
            return isValid();
        }

        private boolean isValid() {
            if (validChangeCount != table.getChangeCount()) {
                for (int index = 0; index < links.size(); index++) {
                    ReplicaLink link = links.get(index);
                    if (!link.isCurrent() || link.replica.getDurableWatermark() > request.maxWatermarks()[index]) {
                        return false;
                    }
                }
                if (!sendsWholePartitions && requiresWholePartitions()) {
                    return false;
                }
                validChangeCount = table.getChangeCount();
            }
            return true;
        }

        /**
         * A row that differs in one atom carries its others too, so the receiver can store part of a write a second
         * time. If damage then takes the first copy, only a source that is still a replica can complete that part.
         */
        private boolean requiresWholePartitions() {
            int nodeId = context.cluster().getLocalNodeId();
            return request.scope().purpose() != Purpose.AUDIT
                    && links.stream()
                            .map(link -> link.replica.getReplicaSet())
                            .anyMatch(replicas -> !replicas.isCurrent(nodeId) || !replicas.isTarget(nodeId));
        }

        private CompletableFuture<PullResponse> openSession() {
            return transferSource
                    .open(scope, request.minShippedBytes(), sendsWholePartitions, this::recordPage)
                    .thenApply(session -> respond(session, null));
        }

        private CompletableFuture<PullResponse> readPartition(PartitionKey key) {
            var read = new CompletableFuture<ReadResult>();
            var command = new ReadCommand(key, List.of(RowSlice.ALL), false, MAX_DIRECT_READ_ROW_COUNT, 0)
                    .withReservedBytes(context.settings().transfer().maxMessageBytes());
            context.storage().read(command, ReadCallback.completing(read));
            return read.thenCompose(result -> {
                if (!isValid()) {
                    throw new TransferException("the range changed while " + key + " was read");
                }
                return result.boundary() == null && result.getSizeBytes() <= command.reservedBytes()
                        ? CompletableFuture.completedFuture(respond(null, selectRecentRows(key, result.rows())))
                        : openSession();
            });
        }

        private RowBatch selectRecentRows(PartitionKey key, byte[] rows) {
            long minHlcTime = scope.minHlcTimes()[0];
            var recentRows = new RowListWriter();
            int rowCount = 0;
            for (RowCursor row = new RowCursor().reset(rows); row.next(); ) {
                rowCount += recentRows.copyRow(row, atom -> atom.hlcTime() > minHlcTime) ? 1 : 0;
            }
            return RowBatch.of(new Mutation(key, recentRows.output().toByteArray()), rowCount);
        }

        private PullResponse respond(@Nullable OpenedSession session, @Nullable RowBatch rows) {
            return new PullResponse(
                    state.hlcTime(),
                    state.minHlcTimes(),
                    state.skippedTimes(),
                    state.flags(),
                    state.totals(),
                    state.completeHlcTimes(),
                    state.importTokens(),
                    state.timestampFloors(),
                    shard.rollbacks().getDurablePosition(),
                    state.restartToken(),
                    state.ageNanos(),
                    state.enforcedEpoch(),
                    session,
                    rows);
        }
    }
}
