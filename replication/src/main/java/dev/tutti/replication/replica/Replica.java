package dev.tutti.replication.replica;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.InternalTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.Futures;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.Convergence;
import dev.tutti.replication.convergence.PartitionSummarizer;
import dev.tutti.replication.convergence.PartitionSummary;
import dev.tutti.replication.convergence.recovery.ReplicaEligibility;
import dev.tutti.storage.Ingest;
import dev.tutti.storage.ReadCallback;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.WriteAdmission;
import dev.tutti.storage.WriteCallback;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether one shard may apply a write or answer a read, and does so. Confined to the shard's event loop. */
public final class Replica {

    private static final int SLICE_OVERHEAD_BYTES = 64;

    private final ShardContext shard;
    private final Convergence convergence;
    private final ReplicaEligibility eligibility;
    private final int rangeCount;

    private final RecentWrites recentWrites = new RecentWrites();
    private final DeferredRequests deferredRequests;
    private final ResponseBarrier barrier = new ResponseBarrier();

    private Consumer<Mutation> batchLogListener = _ -> {};

    public Replica(ShardContext shard) {
        this.shard = shard;
        deferredRequests = new DeferredRequests(shard.loop());
        convergence = shard.convergence();
        eligibility = shard.eligibility();
        rangeCount = shard.metadata().get().getRangeCount();
    }

    public ResponseBarrier getBarrier() {
        return barrier;
    }

    /** Sets what receives each write to {@link InternalTable#BATCH_LOG} once it is durable. */
    public void setBatchLogListener(Consumer<Mutation> listener) {
        batchLogListener = listener;
    }

    /** Applies a live write or a hint. OK means that it is durable and that the acknowledgement may count. */
    public void write(Fence fence, Mutation mutation, Mutation.Times times, ReplicaResponder responder) {
        write(fence, mutation, times, false, responder);
    }

    /** @param isReplay whether the write is of a logged batch for which purging waits, and so may be backdated */
    public void write(
            Fence fence, Mutation mutation, Mutation.Times times, boolean isReplay, ReplicaResponder responder) {
        write(fence, mutation, times, isReplay, responder, true);
    }

    private void write(
            Fence fence,
            Mutation mutation,
            Mutation.Times times,
            boolean isReplay,
            ReplicaResponder responder,
            boolean mayWait) {
        int range = getRange(mutation.key());
        TableMetadata table = checkFence(fence, mutation.key(), range, responder);
        if (table == null) {
            return;
        }
        ReplicaStatus status = checkTimes(table, times, isReplay);
        if (status != ReplicaStatus.OK) {
            responder.respond(status, status == ReplicaStatus.TIMESTAMP_CLOSED ? convergence.getClosedTimestamp() : 0);
        } else if (eligibility.canAdmit(table.keyspaceId(), range)) {
            admit(new AdmittedWrite(fence, table.keyspaceId(), range, mutation, times, responder), isReplay);
        } else if (!mayWait
                || !deferredRequests.tryDefer(
                        (long) mutation.key().bytes().length + mutation.rows().length,
                        () -> waitUntilReady(table.keyspaceId(), range),
                        () -> write(fence, mutation, times, isReplay, responder, false))) {
            responder.respond(ReplicaStatus.NOT_READY, 0);
        }
    }

    /** Completes at once, unless the range is expected to be ready within a few ticks. */
    private CompletableFuture<Void> waitUntilReady(int keyspaceId, int range) {
        return eligibility.isDiskCheckPending(keyspaceId, range)
                ? eligibility.waitForDiskCheck()
                : convergence.waitUntilBootstrapStarts(keyspaceId, range);
    }

    private ReplicaStatus checkTimes(TableMetadata table, Mutation.Times times, boolean isReplay) {
        if (!shard.cluster().getTimeService().getClusterClock().tryReach(times.maxHlcTime())) {
            return ReplicaStatus.CLOCK_AHEAD;
        }
        if (times.minHlcTime() <= convergence.getClosedTimestamp()) {
            return ReplicaStatus.TIMESTAMP_CLOSED;
        }
        boolean isBackdated = isReplay
                ? times.minTimestamp() <= convergence.getPurgeRules().getReplayFloor(table.id())
                : table.gracePolicy().isBackdated(times.minTimestamp(), times.maxHlcTime())
                        || times.minTimestamp() <= convergence.getTimestampFloor(table.id());
        return isBackdated ? ReplicaStatus.BACKDATED : ReplicaStatus.OK;
    }

