package dev.tutti.replication.snapshot;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.IngestProtocol.IngestRequest;
import dev.tutti.replication.snapshot.IngestProtocol.IngestResponse;
import dev.tutti.replication.snapshot.SnapshotProtocol.ImportProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.replication.transfer.TransferSettings;
import dev.tutti.storage.snapshot.SavedViewReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the next batch of a part by having a quorum of its replicas ingest it. A batch that they cannot ingest, or that is
 * too small for files, is left to writes. See docs/internals/restore.md. Confined to the shard's loop.
 */
final class IngestCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(IngestCoordinator.class);

    private static final long MAX_BATCH_BYTES = 64 << 20;
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** After a batch's HLC time, for the replicas' commits and responses. */
    private static final long RESPONSE_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final long INITIAL_STAGING_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** A replica has until it closes the HLC time, so this much of the staging needs no lead. */
    private static final long UNLED_STAGING_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final IngestResponse NO_RESPONSE = new IngestResponse(null, false, 0);

    private final ShardContext shard;
    private final PartOpener parts;
    private final TransferSettings settings;

    /** A decaying maximum of the time that replicas took to stage a batch. */
    private long stagingMicros = INITIAL_STAGING_MICROS;

    IngestCoordinator(ShardContext shard, PartOpener parts) {
        this.shard = shard;
        this.parts = parts;
        settings = shard.convergence().getTransferSource().getContext().settings();
    }

    /** @param importByWrites restores a few seconds' worth of its argument */
    CompletableFuture<ImportProgress> importPart(
            PartImportRequest request, Function<PartImportRequest, CompletableFuture<ImportProgress>> importByWrites) {
        return parts.callWithPart(
                        shard.loop(), request, reader -> CompletableFuture.completedFuture(planStep(request, reader)))
                .thenCompose(step -> (step.ingests()
                                ? ingestBatch(step.request(), 1)
                                : CompletableFuture.completedFuture(Optional.<ImportProgress>empty()))
                        .thenCompose(progress -> progress.map(CompletableFuture::completedFuture)
                                .orElseGet(() -> importByWrites.apply(step.request()))));
    }

    /** @param request for some or all of the ranges that the command asked for */
    private record Step(PartImportRequest request, boolean ingests) {}

    private Step planStep(PartImportRequest request, SavedViewReader reader) {
        ClusterMetadata metadata = shard.metadata().refresh();
        if (reader.getRangeCount() != metadata.getRangeCount() || !isWorthFiles(request, reader)) {
            return new Step(request, false);
        }
        PartImportRequest group = request.withRanges(selectGroup(request, metadata));
        return new Step(group, isWorthFiles(group, reader));
    }

    private boolean isWorthFiles(PartImportRequest request, SavedViewReader reader) {
        return reader.estimateBytes(PartImport.createScan(request)) >= Math.max(1, settings.minIngestBytes());
    }

    /** Returns the request's ranges that have the replicas and shards of its first one. */
    private static BitSet selectGroup(PartImportRequest request, ClusterMetadata metadata) {
        int keyspaceId =
                RestoreService.requireMarkedTable(request.target(), metadata).keyspaceId();
        BitSet ranges = BitSet.valueOf(request.rangeBits());
        List<Endpoint> endpoints = listEndpoints(metadata, keyspaceId, ranges.nextSetBit(0));
        var group = new BitSet();
        ranges.stream()
                .filter(range -> listEndpoints(metadata, keyspaceId, range).equals(endpoints))
                .forEach(group::set);
        return group;
    }

    /** The result is indexed by slot. */
    private static List<Endpoint> listEndpoints(ClusterMetadata metadata, int keyspaceId, int range) {
        return Arrays.stream(metadata.getReplicaSet(keyspaceId, range).members())
                .mapToObj(nodeId -> metadata.getEndpoint(nodeId, range))
                .toList();
    }

    private CompletableFuture<Optional<ImportProgress>> ingestBatch(PartImportRequest source, int attemptCount) {
        ClusterMetadata metadata = shard.metadata().refresh();
        TableMetadata table = RestoreService.requireMarkedTable(source.target(), metadata);
        KeyspaceMetadata keyspace = Objects.requireNonNull(metadata.getKeyspace(table.keyspaceId()));
        BitSet ranges = BitSet.valueOf(source.rangeBits());
        List<ReplicaSet> replicaSets =
                ranges.stream().mapToObj(keyspace.replicaSets()::get).toList();
        if (replicaSets.stream().anyMatch(ReplicaSet::isMoving)
                || !selectGroup(source, metadata).equals(ranges)
                || shard.cluster().getTimeService().readRequestTime() == null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        long leadMicros = Math.clamp(stagingMicros * 3 / 2 - UNLED_STAGING_MICROS, 0, IngestProtocol.MAX_LEAD_MICROS);
        var request = new IngestRequest(
                source,
                Math.min(MAX_BATCH_BYTES, settings.maxIngestBytes()),
                shard.cluster().getTimeService().getClusterClock().getMicros() + leadMicros,
                metadata.getEpoch(),
                replicaSets.stream().mapToLong(ReplicaSet::version).toArray());
        List<CompletableFuture<IngestResponse>> calls = Arrays.stream(
                        replicaSets.getFirst().members())
                .mapToObj(nodeId -> shard.cluster().getLiveness().getNodeStatus(nodeId) == NodeStatus.DOWN
                        ? CompletableFuture.completedFuture(NO_RESPONSE)
                        : callReplica(metadata.getEndpoint(nodeId, ranges.nextSetBit(0)), request, leadMicros))
                .toList();
        List<QuorumPolicy> policies = ranges.stream()
                .mapToObj(range -> {
                    var key = new PartitionKey(
                            table.id(), Tokens.getFirstToken(range, metadata.getRangeCount()), Bytes.EMPTY);
                    return ConsistencyLevel.findMajority(metadata, key)
                            .createPolicy(
                                    keyspace.replicaSets().get(range),
                                    keyspace.replication().factor());
                })
                .toList();
        return Futures.collect(calls).thenCompose(responses -> {
            recordStagingTimes(responses);
            Optional<ImportProgress> progress = findQuorumProgress(responses, policies);
            return progress.isEmpty()
                            && attemptCount < MAX_ATTEMPT_COUNT
                            && responses.stream().anyMatch(IngestResponse::isLate)
                    ? ingestBatch(source, attemptCount + 1)
                    : CompletableFuture.completedFuture(progress);
        });
    }

    private CompletableFuture<IngestResponse> callReplica(Endpoint replica, IngestRequest request, long leadMicros) {
        long timeoutNanos = TimeUnit.MICROSECONDS.toNanos(leadMicros + RESPONSE_TIMEOUT_MICROS);
        return shard.rpc()
                .call(replica, IngestProtocol.INGEST, request, timeoutNanos)
                .exceptionally(failure -> {
                    LOGGER.debug(
                            "{} did not ingest a batch: {}",
                            replica,
                            Futures.unwrap(failure).getMessage());
                    return NO_RESPONSE;
                });
    }

    /** A replica that was late has given up, so it needs longer than it reports. */
    private void recordStagingTimes(List<IngestResponse> responses) {
        stagingMicros = responses.stream()
                .mapToLong(response -> response.isLate() ? response.stagingMicros() * 3 / 2 : response.stagingMicros())
                .reduce(stagingMicros * 3 / 4, Math::max);
    }

    private static Optional<ImportProgress> findQuorumProgress(
            List<IngestResponse> responses, List<QuorumPolicy> policies) {
        Optional<ImportProgress> first = responses.stream()
                .flatMap(response -> Optional.ofNullable(response.progress()).stream())
                .findFirst();
        return first.filter(progress -> {
            int mask = IntStream.range(0, responses.size())
                    .filter(slot -> Optional.ofNullable(responses.get(slot).progress())
                            .filter(other -> Arrays.equals(other.lastKey(), progress.lastKey()))
                            .isPresent())
                    .map(slot -> 1 << slot)
                    .sum();
            return policies.stream().allMatch(policy -> policy.isQuorum(mask));
        });
    }
}
