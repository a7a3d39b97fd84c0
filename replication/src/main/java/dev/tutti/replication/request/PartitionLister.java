package dev.tutti.replication.request;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeListing;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills one page of a listing from consecutive ranges, in waves that grow while the ranges hold few partitions. */
final class PartitionLister {
    private static final int MAX_WAVE_SIZE = 64;
    private static final int WAVE_GROWTH_FACTOR = 8;

    /** A page ends with the range that reaches this size. */
    private static final int MAX_PAGE_BYTES = 512 << 10;

    private final ShardRouter router;
    private final EventLoop loop;
    private final int rangeCount;
    private final ListCommand command;
    private final ConsistencyLevel consistency;
    private final RequestCallback<PartitionPage> callback;
    private final int lastRange;
    private final List<ListedPartition> partitions = new ArrayList<>();
    private long rowCount;
    private long byteCount;
    private int listedRangeCount;

    /** Everything at or below this key has been listed. */
    private PartitionKey position;

    private int awaitedCount;
    private @Nullable RequestFailure firstFailure;

    PartitionLister(
            ShardRouter router,
            EventLoop loop,
            int rangeCount,
            ListCommand command,
            ConsistencyLevel consistency,
            RequestCallback<PartitionPage> callback) {
        this.router = router;
        this.loop = loop;
        this.rangeCount = rangeCount;
        this.command = command;
        this.consistency = consistency;
        this.callback = callback;
        lastRange = Tokens.getRange(command.lastToken(), rangeCount);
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
            startWave(1);
        }
    }

    private void startWave(int maxSize) {
        int firstRange = Tokens.getRange(position.token(), rangeCount);
        var results = new ReadResult[Math.min(maxSize, lastRange - firstRange + 1)];
        awaitedCount = results.length;
        int rowLimit = (int) (command.rowLimit() - rowCount);
        for (int index = 0; index < results.length; index++) {
            PartitionKey afterKey = index == 0 ? position : getRangeStart(firstRange + index);
            router.read(command.createRead(afterKey), rowLimit, consistency, new RangeCallback(results, index));
        }
    }

    private void finishWave(ReadResult[] results) {
        if (firstFailure != null) {
            callback.onFailure(firstFailure);
            return;
        }
        int range = Tokens.getRange(position.token(), rangeCount);
        for (ReadResult result : results) {
            for (ListedPartition partition : RangeListing.decode(command.tableId(), result)) {
                boolean isInSpan = partition.key().token() <= command.lastToken();
                if (!isInSpan || rowCount >= command.rowLimit()) {
                    finish(isInSpan);
                    return;
                }
                partitions.add(partition);
                rowCount += partition.countRows();
                position = partition.key();
            }
            if (result.boundary() != null || range == lastRange) {
                finish(result.boundary() != null);
                return;
            }
            position = getRangeStart(++range);
            listedRangeCount++;
            byteCount += result.rows().length;
            if (rowCount >= command.rowLimit() || byteCount >= MAX_PAGE_BYTES) {
                finish(true);
                return;
            }
        }
        startWave(Math.clamp(
                estimateRemainingRangeCount(), 1, Math.min(results.length * WAVE_GROWTH_FACTOR, MAX_WAVE_SIZE)));
    }

    /** Returns how many more ranges of the same density would fill the page. */
    private long estimateRemainingRangeCount() {
        double filledShare = Math.max((double) rowCount / command.rowLimit(), (double) byteCount / MAX_PAGE_BYTES);
        return (long) Math.ceil(listedRangeCount * (1 - filledShare) / filledShare);
    }

    private PartitionKey getRangeStart(int range) {
        return new PartitionKey(command.tableId(), Tokens.getFirstToken(range, rangeCount), Bytes.EMPTY);
    }

    private void finish(boolean hasMore) {
        callback.onSuccess(new PartitionPage(partitions, hasMore ? command.resumeAfter(position) : null));
    }

    private final class RangeCallback implements RequestCallback<ReadResult> {
        private final ReadResult[] results;
        private final int index;

        RangeCallback(ReadResult[] results, int index) {
            this.results = results;
            this.index = index;
        }

        @Override
        public void onSuccess(ReadResult result) {
            results[index] = result;
            countResponse();
        }

        @Override
        public void onFailure(RequestFailure failure) {
            firstFailure = Objects.requireNonNullElse(firstFailure, failure);
            countResponse();
        }

        private void countResponse() {
            if (--awaitedCount == 0) {
                loop.execute(() -> finishWave(results));
            }
        }
    }
}
