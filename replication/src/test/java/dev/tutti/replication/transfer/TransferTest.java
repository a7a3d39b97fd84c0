package dev.tutti.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.ByteWriter;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowKeys;
import dev.tutti.core.data.RowListWriter;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.storage.PartitionScanner;
import dev.tutti.storage.StorageEngine;
import dev.tutti.storage.StorageException;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.engine.NodeStorage;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import dev.tutti.testkit.simulation.NetworkConditions;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers between two real storage engines on a simulated network. */
class TransferTest {
    private static final int RANGE_COUNT = 2;
    private static final int TABLE_ID = 1;
    private static final int VALUE_BYTES = 100;
    private static final byte[] COLLECTION_ROW_KEY = RowKeys.createRegularKey(new byte[0]);
    private static final TransferSettings SETTINGS =
            new TransferSettings(8 << 10, 4 << 10, 16 << 10, 64 << 10, 16 << 10, RANGE_COUNT, 2, Duration.ofSeconds(1));
    private static final TransferScope ALL_ATOMS = createScope(0, 0);

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedDisk> disks = new ArrayList<>();
    private final TransferContext sender = startShard("10.0.0.1");
    private final TransferContext receiver = startShard("10.0.0.2");
    private final TransferSource source = new TransferSource(sender);
    private long minShippedBytes = TransferSource.NO_SHIPPING;

    private boolean sendsWholePartitions;
    private Duration receiverSliceDelay = Duration.ZERO;
    private boolean isCompactionSuspended;

    TransferTest() {
        source.start();
    }

    @Test
    void copiesEverythingToEmptyReceiverAsFiles() {
        writePartitions(sender, 2_000, _ -> true);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(2_000).isEqualTo(hashRows(sender));
        assertThat(receiver.engine().getStatistics().writeCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 3_000})
    void sendsAtMostTwiceTheDifferenceAndTwoBytesPerComparedRow(int missingCount) {
        int rowCount = 10_000;
        writePartitions(sender, rowCount, _ -> true);
        writePartitions(receiver, rowCount, index -> index >= missingCount);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        long digestBytes =
                sender.counters().getSentDigestBytes() + receiver.counters().getSentDigestBytes();
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(missingCount);
        assertThat(digestBytes).isLessThan((long) missingCount * VALUE_BYTES + 2L * rowCount);
    }

    @Test
    void sendsOnlyMissingRowsAndDigestsOfSimilarSize() {
        writePartitions(sender, 2_000, _ -> true);
        writePartitions(receiver, 2_000, index -> index % 100 != 0);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(20);
        assertThat(sender.counters().getSentDigestBytes() + receiver.counters().getSentDigestBytes())
                .isLessThan(2 * 20 * VALUE_BYTES);
    }

