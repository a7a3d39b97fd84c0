package dev.tutti.replication.verify;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.verify.VerifyProtocol.DigestPage;
import dev.tutti.replication.verify.VerifyProtocol.DigestRequest;
import dev.tutti.replication.verify.VerifyProtocol.PartitionDigest;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells a partition that differs from one that is being written. It differs if a replica still lacks an atom from before
 * the {@link Cutoff} once that has settled. Confined to the shard's loop.
 */
final class PartitionRecheck {
    private static final long ATTEMPT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_ANSWER_BYTES = 1 << 20;
    private static final int MAX_DIGEST_ATTEMPT_COUNT = 6;

    private final ShardContext shard;
    private final List<Endpoint> replicas;
    private final Cutoff cutoff;

    /** Reads the rows that have not passed yet. */
    private ReadCommand command;

    private boolean isIdentical;

    /** @param wholePartition reads all atoms, dead ones included */
    PartitionRecheck(ShardContext shard, List<Endpoint> replicas, Cutoff cutoff, ReadCommand wholePartition) {
        this.shard = shard;
        this.replicas = replicas;
        this.cutoff = cutoff;
        command = wholePartition.withReservedBytes(MAX_ANSWER_BYTES);
    }

    CompletableFuture<Boolean> checkIdentical() {
        return Futures.repeatWhile(shard.loop(), this::checkPage).thenApply(_ -> isIdentical);
    }

    /** Returns whether the verdict needs a further read. */
    private CompletableFuture<Boolean> checkPage() {
        boolean isSettled = shard.getMonotonicNanos() - cutoff.settledNanos() >= 0;
        return Futures.collect(replicas.stream()
                        .map(replica -> shard.rpc().call(replica, VerifyProtocol.READ, command, READ_TIMEOUT_NANOS))
                        .toList())
                .thenCompose(answers -> answers.stream().anyMatch(answer -> answer.oversizeBytes() > 0)
                        ? compareDigests(List.of(), 1).thenApply(_ -> false)
                        : compareAnswers(answers, isSettled));
    }

    private CompletableFuture<Boolean> compareAnswers(List<ReadResult> answers, boolean isSettled) {
        return shard.scheduler()
                .runBlocking(
                        JobKind.AUDIT,
                        () -> AnswerComparison.hasCompleteReplicas(command, answers, cutoff.maxHlcTime()))
                .thenCompose(isComplete -> {
                    if (!isComplete) {
                        return isSettled
                                ? CompletableFuture.completedFuture(false)
                                : shard.loop().delay(ATTEMPT_INTERVAL_NANOS).thenApply(_ -> true);
                    }
                    byte[] boundary = command.findNearestBoundary(answers);
                    isIdentical = boundary == null;
                    if (boundary != null) {
                        command = command.resumeAt(boundary, Integer.MAX_VALUE);
                    }
                    return CompletableFuture.completedFuture(!isIdentical);
                });
    }

    /**
     * Judges a partition with a row that is too large to read. A write in flight changes a digest when it first
     * supersedes an atom from before the cutoff, so only digests that stay the same prove a difference.
     */
    private CompletableFuture<Void> compareDigests(List<Long> previousHashes, int attemptCount) {
        PartitionKey key = command.key();
        var ranges = new BitSet();
        ranges.set(Tokens.getRange(key.token(), shard.metadata().get().getRangeCount()));
        var request = new DigestRequest(
                key.tableId(),
                ranges.toLongArray(),
                new PartitionKey(key.tableId(), key.token(), Bytes.EMPTY),
                key.token(),
                command.nowSeconds(),
                cutoff.maxHlcTime(),
                command.hiddenColumnIds(),
                shard.loop().getRandom().nextLong());
        return Futures.collect(replicas.stream()
                        .map(replica -> DigestPolling.fetchPage(shard.loop(), shard.rpc(), replica, request)
                                .thenApply(PartitionRecheck::sumHashes))
                        .toList())
                .thenCompose(hashes -> {
                    isIdentical = hashes.stream().distinct().count() == 1;
                    if (isIdentical || hashes.equals(previousHashes)) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (attemptCount == MAX_DIGEST_ATTEMPT_COUNT) {
                        throw new IllegalStateException(
                                "the partition with token " + key.token() + " has a row above " + MAX_ANSWER_BYTES
                                        + " bytes, and changed during each of " + attemptCount + " attempts");
                    }
                    return shard.loop()
                            .delay(Cutoff.SETTLING_NANOS)
                            .thenCompose(_ -> compareDigests(hashes, attemptCount + 1));
                });
    }

    private static long sumHashes(DigestPage page) {
        return page.decodeDigests().stream().mapToLong(PartitionDigest::hash).sum();
    }
}
