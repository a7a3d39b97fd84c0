package dev.tutti.storage.read;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.ScanRequest;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.catalog.Catalog;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.View;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens scanners and lists partitions. Confined to the loop. */
public final class ScanService {
    private final StorageTasks tasks;
    private final Catalog catalog;
    private final DamageTracker damage;
    private final int rangeCount;
    private long blockCount;

    public ScanService(StorageTasks tasks, Catalog catalog, DamageTracker damage, int rangeCount) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.damage = damage;
        this.rangeCount = rangeCount;
    }

    public PartitionScanner openScanner(ScanRequest request) {
        EventLoop loop = tasks.getLoop();
        View view = catalog.pin();
        return new ViewScanner(
                view,
                new KeySelection(request, rangeCount),
                tasks.isStopped() ? StorageTasks.createClosedException() : damage.checkRanges(request.ranges()),
                damagedBlock -> loop.execute(() -> damage.reportBlock(damagedBlock)),
                scannedBlockCount -> loop.execute(() -> {
                    blockCount += scannedBlockCount;
                    catalog.unpin(view.files());
                }));
    }

    /** See {@link dev.tutti.storage.StorageEngine#listPartitions}. */
    public CompletableFuture<List<PartitionKey>> listPartitions(
            int tableId, long firstToken, long lastToken, @Nullable PartitionKey afterKey, int limit) {
        if (firstToken > lastToken) {
            return CompletableFuture.completedFuture(List.of());
        }
        var ranges = new BitSet();
        ranges.set(Tokens.getRange(firstToken, rangeCount), Tokens.getRange(lastToken, rangeCount) + 1);
        PartitionKey startKey = afterKey;
        if ((afterKey == null || afterKey.token() < firstToken) && firstToken != Long.MIN_VALUE) {
            startKey = new PartitionKey(tableId, firstToken - 1, Bytes.EMPTY);
        }
        PartitionScanner scanner =
                openScanner(new ScanRequest(List.of(tableId), ranges, ScanRequest.ALL_STAMPS, startKey));
        return tasks.runNow(WorkClass.READ, () -> collectKeys(scanner, firstToken, lastToken, limit))
                .whenComplete((_, _) -> scanner.close());
    }

    private static List<PartitionKey> collectKeys(PartitionScanner scanner, long firstToken, long lastToken, int limit)
            throws StorageException {
        var keys = new ArrayList<PartitionKey>();
        while (keys.size() < limit
                && scanner.nextPartition()
                && scanner.getPartitionKey().token() <= lastToken) {
            if (scanner.getPartitionKey().token() >= firstToken) {
                keys.add(scanner.getPartitionKey());
            }
        }
        return keys;
    }

    /** Returns the number of data blocks that closed scanners have read. */
    public long getBlockCount() {
        return blockCount;
    }
}
