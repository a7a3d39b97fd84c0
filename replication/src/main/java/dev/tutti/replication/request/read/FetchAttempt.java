package dev.tutti.replication.request.read;

import dev.tutti.cluster.metadata.QuorumPolicy;
import dev.tutti.core.bytes.ByteReader;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.memory.MemoryPool;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.convergence.PartitionSummary;
import dev.tutti.replication.replica.ReplicaRead;
import dev.tutti.replication.replica.ReplicaStatus;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.routing.Route;
import dev.tutti.storage.RemovalTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first phase of a read: collects answers from enough replicas. Once one answer is known, further replicas get its
 * hash and send data only if theirs differs, so a healthy read moves no rows and a mismatch needs no second fetch.
 */
sealed class FetchAttempt extends ReadAttempt permits ConfirmingFetchAttempt {
    private static final int MAX_UNRESERVED_MERGE_BYTES = 4 << 20;

    /** Merging, filtering and subtracting the answers each take about their total size. */
    private static final int MERGE_COPY_COUNT = 3;

    private @Nullable ReadResult firstAnswer;

    /** By slot, the answers that differ from the first one. Null until there is one. */
    private @Nullable ReadResult @Nullable [] differingAnswers;

    FetchAttempt(ReadRequest read, Route route, ReadCommand command, int aliveMask, long nowNanos) {
        super(read, route, read.getFetchPolicy(route), command, aliveMask, 0, nowNanos);
    }

    @Override
    ReplicaRead createRead(int slot, int flags) {
        return createRead(flags | read.getReplicaFlags(), null);
    }

    final ReplicaRead createRead(int flags, @Nullable PartitionSummary sourceSummary) {
        return new ReplicaRead(
                command,
                read.rangeScan,
                firstAnswer == null ? flags : flags | ReplicaRead.HAS_EXPECTED_HASH,
                firstAnswer == null ? 0 : firstAnswer.computeHash(),
                Bytes.EMPTY,
                sourceSummary);
    }

    @Override
    protected void readTrailer(int slot, ByteReader trailer) {
        if (trailer.hasRemaining()) {
            long incarnation = trailer.readLong();
            // A replica that reports no times may have purged anything that its watermark allows.
            read.recordReplicaState(
                    slot, incarnation, trailer.hasRemaining() ? RemovalTimes.readFrom(trailer) : RemovalTimes.UNKNOWN);
        }
    }

    @Override
    void handleAnswer(int slot, ReplicaStatus status, ReadResult result) {
        recordAnswer(slot, status, result);
        handleSuccess(slot);
    }

    final void recordAnswer(int slot, ReplicaStatus status, ReadResult result) {
        if (firstAnswer == null) {
            firstAnswer = result;
        } else if (status != ReplicaStatus.SAME_HASH && !result.hasSameContent(firstAnswer)) {
            if (differingAnswers == null) {
                differingAnswers = new ReadResult[route.peers.length];
            }
            differingAnswers[slot] = result;
        }
    }

    /** Returns the answer of a replica that has succeeded. */
    final ReadResult getAnswer(int slot) {
        ReadResult answer = differingAnswers == null ? null : differingAnswers[slot];
        return answer != null ? answer : Objects.requireNonNull(firstAnswer);
    }

    @Override
    void complete() {
        long nowNanos = context.shard.getMonotonicNanos();
        if (!read.isPaced()) {
            recordLatency(nowNanos);
        }
        if (!read.acceptReplicas(route, getSucceededMask())) {
            return;
        }
        if (differingAnswers != null) {
            reconcile(nowNanos);
        } else {
            read.complete(Objects.requireNonNull(firstAnswer), nowNanos);
        }
    }

