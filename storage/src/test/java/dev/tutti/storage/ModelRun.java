package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.ListedPartition;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RangeScan;
import dev.tutti.core.data.RangeScanScope;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.ReadResultBuilder;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowMerger;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs random operations, concurrent with the engine's background work and with crashes, against an engine and a
 * {@link ReferenceStore}. Times tie and arrive out of order, but never at or below the purge horizon.
 */
final class ModelRun {
    private static final long SECOND = 1_000_000;
    private static final int MAX_BACKDATING_SECONDS = 100;
    private static final int TABLE_COUNT = 3;

    /** A partition of small rows, so many that a read of all of them leaves the loop and the cache. */
    private static final int CACHED_PARTITION = -1;

    private static final int CACHED_ROW_COUNT = 1500;

    private final RandomGenerator random;
    private final EngineFixture fixture;
    private final ReferenceStore model = new ReferenceStore(new TreeMap<>());
    private final ArrayDeque<Mutation> unacknowledgedWrites = new ArrayDeque<>();
    private final List<CompletableFuture<Void>> readChecks = new ArrayList<>();
    private final int partitionCount;
    private final int minFragmentBytes;
    private final boolean hasLargeCache;

    /** An upper bound of each row's size, by partition and row key. */
    private final Map<PartitionKey, Map<byte[], Integer>> writtenRowBytes = new TreeMap<>();

    private long nowMicros = 1000 * SECOND;
    private long purgeHorizon = 0;
    private long watermark = RetentionPolicy.NONE;

    /** All lower tables are dropped. */
    private int firstTableId;

    /** @param hasLargeCache whether the partition cache holds wide partitions, which some steps then keep in it */
    ModelRun(long seed, boolean hasLargeCache) {
        this.hasLargeCache = hasLargeCache;
        random = new SplittableRandom(seed);
        partitionCount = random.nextInt(1, random.nextBoolean() ? 40 : 400);
        StorageSettings settings = createRandomSettings();
        minFragmentBytes = settings.getMinFragmentBytes();
        fixture = new EngineFixture(seed, settings);
        fixture.disk.setCacheMissProbability(random.nextDouble(0.3));
    }

    private StorageSettings createRandomSettings() {
        return new StorageSettings(
                RANGE_COUNT,
                1024L << random.nextInt(7),
                (hasLargeCache ? 1L << 20 : 512L) << random.nextInt(8),
                512L << random.nextInt(8),
                64 << random.nextInt(4),
                4096 << random.nextInt(4),
                32768L << random.nextInt(5),
                64 << 10,
                800_000,
                0,
                20_000_000);
    }

    void run(int stepCount) throws IOException {
        for (int step = 0; step < stepCount; step++) {
            nowMicros += random.nextInt(2) * SECOND;
            runStep(random.nextInt(1000));
            if (random.nextBoolean()) {
                fixture.simulation.runFor(Duration.ofNanos(random.nextInt(2_000_000)));
            }
        }
        readChecks.forEach(fixture::await);
        fixture.await(fixture.engine.close());
        assertThat(unacknowledgedWrites).isEmpty();
        fixture.restartAfterPowerLoss();
        assertThat(hasContent(model)).isTrue();
    }

    private void runStep(int choice) throws IOException {
        if (choice < 550) {
            startWrite();
        } else if (choice < 552) {
            dropTable();
        } else if (choice < 557) {
            shipToSelf();
        } else if (choice < 560) {
            runWithScarceSpace();
        } else if (choice < 563 && hasLargeCache) {
            purgeUnderCachedPartition();
        } else if (choice < 600) {
            readBatch();
        } else if (choice < 900) {
            startRead();
        } else if (choice < 930) {
            checkScan();
        } else if (choice < 940) {
            checkRangeScan();
        } else if (choice < 965) {
            advanceHorizon();
        } else if (choice < 975) {
            ingest();
        } else if (choice < 982) {
            discard();
        } else if (choice < 990) {
            var _ = random.nextBoolean() ? fixture.engine.flush() : fixture.engine.compact();
        } else {
            crashAndRecover();
        }
    }

    private PartitionKey chooseKey() {
        return TestMutations.createKey(
                firstTableId + random.nextInt(TABLE_COUNT), random.nextInt(random.nextInt(partitionCount) + 1));
    }

