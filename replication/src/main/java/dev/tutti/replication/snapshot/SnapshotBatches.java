package dev.tutti.replication.snapshot;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.RetainBatches;
import dev.tutti.cluster.metadata.BatchRetention;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.DiskHealth;
import dev.tutti.replication.request.batch.BatchCoordinator;
import dev.tutti.replication.request.batch.BatchExporter;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps logged batches whole in a snapshot, whose ranges are captured at different moments. The batch log retains every batch
 * that is finished during the captures. The snapshot then saves the log's mutations, and a restore writes them again.
 * See docs/internals/batches.md. Thread-safe.
 */
public final class SnapshotBatches {
    private static final long RETENTION_MICROS = TimeUnit.HOURS.toMicros(2);

    /** A retention counts as ended this long before its expiry, which each node judges by its own clock. */
    private static final long EXPIRY_MARGIN_MICROS = TimeUnit.MINUTES.toMicros(10);

    public record RetentionRequest(String snapshotId) {}

    /** @param epoch differs from that of the previous request if batches were not retained all the time since */
    public record Retention(long epoch) {}

    /**
     * @param keyspace the one whose batch log is read
     * @param tables all those of the snapshot
     * @param position null at first; then the {@link ExportedPage#nextPosition} of the previous request
     */
    public record ExportRequest(String snapshotId, String keyspace, List<Table> tables, byte @Nullable [] position) {}

    /**
     * @param mutations serialized, of any tables of the snapshot
     * @param nextPosition null if no page remains
     * @param otherTableIds the tables outside the snapshot that the same batches write; null from protocol version 5
     */
    public record ExportedPage(
            byte[] mutations,
            List<Integer> tableIds,
            byte @Nullable [] nextPosition,
            @JsonProperty(required = false) @Nullable List<Integer> otherTableIds) {}

    private final ClusterService cluster;
    private final EventLoop loop;
    private final BatchCoordinator batches;
    private final DiskHealth diskHealth;

    /** @param batches is confined to loop */
    public SnapshotBatches(ClusterService cluster, EventLoop loop, BatchCoordinator batches, DiskHealth diskHealth) {
        this.diskHealth = diskHealth;
        this.cluster = cluster;
        this.loop = loop;
        this.batches = batches;
    }

    /** Begins the snapshot's retention, unless it is still in force.  */
    public CompletableFuture<Retention> retainBatches(RetentionRequest request) {
        return diskHealth.callUnlessHung(() -> beginRetention(request));
    }

    private CompletableFuture<Retention> beginRetention(RetentionRequest request) {
        return LatestMetadata.fetchLatest(cluster).thenCompose(metadata -> {
            long nowMicros = Math.max(
                    loop.getClock().getWallMicros(),
                    cluster.getTimeService().getClusterClock().getMicros());
            CompletableFuture<ClusterMetadata> retaining = findRetention(metadata, request.snapshotId())
                            .filter(retention -> nowMicros < retention.expiryMicros() - EXPIRY_MARGIN_MICROS)
                            .isPresent()
                    ? CompletableFuture.completedFuture(metadata)
                    : cluster.propose(new RetainBatches(request.snapshotId(), RETENTION_MICROS), _ -> {});
            return retaining.thenApply(latest ->
                    new Retention(requireRetention(latest, request.snapshotId()).epoch()));
        });
    }

    /** Proposes whatever this node's metadata says, which may lack the retention. */
    public CompletableFuture<Void> releaseBatches(RetentionRequest request) {
        return diskHealth
                .callUnlessHung(() -> cluster.propose(new RetainBatches(request.snapshotId(), 0), _ -> {}))
                .thenRun(() -> {});
    }

    /** Call it once all ranges are captured. The pages are complete only if the retention is still in force after the last. */
    public CompletableFuture<ExportedPage> exportBatches(ExportRequest request) {
        return diskHealth.callUnlessHung(() -> exportPage(request));
    }

    private CompletableFuture<ExportedPage> exportPage(ExportRequest request) {
        return Futures.callOn(loop, () -> {
                    ClusterMetadata metadata = cluster.getMetadata();
                    byte[] position = request.position();
                    return new BatchExporter(
                                    batches,
                                    SnapshotPlanner.requireKeyspace(metadata, request.keyspace())
                                            .id(),
                                    findRetention(metadata, request.snapshotId())
                                            .map(BatchRetention::computeExpirySeconds)
                                            .orElse(Long.MIN_VALUE),
                                    position == null ? null : PartitionKey.readFrom(new ByteReader(position)))
                            .readPage();
                })
                .thenApply(page -> encodePage(page, request.tables()))
                .thenCompose(page -> page.tableIds().isEmpty()
                        ? CompletableFuture.completedFuture(page)
                        : requireTables(request.tables()).thenApply(_ -> page));
    }

    /** A restore could write only a part of a batch that followed a TRUNCATE or a DROP. */
    private CompletableFuture<Void> requireTables(List<Table> tables) {
        return LatestMetadata.fetchLatest(cluster)
                .thenAccept(metadata -> tables.forEach(table -> SnapshotPlanner.requireTable(metadata, table)));
    }

    private static ExportedPage encodePage(BatchExporter.Page page, List<Table> tables) {
        Set<Integer> tableIds = tables.stream().map(Table::id).collect(Collectors.toSet());
        Predicate<Mutation> isSelected =
                mutation -> tableIds.contains(mutation.key().tableId());
        Map<Boolean, List<Mutation>> mutationsBySelection = page.batches().stream()
                .filter(batch -> batch.stream().anyMatch(isSelected))
                .flatMap(List::stream)
                .collect(Collectors.partitioningBy(isSelected));
        List<Mutation> selected = mutationsBySelection.getOrDefault(true, List.of());
        var output = new ByteWriter();
        selected.forEach(mutation -> mutation.writeTo(output));
        byte[] mutations = output.takeBytes();
        PartitionKey lastKey = page.lastKey();
        if (lastKey != null) {
            lastKey.writeTo(output);
        }
        return new ExportedPage(
                mutations,
                listTableIds(selected),
                lastKey == null ? null : output.takeBytes(),
                listTableIds(mutationsBySelection.getOrDefault(false, List.of())));
    }

    private static List<Integer> listTableIds(List<Mutation> mutations) {
        return mutations.stream()
                .map(mutation -> mutation.key().tableId())
                .distinct()
                .toList();
    }

    /**
     * Returns the mutations of an exported page that a restore writes to one table. It leaves out one whose deletion the
     * part of its range may have purged. Purging waits for unfinished batches, so the part has had that mutation.
     *
     * @param getFloor gives the highest such timestamp for a token
     */
    public static byte[] selectMutations(byte[] page, int tableId, LongUnaryOperator getFloor) {
        var selected = new ByteWriter();
        for (var input = new ByteReader(page); input.hasRemaining(); ) {
            Mutation mutation = Mutation.readFrom(input);
            if (mutation.key().tableId() == tableId
                    && mutation.computeTimes().minTimestamp()
                            > getFloor.applyAsLong(mutation.key().token())) {
                mutation.writeTo(selected);
            }
        }
        return selected.takeBytes();
    }

    private static Optional<BatchRetention> findRetention(ClusterMetadata metadata, String snapshotId) {
        return metadata.getBatchRetentions().stream()
                .filter(retention -> retention.snapshotId().equals(snapshotId))
                .findFirst();
    }

    private static BatchRetention requireRetention(ClusterMetadata metadata, String snapshotId) {
        return findRetention(metadata, snapshotId)
                .orElseThrow(() -> new SnapshotException("another command has completed snapshot " + snapshotId));
    }
}
