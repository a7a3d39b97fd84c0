package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.ALL_RANGES;
import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static dev.tutti.storage.TestMutations.TABLE_ID;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What compaction needs and frees of the disk, and what it rewrites. */
class SpaceTest {
    private static final int VALUE_BYTES = 1000;
    private static final int PARTITION_COUNT = 2000;
    private static final int OTHER_TABLE_ID = TABLE_ID + 1;
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final StorageSettings SETTINGS = new StorageSettings(
            RANGE_COUNT, 32 << 10, 4096, 64 << 10, 1024, 32 << 10, 64 << 10, 64 << 10, 0, 192 << 10, 1_000_000_000);

    private final EngineFixture fixture = new EngineFixture(1, SETTINGS);
    private final SplittableRandom random = new SplittableRandom(1);
    private long time;

    private Mutation createWrite(int tableId, int partition) {
        var value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        return createInsert(createKey(tableId, partition), 0, ++time, value);
    }

    private Mutation createPartitionDelete(int tableId, int partition) {
        return createDelete(createKey(tableId, partition), RowKeys.getPartitionTombstoneKey(), ++time);
    }

    private void load(int tableId, int partitionCount) {
        fixture.await(fixture.stage(IntStream.range(0, partitionCount)
                        .mapToObj(partition -> createWrite(tableId, partition))
                        .sorted(Comparator.comparing(Mutation::key))
                        .toList())
                .commit());
        fixture.simulation.runFor(MINUTE);
    }

    private WriteAdmission offerWrite(Mutation mutation) {
        var durability = new CompletableFuture<Void>();
        WriteAdmission admission = fixture.engine.write(mutation, WriteCallback.completing(durability));
        if (admission == WriteAdmission.ACCEPTED) {
            fixture.await(durability);
        }
        return admission;
    }

    private long getFileBytes() {
        return fixture.listFiles("data-").stream()
                .mapToLong(file -> fixture.disk.readFile(file).length)
                .sum();
    }

    private long getCompactedBytes() {
        return fixture.engine.getStatistics().compactedBytes();
    }

    @Test
    void endsNoFileEarlyForLargeValueThatLiesAhead() {
        load(TABLE_ID, PARTITION_COUNT / 4);
        fixture.await(fixture.engine.compact());
        int fileCount = fixture.listFiles("data-").size();
        var value = new byte[100 * VALUE_BYTES];
        random.nextBytes(value);
        PartitionKey lastKey = IntStream.range(0, PARTITION_COUNT / 4)
                .mapToObj(partition -> createKey(TABLE_ID, partition))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        fixture.compactionGate = new CompletableFuture<>();
        fixture.writeFile(List.of(createInsert(lastKey, 0, ++time, value)));

        CompletableFuture<Void> compaction = fixture.engine.compact();
        fixture.compactionGate.complete(null);
        fixture.await(compaction);

        assertThat(fixture.listFiles("data-")).hasSizeLessThan(2 * fileCount);
    }

    @Test
    void admitsEveryOverwriteAndCompactsAllWithLiveDataAtEightyPercent() throws StorageException {
        load(TABLE_ID, PARTITION_COUNT);
        // At full scale, the configured reserve, which covers the log, is under 1% of the disk.
        fixture.disk.setCapacityBytes(
                getFileBytes() * 100 / 80 + SETTINGS.reservedDiskBytes() + SETTINGS.maxLogBytes());
        CompletableFuture<Void> compaction = null;

        for (int index = 0; index < PARTITION_COUNT; index++) {
            compaction = index == PARTITION_COUNT / 2 ? fixture.engine.compact() : compaction;
            assertThat(offerWrite(createWrite(TABLE_ID, random.nextInt(PARTITION_COUNT))))
                    .as("write %d", index)
                    .isEqualTo(WriteAdmission.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(50));
        }

        fixture.await(compaction);
        assertThat(fixture.scanAll()).hasSize(PARTITION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesSpaceByDeletesOnFullDisk(boolean isFilledByOtherProgram) throws StorageException {
        load(TABLE_ID, PARTITION_COUNT);
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + (isFilledByOtherProgram ? 0 : 300 << 10));
        fixture.simulation.runFor(Duration.ofSeconds(5));
        int partitionCount = PARTITION_COUNT;
        while (offerWrite(createWrite(TABLE_ID, partitionCount)) == WriteAdmission.ACCEPTED) {
            partitionCount++;
            fixture.simulation.runFor(Duration.ofMillis(100));
        }
        fixture.simulation.runFor(MINUTE);
        long fullBytes = getFileBytes();

        for (int partition = 0; partition < PARTITION_COUNT / 4; partition++) {
            assertThat(offerWrite(createPartitionDelete(TABLE_ID, partition)))
                    .as("delete %d", partition)
                    .isEqualTo(WriteAdmission.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(200));
        }
        fixture.simulation.runFor(MINUTE.multipliedBy(2));

        assertThat(getFileBytes()).isLessThan(fullBytes * 19 / 20);
        assertThat(offerWrite(createWrite(TABLE_ID, partitionCount))).isEqualTo(WriteAdmission.ACCEPTED);
    }

    @Test
    void leavesLastSpaceToWritesWhileSnapshotLinksFiles() throws IOException {
        load(TABLE_ID, PARTITION_COUNT);
        long initialBytes = getFileBytes();
        overwrite(PARTITION_COUNT / 4);
        fixture.simulation.runFor(MINUTE.multipliedBy(2));
        List<Path> links = fixture.linkDataFiles();
        fixture.simulation.runFor(Duration.ofSeconds(5));
        long initialCompactedBytes = getCompactedBytes();

        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + SETTINGS.reservedDiskBytes() + initialBytes / 20);
        fixture.simulation.runFor(Duration.ofSeconds(30));
        CompletableFuture<Void> compaction = fixture.engine.compact();
        fixture.simulation.runFor(MINUTE.multipliedBy(2));

        assertThat(compaction).isCompletedExceptionally();
        assertThat(compaction.exceptionNow()).hasMessageContaining("a snapshot links");
        assertThat(getCompactedBytes()).isEqualTo(initialCompactedBytes);
        overwrite(1);
        fixture.deleteFiles(links);
        fixture.await(fixture.engine.compact());
        assertThat(getFileBytes()).isLessThan(initialBytes * 21 / 20);
    }