    /** Each table's partition 0 is wide, and its partition 1 has large rows. */
    private static int getRowCount(PartitionKey key) {
        if (key.equals(TestMutations.createKey(key.tableId(), 1))) {
            return 2;
        }
        if (key.equals(TestMutations.createKey(key.tableId(), CACHED_PARTITION))) {
            return CACHED_ROW_COUNT;
        }
        return key.equals(TestMutations.createKey(key.tableId(), 0)) ? 1000 : 6;
    }

    private Mutation createMutation() {
        PartitionKey key = chooseKey();
        long time = nowMicros - random.nextInt(MAX_BACKDATING_SECONDS) * SECOND;
        Mutation mutation = TestMutations.createRandom(random, key, getRowCount(key), time);
        for (RowCursor row = new RowCursor().reset(mutation.rows()); row.next(); ) {
            writtenRowBytes
                    .computeIfAbsent(key, _ -> new TreeMap<>(Arrays::compareUnsigned))
                    .merge(row.copyKey(), row.bodyLength(), Integer::sum);
        }
        return mutation;
    }

    private void startWrite() {
        startWrite(createMutation());
    }

    private void startWrite(Mutation mutation) {
        var durability = new CompletableFuture<Void>();
        if (fixture.engine.write(mutation, WriteCallback.completing(durability)) == WriteAdmission.ACCEPTED) {
            unacknowledgedWrites.add(mutation);
            // Applying the oldest write, whichever was acknowledged, also checks the order of callbacks.
            var _ = durability.thenRun(() -> model.apply(unacknowledgedWrites.remove()));
        }
    }

    private void startRead() {
        startRead(chooseKey());
    }

    /** The sources may change between the announcement and the reads, and a key may be read twice or never. */
    private void readBatch() throws IOException {
        List<PartitionKey> keys =
                Stream.generate(this::chooseKey).limit(random.nextInt(1, 9)).toList();
        fixture.engine.prefetch(keys);
        switch (random.nextInt(12)) {
            case 0 -> fixture.await(fixture.engine.flush());
            case 1 -> ingest();
            case 2 -> discard();
            default -> {}
        }
        random.ints(keys.size(), 0, keys.size()).forEach(index -> startRead(keys.get(index)));
    }

    /** Reads a wide partition often enough to cache it, before and after its sources change beneath the cache. */
    private void purgeUnderCachedPartition() throws IOException {
        PartitionKey key = TestMutations.createKey(firstTableId + random.nextInt(TABLE_COUNT), CACHED_PARTITION);
        for (int firstRow = 0; firstRow < CACHED_ROW_COUNT; firstRow += 100) {
            applyWrites(key, firstRow, 100, row -> TestMutations.createInsert(key, row, nowMicros));
        }
        for (int round = 0; round < 3; round++) {
            readRepeatedly(key);
            int row = random.nextInt(getRowCount(key));
            RowSlice slice = TestMutations.createSlice(row, row + random.nextInt(1, 100));
            applyWrites(
                    key, 0, 1, _ -> TestMutations.createDelete(key, RowKeys.createRangeTombstoneKey(slice), nowMicros));
            nowMicros += (MAX_BACKDATING_SECONDS + 1) * SECOND;
            advanceHorizon();
            switch (random.nextInt(8)) {
                case 0 -> ingest();
                case 1 -> discard();
                case 2 -> shipToSelf();
                default -> fixture.await(fixture.engine.compact());
            }
            applyWrites(
                    key,
                    10 * round,
                    10,
                    deleted -> TestMutations.createDelete(key, TestMutations.createRowKey(deleted), nowMicros));
            nowMicros += (MAX_BACKDATING_SECONDS + 1) * SECOND;
            advanceHorizon();
            if (random.nextBoolean()) {
                startRead(new ReadCommand(key, List.of(RowSlice.ALL), false, Integer.MAX_VALUE, nowMicros / SECOND)
                        .withVisibility(List.of(), purgeHorizon));
                awaitReads();
            }
        }
        readRepeatedly(key);
    }

    private void applyWrites(PartitionKey key, int firstRow, int rowCount, IntFunction<Mutation> createWrite) {
        List<byte[]> rowLists = IntStream.range(firstRow, firstRow + rowCount)
                .mapToObj(row -> createWrite.apply(row).rows())
                .toList();
        startWrite(new Mutation(key, new RowMerger().mergeRowLists(rowLists)));
        fixture.await(fixture.engine.awaitDurable());
    }

