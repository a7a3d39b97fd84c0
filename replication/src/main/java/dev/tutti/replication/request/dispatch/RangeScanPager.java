package dev.tutti.replication.request.dispatch;

import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.Tokens;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.PartitionPage;
import dev.tutti.replication.request.RangeScanCommand;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.RequestTrace;
import dev.tutti.replication.request.attempt.CoordinatorContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page of a range scan in waves of concurrent requests. A wave covers the consecutive ranges that are
 * expected to fill the page, and one request covers as many of them as share a route and fit one answer. Confined to
 * the event loop that received the statement.
 */
final class RangeScanPager {
    private static final int MAX_WAVE_REQUEST_COUNT = 64;

    /** A page ends with the partition that reaches this size. */
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** A request is planned for this share of what one answer can hold, since density varies. */
    private static final double PLANNED_ANSWER_SHARE = 0.7;

    /** By which maxWaveLength changes. A large partition is thus found in a logarithmic number of waves. */
    private static final int WAVE_LENGTH_FACTOR = 4;

    private final ShardRouter router;
    private final CoordinatorContext home;
    private final TableDensity density;
    private final RangeScanCommand command;
    private final ConsistencyLevel consistency;
    private final RequestCallback<PartitionPage> callback;
    private final int rangeCount;
    private final List<ListedPartition> partitions = new ArrayList<>();
    private long rowCount;
    private long byteCount;
    private int listedRangeCount;

    /** Everything at or below this key has been listed. */
    private PartitionKey position;

    /** False once a request for several ranges has failed: each range may still have a quorum of its own. */
    private boolean mayGroupRanges = true;

    private final List<RangeRequest> wave = new ArrayList<>();

    /** The wave covers every range from that of position to below this one. */
    private int waveEndRange;

    private int awaitedCount;

    /** In ranges. Falls when an answer exceeds its request's share of the reservation, and rises after oversizeEndRange. */
    private int maxWaveLength;

    /** The end of the latest wave in which an answer exceeded its share. */
    private int oversizeEndRange;

    RangeScanPager(
            ShardRouter router,
            CoordinatorContext home,
            TableDensity density,
            RangeScanCommand command,
            ConsistencyLevel consistency,
            RequestCallback<PartitionPage> callback) {
        this.router = router;
        this.home = home;
        this.density = density;
        this.command = command;
        this.consistency = consistency;
        this.callback = callback;
        rangeCount = home.shard.metadata().get().getRangeCount();
        maxWaveLength = rangeCount;
        position = new PartitionKey(command.tableId(), command.firstToken(), Bytes.EMPTY);
        PartitionKey afterKey = command.afterKey();
        if (afterKey != null && afterKey.token() >= command.firstToken()) {
            position = new PartitionKey(command.tableId(), afterKey.token(), afterKey.bytes());
        }
    }

    void start() {
        if (position.token() > command.lastToken()) {
            finish(false);
        } else {
            startWave();
        }
    }

    private void startWave() {
        int rowLimit = (int) (command.rowLimit() - rowCount);
        planWave(rowLimit);
        awaitedCount = wave.size();
        int answerBytes = command.reservedBytes() == ReadCommand.UNLIMITED_BYTES
                ? ReadCommand.UNLIMITED_BYTES
                : command.reservedBytes() / wave.size();
        for (RangeRequest request : wave) {
            router.read(
                    command.createRead(request.afterKey).withReservedBytes(answerBytes),
                    request.scope,
                    null,
                    consistency,
                    request);
        }
    }

    private void planWave(int rowLimit) {
        double neededCount = density.estimateRangeCount(rowLimit, MAX_PAGE_BYTES - byteCount);
        double countPerRequest = PLANNED_ANSWER_SHARE
                * density.estimateRangeCount(RangeScan.MAX_ROW_COUNT, ReadResultBuilder.MAX_RESULT_BYTES);
        // The margin makes a further wave unlikely, and doubling bounds their number if the estimate is wrong.
        double waveLength = Math.max(neededCount + Math.min(neededCount, countPerRequest) / 2, listedRangeCount);
        int firstRange = getRange(position.token());
        double offset = measureSpan(Tokens.getFirstToken(firstRange, rangeCount), position.token());
        int endRange = (int) Math.min(firstRange + offset + waveLength, getRange(command.lastToken())) + 1;

        if (firstRange >= oversizeEndRange) {
            maxWaveLength = Math.min(rangeCount, maxWaveLength * WAVE_LENGTH_FACTOR);
        }
        endRange = Math.min(endRange, firstRange + maxWaveLength);

        var unplanned = new BitSet(endRange);
        unplanned.set(firstRange, endRange);
        var rangeSets = new ArrayList<BitSet>();
        while (!unplanned.isEmpty() && rangeSets.size() < MAX_WAVE_REQUEST_COUNT) {
            BitSet ranges =
                    selectRanges(unplanned, unplanned.nextSetBit(0), mayGroupRanges ? (int) countPerRequest : 1);
            unplanned.andNot(ranges);
            rangeSets.add(ranges);
        }
        waveEndRange = unplanned.isEmpty() ? endRange : unplanned.nextSetBit(0);
        wave.clear();
        for (BitSet ranges : rangeSets) {
            ranges.clear(waveEndRange, rangeCount);
            int range = ranges.nextSetBit(0);
            wave.add(new RangeRequest(
                    range == firstRange ? position : getRangeStart(range), new RangeScanScope(ranges, rowLimit)));
        }
    }

