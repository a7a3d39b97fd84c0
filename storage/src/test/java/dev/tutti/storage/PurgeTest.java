package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.COLUMN_ID;
import static dev.tutti.storage.TestMutations.TABLE_ID;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createMutation;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PurgeTest {
    private static final PartitionKey KEY = createKey(0);
    private static final Mutation INSERT = createInsert(KEY, 0, 10);
    private static final Mutation DELETE = createDelete(KEY, createRowKey(0), 20);
    private static final TestPolicy PURGING = new TestPolicy(100, 100);

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());

    /** Writes the tombstone and enough other small files for a size-tiered compaction, and waits for it. */
    private void compactTombstoneWithSmallFiles() {
        fixture.writeFile(List.of(DELETE));
        fixture.policy = PURGING;
        for (int partition = 1; partition <= 3; partition++) {
            fixture.writeFile(List.of(createInsert(createKey(partition), 0, 200)));
        }
        awaitCompaction();
    }

    private void awaitCompaction() {
        fixture.simulation.runUntil(() -> fixture.engine.getStatistics().compactedBytes() > 0);
    }

    private void assertRowIsDeletedAfterRestart() {
        fixture.restartAfterPowerLoss();
        assertThat(fixture.readTimestamps(KEY)).isEmpty();
    }

    @Test
    void purgesTombstoneInPartialCompaction() throws StorageException {
        compactTombstoneWithSmallFiles();

        assertThat(fixture.scanAll()).doesNotContainKey(KEY).hasSize(3);
    }

    @Test
    void keepsTombstoneThatShadowsFileOutsideCompaction() {
        var largeValue = new byte[12 << 20];
        new SplittableRandom(1).nextBytes(largeValue);
        // With many rows, one tombstone is not expected to free enough of the file to pay for its merge.
        fixture.await(fixture.stage(IntStream.range(0, 100)
                        .mapToObj(
                                row -> createInsert(KEY, row, row == 0 ? 10 : 11, row == 0 ? largeValue : new byte[1]))
                        .toList())
                .commit());

        compactTombstoneWithSmallFiles();

        assertThat(fixture.engine.getStatistics().fileCount()).isEqualTo(2);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.readTimestamps(KEY)).hasSize(99).doesNotContain(10L);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void keepsTombstoneThatShadowsUnflushedWrite(boolean isWriteVisible) {
        fixture.writeFile(List.of(DELETE));
        fixture.writeFile(List.of(createInsert(createKey(1), 0, 200)));
        fixture.writeFile(List.of(createInsert(createKey(2), 0, 200)));
        Ingest lastInput = fixture.stage(List.of(createInsert(createKey(3), 0, 200)));
        if (isWriteVisible) {
            fixture.write(INSERT);
            fixture.policy = PURGING;
        } else {
            fixture.engine.setRetentionPolicySource(() -> {
                var _ = fixture.startWrite(INSERT);
                return PURGING;
            });
        }
        fixture.await(lastInput.commit());
        awaitCompaction();

        assertRowIsDeletedAfterRestart();
    }

    @Test
    void keepsTombstoneWhileIngestIsStaged() {
        fixture.write(DELETE);
        Ingest ingest = fixture.stage(List.of(INSERT));
        fixture.policy = PURGING;

        fixture.await(fixture.engine.compact());
        fixture.await(ingest.commit());

        assertRowIsDeletedAfterRestart();
    }

    @Test
    void doesNotReplayRowWhoseTombstoneWasPurged() {
        fixture.write(INSERT);
        fixture.await(fixture.stage(List.of(DELETE)).commit());
        fixture.policy = PURGING;

        fixture.await(fixture.engine.compact());

        assertThat(fixture.engine.getStatistics().fileCount()).isZero();
        assertRowIsDeletedAfterRestart();
    }

    @ParameterizedTest
    @CsvSource({"5000000, 5000000, 5, true", "5000001, 1, 1, false", "1, 5000001, 1, false", "1, 1, 6, false"})
    void purgesOnlyIfHlcTimeTimestampAndExpiryArePastHorizon(
            long hlcTime, long timestamp, long expirySeconds, boolean isPurged) throws StorageException {
        fixture.write(createMutation(
                KEY,
                createRowKey(0),
                hlcTime,
                writer -> writer.writeCell(COLUMN_ID, null, timestamp, expirySeconds, new byte[1], 0, 1)));
        fixture.policy = new TestPolicy(9_000_000, 5_000_000);

        fixture.await(fixture.engine.compact());

        assertThat(fixture.scanAll().isEmpty()).isEqualTo(isPurged);
    }

    @Test
    void countsExpiringRowAsTombstoneOnlyAfterItsExpiry() {
        long expirySeconds =
                TimeUnit.MICROSECONDS.toSeconds(fixture.machine.getClock().getWallMicros()) + 60;
        fixture.writeFile(List.of(
                DELETE,
                createMutation(
                        KEY,
                        createRowKey(1),
                        10,
                        writer -> writer.writeCell(COLUMN_ID, null, 10, expirySeconds, new byte[1], 0, 1))));
        assertThat(fixture.engine.getStatistics().tombstoneCount()).isEqualTo(1);

        fixture.simulation.runFor(Duration.ofSeconds(61));

        assertThat(fixture.engine.getStatistics().tombstoneCount()).isEqualTo(2);
    }

    @Test
    void reclaimsSpaceOfIdleTable() {
        fixture.writeFile(List.of(INSERT, createInsert(KEY, 1, 11)));
        fixture.write(createDelete(KEY, RowKeys.getPartitionTombstoneKey(), 20));
        fixture.simulation.runFor(Duration.ofMinutes(2));
        assertThat(fixture.engine.getStatistics().tombstoneCount()).isEqualTo(1);

        fixture.policy = PURGING;

        fixture.simulation.runUntil(() -> fixture.listFiles("data-").isEmpty());
    }

    @Test
    void reclaimsSpaceOfDroppedTableAndDiscardedRange() {
        fixture.writeFile(List.of(INSERT, createInsert(createKey(TABLE_ID + 1, 0), 0, 10)));
        fixture.policy = new TestPolicy(RetentionPolicy.NONE, RetentionPolicy.NONE, List.of(TABLE_ID), List.of());
        fixture.await(fixture.engine.discard(List.of(TABLE_ID + 1), EngineFixture.ALL_RANGES, Long.MAX_VALUE));

        fixture.simulation.runUntil(() -> fixture.listFiles("data-").isEmpty());
    }

    @Test
    void removesDroppedColumnOnlyUpToWatermark() {
        fixture.write(INSERT);
        fixture.write(createInsert(KEY, 1, 11));
        fixture.policy = new TestPolicy(10, RetentionPolicy.NONE, List.of(), List.of(Atoms.FIRST_USER_COLUMN));

        fixture.await(fixture.engine.compact());

        assertThat(fixture.readTimestamps(KEY)).containsExactly(11L);
    }
}