    @Test
    void sendsOneChangedRowOfWidePartition() {
        for (TransferContext shard : List.of(sender, receiver)) {
            write(
                    shard,
                    IntStream.range(0, 2_000)
                            .mapToObj(row -> createWrite(0, row, 10))
                            .toList());
        }
        write(sender, List.of(createWrite(0, 777, 20)));

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 2_000})
    void sendsAllRowsOfDifferingPartitionAndNoneOfOthers(int rowCount) {
        sendsWholePartitions = true;
        for (TransferContext shard : List.of(sender, receiver)) {
            writePartitions(shard, 200, index -> index > 0);
            write(
                    shard,
                    IntStream.range(0, rowCount)
                            .mapToObj(row -> createWrite(0, row, 10))
                            .toList());
        }
        write(sender, List.of(createWrite(0, rowCount / 2, 20)));

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(rowCount);
    }

    @Test
    void exposesPartitionThatSpansPagesAtOnce() {
        write(
                sender,
                IntStream.range(0, 2_000)
                        .mapToObj(row -> createWrite(0, row, 10))
                        .toList());

        CompletableFuture<Void> pull = pull(ALL_ATOMS, _ -> {});
        simulation.runUntil(() -> {
            assertThat(hashRows(receiver).size()).isIn(0, 2_000);
            return pull.isDone();
        });

        assertThat(hashRows(receiver)).hasSize(2_000);
    }

    @Test
    void fetchesRowThatExceedsMessageLimitInParts() {
        var value = new byte[5 * SETTINGS.maxMessageBytes()];
        new Random(1).nextBytes(value);
        write(sender, List.of(createWrite(0, 0, 10, value)));

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(1).isEqualTo(hashRows(sender));
    }

    @Test
    void repairsServingReplicaThroughLogUpToLimit() {
        writePartitions(sender, 2_000, _ -> true);
        var scope = new TransferScope(
                Purpose.REPAIR, List.of(TABLE_ID), ALL_ATOMS.ranges(), ALL_ATOMS.minHlcTimes(), null, null);

        simulation.await(pull(scope, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
        assertThat(receiver.engine().getStatistics().writeCount())
                .isBetween(1L, (long) SETTINGS.maxLoggedBytes() / VALUE_BYTES);
    }

    @Test
    void appliesEachRangesOwnLowerBound() {
        writePartitions(sender, 100, _ -> true);

        simulation.await(pull(createScope(9, 10), _ -> {}));

        long expectedCount = IntStream.range(0, 100)
                .filter(index -> Tokens.getRange(createWrite(index, 0, 10).key().token(), RANGE_COUNT) == 0)
                .count();
        assertThat(hashRows(receiver)).hasSize((int) expectedCount);
    }

    @Test
    void stopsComparingWhenReceiverHasFarMoreRows() {
        writePartitions(sender, 10_000, index -> index < 5);
        writePartitions(receiver, 10_000, index -> index >= 5);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(10_000);
        assertThat(receiver.counters().getScannedBytes()).isLessThan(2_000 * VALUE_BYTES);
    }

    @Test
    void toleratesDuplicatedAndDelayedMessages() {
        writePartitions(sender, 1_000, _ -> true);
        simulation.getNetwork().setConditions(new NetworkConditions(0, 0.5, 0.5, Duration.ofMillis(50)));

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
    }

    @Test
    void exposesNothingThatGuardRefuses() {
        writePartitions(sender, 200, _ -> true);

        CompletableFuture<Void> pull = pull(ALL_ATOMS, _ -> {
            throw new TransferException("refused");
        });
        simulation.runUntil(pull::isDone);

        assertThatThrownBy(pull::join).hasRootCauseMessage("refused");
        assertThat(hashRows(receiver)).isEmpty();
    }

    @Test
    void refusesSessionsBeyondLimitUntilIdleOnesExpire() {
        for (int count = 0; count < SETTINGS.maxSessionCount(); count++) {
            simulation.await(openSession(ALL_ATOMS));
        }
        CompletableFuture<?> refused = openSession(ALL_ATOMS);
        simulation.runFor(SETTINGS.timeout().multipliedBy(3));

        assertThat(refused).isCompletedExceptionally();
        assertThat(simulation.await(openSession(ALL_ATOMS)).firstPage().rowCount())
                .isZero();
    }

    @Test
    void shipsFilesUnopenedAndStreamsTheRest() {
        writeFileAndMemtable();
        simulation.getNetwork().setConditions(new NetworkConditions(0, 0.5, 0.5, Duration.ofMillis(50)));

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(11_000).isEqualTo(hashRows(sender));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(1_000);
    }

    @Test
    void exposesNothingOfPullWithCorruptFileAndThenReportsDamageAtSource() {
        writeFileAndMemtable();
        SimulatedDisk disk = disks.getFirst();
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 100));

        assertThatThrownBy(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).hasMessageContaining("is corrupt");
        simulation.runFor(Duration.ofMillis(100));

        assertThat(hashRows(receiver)).isEmpty();
        assertThat(disks.getLast().listFiles())
                .noneMatch(file -> file.toString().endsWith(".sst"));
        assertThatThrownBy(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).hasMessageContaining("unreadable");
        simulation.runUntil(() -> sender.storageHealth().getDamage() != null);
    }

    @Test
    void leavesSecondHalfOfReserveToDeletionsDuringReadRepair() {
        write(sender, List.of(createPartitionDelete(-1, 5)));
        List<Long> expectedHashes = hashRows(sender);
        writePartitions(sender, 10, _ -> true);
        fillReceiverDisk(64 << 20);
        var readRepair =
                new TransferScope(Purpose.READ_REPAIR, List.of(TABLE_ID), ALL_ATOMS.ranges(), new long[2], null, null);

        assertThatThrownBy(() -> simulation.await(pull(readRepair, _ -> {}))).hasMessageContaining("DISK_FULL");

        assertThat(hashRows(receiver)).isEqualTo(expectedHashes);
    }

    @Test
    void leavesReserveOfFullDiskToReadRepair() {
        writePartitions(sender, 10, _ -> true);
        fillReceiverDisk(200 << 20);
        var readRepair =
                new TransferScope(Purpose.READ_REPAIR, List.of(TABLE_ID), ALL_ATOMS.ranges(), new long[2], null, null);

        assertThatThrownBy(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).hasMessageContaining("DISK_FULL");
        simulation.await(pull(readRepair, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(10);
    }

    @Test
    void endsPageWithinDeletedRows() {
        writeRows(sender, 0, 5_000);
        write(sender, List.of(createPartitionDelete(0, 20), createWrite(0, 2_500, 30), createWrite(0, 5_000, 30)));
        // The tombstone is outside the scope, and must hide its rows nevertheless.
        TransferScope scope = createScope(20, 20);

        PageSummary firstPage = simulation.await(openSession(scope)).firstPage();
        CompletableFuture<Void> pull = pull(scope, _ -> {});
        simulation.runUntil(() -> {
            assertThat(hashRows(receiver).size()).isIn(0, 2);
            return pull.isDone();
        });

        assertThat(firstPage.rowCount()).isZero();
        assertThat(hashRows(receiver)).hasSize(2);
        simulation.runFor(Duration.ofMillis(100));
        simulation.await(pull(ALL_ATOMS, _ -> {}));
        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(3);
    }

    /** The live elements give the file a timestamp above the delete's, so its index cannot skip the dead ones. */
    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void pausesWithinDeletedElementsWithoutChangingFragments(long minHlcTime) throws StorageException {
        IntPredicate isLive = index -> index % 1_000 >= 990;
        write(
                sender,
                IntStream.range(0, 3_500)
                        .mapToObj(index -> createElement(index, isLive.test(index) ? 30 : 10))
                        .toList());
        simulation.await(sender.engine().flush());
        write(sender, List.of(createDelete(0, COLLECTION_ROW_KEY, 20)));
        TransferScope scope = createScope(minHlcTime, minHlcTime);

        PartitionScanner stored = sender.transferStore().openScanner(scope.toScanRequest());
        try (var scanner = new ScopedScanner(sender, scope, stored)) {
            for (long readBytes = 0; scanner.nextRowOrPause(); readBytes = stored.getReadBytes()) {
                assertThat(stored.getReadBytes() - readBytes)
                        .as("bytes read by one move")
                        .isLessThan(300_000);
            }
        }
        simulation.await(pull(scope, _ -> {}));
        simulation.runFor(Duration.ofMillis(100));
        simulation.await(pull(ALL_ATOMS, _ -> {}));
        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));

        long receivedRowCount = receiver.counters().getReceivedRowCount();
        simulation.runFor(Duration.ofMillis(100));
        simulation.await(pull(ALL_ATOMS, _ -> {}));
        assertThat(receiver.counters().getReceivedRowCount()).isEqualTo(receivedRowCount);
    }

    @Test
    void keepsSessionWhileReceiverSkipsItsDeletedRows() {
        writeRows(receiver, 0, 10_000);
        write(receiver, List.of(createPartitionDelete(0, 20)));
        write(sender, List.of(createWrite(0, 10_000, 30)));
        receiverSliceDelay = SETTINGS.timeout().dividedBy(2);

        CompletableFuture<Void> pull = pull(ALL_ATOMS, _ -> {});
        simulation.runFor(SETTINGS.timeout().multipliedBy(3));

        assertThat(pull).as("a comparison in bounded slices").isNotDone();
        simulation.await(pull);
        assertThat(hashRows(receiver)).hasSize(2);
    }

    @Test
    void keepsSessionWhileShippedFileIsVerified() {
        // A merge would replace the file that takes several slices to verify, and its remainder would be sent as rows.
        isCompactionSuspended = true;
        minShippedBytes = 0;
        var random = new Random(1);
        for (int partition = 0; partition < 100; partition++) {
            var value = new byte[100 << 10];
            random.nextBytes(value);
            write(sender, List.of(createWrite(partition, 0, 10, value)));
        }
        simulation.await(sender.engine().flush());
        receiverSliceDelay = SETTINGS.timeout().multipliedBy(3).dividedBy(4);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).hasSize(100);
        assertThat(receiver.counters().getReceivedRowCount()).isZero();
    }

    @Test
    void pullsMediumRowWhileTransferOfLargeRowIsSlow() {
        startSlowPullOfLargeRow();
        write(sender, List.of(createWrite(1, 0, 20, new byte[512 << 10])));

        simulation.await(pull(createScope(10, 10), _ -> {}));

        assertThat(hashRows(receiver)).hasSize(1);
    }

    @Test
    void reservesSessionForCatchUp() {
        var readRepair =
                new TransferScope(Purpose.READ_REPAIR, List.of(TABLE_ID), ALL_ATOMS.ranges(), new long[2], null, null);
        for (int count = 0; count < SETTINGS.maxSessionCount(); count++) {
            simulation.runUntil(openSession(readRepair)::isDone);
        }

        assertThat(simulation.await(openSession(ALL_ATOMS)).firstPage().end()).isNull();
    }

    @Test
    void appliesOnlyWholePartitionsWithDeletionsOnFullDisk() {
        writePartitions(receiver, 1_000, _ -> true);
        var expected = new ArrayList<Mutation>();
        IntStream.range(0, 1_000).forEach(partition -> expected.add(createPartitionDelete(partition, 20)));
        expected.add(createWrite(0, 1, 30));
        write(sender, expected);
        writeRows(sender, -1, 500);
        write(sender, List.of(createDelete(-1, RowKeys.createRegularKey(new byte[] {1}), 20)));
        List<Long> expectedHashes = hashRows(sender);
        writePartitions(sender, 2_000, partition -> partition >= 1_000);
        writeRows(sender, -2, 500);
        fillReceiverDisk(200 << 20);

        assertThatThrownBy(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).hasMessageContaining("DISK_FULL");

        assertThat(hashRows(receiver)).isEqualTo(expectedHashes);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void appliesNoTombstoneWithoutTheRowsOfItsPartitionInSecondHalfOfReserve(int rowCount) {
        write(sender, List.of(createPartitionDelete(0, 5)));
        List<Long> expectedHashes = hashRows(sender);
        write(sender, List.of(createPartitionDelete(1, 5)));
        writeRows(sender, 1, rowCount);
        fillReceiverDisk(64 << 20);

        assertThatThrownBy(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).hasMessageContaining("DISK_FULL");

        assertThat(hashRows(receiver)).isEqualTo(expectedHashes);
    }

    @Test
    void completesPullOfOnlyDeletionsOnFullDisk() {
        write(
                sender,
                IntStream.range(0, 1_000)
                        .mapToObj(partition -> createPartitionDelete(partition, 20))
                        .toList());
        fillReceiverDisk(64 << 20);

        simulation.await(pull(ALL_ATOMS, _ -> {}));

        assertThat(hashRows(receiver)).isEqualTo(hashRows(sender));
    }

    @Test
    void auditsNoCellThatExpiryHorizonMayHaveRemoved() {
        var writer = new RowListWriter();
        for (int expirySeconds = 1; expirySeconds <= 2; expirySeconds++) {
            writer.beginRow(RowKeys.createRegularKey(new byte[] {(byte) expirySeconds}));
            writer.writeCell(Atoms.FIRST_USER_COLUMN, null, 10, expirySeconds, new byte[1], 0, 1);
            writer.endRow();
        }
        var mutation = new Mutation(createWrite(0, 0, 10).key(), writer.output().toByteArray());
        mutation.assignHlcTime(10);
        write(sender, List.of(mutation));
        var garbage = new TransferScope.Garbage(20, 20, 20, 1_000_000, List.of());

        simulation.await(pull(
                new TransferScope(Purpose.AUDIT, List.of(TABLE_ID), ALL_ATOMS.ranges(), new long[2], null, garbage),
                _ -> {}));

        assertThat(receiver.counters().getReceivedRowCount()).isOne();
    }

    @Test
    void auditsExpiredCellOfWriteAboveTheWatermark() {
        var writer = new RowListWriter();
        writer.beginRow(COLLECTION_ROW_KEY);
        writer.writeCell(Atoms.FIRST_USER_COLUMN, null, 30, Atoms.NO_EXPIRY, new byte[1], 0, 1);
        writer.writeCell(Atoms.FIRST_USER_COLUMN + 1, null, 30, 1, new byte[1], 0, 1);
        writer.endRow();
        var mutation = new Mutation(createWrite(0, 0, 30).key(), writer.output().toByteArray());
        mutation.assignHlcTime(30);
        write(sender, List.of(mutation));
        var garbage = new TransferScope.Garbage(20, 20, 20, 1_000_000, List.of());

        simulation.await(pull(
                new TransferScope(Purpose.AUDIT, List.of(TABLE_ID), ALL_ATOMS.ranges(), new long[2], null, garbage),
                _ -> {}));

        assertThat(hashRows(receiver)).hasSize(1).isEqualTo(hashRows(sender));
    }

    /** The open bugs of transfers in docs/reference/known-issues.md. Each test asserts the correct behavior. */
    @Nested
    class TransferKnownIssuesTest {
        @Test
        @ExpectedFailure("other transfers leave no memory")
        void pullsLargeRowsWhileAnotherTransferOfThemIsSlow() {
            startSlowPullOfLargeRow();

            assertThatCode(() -> simulation.await(pull(ALL_ATOMS, _ -> {}))).doesNotThrowAnyException();
        }
    }

    private void startSlowPullOfLargeRow() {
        write(sender, List.of(createWrite(0, 0, 10, new byte[8 << 20])));
        simulation.await(sender.engine().flush());
        receiverSliceDelay = SETTINGS.timeout().multipliedBy(2);
        CompletableFuture<Void> slowPull = pull(ALL_ATOMS, _ -> {});
        simulation.runFor(SETTINGS.timeout().dividedBy(2));
        assertThat(slowPull).isNotDone();
        receiverSliceDelay = Duration.ZERO;
    }

    private void fillReceiverDisk(long freeBytes) {
        disks.getLast().setCapacityBytes(disks.getLast().getUsedBytes() + freeBytes);
        simulation.runUntil(receiver.storageHealth()::isDiskFull);
    }

    private void writeRows(TransferContext shard, int partition, int rowCount) {
        write(
                shard,
                IntStream.range(0, rowCount)
                        .mapToObj(row -> createWrite(partition, row, 10))
                        .toList());
    }

    private static Mutation createElement(int index, long hlcTime) {
        var value = new byte[1_000];
        new Random(index).nextBytes(value);
        byte[] path = new ByteWriter().writeInt(index).toByteArray();
        var writer = new RowListWriter();
        writer.beginRow(COLLECTION_ROW_KEY);
        writer.writeCell(Atoms.FIRST_USER_COLUMN, path, hlcTime, Atoms.NO_EXPIRY, value, 0, value.length);
        writer.endRow();
        var mutation =
                new Mutation(createWrite(0, 0, hlcTime).key(), writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation;
    }

    private static Mutation createPartitionDelete(int partition, long hlcTime) {
        return createDelete(partition, RowKeys.getPartitionTombstoneKey(), hlcTime);
    }

    private static Mutation createDelete(int partition, byte[] rowKey, long hlcTime) {
        var writer = new RowListWriter();
        writer.beginRow(rowKey);
        writer.writeTombstone(Atoms.ROW_TOMBSTONE_COLUMN, null, hlcTime);
        writer.endRow();
        var mutation = new Mutation(
                createWrite(partition, 0, hlcTime).key(), writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation;
    }

    private TransferContext delaySlices(TransferContext shard) {
        if (receiverSliceDelay.isZero()) {
            return shard;
        }
        var scheduler = new BackgroundScheduler() {
            @Override
            public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
                return shard.loop()
                        .delay(receiverSliceDelay.toNanos())
                        .thenCompose(_ -> shard.scheduler().runBlocking(kind, slice));
            }

            @Override
            public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
                return shard.scheduler().runOnLoop(kind, slice);
            }
        };
        return new TransferContext(
                SETTINGS, shard.loop(), shard.rpc(), shard.engine(), scheduler, RANGE_COUNT, shard.counters());
    }

    private void writeFileAndMemtable() {
        minShippedBytes = 0;
        writePartitions(sender, 10_000, _ -> true);
        simulation.await(sender.engine().flush());
        writePartitions(sender, 11_000, index -> index >= 10_000);
    }

    private BackgroundScheduler createScheduler(EventLoop loop) {
        var immediate = new ImmediateBackgroundScheduler(loop);
        return new BackgroundScheduler() {
            @Override
            public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
                return isCompactionSuspended && kind == JobKind.COMPACTION
                        ? new CompletableFuture<>()
                        : immediate.runBlocking(kind, slice);
            }

            @Override
            public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
                return immediate.runOnLoop(kind, slice);
            }
        };
    }

    private TransferContext startShard(String address) {
        SimulatedMachine machine = simulation.addMachine(address);
        disks.add(machine.getDisk());
        SimulatedProcess process = machine.startProcess();
        EventLoop loop = process.getLoop(0);
        BackgroundScheduler scheduler = createScheduler(loop);
        var settings = StorageSettings.createDefault(RANGE_COUNT, 64 << 20);
        var host = new NodeStorage.Host(loop, scheduler);
        StorageEngine storage = simulation
                .await(new NodeStorage(Path.of("/data"), process.getFileSystem(), settings, host, List.of(host))
                        .open((old, _, _) -> old.states().getFirst()))
                .getFirst();

        var rpc = new Rpc(loop, process.getTransport(0));
        return new TransferContext(SETTINGS, loop, rpc, storage, scheduler, RANGE_COUNT, new TransferCounters());
    }

    private CompletableFuture<TransferSource.OpenedSession> openSession(TransferScope scope) {
        return Futures.callOn(
                sender.loop(), () -> source.open(scope, minShippedBytes, sendsWholePartitions, () -> true));
    }

    private CompletableFuture<Void> pull(TransferScope scope, ImportGuard guard) {
        return openSession(scope)
                .thenComposeAsync(
                        session -> new TransferReceiver(
                                        delaySlices(receiver), sender.rpc().getLocalEndpoint(), scope, session, guard)
                                .run(),
                        receiver.loop());
    }

    private void writePartitions(TransferContext shard, int partitionCount, IntPredicate isWritten) {
        write(
                shard,
                IntStream.range(0, partitionCount)
                        .filter(isWritten)
                        .mapToObj(index -> createWrite(index, 0, 10))
                        .toList());
    }

    private void write(TransferContext shard, List<Mutation> mutations) {
        var callback = new RowImporter(shard, ALL_ATOMS, _ -> {});
        simulation.await(Futures.callOn(shard.loop(), () -> {
            mutations.forEach(mutation -> shard.storage().write(mutation, callback));
            return callback.finish();
        }));
    }

    private static TransferScope createScope(long... minHlcTimes) {
        return new TransferScope(Purpose.CATCH_UP, List.of(TABLE_ID), new int[] {0, 1}, minHlcTimes, null, null);
    }

    private static Mutation createWrite(int partition, int row, long hlcTime) {
        return createWrite(partition, row, hlcTime, new byte[VALUE_BYTES]);
    }

    private static Mutation createWrite(int partition, int row, long hlcTime, byte[] value) {
        var writer = new RowListWriter();
        writer.beginRow(RowKeys.createRegularKey(new ByteWriter().writeInt(row).toByteArray()));
        writer.writeCell(Atoms.FIRST_USER_COLUMN, null, hlcTime, Atoms.NO_EXPIRY, value, 0, value.length);
        writer.endRow();
        var key = PartitionKey.of(TABLE_ID, new ByteWriter().writeInt(partition).toByteArray());
        var mutation = new Mutation(key, writer.output().toByteArray());
        mutation.assignHlcTime(hlcTime);
        return mutation;
    }

    private static List<Long> hashRows(TransferContext shard) {
        var hashes = new ArrayList<Long>();
        try (var scanner = new ScopedScanner(shard, ALL_ATOMS)) {
            while (scanner.nextRowOrPause()) {
                if (!scanner.isPaused()) {
                    hashes.add(scanner.computeRowHash());
                }
            }
        } catch (StorageException e) {
            throw new UncheckedIOException(e);
        }
        return hashes;
    }
}