    /** Returns firstRange, and up to maxCount ranges in all of those in candidates that can share its request. */
    private BitSet selectRanges(BitSet candidates, int firstRange, int maxCount) {
        TableMetadata table = home.shard.metadata().refresh().getTable(command.tableId());
        var ranges = new BitSet();
        if (table != null && maxCount > 1) {
            ranges.or(candidates);
            ranges.and(home.routes.getGroup(table.keyspaceId(), firstRange));
            if (ranges.cardinality() > maxCount) {
                ranges.clear(ranges.stream().skip(maxCount).findFirst().orElseThrow(), rangeCount);
            }
        }
        ranges.set(firstRange);
        return ranges;
    }

    /** Takes the wave's partitions up to the first key beyond which some request has not listed its ranges. */
    private void finishWave() {
        RangeRequest limiting = wave.stream()
                .filter(request -> request.stopKey != null)
                .min(Comparator.comparing(request -> request.stopKey))
                .orElse(null);
        PartitionKey stopKey = limiting != null ? limiting.stopKey : getWaveEnd();
        long firstToken = position.token();
        long previousRowCount = rowCount;
        long previousByteCount = byteCount;
        if (takePartitions(stopKey)) {
            position = stopKey != null ? stopKey : new PartitionKey(command.tableId(), Long.MAX_VALUE, Bytes.EMPTY);
        } else {
            stopKey = position;
        }
        double span = measureSpan(firstToken, position.token());
        density.recordSample(span, rowCount - previousRowCount, byteCount - previousByteCount);
        listedRangeCount += (int) span;

        if (stopKey == null || stopKey.token() > command.lastToken()) {
            finish(false);
        } else if (rowCount >= command.rowLimit() || byteCount >= MAX_PAGE_BYTES) {
            finish(true);
        } else if (limiting == null) {
            startWave();
        } else if (limiting.failure == null) {
            finish(true);
        } else if (limiting.failure instanceof RequestFailure.ExceedsReservation(int answerBytes)
                && answerBytes <= command.reservedBytes()) {
            // A wave has at most one request per range.
            int length = waveEndRange - getRange(position.token());
            maxWaveLength = Math.max(command.reservedBytes() / answerBytes, length / WAVE_LENGTH_FACTOR);
            oversizeEndRange = waveEndRange;
            startWave();
        } else if (limiting.maySucceedRangeByRange()) {
            mayGroupRanges = false;
            startWave();
        } else {
            callback.onFailure(limiting.failure);
        }
    }

    /** Returns null if the wave reaches the end of the ring. */
    private @Nullable PartitionKey getWaveEnd() {
        return waveEndRange == rangeCount ? null : getRangeStart(waveEndRange);
    }

    /** Adds the listed partitions up to stopKey, if not null, to the page. Returns false if the page is full first. */
    private boolean takePartitions(@Nullable PartitionKey stopKey) {
        var listed = new ArrayList<ListedPartition>();
        wave.forEach(request -> listed.addAll(request.listed));
        listed.sort(Comparator.comparing(ListedPartition::key));
        for (ListedPartition partition : listed) {
            PartitionKey key = partition.key();
            if (key.token() > command.lastToken() || (stopKey != null && key.compareTo(stopKey) > 0)) {
                break;
            }
            if (rowCount >= command.rowLimit() || byteCount >= MAX_PAGE_BYTES) {
                return false;
            }
            partitions.add(partition);
            rowCount += partition.countRows();
            byteCount += partition.countBytes();
            position = key;
        }
        return true;
    }

    /** Returns the distance between two tokens, in ranges. */
    private double measureSpan(long firstToken, long lastToken) {
        return Math.scalb((double) lastToken - (double) firstToken, -Long.SIZE) * rangeCount;
    }

    private int getRange(long token) {
        return Tokens.getRange(token, rangeCount);
    }

    private PartitionKey getRangeStart(int range) {
        return new PartitionKey(command.tableId(), Tokens.getFirstToken(range, rangeCount), Bytes.EMPTY);
    }

    private void finish(boolean hasMore) {
        callback.onSuccess(new PartitionPage(partitions, hasMore ? command.resumeAfter(position) : null));
    }

    private final class RangeRequest implements RequestCallback<ReadResult> {
        private final PartitionKey afterKey;
        private final RangeScanScope scope;
        private List<ListedPartition> listed = List.of();
        private @Nullable RequestFailure failure;

        /** The key above which the ranges may hold unlisted partitions; null if they hold none. */
        private @Nullable PartitionKey stopKey;

        RangeRequest(PartitionKey afterKey, RangeScanScope scope) {
            this.afterKey = afterKey;
            this.scope = scope;
        }

        @Override
        public void onSuccess(ReadResult result) {
            listed = RangeScan.decode(command.tableId(), result);
            stopKey = result.boundary() == null ? null : listed.getLast().key();
            countResponse();
        }

        @Override
        public void onFailure(RequestFailure newFailure) {
            failure = newFailure;
            stopKey = afterKey;
            countResponse();
        }

        @Override
        public boolean isBackground() {
            return callback.isBackground();
        }

        @Override
        public @Nullable RequestTrace getTrace() {
            return callback.getTrace();
        }

        /** A replica refuses all ranges because of one. Being unresponsive affects them all alike. */
        boolean maySucceedRangeByRange() {
            return scope.hasSeveralRanges()
                    && (failure instanceof RequestFailure.Failed
                            || failure instanceof RequestFailure.Unavailable
                            || failure instanceof RequestFailure.Invalid);
        }

        private void countResponse() {
            if (--awaitedCount == 0) {
                home.shard.loop().execute(RangeScanPager.this::finishWave);
            }
        }
    }
}