    /**
     * Like {@link #write}, for prepared files whose atoms have one HLC time. Call it in the task that checks the fence.
     *
     * @param hashesByRange the sums of the hashes of the files' mutations
     */
    public CompletableFuture<ReplicaStatus> ingest(
            TableMetadata table, BitSet ranges, Map<Integer, Long> hashesByRange, Mutation.Times times, Ingest files) {
        int keyspaceId = table.keyspaceId();
        long hlcTime = times.maxHlcTime();
        ReplicaStatus status = ranges.stream().allMatch(range -> eligibility.canAdmit(keyspaceId, range))
                ? checkTimes(table, times, false)
                : ReplicaStatus.NOT_READY;
        if (status != ReplicaStatus.OK) {
            return CompletableFuture.completedFuture(status);
        }
        hashesByRange.forEach((range, hash) -> convergence.recordAdmittedWrite(keyspaceId, range, hlcTime, hash));
        CompletableFuture<Void> commit = files.commit().whenComplete((_, failure) -> {
            if (failure != null) {
                hashesByRange.keySet().forEach(range -> convergence.recordLostWrite(keyspaceId, range, hlcTime));
            }
        });
        return convergence
                .keepOpenUntil(hlcTime, commit)
                .thenCompose(_ -> Futures.collect(ranges.stream()
                        .mapToObj(range -> checkAcknowledgement(keyspaceId, range))
                        .toList()))
                .thenApply(verdicts -> verdicts.contains(false) ? ReplicaStatus.NOT_READY : ReplicaStatus.OK);
    }

    private CompletableFuture<Boolean> checkAcknowledgement(int keyspaceId, int range) {
        if (!barrier.isSuspended(range)) {
            return CompletableFuture.completedFuture(eligibility.canAcknowledge(keyspaceId, range));
        }
        var resumption = new CompletableFuture<Void>();
        barrier.deferTask(range, () -> resumption.complete(null));
        return resumption.thenCompose(_ -> checkAcknowledgement(keyspaceId, range));
    }

    /** A replay may use the disk's reserve, because the purges that free space wait for it. */
    private void admit(AdmittedWrite write, boolean isReplay) {
        WriteAdmission admission = isReplay || write.responder.mayUseDiskReserve()
                ? shard.storage().writeUrgently(write.mutation, write)
                : shard.storage().write(write.mutation, write);
        switch (admission) {
            case ACCEPTED -> write.record();
            case OVERLOADED -> write.responder.respond(ReplicaStatus.OVERLOADED, 0);
            case DISK_FULL -> write.responder.respond(ReplicaStatus.DISK_FULL, 0);
            case STOPPED -> write.responder.respond(ReplicaStatus.STORAGE_FAILED, 0);
        }
    }

    /** A deferred acknowledgement does not retain the rows of its write. */
    private void sendAcknowledgement(
            Fence fence, int keyspaceId, PartitionKey key, int range, ReplicaResponder responder) {
        if (barrier.isSuspended(range)) {
            barrier.deferTask(range, () -> sendAcknowledgement(fence, keyspaceId, key, range, responder));
        } else if (eligibility.canAcknowledge(keyspaceId, range)) {
            responder.respond(ReplicaStatus.OK, 0);
        } else if (eligibility.isDiskCheckPending(keyspaceId, range)) {
            if (!deferredRequests.tryDefer(
                    key.bytes().length,
                    eligibility::waitForDiskCheck,
                    () -> sendAcknowledgement(fence, keyspaceId, key, range, responder))) {
                responder.respond(ReplicaStatus.NOT_READY, 0);
            }
        } else if (checkFence(fence, key, range, responder) != null) {
            // If the range moved away during the sync, checkFence has made the coordinator try its new replicas.
            responder.respond(ReplicaStatus.NOT_READY, 0);
        }
    }

