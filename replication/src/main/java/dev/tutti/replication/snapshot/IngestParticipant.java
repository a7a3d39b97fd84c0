package dev.tutti.replication.snapshot;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.replica.Replica;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.snapshot.IngestProtocol.IngestRequest;
import dev.tutti.replication.snapshot.IngestProtocol.IngestResponse;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A replica's side of an {@link IngestRequest}. It reads the batch from the snapshot, stages it as files, and admits those
 * like one write, so repair, moves and disk proofs need no rule for them. Confined to the shard's loop.
 */
public final class IngestParticipant {
    private final ShardContext shard;
    private final Replica replica;
    private final PartOpener parts;

    public IngestParticipant(ShardContext shard, Replica replica, PartOpener parts) {
        this.shard = shard;
        this.replica = replica;
        this.parts = parts;
    }

    public void start() {
        shard.rpc().register(IngestProtocol.INGEST, this::handleRequest);
    }

    private CompletableFuture<IngestResponse> handleRequest(Endpoint sender, IngestRequest request) {
        shard.convergence().recordContact(sender.address());
        return shard.metadata().fetchEpoch(request.epoch(), sender.address()).thenCompose(_ -> ingestBatch(request));
    }

    private CompletableFuture<IngestResponse> ingestBatch(IngestRequest request) {
        long startNanos = shard.getMonotonicNanos();
        var converter = new RowConverter(request.source().target().table(), requireTable(request));
        var batch = new StagedBatch(shard, request);
        return PartImport.run(shard.loop(), parts, converter, request.source(), batch)
                .thenCompose(progress -> batch.getIngest().prepare().thenApply(_ -> progress))
                // A snapshot's cut relies on this order; see TransferStore#openFrozenScanners.
                .thenCompose(progress -> shard.storage().awaitDurable().thenApply(_ -> progress))
                .thenCompose(progress -> {
                    long stagingMicros = measureMicrosSince(startNanos);
                    return waitUntilDue(request).thenCompose(_ -> admitBatch(request, batch, progress, stagingMicros));
                })
                .exceptionallyCompose(failure -> batch.isLate()
                        ? CompletableFuture.completedFuture(
                                new IngestResponse(null, true, measureMicrosSince(startNanos)))
                        : CompletableFuture.failedFuture(failure))
                .whenComplete((_, _) -> batch.getIngest().abort());
    }

    private long measureMicrosSince(long startNanos) {
        return TimeUnit.NANOSECONDS.toMicros(shard.getMonotonicNanos() - startNanos);
    }

    private CompletableFuture<Void> waitUntilDue(IngestRequest request) {
        long leadMicros = request.hlcTime()
                - shard.cluster().getTimeService().getClusterClock().getMicros();
        return shard.loop()
                .delay(TimeUnit.MICROSECONDS.toNanos(Math.clamp(leadMicros, 0, IngestProtocol.MAX_LEAD_MICROS)));
    }

    private CompletableFuture<IngestResponse> admitBatch(
            IngestRequest request, StagedBatch batch, ImportProgress progress, long stagingMicros) {
        return replica.ingest(
                        requireTable(request),
                        BitSet.valueOf(request.source().rangeBits()),
                        batch.getHashesByRange(),
                        batch.getTimes(),
                        batch.getIngest())
                .thenApply(status -> new IngestResponse(
                        status == ReplicaStatus.OK ? progress : null,
                        status == ReplicaStatus.TIMESTAMP_CLOSED,
                        stagingMicros));
    }

    /**
     * Is the fence of a batch. Unlike that of a write, it lets the table change, because each record of the restore's
     * progress does that. Storage discards the atoms of a column that is dropped meanwhile.
     */
    private TableMetadata requireTable(IngestRequest request) {
        ClusterMetadata metadata = shard.metadata().refresh();
        if (metadata.getEpoch() < request.epoch()
                || request.epoch() < shard.cluster().getRefusedEpoch()) {
            throw new SnapshotException("this replica cannot act at epoch=" + request.epoch());
        }
        TableMetadata table = RestoreService.requireMarkedTable(request.source().target(), metadata);
        int[] ranges = BitSet.valueOf(request.source().rangeBits()).stream().toArray();
        for (int index = 0; index < ranges.length; index++) {
            ReplicaSet replicas = metadata.getReplicaSet(table.keyspaceId(), ranges[index]);
            if (replicas.version() != request.versions()[index]
                    || shard.eligibility().refusesCoordinator(replicas, request.epoch())) {
                throw new SnapshotException("the replicas of range " + ranges[index] + " have changed");
            }
        }
        return table;
    }
}
