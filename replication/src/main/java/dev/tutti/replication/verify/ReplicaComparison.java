package dev.tutti.replication.verify;

import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import dev.tutti.replication.verify.VerifyProtocol.PartitionDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Compares one table across the replicas that share a set of ranges, a page of partitions at a time. */
final class ReplicaComparison {
    private static final int MAX_CONCURRENT_RECHECK_COUNT = 32;

    private final ShardContext shard;
    private final TableMetadata table;
    private final BitSet ranges;
    private final List<Endpoint> replicas;
    private final Cutoff cutoff;
    private final Queue<PartitionKey> suspects = new ArrayDeque<>();
    private VerifyReport report = VerifyReport.EMPTY;
    private @Nullable PartitionKey afterKey;
    private boolean isScanComplete;

    ReplicaComparison(ShardContext shard, TableMetadata table, BitSet ranges, List<Endpoint> replicas, Cutoff cutoff) {
        this.shard = shard;
        this.table = table;
        this.ranges = ranges;
        this.replicas = replicas;
        this.cutoff = cutoff;
    }

    CompletableFuture<VerifyReport> run() {
        return Futures.repeatWhile(
                        shard.loop(),
                        () -> (suspects.isEmpty() ? comparePage() : recheckSuspects())
                                .thenApply(_ -> !isScanComplete || !suspects.isEmpty()))
                .handle((_, failure) -> failure == null ? report : report.combine(VerifyReport.ofFailure(failure)));
    }

    /** Returns the keys that are absent from some replica's map or have different hashes. */
    private static NavigableSet<PartitionKey> findDifferingKeys(
            List<NavigableMap<PartitionKey, Long>> hashesByReplica) {
        var differing = new TreeSet<PartitionKey>();
        for (int index = 0; index < hashesByReplica.size(); index++) {
            NavigableMap<PartitionKey, Long> next = hashesByReplica.get((index + 1) % hashesByReplica.size());
            hashesByReplica.get(index).forEach((key, hash) -> {
                if (!hash.equals(next.get(key))) {
                    differing.add(key);
                }
            });
        }
        return differing;
    }

    private CompletableFuture<Void> comparePage() {
        var request = new DigestRequest(
                table.id(),
                ranges.toLongArray(),
                afterKey,
                Long.MAX_VALUE,
                getNowSeconds(),
                cutoff.maxHlcTime(),
                getDroppedColumnIds(),
                shard.loop().getRandom().nextLong());
        return Futures.collect(replicas.stream()
                        .map(replica -> DigestPolling.fetchPage(shard.loop(), shard.rpc(), replica, request))
                        .toList())
                .thenCompose(pages -> shard.scheduler().runBlocking(JobKind.AUDIT, () -> comparePages(pages)))
                .thenAccept(pageRowCount -> report = report.combine(VerifyReport.ofRows(pageRowCount)));
    }

    /**
     * Queues the differing partitions up to the end of the shortest page, and returns the first page's rows in that
     * span.
     */
    private long comparePages(List<DigestPage> pages) {
        PartitionKey lastKey = pages.stream()
                .map(DigestPage::lastKey)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
        List<List<PartitionDigest>> digestsByReplica = pages.stream()
                .map(page -> page.decodeDigests().stream()
                        .filter(digest -> lastKey == null || digest.key().compareTo(lastKey) <= 0)
                        .toList())
                .toList();
        suspects.addAll(findDifferingKeys(
                digestsByReplica.stream().map(ReplicaComparison::indexHashes).toList()));
        afterKey = lastKey;
        isScanComplete = lastKey == null;
        return InternalTable.findKind(table.id()) != null
                ? 0
                : digestsByReplica.getFirst().stream()
                        .mapToLong(PartitionDigest::rowCount)
                        .sum();
    }

    private static NavigableMap<PartitionKey, Long> indexHashes(List<PartitionDigest> digests) {
        var hashes = new TreeMap<PartitionKey, Long>();
        digests.forEach(digest -> hashes.put(digest.key(), digest.hash()));
        return hashes;
    }

    private CompletableFuture<Void> recheckSuspects() {
        List<CompletableFuture<VerifyReport>> rechecks = new ArrayList<>();
        while (rechecks.size() < MAX_CONCURRENT_RECHECK_COUNT && !suspects.isEmpty()) {
            PartitionKey key = suspects.remove();
            rechecks.add(checkIdentical(key)
                    .thenApply(isIdentical -> isIdentical ? VerifyReport.EMPTY : describeDifference(key)));
        }
        return Futures.collect(rechecks)
                .thenAccept(reports -> report = report.combine(VerifyReport.combineAll(reports)));
    }

    private CompletableFuture<Boolean> checkIdentical(PartitionKey key) {
        ReadCommand allAtoms = new ReadCommand(key, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, getNowSeconds())
                .withVisibility(getDroppedColumnIds(), Long.MIN_VALUE);
        return new PartitionRecheck(shard, replicas, cutoff, allAtoms).checkIdentical();
    }

    private VerifyReport describeDifference(PartitionKey key) {
        return VerifyReport.ofDifference("table " + table.name() + ", token " + key.token() + ", key 0x"
                + HexFormat.of().formatHex(key.bytes()) + " differs among "
                + replicas.stream().map(Endpoint::address).toList());
    }

    /** Those of the latest epoch, since a replica's compaction may remove a column's cells as soon as it is dropped. */
    private List<Integer> getDroppedColumnIds() {
        return Objects.requireNonNullElse(shard.metadata().refresh().getTable(table.id()), table)
                .droppedColumnIds();
    }

    private long getNowSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(shard.getWallMicros());
    }
}
