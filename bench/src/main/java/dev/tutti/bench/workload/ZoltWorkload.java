package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.RowChecker.ReadMode;
import dev.tutti.bench.check.Versions;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.load.BulkExecutor;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.PendingOperation;
import dev.tutti.bench.workload.RowStore.Partition;
import dev.tutti.bench.workload.RowStore.Slice;
import dev.tutti.bench.workload.RowStore.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** Zolt's mix of resume positions, likes and playlist edits, with every answer checked. Confined to its creator. */
public final class ZoltWorkload implements Workload {
    public static final List<BenchTable> TABLES = List.of(BenchTable.RESUME, BenchTable.LIKES, BenchTable.PLAYLIST);

    static final int RESUME_ROW_COUNT = 5;
    static final int LIBRARY_ROW_COUNT = 20;
    /** Gives a mean of about 45 rows when sizes reach 100,000. */
    private static final double LIBRARY_TAIL_EXPONENT = 0.8;

    private static final int MAX_BULK_ROWS = 100;
    private static final int BULK_CONCURRENCY = 512;
    private static final int HOT_LISTENER = 0;

    private final List<RowStore> stores;
    private final WorkloadSettings settings;
    private final RowHistory history;
    private final CheckedTable resume;
    private final CheckedTable likes;
    private final CheckedTable playlist;
    private final SplittableRandom seeds;
    private final ReadMode readMode;

    /** @param stores one per session */
    public ZoltWorkload(List<RowStore> stores, WorkloadSettings settings, Violations violations) {
        this.stores = stores;
        this.settings = settings;
        this.history = new RowHistory(Versions.roundUp(Versions.readClockMicros(), false), settings.isAged());
        this.seeds = new SplittableRandom(settings.computePartitionKey(0));
        this.readMode = settings.getReadMode();
        this.resume = new CheckedTable(BenchTable.RESUME, _ -> RESUME_ROW_COUNT, history, settings, violations);
        this.likes = new CheckedTable(
                BenchTable.LIKES, getLibrarySizes(BenchTable.LIKES, settings), history, settings, violations);
        this.playlist = new CheckedTable(
                BenchTable.PLAYLIST, getLibrarySizes(BenchTable.PLAYLIST, settings), history, settings, violations);
    }

    @Override
    public void preload() {
        if (settings.isAged() && hasRows(0)) {
            throw new IllegalStateException("an earlier run's rows would hide the aged ones of seed=" + settings.seed()
                    + "; pass --no-preload or another --seed");
        }
        preloadRows((_, _) -> true, history::computeInsertVersion);
        if (settings.isAged()) {
            preloadRows(history::isEdited, history::computeFinalVersion);
        }
    }

    @Override
    public void readBack() {
        ConsistencyLevel consistency = settings.getFinalConsistency();
        boolean readsAll = settings.readBack() == WorkloadSettings.ReadBack.ALL;
        forEachRange((store, table, listener, range) -> readsAll || table.wasWritten(listener, range)
                ? table.read(store, listener, range, consistency, ReadMode.FINAL)
                : CompletableFuture.completedFuture(null));
    }

    @Override
    public List<OperationSource> createSources(double writeShare) {
        if (settings.isAged() && !hasRows(settings.listenerCount() - 1)) {
            throw new IllegalStateException("no earlier run has loaded listenerCount=%d of seed=%d; omit --no-preload"
                    .formatted(settings.listenerCount(), settings.seed()));
        }
        return stores.stream()
                .<OperationSource>map(store -> new Source(store, seeds.split(), writeShare))
                .toList();
    }

    private static IntUnaryOperator getLibrarySizes(BenchTable table, WorkloadSettings settings) {
        if (settings.maxPartitionRows() == 0) {
            return _ -> LIBRARY_ROW_COUNT;
        }
        return listener -> RowValues.computeLongTailedSize(
                RowValues.hashRow(settings.computePartitionKey(listener), table.ordinal(), 0),
                1,
                settings.maxPartitionRows(),
                LIBRARY_TAIL_EXPONENT);
    }