    public void read(Fence fence, ReplicaRead request, ReplicaResponder responder) {
        if (request.rangeScan() == null && !request.hasFlag(ReplicaRead.BACKGROUND)) {
            shard.scheduler().recordLiveRequest();
        }
        var read = new ActiveRead(fence, request, responder);
        if (request.hasFlag(ReplicaRead.AWAITS_ADMITTED_WRITES)) {
            // The write may still be in the input of another connection that this iteration reads.
            shard.loop().runAfterBatch(read::startAfterPendingWrites);
        } else {
            read.start();
        }
    }

    /**
     * Answers {@link ReplicaStatus#CONFIRMED} with the partition's summary. If a read with flags would wait or be refused,
     * that summary proves nothing, and the coordinator sends the read.
     */
    public void summarizePartition(Fence fence, PartitionKey key, int flags, ReplicaResponder responder) {
        if ((flags & ReplicaRead.BACKGROUND) == 0) {
            shard.scheduler().recordLiveRequest();
        }
        int range = getRange(key);
        TableMetadata table = checkFence(fence, key, range, responder);
        if (table == null) {
            return;
        }
        int keyspaceId = table.keyspaceId();
        if (barrier.isSuspended(range) || judgeRead(keyspaceId, range, flags) != ReplicaStatus.OK) {
            responder.recordSummary(PartitionSummary.UNKNOWN);
            responder.respond(ReplicaStatus.CONFIRMED, Convergence.NO_WATERMARK);
            return;
        }
        long watermark = convergence.getRangeWatermark(keyspaceId, range);
        responder.recordSummary(convergence.getSummarizer().summarizePartition(keyspaceId, range, key));
        responder.respond(ReplicaStatus.CONFIRMED, watermark);
    }

    /** Returns OK if the answer to a read with flags may count, and else its refusal. */
    private ReplicaStatus judgeRead(int keyspaceId, int range, int flags) {
        return switch (eligibility.getReadReadiness(keyspaceId, range)) {
            case READY -> ReplicaStatus.OK;
            case PROVISIONAL ->
                (flags & ReplicaRead.ACCEPTS_PROVISIONAL) != 0 ? ReplicaStatus.OK : ReplicaStatus.PROVISIONAL_ONLY;
            case NOT_READY -> judgeUnconfirmedRead(keyspaceId, range, flags);
        };
    }

    /** Only a request that is the coordinator's last resort says whether its consistency level is ONE. */
    private ReplicaStatus judgeUnconfirmedRead(int keyspaceId, int range, int flags) {
        if ((flags & ReplicaRead.NEEDS_ALL_REPLICAS) != 0 && eligibility.canReadWithAllPeers(keyspaceId, range)) {
            return ReplicaStatus.OK;
        }
        if (!eligibility.canReadAlone(keyspaceId, range)) {
            return ReplicaStatus.NOT_READY;
        }
        if ((flags & ReplicaRead.ACCEPTS_PROVISIONAL) == 0) {
            return ReplicaStatus.PROVISIONAL_ONLY;
        }
        return (flags & ReplicaRead.ACCEPTS_UNCONFIRMED) != 0 ? ReplicaStatus.OK : ReplicaStatus.NOT_READY;
    }

