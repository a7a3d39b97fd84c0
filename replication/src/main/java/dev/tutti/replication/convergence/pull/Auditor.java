package dev.tutti.replication.convergence.pull;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.convergence.pull.PullProtocol.PullResponse;
import dev.tutti.replication.convergence.state.ConvergenceContext;
import dev.tutti.replication.convergence.state.KeyspaceReplicas;
import dev.tutti.replication.convergence.state.PeerShard;
import dev.tutti.replication.convergence.state.RangeReplica;
import dev.tutti.replication.convergence.state.ReplicaLink;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import dev.tutti.replication.convergence.state.ReplicaTable;
import dev.tutti.replication.convergence.state.SourceFlags;
import dev.tutti.replication.transfer.LocalScan;
import dev.tutti.replication.transfer.Purpose;
import dev.tutti.replication.transfer.TransferException;
import dev.tutti.replication.transfer.TransferScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Compares all data with every peer, whatever the watermarks say, and pulls what this copy lacks. It also reads every
 * block, even without a peer, so it finds damage that no request has touched. Confined to the shard's event loop.
 */
public final class Auditor {
    private static final String CURSOR_KEY = "convergence/audit-cursor";
    static final int MAX_BATCH_RANGE_COUNT = 64;

    private final ConvergenceContext context;
    private final ReplicaTable table;
    private final Pull.Factory pullFactory;
    /** The id of the replica that the rolling audit visited last. Persisted. */
    private long cursor;

    private long lastStepNanos;
    private boolean isStepRunning;
    private long auditedRangeCount;
    private long lostRowCount;

    public Auditor(ConvergenceContext context, ReplicaTable table, Pull.Factory pullFactory) {
        this.context = context;
        this.table = table;
        this.pullFactory = pullFactory;
        byte[] storedCursor = context.storage().getState(CURSOR_KEY);
        cursor = storedCursor == null ? 0 : Bytes.getLong(storedCursor, 0);
        lastStepNanos = context.getNowNanos();
    }

    public long getAuditedRangeCount() {
        return auditedRangeCount;
    }

    public long getLostRowCount() {
        return lostRowCount;
    }

    /** Audits the next range if its share of the period has passed. A peer that fails is skipped until next time. */
    public void startStepIfDue() {
        List<RangeReplica> replicas = table.getReplicas();
        if (isStepRunning
                || replicas.isEmpty()
                || context.getNowNanos() - lastStepNanos
                        < context.settings().auditPeriod().toNanos() / replicas.size()) {
            return;
        }
        RangeReplica replica = findNextReplica(replicas);
        isStepRunning = true;
        lastStepNanos = context.getNowNanos();
        cursor = replica.getId();
        long previousCount = auditedRangeCount;
        var steps = new ArrayDeque<Supplier<CompletableFuture<?>>>();
        for (ReplicaLink link : replica.getLinks()) {
            steps.add(() -> auditBatch(List.of(link)).exceptionally(failure -> {
                link.peer.recordFailure(failure);
                return null;
            }));
        }
        steps.add(() -> auditedRangeCount == previousCount
                ? scanLocally(List.of(replica))
                        .handle((_, failure) ->
                                failure == null ? "" : ConvergenceContext.describeTransientFailure(failure))
                : CompletableFuture.completedFuture(null));
        var storedCursor = new byte[Long.BYTES];
        Bytes.putLong(storedCursor, 0, cursor);
        steps.add(() -> context.storage().putState(CURSOR_KEY, storedCursor));
        context.requireSuccessUnlessClosed(runInOrder(steps).thenRun(() -> isStepRunning = false));
    }