    private boolean hasRows(int listener) {
        return !stores.getFirst()
                .read(resume.getPartition(listener), new Slice.First(), DefaultConsistencyLevel.QUORUM)
                .toCompletableFuture()
                .join()
                .isEmpty();
    }

    private void preloadRows(BiPredicate<Partition, Integer> filter, ToLongBiFunction<Partition, Integer> versions) {
        forEachRange((store, table, listener, range) -> {
            Partition partition = table.getPartition(listener);
            List<StoredRow> rows = IntStream.range(range.startRow(), range.endRow())
                    .filter(row -> filter.test(partition, row))
                    .mapToObj(row -> new StoredRow(row, versions.applyAsLong(partition, row)))
                    .toList();
            return rows.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : store.writeBackdated(partition, rows, DefaultConsistencyLevel.ALL);
        });
    }

    private interface RangeRequest {
        CompletionStage<?> send(RowStore store, CheckedTable table, int listener, Slice.Range range);
    }

    /** Sends {@code request} for every partition, split into ranges of at most {@link #MAX_BULK_ROWS} rows. */
    private void forEachRange(RangeRequest request) {
        List<CheckedTable> tables = List.of(resume, likes, playlist);
        BulkExecutor.executeAll((long) settings.listenerCount() * tables.size(), BULK_CONCURRENCY, index -> {
            CheckedTable table = tables.get((int) (index % tables.size()));
            int listener = (int) (index / tables.size());
            RowStore store = stores.get(listener % stores.size());
            for (Slice.Range range : splitRows(table.getRowCount(listener))) {
                BulkExecutor.executeWithRetries(() -> request.send(store, table, listener, range));
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    static List<Slice.Range> splitRows(int rowCount) {
        var ranges = new ArrayList<Slice.Range>();
        for (int startRow = 0; startRow < rowCount; startRow += MAX_BULK_ROWS) {
            ranges.add(new Slice.Range(startRow, Math.min(rowCount, startRow + MAX_BULK_ROWS)));
        }
        return ranges;
    }

    private final class Source implements OperationSource {
        private final RowStore store;
        private final SplittableRandom random;
        private final double writeShare;
        private final IntSupplier listeners;

        Source(RowStore store, SplittableRandom random, double writeShare) {
            this.store = store;
            this.random = random;
            this.writeShare = writeShare;
            this.listeners = settings.createSampler(random, settings.listenerCount());
        }

        @Override
        public PendingOperation startOperation() {
            int listener = listeners.getAsInt();
            boolean isWrite = random.nextDouble() < writeShare;
            boolean hot = random.nextDouble() < settings.hotPlaylistShare();
            return new PendingOperation(isWrite, isWrite ? startWrite(listener, hot) : startRead(listener, hot));
        }

        /** Of 27 writes: 18 resume positions, 4 likes, 1 unlike, 3 playlist writes and 1 playlist delete. */
        private CompletionStage<?> startWrite(int listener, boolean hot) {
            int choice = random.nextInt(27);
            if (choice < 18) {
                return write(resume, listener, false);
            }
            return choice < 23
                    ? write(likes, listener, choice == 22)
                    : write(playlist, hot ? HOT_LISTENER : listener, choice == 26);
        }

        /** Of 73 reads: 35 resume positions, 23 single likes, 5 pages of likes and 10 pages of a playlist. */
        private CompletionStage<?> startRead(int listener, boolean hot) {
            if (hot) {
                return read(playlist, HOT_LISTENER, new Slice.First());
            }
            int choice = random.nextInt(73);
            if (choice < 58) {
                CheckedTable table = choice < 35 ? resume : likes;
                return read(table, listener, new Slice.Point(random.nextInt(table.getRowCount(listener))));
            }
            return read(choice < 63 ? likes : playlist, listener, new Slice.First());
        }

        private CompletionStage<?> write(CheckedTable table, int listener, boolean delete) {
            return table.write(store, listener, random.nextInt(table.getRowCount(listener)), delete);
        }

        private CompletionStage<?> read(CheckedTable table, int listener, Slice slice) {
            return table.read(store, listener, slice, settings.consistency(), readMode);
        }
    }
}
