package dev.tutti.replication.snapshot;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.snapshot.IngestProtocol.IngestRequest;
import dev.tutti.storage.Ingest;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The files of one {@link IngestRequest}, before they are visible. Confined to the shard's loop, but for its slices. */
final class StagedBatch implements PartImport.Destination {
    private final ShardContext shard;
    private final IngestRequest request;
    private final Ingest ingest;
    private final int rangeCount;
    private final Map<Integer, Long> hashesByRange = new TreeMap<>();
    private long minTimestamp = Long.MAX_VALUE;

    StagedBatch(ShardContext shard, IngestRequest request) {
        this.shard = shard;
        this.request = request;
        rangeCount = shard.metadata().get().getRangeCount();
        ingest = shard.transferStore()
                .beginIngest(BitSet.valueOf(request.source().rangeBits()));
    }

    /** Depends only on the snapshot, so that all replicas end with the same partition. */
    @Override
    public boolean isFull(long rowBytes, long elapsedNanos) {
        return rowBytes >= request.maxRowBytes();
    }

    @Override
    public boolean mergesFragments() {
        return false;
    }

    @Override
    public CompletableFuture<?> writeMutations(List<Mutation> mutations) {
        if (isLate()) {
            throw new SnapshotException("hlcTime=" + request.hlcTime() + " is closed");
        }
        if (shard.storageHealth().isDiskFull()) {
            throw new SnapshotException("the disk is full");
        }
        ingest.setBuffered(!shard.scheduler().hasLiveTraffic());
        return shard.scheduler().runBlocking(JobKind.MOVE, () -> appendMutations(mutations));
    }

    private Ingest appendMutations(List<Mutation> mutations) throws IOException {
        for (Mutation mutation : mutations) {
            minTimestamp = Math.min(
                    minTimestamp, mutation.assignHlcTime(request.hlcTime()).minTimestamp());
            hashesByRange.merge(Tokens.getRange(mutation.key().token(), rangeCount), mutation.computeHash(), Long::sum);
            ingest.append(mutation.key(), mutation.rows(), 0, mutation.rows().length);
        }
        return ingest;
    }

    boolean isLate() {
        return request.hlcTime() <= shard.convergence().getClosedTimestamp();
    }

    Ingest getIngest() {
        return ingest;
    }

    Map<Integer, Long> getHashesByRange() {
        return hashesByRange;
    }

    Mutation.Times getTimes() {
        return new Mutation.Times(minTimestamp, request.hlcTime(), request.hlcTime());
    }
}