    private void readRepeatedly(PartitionKey key) {
        for (int count = 0; count < 100; count++) {
            startRead(key);
            awaitReads();
        }
    }

    private void startRead(PartitionKey key) {
        int[] bounds = random.ints(2L * random.nextInt(4), 0, getRowCount(key) + 1)
                .sorted()
                .toArray();
        var slices = new ArrayList<RowSlice>();
        for (int index = 0; index < bounds.length; index += 2) {
            slices.add(
                    bounds[index] < bounds[index + 1] && random.nextBoolean()
                            ? RowSlice.ofRow(TestMutations.createRowKey(bounds[index]))
                            : TestMutations.createSlice(bounds[index], bounds[index + 1]));
        }
        slices.removeIf(RowSlice::isEmpty);
        // The repaired HLC time omits dead atoms, which the engine may have purged.
        List<RowSlice> selectedSlices = random.nextInt(3) == 0 ? List.of(RowSlice.ALL) : slices;
        boolean isReversed = random.nextBoolean();
        List<Integer> hiddenColumnIds =
                random.nextInt(5) == 0 ? List.of(TestMutations.COLLECTION_COLUMN_ID) : List.of();
        var command = new ReadCommand(key, selectedSlices, isReversed, 0, nowMicros / SECOND, random.nextLong())
                .withVisibility(hiddenColumnIds, purgeHorizon)
                .withLimits(random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(1, 20), 64 << random.nextInt(13));
        if (random.nextBoolean()) {
            command = command.withVisibility(
                    command.hiddenColumnIds(),
                    purgeHorizon,
                    Math.max(purgeHorizon, nowMicros - random.nextInt(3) * SECOND),
                    random.nextBoolean());
        }
        startRead(command);
    }

    private void startRead(ReadCommand command) {
        PartitionKey key = command.key();
        ReadResult expected = model.read(command);
        readChecks.add(fixture.startRead(command).thenAccept(actual -> {
            assertThat(actual.rows()).as("rows of %s", key).isEqualTo(expected.rows());
            assertThat(actual.omittedHash()).as("omittedHash of %s", key).isEqualTo(expected.omittedHash());
        }));
    }

    /** Returns whether no compaction may have purged the atom. */
    private boolean isRetained(AtomCursor atom) {
        return atom.isLive(purgeHorizon / SECOND) || atom.hlcTime() > purgeHorizon;
    }

    private BitSet chooseRanges() {
        return BitSet.valueOf(new long[] {random.nextInt(1 << RANGE_COUNT)});
    }

    private List<Integer> chooseTables() {
        if (random.nextBoolean()) {
            return firstTableId == 0
                    ? null
                    : IntStream.range(firstTableId, firstTableId + TABLE_COUNT)
                            .boxed()
                            .toList();
        }
        return random.ints(2, firstTableId, firstTableId + TABLE_COUNT).boxed().toList();
    }

    private static Predicate<PartitionKey> createKeyFilter(Collection<Integer> tableIds, BitSet ranges) {
        return key -> (tableIds == null || tableIds.contains(key.tableId()))
                && ranges.get(Tokens.getRange(key.token(), RANGE_COUNT));
    }

    /** Since HLC times equal timestamps here, no atom at or below the bound supersedes one above it. */
    private void checkScan() throws StorageException {
        long minHlcTime = random.nextBoolean() ? ScanRequest.ALL_HLC_TIMES : nowMicros - random.nextInt(200) * SECOND;
        PartitionKey afterKey = random.nextBoolean() ? null : chooseKey();
        var request = new ScanRequest(chooseTables(), chooseRanges(), minHlcTime, afterKey);
        Map<PartitionKey, byte[]> expected = model.select(
                createKeyFilter(request.tableIds(), request.ranges())
                        .and(key -> afterKey == null || key.compareTo(afterKey) > 0),
                atom -> isRetained(atom) && atom.hlcTime() > minHlcTime);
        assertThat(new ReferenceStore(fixture.scan(request)).select(_ -> true, this::isRetained))
                .containsExactlyEntriesOf(expected);
    }

