package dev.tutti.replication.verify;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.verify.VerifyProtocol.JobPoll;
import dev.tutti.replication.verify.VerifyProtocol.JobState;
import dev.tutti.storage.ReadCallback;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Serves one shard's copy for comparison, and compares its share of the ranges. Confined to the shard's event loop. */
public final class ShardVerifier {
    private static final int MAX_JOB_COUNT = 4;
    private static final long MAX_POLL_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ShardContext shard;
    private final SequencedMap<Long, CompletableFuture<VerifyReport>> jobs = new LinkedHashMap<>();

    public ShardVerifier(ShardContext shard) {
        this.shard = shard;
    }

    public void start() {
        shard.rpc().register(VerifyProtocol.POLL, this::pollJob);
        var digests = new DigestPolling(
                shard.loop(),
                request -> DigestScan.computePage(shard, request)
                        .thenApply(page -> requireComparable(
                                page,
                                request.tableId(),
                                request.hiddenColumnIds(),
                                BitSet.valueOf(request.rangeWords()).stream())));
        shard.rpc().register(VerifyProtocol.DIGEST, (_, request) -> digests.answerRequest(request));
        shard.rpc().register(VerifyProtocol.READ, (_, command) -> readLocally(command));
    }

    private CompletableFuture<JobState> pollJob(Endpoint sender, JobPoll poll) {
        if (!jobs.containsKey(poll.jobId()) && jobs.size() == MAX_JOB_COUNT) {
            jobs.values().removeIf(CompletableFuture::isDone);
            if (jobs.size() == MAX_JOB_COUNT) {
                return CompletableFuture.failedFuture(
                        new IllegalStateException(MAX_JOB_COUNT + " verifications are already running"));
            }
        }
        CompletableFuture<VerifyReport> job = jobs.computeIfAbsent(
                poll.jobId(),
                _ -> shard.metadata()
                        .fetchEpoch(poll.epoch(), sender.address())
                        .thenCompose(_ -> compareOwnRanges(poll.epoch())));
        return job.thenApply(JobState::new)
                .applyToEither(
                        shard.loop().delay(MAX_POLL_WAIT_NANOS).thenApply(_ -> new JobState(null)), state -> state);
    }

    private CompletableFuture<VerifyReport> compareOwnRanges(long epoch) {
        ClusterMetadata metadata = shard.metadata().get();
        if (metadata.getEpoch() != epoch) {
            return CompletableFuture.failedFuture(new IllegalStateException("the epoch is " + metadata.getEpoch()
                    + " instead of " + epoch + "; retry when placement and schema are stable"));
        }
        Cutoff cutoff = Cutoff.createNow(shard);
        var report = CompletableFuture.completedFuture(VerifyReport.EMPTY);
        for (TableMetadata table : metadata.getStoredTables()) {
            for (var group : groupOwnRanges(metadata, table.keyspaceId()).entrySet()) {
                var comparison = new ReplicaComparison(shard, table, group.getValue(), group.getKey(), cutoff);
                report = report.thenCompose(previous -> comparison.run().thenApply(previous::combine));
            }
        }
        return report.thenApply(compared ->
                hasMovedSince(metadata) ? compared.combine(VerifyReport.ofFailure(createMoveFailure())) : compared);
    }

    /** Returns whether one of this shard's ranges now has a replica that the job has not compared. */
    private boolean hasMovedSince(ClusterMetadata compared) {
        ClusterMetadata latest = shard.metadata().get();
        return compared.getKeyspaces().stream()
                .map(KeyspaceMetadata::id)
                .anyMatch(keyspaceId -> latest.getKeyspace(keyspaceId) != null
                        && !groupOwnRanges(compared, keyspaceId).equals(groupOwnRanges(latest, keyspaceId)));
    }

    /** Returns an answer that has been read, unless its rows or cells may have been discarded before or during the read. */
    private <T> T requireComparable(T answer, int tableId, List<Integer> hiddenColumnIds, IntStream ranges) {
        ClusterMetadata metadata = shard.metadata().get();
        if (metadata.isTableDropped(tableId)) {
            throw new IllegalStateException("tableId=" + tableId + " was dropped or truncated during the comparison");
        }
        TableMetadata table = metadata.getTable(tableId);
        if (table != null && !hiddenColumnIds.containsAll(table.droppedColumnIds())) {
            throw new IllegalStateException(
                    "a column of table " + table.name() + " was dropped during the comparison; retry");
        }
        int nodeId = shard.cluster().getLocalNodeId();
        if (table != null
                && !ranges.allMatch(range ->
                        metadata.getReplicaSet(table.keyspaceId(), range).isMember(nodeId))) {
            throw createMoveFailure();
        }
        return answer;
    }

    private static IllegalStateException createMoveFailure() {
        return new IllegalStateException("ranges moved during the comparison; retry when the placement is stable");
    }

    /** Groups by their replicas the ranges that this shard compares. Each range is compared by exactly one replica. */
    private Map<List<Endpoint>, BitSet> groupOwnRanges(ClusterMetadata metadata, int keyspaceId) {
        Map<List<Endpoint>, BitSet> groups = new LinkedHashMap<>();
        for (int index = 0; index < metadata.getRangeCount(); index++) {
            int range = index;
            int[] nodeIds = metadata.getReplicaSet(keyspaceId, range).current();
            int comparingNodeId = nodeIds[(int) ((long) range * nodeIds.length / metadata.getRangeCount())];
            if (metadata.getEndpoint(comparingNodeId, range).equals(shard.rpc().getLocalEndpoint())) {
                List<Endpoint> replicas = Arrays.stream(nodeIds)
                        .mapToObj(nodeId -> metadata.getEndpoint(nodeId, range))
                        .toList();
                groups.computeIfAbsent(replicas, _ -> new BitSet()).set(range);
            }
        }
        return groups;
    }

    private CompletableFuture<ReadResult> readLocally(ReadCommand command) {
        var answer = new CompletableFuture<ReadResult>();
        shard.storage().read(command, ReadCallback.completing(answer));
        int range =
                Tokens.getRange(command.key().token(), shard.metadata().get().getRangeCount());
        return answer.thenApply(result ->
                requireComparable(result, command.key().tableId(), command.hiddenColumnIds(), IntStream.of(range)));
    }
}