    private RangeReplica findNextReplica(List<RangeReplica> replicas) {
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            for (int range = 0; range < context.transfer().rangeCount(); range++) {
                RangeReplica replica =
                        RangeReplica.createId(keyspace.keyspaceId, range) > cursor ? keyspace.getReplica(range) : null;
                if (replica != null) {
                    return replica;
                }
            }
        }
        return replicas.getFirst();
    }

    /** Audits every range against every peer, and fails if any comparison does. */
    public CompletableFuture<Void> auditAll() {
        var steps = new ArrayDeque<Supplier<CompletableFuture<?>>>();
        for (PeerShard peer : table.getPeers()) {
            var batches = new ArrayList<List<ReplicaLink>>();
            for (ReplicaLink link : peer.getLinks()) {
                if (batches.isEmpty()
                        || batches.getLast().size() == MAX_BATCH_RANGE_COUNT
                        || !batches.getLast().getFirst().replica.keyspace.equals(link.replica.keyspace)) {
                    batches.add(new ArrayList<>());
                }
                batches.getLast().add(link);
            }
            batches.forEach(batch -> steps.add(() -> auditBatch(batch)));
        }
        for (KeyspaceReplicas keyspace : table.getKeyspaces()) {
            keyspace.getReplicas().stream()
                    .filter(replica -> replica.getLinks().isEmpty())
                    .gather(Gatherers.windowFixed(MAX_BATCH_RANGE_COUNT))
                    .forEach(batch -> steps.add(() -> scanLocally(batch)));
        }
        return runInOrder(steps);
    }

    /** Reads the blocks of replicas of one keyspace, which a comparison would have done. */
    private CompletableFuture<Void> scanLocally(List<RangeReplica> replicas) {
        var ranges = new BitSet();
        replicas.stream()
                .filter(replica -> replica.getPhase() == Phase.WHOLE && !replica.isRetired())
                .forEach(replica -> ranges.set(replica.range));
        List<Integer> tableIds = context.getTableIds(replicas.getFirst().keyspace.keyspaceId);
        return ranges.isEmpty() || tableIds.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : LocalScan.readRanges(context.transfer(), tableIds, ranges, Purpose.AUDIT);
    }

    /** @param links ascending by range, of one keyspace and one peer */
    CompletableFuture<Void> auditBatch(List<ReplicaLink> links) {
        var steps = new ArrayDeque<Supplier<CompletableFuture<?>>>();
        for (TableMetadata definition :
                context.getMetadata().getStoredTables(links.getFirst().replica.keyspace.keyspaceId)) {
            steps.add(() -> auditTable(links, definition));
        }
        return runInOrder(steps).thenRun(() -> auditedRangeCount += links.size());
    }

    private CompletableFuture<?> auditTable(List<ReplicaLink> links, TableMetadata definition) {
        if (!links.stream().allMatch(link -> link.isCurrent() && link.replica.isReady())) {
            return CompletableFuture.failedFuture(new TransferException("a range to audit is moving or not ready"));
        }
        long wallMicros = context.loop().getClock().getWallMicros();
        // A fast clock would leave out the live cells of a write that have a TTL, and import the rest of it.
        if (!context.cluster().getTimeService().isClockTrusted()) {
            return CompletableFuture.failedFuture(new TransferException(
                    "the audit cannot tell expired cells, as this node's clock is not confirmed"));
        }
        long[] watermarks = links.stream()
                .mapToLong(link -> link.replica.getDurableWatermark())
                .toArray();
        long minWatermark = Arrays.stream(watermarks).min().orElseThrow();
        long horizon = definition.gracePolicy().getPurgeHorizonMicros(minWatermark);
        long maxHorizon = definition
                .gracePolicy()
                .getRefusalHorizonMicros(Arrays.stream(watermarks).max().orElseThrow());
        var garbage = new TransferScope.Garbage(
                minWatermark,
                horizon,
                maxHorizon,
                computeMaxExpiry(definition, wallMicros),
                definition.droppedColumnIds());
        Pull pull = pullFactory.createAuditPull(links, definition.id(), garbage);
        return pull.run(response -> checkSource(response, watermarks))
                .whenComplete((_, _) -> lostRowCount += pull.getTally().lostRowCount());
    }

    /** Bounds the expiry horizons at which both ends open their scanners, which they do within two timeouts. */
    private long computeMaxExpiry(TableMetadata definition, long wallMicros) {
        long timeoutMicros =
                TimeUnit.MICROSECONDS.convert(context.settings().transfer().timeout());
        return Math.min(wallMicros, definition.gracePolicy().getRefusalHorizonMicros(wallMicros + 2 * timeoutMicros));
    }

    /** The audit takes atoms below the watermark, so its source must have every tombstone that was purged here. */
    private static void checkSource(PullResponse response, long[] watermarks) {
        for (int index = 0; index < watermarks.length; index++) {
            if (!SourceFlags.has(response.flags()[index], SourceFlags.CONFIRMED)
                    || response.completeHlcTimes()[index] < watermarks[index]) {
                throw new TransferException("the source of the audit has not caught up");
            }
        }
    }

    /** Runs step for one item after the other, up to the first failure. */
    <T> CompletableFuture<Void> runForEach(Collection<T> items, Function<T, CompletableFuture<?>> step) {
        var steps = new ArrayDeque<Supplier<CompletableFuture<?>>>();
        items.forEach(item -> steps.add(() -> step.apply(item)));
        return runInOrder(steps);
    }

    private CompletableFuture<Void> runInOrder(Queue<Supplier<CompletableFuture<?>>> steps) {
        return Futures.repeatWhile(
                context.loop(),
                () -> steps.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : steps.remove().get().thenApply(_ -> true));
    }
}