    /** No write is pending, because a range scan that runs on a read thread may also see later ones. */
    private void checkRangeScan() {
        fixture.await(fixture.engine.awaitDurable());
        PartitionKey chosenKey = chooseKey();
        int range = Tokens.getRange(chosenKey.token(), RANGE_COUNT);
        PartitionKey afterKey = random.nextBoolean()
                ? chosenKey
                : new PartitionKey(chosenKey.tableId(), Tokens.getFirstToken(range, RANGE_COUNT), new byte[0]);
        var command = new ReadCommand(
                        afterKey,
                        List.of(RowSlice.ALL),
                        false,
                        random.nextInt(1, 20),
                        nowMicros / SECOND,
                        random.nextLong())
                .withVisibility(List.of(), purgeHorizon);
        int rowLimit = random.nextInt(1, 100);

        var ranges = new BitSet();
        for (int listedRange = range; listedRange < RANGE_COUNT; listedRange += random.nextInt(1, RANGE_COUNT + 1)) {
            ranges.set(listedRange);
        }

        ReadResult rangeScan = fixture.await(fixture.startRangeScan(command, new RangeScanScope(ranges, rowLimit)));

        List<ListedPartition> listed = RangeScan.decode(afterKey.tableId(), rangeScan);
        var builder = new ReadResultBuilder();
        for (ListedPartition partition : listed) {
            assertThat(rowLimit).isPositive();
            if (partition.result() == null) {
                assertThat(writtenRowBytes.get(partition.key()).values())
                        .as("row sizes of %s, which is listed without rows", partition.key())
                        .anyMatch(rowBytes -> rowBytes > minFragmentBytes);
                rowLimit--;
                continue;
            }
            ReadCommand read = command.selectPartition(partition.key(), Math.min(command.liveRowLimit(), rowLimit));
            byte[] expectedRows = model.read(read).rows();
            builder.build(read, expectedRows);
            assertThat(partition.result().rows())
                    .as("rows of %s", partition.key())
                    .isEqualTo(expectedRows);
            rowLimit -= Math.max(1, builder.getLiveRowCount());
        }
        Predicate<PartitionKey> isCovered = key -> key.tableId() == afterKey.tableId()
                && ranges.get(Tokens.getRange(key.token(), RANGE_COUNT))
                && key.compareTo(afterKey) > 0
                && (rangeScan.boundary() == null
                        || key.compareTo(listed.getLast().key()) <= 0);
        assertThat(listed.stream().map(ListedPartition::key).toList())
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(isCovered)
                .containsAll(model.select(isCovered, this::isRetained).keySet());
    }

    private void advanceHorizon() {
        fixture.await(fixture.engine.awaitDurable());
        purgeHorizon = nowMicros - MAX_BACKDATING_SECONDS * SECOND;
        watermark = purgeHorizon + random.nextInt(MAX_BACKDATING_SECONDS) * SECOND;
        updatePolicy();
    }

    private void dropTable() {
        firstTableId++;
        updatePolicy();
    }

    private void updatePolicy() {
        fixture.policy = new TestPolicy(
                watermark,
                watermark == RetentionPolicy.NONE ? RetentionPolicy.NONE : purgeHorizon,
                IntStream.range(0, firstTableId).boxed().toList(),
                List.of());
    }

    /** Exports some ranges, discards them and ingests the export. A crash during the commit leaves all of it or nothing. */
    private void shipToSelf() throws IOException {
        awaitReads();
        fixture.await(fixture.engine.awaitDurable());
        List<Integer> tableIds = chooseTables();
        BitSet ranges = chooseRanges();
        ranges.set(random.nextInt(RANGE_COUNT / 2), RANGE_COUNT - random.nextInt(RANGE_COUNT / 2));
        Export export =
                fixture.engine.openExport(new ScanRequest(tableIds, ranges, ScanRequest.ALL_HLC_TIMES, null), 0);
        fixture.await(fixture.engine.discard(tableIds, ranges, Long.MAX_VALUE));
        CompletableFuture<Void> commit =
                ExportCopy.read(export).stage(fixture.engine, ranges).commit();
        if (random.nextInt(4) == 0) {
            crashAndReopen();
            if (!commit.isDone() && !hasContent(model)) {
                model.discard(createKeyFilter(tableIds, ranges), Long.MAX_VALUE);
            }
        } else {
            fixture.await(commit);
        }
        assertThat(hasContent(model))
                .as("content after shipping ranges %s", ranges)
                .isTrue();
    }