    private void reconcile(long nowNanos) {
        List<ReadResult> received = new ArrayList<>(route.peers.length);
        long answerBytes = 0;
        boolean haveSameOmittedHash = true;
        for (int mask = getSucceededMask(); mask != 0; mask &= mask - 1) {
            ReadResult answer = getAnswer(Integer.numberOfTrailingZeros(mask));
            received.add(answer);
            answerBytes += answer.getSizeBytes();
            haveSameOmittedHash &= answer.omittedHash() == received.getFirst().omittedHash();
        }
        if (read.rangeScan != null) {
            read.complete(RangeScan.merge(command.key().tableId(), received), nowNanos);
            return;
        }
        if (!haveSameOmittedHash) {
            read.startOver(route, ReadRequest.RestartReason.DIFFERENT_OMITTED_HASHES);
            return;
        }

        if (answerBytes <= MAX_UNRESERVED_MERGE_BYTES) {
            mergeAnswers(read.reads.reconciler.get(), received, nowNanos);
            return;
        }
        read.enforceDeadline();
        EventLoop loop = context.shard.loop();
        // The wait ends at the deadline, since the answers are reserved only until then.
        long timeoutNanos = Math.max(0, startNanos + context.timeoutNanos - nowNanos);
        loop.requireSuccess(loop.callReservedWithin(
                MemoryPool.SCRATCH,
                MERGE_COPY_COUNT * answerBytes,
                timeoutNanos,
                () -> {
                    mergeAnswers(new Reconciler(), received, context.shard.getMonotonicNanos());
                    return CompletableFuture.completedFuture(true);
                },
                () -> CompletableFuture.completedFuture(false)));
    }

    private void mergeAnswers(Reconciler reconciler, List<ReadResult> received, long nowNanos) {
        Reconciler.Merge merge = reconciler.merge(command, received);

        int holderMask = 0;
        int awaitingBootstrapMask = 0;
        var missingRows = new byte[route.peers.length][];
        for (int slot = 0; slot < missingRows.length; slot++) {
            ReadResult answer = (getSucceededMask() & (1 << slot)) == 0 ? null : getAnswer(slot);
            missingRows[slot] = answer == null ? merge.coveredRows() : reconciler.findMissingRows(answer, merge);
            if (answer != null && missingRows[slot].length == 0) {
                holderMask |= 1 << slot;
            } else if (answer != null && isLeftToBootstrap(slot, missingRows[slot], merge)) {
                awaitingBootstrapMask |= 1 << slot;
            }
        }
        if (route.getPolicy(read.consistency).isQuorum(holderMask | awaitingBootstrapMask)) {
            finishRead(merge, nowNanos);
        } else {
            new RepairAttempt(this, merge, missingRows, holderMask, awaitingBootstrapMask, nowNanos).start();
        }
    }

    /**
     * Every current replica has the atoms up to the range watermark, so an incoming one gets them before the cutover,
     * whichever sources it pulls. An undecided merge needs the repair for its next attempt.
     */
    private boolean isLeftToBootstrap(int slot, byte[] missingRows, Reconciler.Merge merge) {
        return route.isIncoming(slot)
                && merge.isDecided()
                && computeTimes(missingRows).maxHlcTime() <= route.watermarks[read.range];
    }

    @Override
    void abandon() {
        RequestFailure failure = describeReadFailure();
        if (getRefusal() == ReplicaStatus.NOT_READY) {
            int readyMask = aliveMask & ~getFailedMask();
            QuorumPolicy.Group group = policy.getLimitingGroup(readyMask);
            int readyCount = Math.min(group.countReplicas(readyMask), group.requiredCount() - 1);
            read.retryWithAllReplicas(
                    route,
                    aliveMask,
                    new RequestFailure.Unavailable(group.requiredCount(), readyCount, failure.message()));
            return;
        }
        // The Java driver shows the message of an Invalid error, but replaces that of a ReadFailure with its own.
        read.fail(getRefusal() == ReplicaStatus.TOO_LARGE ? new RequestFailure.Invalid(failure.message()) : failure);
    }
}
