package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.ALL_RANGES;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.bytes.UnsupportedFormatException;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import dev.tutti.core.data.Tokens;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedDisk.Image;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamageTest {
    private static final int FRAME_BYTES = 4096;
    private static final int PAYLOAD_OFFSET = 24;
    private static final Path MANIFEST = EngineFixture.DIRECTORY.resolve("manifest");
    private static final List<Mutation> MUTATIONS = IntStream.range(0, 300)
            .mapToObj(partition -> createInsert(createKey(partition), 0, partition))
            .toList();

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createManualFlushSettings());

    /** Loses power and rewrites the file; a null result deletes it. */
    private void replaceFile(Path file, UnaryOperator<byte[]> change) {
        fixture.machine.losePower();
        Image image = fixture.disk.createImage();
        var files = new TreeMap<>(image.files());
        files.compute(file, (_, content) -> change.apply(content));
        fixture.disk.restore(new Image(image.directories(), files, image.copyId()));
    }

    private void flipLogBit(int position) {
        fixture.disk.flipBit(fixture.listFiles("log-0").getFirst(), position);
        fixture.restartAfterPowerLoss();
    }

    private void assertReportedUntilAcknowledged() {
        assertThat(fixture.engine.getDamage().getRanges()).isEqualTo(ALL_RANGES);
        assertThat(fixture.engine.getStatistics().damageCount()).isOne();
        fixture.await(fixture.engine.compact());
        fixture.restartAfterPowerLoss();
        assertThatThrownBy(() -> fixture.readTimestamps(createKey(0))).hasCauseInstanceOf(StorageException.class);
        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);

        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        fixture.engine.quarantineUnreadableFiles();
        fixture.simulation.runUntil(() -> !fixture.engine.hasUnreadableFiles());
        fixture.write(createInsert(createKey(1000), 0, 7));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.engine.getDamage()).isNull();
        assertThat(fixture.engine.getStatistics().damageCount()).isZero();
        assertThat(fixture.readTimestamps(createKey(1000))).containsExactly(7L);
    }

    @Test
    void treatsCorruptLastFrameAsTornTail() throws StorageException {
        MUTATIONS.subList(0, 3).forEach(fixture::write);

        flipLogBit(2 * FRAME_BYTES + PAYLOAD_OFFSET);

        assertThat(fixture.engine.getDamage()).isNull();
        assertThat(fixture.scanAll()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsLogThatIsZeroedFromAnAcknowledgedWriteToItsEnd(boolean isClosed) {
        MUTATIONS.subList(0, 3).forEach(fixture::write);
        if (isClosed) {
            fixture.await(fixture.engine.close());
        } else {
            fixture.simulation.runFor(Duration.ofMillis(250));
        }

        zeroLogFrom(2 * FRAME_BYTES);

        assertReportedUntilAcknowledged();
    }

    @Test
    @ExpectedFailure("damage to the last write")
    void reportsLogThatIsZeroedFromTheWriteJustBeforeAPowerLoss() {
        MUTATIONS.subList(0, 3).forEach(fixture::write);

        zeroLogFrom(2 * FRAME_BYTES);

        assertThat(fixture.engine.getDamage()).as("damage to the last write").isNotNull();
    }

    private void zeroLogFrom(int position) {
        replaceFile(
                fixture.listFiles("log-0").getFirst(),
                content -> Arrays.copyOf(Arrays.copyOf(content, position), content.length));
        fixture.await(fixture.openEngine());
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 100, 2 * FRAME_BYTES})
    void reportsNoDamageIfOnlySyncedPositionIsLost(int garbageLength) throws StorageException {
        MUTATIONS.subList(0, 3).forEach(fixture::write);
        fixture.simulation.runFor(Duration.ofMillis(250));
        var garbage = new byte[Math.max(0, garbageLength)];
        Arrays.fill(garbage, (byte) 0x55);

        replaceFile(fixture.listFiles("synced-position").getFirst(), _ -> garbageLength < 0 ? null : garbage);
        fixture.await(fixture.openEngine());
        fixture.write(MUTATIONS.get(3));
        fixture.simulation.runFor(Duration.ofMillis(250));

        assertThat(fixture.engine.getDamage()).isNull();
        assertThat(fixture.scanAll()).hasSize(4);
        zeroLogFrom(2 * FRAME_BYTES);
        assertThat(fixture.engine.getDamage()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 13, 17, PAYLOAD_OFFSET})
    void reportsCorruptFrameBeforeAcknowledgedOneAndReplaysTheRest(int offsetInFrame) {
        MUTATIONS.subList(0, 3).forEach(fixture::write);

        flipLogBit(FRAME_BYTES + offsetInFrame);

        assertThat(fixture.engine.getDamage().isStateLost()).isTrue();
        assertReportedUntilAcknowledged();
        assertThat(fixture.readTimestamps(createKey(2))).containsExactly(2L);
    }

    @Test
    void reportsCorruptLastWriteOfIdleLog() {
        fixture.write(MUTATIONS.getFirst());
        fixture.simulation.runFor(Duration.ofSeconds(1));

        flipLogBit(PAYLOAD_OFFSET);

        assertReportedUntilAcknowledged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-0", "log-1", "data-", "manifest"})
    void reportsMissingFile(String namePrefix) {
        damageFile(namePrefix, _ -> null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-0", "log-1", "data-", "manifest"})
    void reportsTruncatedFile(String namePrefix) {
        damageFile(namePrefix, content -> Arrays.copyOf(content, content.length / 3));
    }

    private void damageFile(String namePrefix, UnaryOperator<byte[]> change) {
        fixture.writeFile(MUTATIONS.subList(0, 10));
        MUTATIONS.subList(10, 20).forEach(fixture::write);
        replaceFile(fixture.listFiles(namePrefix).getFirst(), change);
        fixture.await(fixture.openEngine());

        assertReportedUntilAcknowledged();
    }

    @Test
    void reportsLogThatIsMissingBeforeTheFirstFlush() {
        fixture.write(MUTATIONS.getFirst());
        fixture.listFiles("log-").forEach(file -> replaceFile(file, _ -> null));
        fixture.await(fixture.openEngine());

        assertReportedUntilAcknowledged();
    }

    @Test
    void reportsMissingSegmentInWhichTheLastFrameEnds() {
        fixture.write(createInsert(createKey(0), 0, 1, new byte[40 << 10]));
        fixture.listFiles("log-").stream().skip(1).forEach(file -> replaceFile(file, _ -> null));
        fixture.await(fixture.openEngine());

        assertReportedUntilAcknowledged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-1", "manifest"})
    void startsDespiteUnreadableSectorThatHoldsNothingUnique(String namePrefix) throws StorageException {
        fixture.writeFile(MUTATIONS.subList(0, 3));
        Path file = fixture.listFiles(namePrefix).getFirst();
        fixture.disk.failReads(file, fixture.disk.readFile(file).length - 1, Integer.MAX_VALUE);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.scanAll()).hasSize(3);
    }

    @Test
    void reportsUnreadableTrailer() {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failReads(file, fixture.disk.readFile(file).length - 1, Integer.MAX_VALUE);
        fixture.restartAfterPowerLoss();

        assertReportedUntilAcknowledged();
    }

    @ParameterizedTest
    @ValueSource(strings = {"data-", "manifest"})
    void losesNothingIfAFileIsUnreadableDuringOneStart(String namePrefix) throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles(namePrefix).getFirst();
        fixture.disk.failAllReads(file);
        assertThatThrownBy(fixture::restartAfterPowerLoss).hasStackTraceContaining("cannot read " + file);

        fixture.disk.failReads(file, 0, 0);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    /** Restarts while the trailer of the first file is unreadable, acknowledges the damage, and returns that file. */
    private Path restartWithUnreadableTrailer() {
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failReads(file, fixture.disk.readFile(file).length - 1, Integer.MAX_VALUE);
        fixture.restartAfterPowerLoss();
        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        return file;
    }

    private void recoverFile(Path file, boolean isRestarted) {
        fixture.disk.failReads(file, 0, 0);
        if (isRestarted) {
            fixture.restartAfterPowerLoss();
        } else {
            fixture.await(fixture.engine.recoverDamagedBlocks());
        }
        assertThat(fixture.engine.hasUnreadableFiles()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFileWhoseTrailerWasUnreadableWithoutUndoingLaterDeletes(boolean isRestarted) throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = restartWithUnreadableTrailer();
        fixture.await(fixture.engine.recoverDamagedBlocks());
        assertThat(fixture.engine.hasUnreadableFiles()).isTrue();
        MUTATIONS.forEach(mutation -> fixture.readTimestamps(mutation.key()));
        fixture.writeFile(
                List.of(createDelete(createKey(1), createRowKey(0), 500), createInsert(createKey(2), 0, 500)));
        fixture.engine.setRetentionPolicySource(() -> new TestPolicy(1000, 1000, List.of(), List.of()));
        fixture.await(fixture.engine.compact());

        recoverFile(file, isRestarted);

        assertThat(fixture.readTimestamps(createKey(1))).doesNotContain(1L);
        assertThat(fixture.readTimestamps(createKey(2))).containsExactly(500L);
        assertThat(MUTATIONS.subList(2, MUTATIONS.size()))
                .allMatch(mutation -> fixture.readTimestamps(mutation.key()).size() == 1);
        fixture.engine.setRetentionPolicySource(() -> new TestPolicy(1000, 1000, List.of(), List.of()));
        fixture.await(fixture.engine.compact());
        assertThat(fixture.scanAll()).hasSize(MUTATIONS.size() - 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesDiscardToFileThatWasUnreadable(boolean isRestarted) throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = restartWithUnreadableTrailer();
        fixture.await(fixture.engine.discard(null, ALL_RANGES, 99));
        fixture.writeFile(List.of(createInsert(createKey(1000), 0, 500)));
        fixture.await(fixture.engine.compact());

        recoverFile(file, isRestarted);

        assertThat(fixture.scanAll()).hasSize(MUTATIONS.size() - 100 + 1);
    }

    @Test
    void quarantinesUnreadableFileOnRequest() {
        fixture.writeFile(MUTATIONS);
        byte[] expected = fixture.disk.readFile(restartWithUnreadableTrailer());

        fixture.engine.quarantineUnreadableFiles();
        fixture.simulation.runUntil(() -> !fixture.engine.hasUnreadableFiles());
        assertThat(fixture.engine.hasQuarantinedFiles()).isTrue();
        fixture.restartAfterPowerLoss();

        assertThat(fixture.engine.getDamage()).isNull();
        assertThat(fixture.listFiles("quarantined-"))
                .map(fixture.disk::readFile)
                .containsExactly(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void losesNothingIfAFrameIsUnreadableDuringOneStart(int frameIndex) throws StorageException {
        MUTATIONS.subList(0, 3).forEach(fixture::write);
        Path file = fixture.listFiles("log-0").getFirst();
        fixture.disk.failReads(file, frameIndex * FRAME_BYTES, Integer.MAX_VALUE);
        assertThatThrownBy(fixture::restartAfterPowerLoss).hasStackTraceContaining("cannot read " + file);

        fixture.disk.failReads(file, 0, 0);
        fixture.restartAfterPowerLoss();

        assertThat(fixture.scanAll()).hasSize(3);
    }

    @Test
    void reportsNothingAfterOneFailedRead() throws StorageException {
        fixture.writeFile(MUTATIONS);
        fixture.disk.failReads(fixture.listFiles("data-").getFirst(), 2_000, 1);

        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_400, 3_000, 4_000})
    void hidesOnlyTheBlocksOfAnUnreadableSectorAndRecoversThem(int position) throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failReads(file, position, Integer.MAX_VALUE);
        while (catchThrowable(fixture::scanAll) instanceof StorageException) {
            fixture.simulation.runUntil(() -> fixture.engine.getDamage() != null);
            fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        }
        // A sector of 512 bytes overlaps up to four blocks of these settings, with about 11 rows each.
        int intactCount = fixture.scanAll().size();
        assertThat(intactCount).isBetween(MUTATIONS.size() - 44, MUTATIONS.size() - 1);
        assertThat(fixture.engine.getStatistics().damageCount()).isPositive();

        fixture.await(fixture.engine.recoverDamagedBlocks());
        assertThat(fixture.scanAll()).hasSize(intactCount);
        MUTATIONS.forEach(mutation -> fixture.readTimestamps(mutation.key()));

        fixture.disk.failReads(file, 0, 0);
        fixture.await(fixture.engine.recoverDamagedBlocks());
        assertThat(MUTATIONS)
                .allMatch(mutation -> fixture.readTimestamps(mutation.key()).size() == 1);
        fixture.restartAfterPowerLoss();
        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 4, 8})
    void keepsBlockThatIsRecoveredDuringCompaction(int stepCount) throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failReads(file, 10, Integer.MAX_VALUE);
        while (catchThrowable(fixture::scanAll) instanceof StorageException) {
            fixture.simulation.runUntil(() -> fixture.engine.getDamage() != null);
            fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        }
        fixture.disk.failReads(file, 0, 0);
        var compaction = fixture.engine.compact().handle((_, _) -> true);
        var remainingCount = new AtomicInteger(stepCount);
        fixture.simulation.runUntil(() -> remainingCount.getAndDecrement() == 0);

        fixture.await(fixture.engine.recoverDamagedBlocks());
        fixture.await(compaction);

        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    /** The first outage hides a data block, and the second one the index of its segment. */
    @Test
    void recoversBlocksTogetherWithTheirSegmentIndex() throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failReads(file, 10, Integer.MAX_VALUE);
        readAllAndAcknowledgeDamage();
        fixture.disk.failReads(file, 0, 0);
        fixture.restartAfterPowerLoss();
        fixture.disk.failAllReads(file);
        readAllAndAcknowledgeDamage();
        fixture.disk.failReads(file, 0, 0);

        fixture.await(fixture.engine.recoverDamagedBlocks());

        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    @Test
    void recoversIntactBlocksBesideUnreportedCorruptOne() throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.failAllReads(file);
        readAllAndAcknowledgeDamage();
        fixture.disk.failReads(file, 0, 0);
        fixture.disk.flipBit(file, 10);

        fixture.await(fixture.engine.recoverDamagedBlocks());
        readAllAndAcknowledgeDamage();

        // A block of these settings has about 11 rows.
        assertThat(fixture.scanAll()).hasSizeBetween(MUTATIONS.size() - 15, MUTATIONS.size() - 1);
    }

    @Test
    void readsSecondCopyOfCorruptManifest() throws StorageException {
        fixture.writeFile(MUTATIONS);
        fixture.disk.flipBit(MANIFEST, 10);

        fixture.restartAfterPowerLoss();

        assertThat(fixture.scanAll()).hasSameSizeAs(MUTATIONS);
    }

    @Test
    void refusesUnknownFormatVersion() {
        replaceFile(MANIFEST, content -> {
            byte[] changed = content.clone();
            Bytes.putInt(changed, 4, 3);
            Bytes.putInt(changed, 0, Bytes.computeChecksum(changed, 4, changed.length / 2 - 4));
            return changed;
        });

        assertThatThrownBy(() -> fixture.await(fixture.openEngine()))
                .hasCauseInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("format version 3");
    }

    @Test
    void hidesWholePartitionOfCorruptBlockInItsFile() {
        fixture.writeFile(IntStream.range(0, 200)
                .mapToObj(row -> createInsert(createKey(1), row, 7))
                .toList());
        fixture.writeFile(List.of(createInsert(createKey(1), 0, 5)));
        fixture.disk.flipBit(fixture.listFiles("data-").getFirst(), 10);
        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);
        fixture.simulation.runUntil(() -> fixture.engine.getDamage() != null);
        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.readTimestamps(createKey(1))).containsExactly(5L);
    }

    /** A second report would make the replica rebuild a range that it has already rebuilt. */
    @Test
    void reportsNoFurtherCorruptBlockOfHiddenPartition() {
        fixture.writeFile(IntStream.range(0, 200)
                .mapToObj(row -> createInsert(createKey(1), row, 7))
                .toList());
        Path file = fixture.listFiles("data-").getFirst();
        fixture.writeFile(List.of(createInsert(createKey(1), 0, 5)));
        fixture.disk.flipBit(file, 10);
        fixture.disk.flipBit(file, fixture.disk.readFile(file).length / 4);
        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);
        fixture.simulation.runUntil(() -> fixture.engine.getDamage() != null);
        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));

        assertThat(fixture.readTimestamps(createKey(1))).containsExactly(5L);
        assertThat(fixture.engine.getDamage()).isNull();
    }

    @Test
    void reportsOnlyRangesOfCorruptBlockAndIgnoresOutdatedAcknowledgement() {
        var reports = new ArrayList<DamageReport>();
        fixture.engine.setDamageListener(reports::add);
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.flipBit(file, 10);
        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);
        fixture.simulation.runUntil(() -> !reports.isEmpty());
        assertThat(reports.getFirst().getRanges().stream()).containsExactly(0);

        fixture.disk.flipBit(file, fixture.disk.readFile(file).length / 2);
        assertThatThrownBy(() -> fixture.await(fixture.engine.compact())).hasMessageContaining("unreadable");
        fixture.await(fixture.engine.acknowledgeDamage(reports.getFirst()));
        fixture.restartAfterPowerLoss();

        assertThat(fixture.engine.getDamage().getRanges())
                .isEqualTo(reports.get(1).getRanges());
    }

    /** Whatever bytes of a sorted file change, a partition is either right or in a reported range. */
    @Test
    void neverLosesPartitionSilentlyWhenFileIsFuzzed() throws StorageException {
        fixture.writeFile(MUTATIONS);
        Path file = fixture.listFiles("data-").getFirst();
        Image intactImage = fixture.disk.createImage();
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            replaceFile(file, content -> corrupt(content, random));
            fixture.await(fixture.openEngine());
            BitSet reportedRanges = readAllAndAcknowledgeDamage();
            fixture.await(fixture.engine.compact());

            var partitions = fixture.scanAll();
            assertThat(reportedRanges.isEmpty()).isFalse();
            for (Mutation mutation : MUTATIONS) {
                PartitionKey key = mutation.key();
                if (partitions.containsKey(key)
                        || !reportedRanges.get(Tokens.getRange(key.token(), EngineFixture.RANGE_COUNT))) {
                    assertThat(partitions.get(key)).isEqualTo(mutation.rows());
                }
            }
            fixture.machine.losePower();
            fixture.disk.restore(intactImage);
            fixture.await(fixture.openEngine());
        }
    }

    private static byte[] corrupt(byte[] content, SplittableRandom random) {
        byte[] changed = content.clone();
        int length = random.nextBoolean() ? 1 : random.nextInt(1, 600);
        int start = content.length - length - random.nextInt(random.nextBoolean() ? 400 : content.length - length);
        for (int offset = start; offset < start + length; offset++) {
            changed[offset] ^= (byte) random.nextInt(1, 256);
        }
        return changed;
    }

    private BitSet readAllAndAcknowledgeDamage() {
        var reportedRanges = new BitSet();
        for (Mutation mutation : MUTATIONS) {
            ReadResult result = fixture.await(fixture.startRead(EngineFixture.createFullRead(mutation.key()))
                    .exceptionally(_ -> ReadResult.EMPTY));
            assertThat(result.rows()).isIn(mutation.rows(), Bytes.EMPTY);
            DamageReport report = fixture.engine.getDamage();
            if (report != null) {
                reportedRanges.or(report.getRanges());
                fixture.await(fixture.engine.acknowledgeDamage(report));
            }
        }
        return reportedRanges;
    }
}
