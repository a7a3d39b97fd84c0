package dev.tutti.replication.verify;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a partition that differs from one that is being written. A row passes once all replicas return the same for it
 * in one attempt; the partition differs if some row fails every attempt.
 */
final class PartitionRecheck {
    private static final int MAX_ATTEMPT_COUNT = 25;
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** More differing rows than this in one pass cannot be writes in flight. */
    private static final int MAX_SUSPECT_COUNT = 20_000;

    private final ShardContext shard;
    private final List<Endpoint> replicas;
    private final ReadCommand wholePartition;

    /** @param wholePartition reads all live atoms */
    PartitionRecheck(ShardContext shard, List<Endpoint> replicas, ReadCommand wholePartition) {
        this.shard = shard;
        this.replicas = replicas;
        this.wholePartition = wholePartition;
    }

    CompletableFuture<Boolean> checkIdentical() {
        return findDifferingRows(wholePartition, new TreeSet<>(Arrays::compareUnsigned))
                .thenCompose(rows -> recheckRows(rows, 1));
    }

    private CompletableFuture<Boolean> recheckRows(NavigableSet<byte[]> suspects, int attemptCount) {
        if (suspects.isEmpty() || attemptCount == MAX_ATTEMPT_COUNT || suspects.size() > MAX_SUSPECT_COUNT) {
            return CompletableFuture.completedFuture(suspects.isEmpty());
        }
        List<RowSlice> slices = suspects.stream()
                .filter(key -> key[0] == RowKeys.REGULAR)
                .map(RowSlice::ofRow)
                .toList();
        ReadCommand command = new ReadCommand(
                        wholePartition.key(), slices, false, Integer.MAX_VALUE, wholePartition.nowSeconds())
                .withVisibility(wholePartition.hiddenColumnIds(), wholePartition.repairedStamp());
        return shard.loop()
                .delay(ATTEMPT_INTERVAL_NANOS)
                .thenCompose(_ -> findDifferingRows(command, new TreeSet<>(Arrays::compareUnsigned)))
                .thenCompose(differing -> {
                    differing.retainAll(suspects);
                    return recheckRows(differing, attemptCount + 1);
                });
    }

    private CompletableFuture<NavigableSet<byte[]>> findDifferingRows(
            ReadCommand command, NavigableSet<byte[]> differing) {
        return Futures.collect(replicas.stream()
                        .map(replica -> shard.rpc().call(replica, VerifyProtocol.READ, command, READ_TIMEOUT_NANOS))
                        .toList())
                .thenCompose(answers -> {
                    byte[] boundary = command.findNearestBoundary(answers);
                    differing.addAll(compareAnswers(answers).headSet(boundary == null ? RowSlice.ALL.end() : boundary));
                    return boundary == null || differing.size() > MAX_SUSPECT_COUNT
                            ? CompletableFuture.completedFuture(differing)
                            : findDifferingRows(command.resumeAt(boundary, Integer.MAX_VALUE), differing);
                });
    }

    private static NavigableSet<byte[]> compareAnswers(List<ReadResult> answers) {
        return ReplicaComparison.findDifferingKeys(
                answers.stream().map(PartitionRecheck::hashRows).toList());
    }

    private static NavigableMap<byte[], Long> hashRows(ReadResult answer) {
        var hashes = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
        for (RowCursor row = new RowCursor().reset(answer.rows()); row.next(); ) {
            hashes.put(row.copyKey(), Bytes.computeHash(row.array(), row.bodyOffset(), row.bodyLength()));
        }
        return hashes;
    }
}