    private int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), rangeCount);
    }

    /**
     * Returns the table, or responds and returns null unless the coordinator knew this shard's versions of the replica
     * set, the table and the roles, and any change of the latter two that this node could not store. A coordinator must
     * also know that a snapshot needs its batches.
     */
    private @Nullable TableMetadata checkFence(Fence fence, PartitionKey key, int range, ReplicaResponder responder) {
        ClusterMetadata metadata = shard.metadata().get();
        TableMetadata table = metadata.getTable(key.tableId());
        // Equal epochs imply equal versions, and spare the lookup its cache misses.
        if (table != null
                && fence.epoch() >= shard.cluster().getRefusedEpoch()
                && (fence.epoch() == metadata.getEpoch()
                        || (metadata.getReplicaSet(table.keyspaceId(), range).version() == fence.version()
                                && !eligibility.refusesCoordinator(
                                        metadata.getReplicaSet(table.keyspaceId(), range), fence.epoch())
                                && table.modificationEpoch() <= fence.epoch()
                                && metadata.getBatchRetentionEpoch() <= fence.epoch()
                                && shard.metadata().getRolesEpoch() <= fence.epoch()))) {
            return table;
        }
        boolean isCoordinatorBehind = fence.epoch() < metadata.getEpoch();
        responder.respond(
                isCoordinatorBehind ? ReplicaStatus.STALE_METADATA : ReplicaStatus.NOT_READY, metadata.getEpoch());
        return null;
    }

    private final class AdmittedWrite implements WriteCallback {
        private final Fence fence;
        private final int keyspaceId;
        private final int range;
        private final Mutation mutation;
        private final Mutation.Times times;
        private final long startNanos = shard.getMonotonicNanos();
        private final ReplicaResponder responder;

        AdmittedWrite(
                Fence fence,
                int keyspaceId,
                int range,
                Mutation mutation,
                Mutation.Times times,
                ReplicaResponder responder) {
            this.fence = fence;
            this.keyspaceId = keyspaceId;
            this.range = range;
            this.times = times;
            this.mutation = mutation;
            this.responder = responder;
        }

        /** A merged hint has several HLC times. It enters the sums at both ends, so any round that it spans scans. */
        void record() {
            recentWrites.recordAdmission(mutation.key(), times);
            long hash = mutation.computeHash();
            convergence.recordAdmittedWrite(keyspaceId, range, times.minHlcTime(), hash);
            if (times.maxHlcTime() != times.minHlcTime()) {
                convergence.recordAdmittedWrite(keyspaceId, range, times.maxHlcTime(), hash);
                convergence.recordMergedWrite(keyspaceId, range, times);
            }
        }

        @Override
        public void onDurable() {
            recentWrites.recordCompletion(mutation);
            if (InternalTable.findKind(mutation.key().tableId()) == InternalTable.BATCH_LOG) {
                batchLogListener.accept(mutation);
            }
            long nowNanos = shard.getMonotonicNanos();
            shard.scheduler().recordLatency(nowNanos, nowNanos - startNanos);
            sendAcknowledgement(fence, keyspaceId, mutation.key(), range, responder);
        }

        @Override
        public void onFailure(IOException failure) {
            recentWrites.recordCompletion(null);
            convergence.recordLostWrite(keyspaceId, range, times.minHlcTime());
            responder.respond(ReplicaStatus.STORAGE_FAILED, 0);
        }
    }

    private final class ActiveRead implements ReadCallback {
        private final Fence fence;
        private final ReplicaRead request;
        private final ReplicaResponder responder;
        private final int range;
        private boolean isAsynchronous;
        private boolean hasWaitedForReadiness;
        private int keyspaceId;
        private long watermark;

        ActiveRead(Fence fence, ReplicaRead request, ReplicaResponder responder) {
            this.fence = fence;
            this.request = request;
            this.responder = responder;
            range = getRange(request.command().key());
        }

        void startAfterPendingWrites() {
            if (recentWrites.mayHavePendingWrite(request.command().key(), request.expectedRows())) {
                startAfter(shard.storage()::awaitDurable);
            } else {
                start();
            }
        }

        private void startAfter(Supplier<CompletableFuture<?>> waitStarter) {
            long byteCount = (long) request.expectedRows().length
                    + request.command().key().bytes().length;
            for (RowSlice slice : request.command().slices()) {
                byteCount += SLICE_OVERHEAD_BYTES + slice.start().length + slice.end().length;
            }
            if (!deferredRequests.tryDefer(byteCount, waitStarter, this::start)) {
                responder.respond(ReplicaStatus.OVERLOADED, 0);
            }
        }

        /** Returns whether the read went to storage. */
        boolean start() {
            if (barrier.isSuspended(range)) {
                barrier.deferTask(range, this::start);
                return false;
            }
            if (!checkMayAnswer()) {
                return false;
            }
            if (request.hasFlag(ReplicaRead.REPORTS_SUMMARY) && reportSummary()) {
                responder.respond(ReplicaStatus.CONFIRMED, watermark);
                return false;
            }
            RangeScanScope rangeScan = request.rangeScan();
            if (rangeScan == null) {
                shard.storage().read(request.command(), this);
            } else if (request.hasFlag(ReplicaRead.BACKGROUND)
                    && shard.scheduler().hasLiveTraffic()) {
                shard.storage().listPartitionsInBackground(request.command(), rangeScan, this);
            } else {
                shard.storage().listPartitions(request.command(), rangeScan, this);
            }
            isAsynchronous = true;
            return true;
        }

        /**
         * Returns whether the summary replaces the rows. Call it in the task that reads storage: a later summary could
         * have bounds above a write that the rows lack.
         */
        private boolean reportSummary() {
            PartitionSummarizer summarizer = convergence.getSummarizer();
            PartitionSummary summary = summarizer.summarizePartition(
                    keyspaceId, range, request.command().key());
            responder.recordSummary(summary);
            PartitionSummary source = request.sourceSummary();
            return request.hasFlag(ReplicaRead.MAY_CONFIRM)
                    && (source == null
                            ? summary.isRepaired(summarizer.getBoundSkewMicros())
                            : summary.provesEquality(source));
        }

        /**
         * Returns whether this replica's answer may count. If not, refuses the read, or restarts it once after
         * {@link #waitUntilReady}.
         */
        private boolean checkMayAnswer() {
            TableMetadata table = checkFence(fence, request.command().key(), range, responder);
            if (table == null) {
                return false;
            }
            keyspaceId = table.keyspaceId();
            RangeScanScope rangeScan = request.rangeScan();
            if (rangeScan != null && rangeScan.hasSeveralRanges()) {
                return checkMayList(rangeScan.ranges());
            }
            ReplicaStatus status = judgeRead(keyspaceId, range, request.flags());
            if (status == ReplicaStatus.NOT_READY && !hasWaitedForReadiness) {
                hasWaitedForReadiness = true;
                isAsynchronous = false;
                startAfter(() -> waitUntilReady(table.keyspaceId(), range));
                return false;
            }
            if (status != ReplicaStatus.OK) {
                responder.respond(status, 0);
                return false;
            }
            watermark = convergence.getRangeWatermark(table.keyspaceId(), range);
            return true;
        }

        /**
         * Refuses unless all ranges are ready. The coordinator then asks for each alone, which may wait or be provisional.
         */
        private boolean checkMayList(BitSet ranges) {
            if (fence.epoch() != shard.metadata().get().getEpoch()
                    && ranges.stream()
                            .anyMatch(listed ->
                                    checkFence(fence, request.command().key(), listed, responder) == null)) {
                return false;
            }
            OptionalLong minWatermark = convergence.findWatermarkIfReady(keyspaceId, ranges);
            if (minWatermark.isEmpty()) {
                responder.respond(ReplicaStatus.NOT_READY, 0);
                return false;
            }
            watermark = minWatermark.getAsLong();
            return true;
        }

        @Override
        public void onResult(ReadResult result) {
            // While the read waited for the disk, the range may have been discarded for a move or a rebuild.
            if (isAsynchronous && !checkMayAnswer()) {
                return;
            }
            if (result.getSizeBytes() > ReadResultBuilder.MAX_ANSWER_BYTES) {
                // The coordinator learns only from replicas which range tombstones a read may omit.
                responder.respond(
                        ReplicaStatus.TOO_LARGE,
                        result.equals(ReadResult.TOO_LARGE) ? watermark : Convergence.NO_WATERMARK);
            } else if (result.oversizeBytes() == 0 && isExpected(result)) {
                // An oversize result has no rows, and would pass for an empty one.
                responder.respond(ReplicaStatus.SAME_HASH, watermark);
            } else if (result.getSizeBytes() > request.command().reservedBytes()) {
                responder.respond(ReplicaStatus.EXCEEDS_RESERVATION, result.getSizeBytes());
            } else {
                responder.respond(ReplicaStatus.OK, watermark, result);
            }
        }

        private boolean isExpected(ReadResult result) {
            return request.hasFlag(ReplicaRead.HAS_EXPECTED_ROWS)
                    ? recentWrites.hasApplied(request.expectedRows(), request.command(), result)
                    : request.hasFlag(ReplicaRead.HAS_EXPECTED_HASH) && result.computeHash() == request.expectedHash();
        }

        @Override
        public void onFailure(StorageException failure) {
            boolean isOverloaded = failure.getReason() == StorageException.Reason.OVERLOADED;
            responder.respond(isOverloaded ? ReplicaStatus.OVERLOADED : ReplicaStatus.STORAGE_FAILED, 0);
        }
    }
}
