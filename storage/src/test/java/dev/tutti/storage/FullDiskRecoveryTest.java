package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static dev.tutti.storage.TestMutations.COLUMN_ID;
import static dev.tutti.storage.TestMutations.TABLE_ID;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static dev.tutti.storage.TestMutations.createSlice;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.AtomCursor;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowCursor;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowMerger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Freeing space needs neither much space nor an advancing watermark. */
class FullDiskRecoveryTest {
    private static final int ROW_COUNT = 3_000;
    private static final int OTHER_TABLE_ID = TABLE_ID + 1;
    private static final long EXPIRY_SECONDS = 100;
    private static final long EXPIRY_MICROS = EXPIRY_SECONDS * 1_000_000;
    private static final PartitionKey KEY = createKey(0);
    private static final StorageSettings SETTINGS = new StorageSettings(
            RANGE_COUNT, 1 << 20, 4096, 64 << 10, 1024, 32 << 10, 4 << 20, 1 << 20, 0, 192 << 10, 1_000_000_000);

    private final EngineFixture fixture = new EngineFixture(1, SETTINGS);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"3000, false", "2700, false", "300, true"})
    void compactsLargePartitionOnFullDiskIfItsRemainingRowsFit(int deletedRowCount, boolean staysFull)
            throws StorageException {
        List<Mutation> inserts = IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> createInsert(KEY, row, 10, createValue()))
                .toList();
        fixture.writeFile(inserts);
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fillDisk(0);
        fillDisk(1 << 20);
        assertThat(fixture.engine.isDiskFull()).isTrue();

        Mutation delete = createDelete(KEY, RowKeys.createRangeTombstoneKey(createSlice(0, deletedRowCount)), 20);
        fixture.write(delete);
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertThat(fixture.engine.isDiskFull()).isEqualTo(staysFull);
        fixture.restartAfterPowerLoss();
        List<byte[]> expectedRows = Stream.concat(
                        Stream.of(delete), inserts.stream().skip(deletedRowCount))
                .map(Mutation::rows)
                .toList();
        assertThat(fixture.scanAll().get(KEY)).isEqualTo(new RowMerger().mergeRowLists(expectedRows));
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_500})
    void freesSpaceOfDeletesWithinLargePartitionOnFullDisk(int deletedRowCount) {
        fixture.writeFile(IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> createInsert(KEY, row, 10, createValue()))
                .toList());
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofSeconds(30));
        // The free space falls slowly, as under this node's own writes.
        for (long freeBytes = 8 << 20; !fixture.engine.isDiskFull(); freeBytes -= 128 << 10) {
            fillDisk(freeBytes);
        }

        fixture.write(createDelete(KEY, RowKeys.createRangeTombstoneKey(createSlice(0, deletedRowCount)), 20));
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertThat(fixture.engine.isDiskFull()).as("the disk is full").isFalse();
    }

    @Test
    void freesSpaceWithinLargePartitionAfterOtherProgramFillsDiskOnce() {
        fixture.writeFile(IntStream.range(0, ROW_COUNT)
                .mapToObj(row -> createInsert(KEY, row, 10, createValue()))
                .toList());
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofMinutes(1));
        fillDisk(0);

        fixture.write(createDelete(KEY, RowKeys.createRangeTombstoneKey(createSlice(0, ROW_COUNT / 2)), 20));
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertThat(fixture.engine.isDiskFull()).as("the disk is full").isFalse();
        assertThat(fixture.engine.getStatistics().fileBytes()).isLessThan(600L * ROW_COUNT);
    }

    @Test
    void admitsDeletesAfterOtherProgramFillsDiskWhileMemtableHoldsWrites() {
        writePartitions(TABLE_ID, 600);
        fixture.simulation.runFor(Duration.ofSeconds(20));
        assertThat(fixture.listFiles("data-")).isEmpty();

        fillDisk(0);

        Mutation delete = createDelete(KEY, RowKeys.getPartitionTombstoneKey(), 20);
        assertThat(fixture.engine.write(delete, WriteCallback.completing(new CompletableFuture<>())))
                .isEqualTo(WriteAdmission.ACCEPTED);
    }

    @Test
    void admitsBoundedDeletesAfterOtherProgramTakesSpareSpace() {
        int partitionCount = 600;
        writePartitions(TABLE_ID, partitionCount);
        fixture.simulation.runFor(Duration.ofSeconds(30));
        fillDisk(0);
        fillDisk(0);

        int deleteCount = 0;
        while (tryWrite(createDelete(createKey(deleteCount), RowKeys.getPartitionTombstoneKey(), 20))) {
            deleteCount++;
        }

        assertThat(deleteCount).isBetween(1, partitionCount);
        fixture.restartAfterPowerLoss();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(tryWrite(createInsert(KEY, 0, 30))).isFalse();
        fillDisk(64 << 20);
        fixture.await(fixture.engine.compact());
        for (int partition = 0; partition < partitionCount; partition++) {
            assertThat(fixture.readTimestamps(createKey(partition)).isEmpty()).isEqualTo(partition < deleteCount);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {TABLE_ID, OTHER_TABLE_ID})
    void completesFlushThatWaitsForSpaceAfterDrop(int droppedTableId) throws StorageException {
        writePartitions(TABLE_ID, 600);
        fixture.await(fixture.engine.flush());
        writePartitions(OTHER_TABLE_ID, 600);
        // Another program has taken the space of the spare files too.
        long spareBytes = (long) fixture.listFiles("spare-").size() * SETTINGS.logSegmentBytes();
        fillDisk((64 << 10) - spareBytes);
        CompletableFuture<Void> flush = fixture.engine.flush();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        assertThat(flush).isNotDone();

        fixture.policy = new TestPolicy(RetentionPolicy.NONE, RetentionPolicy.NONE, List.of(droppedTableId), List.of());
        fixture.simulation.runFor(Duration.ofSeconds(15));

        assertThat(flush).isCompleted();
        assertThat(fixture.scanAll().keySet()).hasSize(600).noneMatch(key -> key.tableId() == droppedTableId);
    }

    @Test
    void dropsExpiredValueOnceWithoutWatermarkAndKeepsItsPrecedence() throws StorageException {
        fixture.writeFile(List.of(createExpiringInsert(EXPIRY_SECONDS, createValue())));
        fixture.policy = createPolicy(RetentionPolicy.NONE, EXPIRY_MICROS);
        fixture.simulation.runFor(Duration.ofSeconds(20));
        long compactedBytes = fixture.engine.getStatistics().compactedBytes();
        fixture.simulation.runFor(Duration.ofSeconds(20));
        assertThat(fixture.engine.getStatistics().compactedBytes()).isEqualTo(compactedBytes);

        fixture.write(createInsert(KEY, 0, 10));
        assertThat(fixture.scanAll().get(KEY))
                .isEqualTo(
                        createExpiringInsert(Atoms.EARLIEST_EXPIRY, Bytes.EMPTY).rows());

        Mutation laterExpiry = createExpiringInsert(EXPIRY_SECONDS + 1, createValue());
        fixture.write(laterExpiry);
        fixture.await(fixture.engine.compact());
        assertThat(fixture.scanAll().get(KEY)).isEqualTo(laterExpiry.rows());
    }

    @Test
    void dropsExpiredValuesOnFullDiskBesideDamagedFile() {
        fixture.writeFile(IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> new Mutation(
                        createKey(index),
                        createExpiringInsert(EXPIRY_SECONDS, createValue()).rows()))
                .toList());
        fixture.await(fixture.engine.compact());
        fixture.simulation.runFor(Duration.ofSeconds(30));
        List<Path> baseFiles = fixture.listFiles("data-");
        fixture.writeFile(IntStream.range(0, 200)
                .mapToObj(index -> createInsert(createKey(ROW_COUNT + index), 0, 10))
                .toList());
        Path damagedFile = fixture.listFiles("data-").stream()
                .filter(file -> !baseFiles.contains(file))
                .findFirst()
                .orElseThrow();
        fixture.disk.flipBit(damagedFile, 10);
        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);
        fillDisk(0);
        fillDisk(1 << 20);
        assertThat(fixture.engine.isDiskFull()).isTrue();

        fixture.policy = createPolicy(RetentionPolicy.NONE, EXPIRY_MICROS);
        fixture.simulation.runFor(Duration.ofMinutes(1));

        assertThat(fixture.engine.isDiskFull()).isFalse();
        assertThat(fixture.listFiles("data-")).contains(damagedFile);
    }

    @Test
    void keepsEmptiedCellDeadIfClocksStepBack() throws StorageException {
        fixture.write(createExpiringInsert(EXPIRY_SECONDS, createValue()));
        fixture.policy = createPolicy(RetentionPolicy.NONE, EXPIRY_MICROS);
        fixture.await(fixture.engine.compact());

        RowCursor row = new RowCursor().reset(fixture.scanAll().get(KEY));
        assertThat(row.next()).isTrue();
        for (AtomCursor atom = new AtomCursor().reset(row); atom.next(); ) {
            assertThat(atom.isLive(EXPIRY_SECONDS - 1)).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"20, 0, 0", "19, 0, 1", "20, -1, 1"})
    void purgesExpiredCellOnlyBelowBothHorizons(long purgeHorizon, long expiryOffset, int expectedCount)
            throws StorageException {
        fixture.write(createExpiringInsert(EXPIRY_SECONDS, createValue()));
        fixture.policy = createPolicy(purgeHorizon, EXPIRY_MICROS + expiryOffset);

        fixture.await(fixture.engine.compact());

        assertThat(fixture.scanAll()).hasSize(expectedCount);
    }

    private static TestPolicy createPolicy(long purgeHorizon, long expiryHorizon) {
        return new TestPolicy(purgeHorizon, purgeHorizon, List.of(), List.of(), expiryHorizon);
    }

    private static Mutation createExpiringInsert(long expirySeconds, byte[] value) {
        return createMutation(
                KEY,
                createRowKey(0),
                20,
                writer -> writer.writeCell(COLUMN_ID, null, 20, expirySeconds, value, 0, value.length));
    }

    /** Returns whether the write was admitted, once it is durable. */
    private boolean tryWrite(Mutation mutation) {
        var durable = new CompletableFuture<Void>();
        boolean isAdmitted =
                fixture.engine.write(mutation, WriteCallback.completing(durable)) == WriteAdmission.ACCEPTED;
        if (isAdmitted) {
            fixture.await(durable);
        }
        return isAdmitted;
    }

    private void writePartitions(int tableId, int partitionCount) {
        for (int partition = 0; partition < partitionCount; partition++) {
            var _ = fixture.startWrite(createInsert(createKey(tableId, partition), 0, 10, createValue()));
        }
        fixture.await(fixture.engine.awaitDurable());
    }

    /** Leaves freeBytes, and waits until the spare files are deleted. */
    private void fillDisk(long freeBytes) {
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
        fixture.simulation.runFor(Duration.ofSeconds(10));
    }

    private byte[] createValue() {
        var value = new byte[1_000];
        random.nextBytes(value);
        return value;
    }
}