    /** Compactions then merge unrepaired runs too, and may fail at any step. A snapshot may link their inputs. */
    private void runWithScarceSpace() throws IOException {
        List<Path> links = random.nextInt(3) == 0 ? fixture.linkDataFiles() : List.of();
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + random.nextInt(1 << random.nextInt(17)));
        for (int count = random.nextInt(30); count > 0; count--) {
            startWrite();
            startRead();
            fixture.simulation.runFor(Duration.ofMillis(random.nextInt(20)));
        }
        fixture.disk.clearFaults();
        fixture.deleteFiles(links);
    }

    private void awaitReads() {
        readChecks.forEach(fixture::await);
        readChecks.clear();
    }

    private void ingest() {
        var mutationsByKey = new TreeMap<PartitionKey, Mutation>(Comparator.naturalOrder());
        Stream.generate(this::createMutation)
                .limit(10)
                .forEach(mutation -> mutationsByKey.put(mutation.key(), mutation));
        Ingest ingest = fixture.stage(List.copyOf(mutationsByKey.values()));
        if (random.nextInt(4) == 0) {
            ingest.abort();
            return;
        }
        fixture.await(ingest.commit());
        mutationsByKey.values().forEach(model::apply);
    }

    private void discard() {
        List<Integer> tableIds = chooseTables();
        BitSet ranges = chooseRanges();
        long maxHlcTime = random.nextBoolean() ? Long.MAX_VALUE : nowMicros - random.nextInt(200) * SECOND;
        int earlierWriteCount = unacknowledgedWrites.size();
        ReferenceStore earlier = model.copy();
        unacknowledgedWrites.forEach(earlier::apply);
        CompletableFuture<Void> discard = fixture.engine.discard(tableIds, ranges, maxHlcTime);
        for (int count = random.nextInt(4); count > 0; count--) {
            startWrite();
        }
        List<Mutation> laterWrites =
                unacknowledgedWrites.stream().skip(earlierWriteCount).toList();
        fixture.await(discard);
        fixture.await(fixture.engine.awaitDurable());
        earlier.discard(createKeyFilter(tableIds, ranges), maxHlcTime);
        laterWrites.forEach(earlier::apply);
        model.replaceContent(earlier);
    }

    private void crashAndRecover() throws StorageException {
        awaitReads();
        long durablePosition = fixture.engine.getDurablePosition();
        for (int count = random.nextInt(20); count > 0; count--) {
            startWrite();
        }
        crashAndReopen();
        assertThat(fixture.engine.getRecoveredPosition()).isGreaterThanOrEqualTo(durablePosition);
        // Exactly a prefix of the unacknowledged writes survives.
        while (!hasContent(model)) {
            assertThat(unacknowledgedWrites)
                    .as("writes that could explain the recovered content")
                    .isNotEmpty();
            model.apply(unacknowledgedWrites.remove());
        }
        unacknowledgedWrites.clear();
    }

    private void crashAndReopen() {
        do {
            crash();
            var opening = fixture.openEngine();
            if (random.nextInt(3) == 0) {
                fixture.machine.losePowerAfter(random.nextInt(4));
            }
            fixture.simulation.runUntil(() -> opening.isDone() || !fixture.machine.isRunning());
            fixture.disk.clearFaults();
            assertThat(opening).isNotCompletedExceptionally();
        } while (!fixture.machine.isRunning());
        assertThat(fixture.engine.getDamage()).isNull();
    }

    private void crash() {
        if (fixture.machine.isRunning()) {
            fixture.machine.losePowerAfter(random.nextInt(30));
            fixture.simulation.tryRunUntil(() -> !fixture.machine.isRunning(), Duration.ofMillis(random.nextInt(20)));
            fixture.disk.clearFaults();
        }
        if (fixture.machine.isRunning() && random.nextBoolean()) {
            fixture.machine.killProcess();
        } else if (fixture.machine.isRunning()) {
            fixture.machine.losePower();
        }
    }

    private boolean hasContent(ReferenceStore store) throws StorageException {
        Map<PartitionKey, byte[]> actual =
                new ReferenceStore(fixture.scanAll()).select(key -> key.tableId() >= firstTableId, this::isRetained);
        Map<PartitionKey, byte[]> expected = store.select(key -> key.tableId() >= firstTableId, this::isRetained);
        return actual.keySet().equals(expected.keySet())
                && actual.keySet().stream().allMatch(key -> Arrays.equals(actual.get(key), expected.get(key)));
    }
}