    @Test
    void acceptsWritesOnTightDiskWhileSnapshotLinksFiles() throws IOException {
        load(TABLE_ID, PARTITION_COUNT);
        fixture.linkDataFiles();
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + SETTINGS.reservedDiskBytes() + getFileBytes() / 10);
        fixture.simulation.runFor(Duration.ofSeconds(5));

        overwrite(PARTITION_COUNT / 20);
        CompletableFuture<Void> compaction = fixture.engine.compact();
        fixture.simulation.runFor(MINUTE.multipliedBy(2));

        assertThat(compaction).isCompletedExceptionally();
        assertThat(fixture.engine.isDiskFull()).isFalse();
    }

    @Test
    void compactsAllOnTightDiskOnlyOnceExportIsClosed() {
        load(TABLE_ID, PARTITION_COUNT);
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + SETTINGS.reservedDiskBytes() + getFileBytes() / 4);
        fixture.simulation.runFor(Duration.ofSeconds(5));
        Export export =
                fixture.engine.openExport(new ScanRequest(null, ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null), 0);
        long initialCompactedBytes = getCompactedBytes();

        CompletableFuture<Void> compaction = fixture.engine.compact();
        fixture.simulation.runFor(Duration.ofSeconds(30));

        assertThat(getCompactedBytes()).isEqualTo(initialCompactedBytes);
        export.getScanner().close();
        fixture.await(compaction);
        assertThat(getCompactedBytes()).isGreaterThan(initialCompactedBytes);
    }

    private void overwrite(int writeCount) {
        for (int index = 0; index < writeCount; index++) {
            assertThat(offerWrite(createWrite(TABLE_ID, random.nextInt(PARTITION_COUNT))))
                    .as("write %d", index)
                    .isEqualTo(WriteAdmission.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(200));
        }
    }

    @Test
    void dropsTableOnFullDiskWithoutRewritingAnother() {
        load(TABLE_ID, PARTITION_COUNT / 2);
        long tableBytes = getFileBytes();
        load(OTHER_TABLE_ID, PARTITION_COUNT / 2);
        fixture.await(fixture.engine.compact());
        long initialCompactedBytes = getCompactedBytes();
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());

        fixture.policy = new TestPolicy(RetentionPolicy.NONE, RetentionPolicy.NONE, List.of(OTHER_TABLE_ID), List.of());
        fixture.simulation.runFor(Duration.ofSeconds(15));

        assertThat(getFileBytes()).isLessThan(tableBytes * 21 / 20);
        assertThat(getCompactedBytes()).isEqualTo(initialCompactedBytes);
    }

    @Test
    void deletesFilesOfDepartedRangesWithoutRewritingOthers() {
        load(TABLE_ID, PARTITION_COUNT);
        long initialBytes = getFileBytes();
        long initialCompactedBytes = getCompactedBytes();

        fixture.await(fixture.engine.discard(null, BitSet.valueOf(new long[] {0x0FF0}), Long.MAX_VALUE));
        fixture.simulation.runFor(MINUTE);

        assertThat(getFileBytes()).isLessThan(initialBytes * 11 / 20);
        assertThat(getCompactedBytes() - initialCompactedBytes).isLessThan(initialBytes / 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {PARTITION_COUNT / 4, PARTITION_COUNT * 2})
    void purgesWithoutRewritingTableThatHasNoGarbage(int otherPartitionCount) {
        load(OTHER_TABLE_ID, otherPartitionCount);
        load(TABLE_ID, 200);
        long initialCompactedBytes = getCompactedBytes();

        IntStream.range(0, 100).forEach(partition -> fixture.write(createPartitionDelete(TABLE_ID, partition)));
        fixture.policy = new TestPolicy(time, time);
        fixture.simulation.runFor(MINUTE.multipliedBy(3));

        assertThat(fixture.engine.getStatistics().tombstoneCount()).isZero();
        assertThat(getCompactedBytes() - initialCompactedBytes).isLessThan(2 * 200 * VALUE_BYTES);
    }

    /** The table's files are from when the engine was small, so several of them now share a span. */
    @Test
    void rewritesSurvivorsOnceWhenPurgingSmallFiles() {
        int partitionCount = 400;
        load(TABLE_ID, partitionCount);
        load(OTHER_TABLE_ID, PARTITION_COUNT * 4);
        long initialCompactedBytes = getCompactedBytes();

        List<Mutation> deletes = IntStream.range(0, partitionCount / 2)
                .mapToObj(partition -> createPartitionDelete(TABLE_ID, partition))
                .toList();
        fixture.writeFile(deletes);
        fixture.policy = new TestPolicy(time, time);
        fixture.simulation.runFor(MINUTE);

        assertThat(fixture.engine.getStatistics().tombstoneCount()).isZero();
        assertThat(getCompactedBytes() - initialCompactedBytes).isLessThan(5L * VALUE_BYTES * partitionCount / 8);
    }

    @Test
    void purgesOneTombstoneByRewritingOnlyItsRange() {
        load(TABLE_ID, PARTITION_COUNT);
        long initialCompactedBytes = getCompactedBytes();

        fixture.write(createPartitionDelete(TABLE_ID, 0));
        fixture.policy = new TestPolicy(time, time);
        fixture.simulation.runFor(MINUTE.multipliedBy(3));

        assertThat(fixture.engine.getStatistics().tombstoneCount()).isZero();
        assertThat(getCompactedBytes() - initialCompactedBytes).isLessThan(getFileBytes() / RANGE_COUNT);
    }

    /** The compaction's inputs are deleted before its step commits, and nothing else remembers the discard. */
    @Test
    void appliesDiscardToOutputOfRunningCompaction() throws StorageException {
        load(TABLE_ID, 100);
        var isCompactionResumed = new CompletableFuture<Void>();
        fixture.compactionGate = isCompactionResumed;
        CompletableFuture<Void> compaction = fixture.engine.compact();
        fixture.simulation.runFor(Duration.ofSeconds(1));

        fixture.await(fixture.engine.discard(null, ALL_RANGES, Long.MAX_VALUE));
        fixture.await(fixture.engine.flush());
        isCompactionResumed.complete(null);
        fixture.await(compaction);

        assertThat(fixture.scanAll()).isEmpty();
    }

    @Test
    void shipsBulkToEngineThatStoresItUnderOtherIds() throws IOException {
        load(TABLE_ID, PARTITION_COUNT);
        fixture.write(createPartitionDelete(TABLE_ID, 0));
        BitSet ranges = BitSet.valueOf(new long[] {0x3FFC});
        var request = new ScanRequest(null, ranges, ScanRequest.ALL_HLC_TIMES, null);
        var copy = ExportCopy.read(fixture.engine.openExport(request, 0));
        var receiver = new EngineFixture(2, SETTINGS);

        receiver.await(copy.stage(receiver.engine, ranges).commit());
        receiver.simulation.runFor(MINUTE);

        assertThat(copy.partitions()).hasSizeLessThan(PARTITION_COUNT / 10);
        assertThat(receiver.engine.getStatistics().compactedBytes()).isLessThan(getFileBytes() / 10);
        receiver.restartAfterPowerLoss();
        assertThat(receiver.scanAll()).containsExactlyEntriesOf(fixture.scan(request));
    }

    @Test
    void shipsNothingThatDiscardHides() throws IOException {
        load(TABLE_ID, 200);
        fixture.await(fixture.engine.discard(null, ALL_RANGES, 100));
        var copy = ExportCopy.read(
                fixture.engine.openExport(new ScanRequest(null, ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null), 0));
        var receiver = new EngineFixture(2, SETTINGS);

        receiver.await(copy.stage(receiver.engine, ALL_RANGES).commit());

        assertThat(receiver.scanAll()).hasSize(100);
    }

    @Test
    void refusesShippedFileWithAnyCorruptByte() throws IOException {
        load(TABLE_ID, 200);
        var copy = ExportCopy.read(
                fixture.engine.openExport(new ScanRequest(null, ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null), 0));
        byte[] content = copy.contents().getFirst();
        var receiver = new EngineFixture(2, SETTINGS);

        for (int offset = content.length - 1; offset >= 0; offset -= content.length - offset < 600 ? 1 : 97) {
            byte[] corrupt = content.clone();
            corrupt[offset] ^= 3;
            var corruptCopy = new ExportCopy(copy.files().subList(0, 1), List.of(corrupt), new TreeMap<>());
            assertThatThrownBy(() -> corruptCopy.stage(receiver.engine, ALL_RANGES))
                    .as("offset %d", offset)
                    .isInstanceOf(MalformedDataException.class);
        }
    }
}
