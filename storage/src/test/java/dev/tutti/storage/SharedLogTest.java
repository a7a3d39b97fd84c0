package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.ALL_RANGES;
import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static dev.tutti.storage.TestMutations.createDelete;
import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static dev.tutti.storage.TestMutations.createRowKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.BackgroundScheduler;
import dev.tutti.testkit.simulation.ImmediateBackgroundScheduler;
import dev.tutti.testkit.simulation.SimulatedDisk.Image;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SharedLogTest {
    private static final int SHARD_COUNT = 3;
    private static final PartitionKey KEY = createKey(0);

    private NodeFixture node;

    private void openNode(StorageSettings settings) {
        node = new NodeFixture(1, SHARD_COUNT, settings);
        node.open();
    }

    private long sumStatistic(ToLongFunction<StorageStatistics> statistic) {
        return node.engines.stream()
                .map(StorageEngine::getStatistics)
                .mapToLong(statistic)
                .sum();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("storage.seedCount", 40));
    }

    /** Each shard writes partitions 0, 1, 2 and so on, so it must recover a prefix that covers the acknowledged ones. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryAcknowledgedWriteOfEveryShardThroughCrashes(int seed) {
        var random = new SplittableRandom(seed);
        node = new NodeFixture(seed, SHARD_COUNT, StorageSettings.createTiny(RANGE_COUNT));
        var acknowledgedCounts = new int[SHARD_COUNT];
        var positions = new long[SHARD_COUNT];
        for (int round = 0; round < 8; round++) {
            openDespiteCrashes(random);
            var writtenCounts = new int[SHARD_COUNT];
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                StorageEngine engine = node.engines.get(shard);
                SortedMap<PartitionKey, byte[]> partitions = node.scanAll(shard);
                writtenCounts[shard] = partitions.size();
                assertThat(engine.getRecoveredPosition()).isGreaterThanOrEqualTo(positions[shard]);
                assertThat(partitions.size()).isGreaterThanOrEqualTo(acknowledgedCounts[shard]);
                for (int partition = 0; partition < partitions.size(); partition++) {
                    assertThat(partitions.get(createKey(partition)))
                            .isEqualTo(createInsert(KEY, shard, partition).rows());
                }
                acknowledgedCounts[shard] = partitions.size();
            }
            node.machine.losePowerAfter(random.nextInt(400));
            for (int step = 0; step < 300 && node.machine.isRunning(); step++) {
                // The last shard is nearly idle.
                int shard = random.nextInt(50) == 0 ? SHARD_COUNT - 1 : random.nextInt(SHARD_COUNT - 1);
                StorageEngine engine = node.engines.get(shard);
                var durability = new CompletableFuture<Void>();
                var mutation = createInsert(createKey(writtenCounts[shard]), shard, writtenCounts[shard]);
                if (engine.write(mutation, WriteCallback.completing(durability)) == WriteAdmission.ACCEPTED) {
                    writtenCounts[shard]++;
                    var _ = durability.thenRun(() -> {
                        acknowledgedCounts[shard]++;
                        positions[shard] = engine.getDurablePosition();
                    });
                }
                if (random.nextInt(20) == 0) {
                    var _ = node.engines.get(random.nextInt(SHARD_COUNT)).flush();
                }
                node.simulation.runFor(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 50_000 : 2_000_000)));
            }
            node.machine.killProcess();
        }
    }

    private void openDespiteCrashes(SplittableRandom random) {
        do {
            CompletableFuture<?> opening = node.startOpening();
            if (random.nextBoolean()) {
                node.machine.losePowerAfter(random.nextInt(40));
            }
            node.simulation.runUntil(() -> opening.isDone() || !node.machine.isRunning());
            node.machine.getDisk().clearFaults();
            assertThat(opening).isNotCompletedExceptionally();
        } while (!node.machine.isRunning());
    }

    /** Applying the first frame takes so many tasks that the second one is durable before the flush begins. */
    @Test
    void keepsWriteThatIsDurableButNotAppliedAtFlush() {
        openNode(EngineFixture.createManualFlushSettings());
        for (int partition = 1; partition <= 15_000; partition++) {
            var _ = node.startWrite(0, createInsert(createKey(partition), 0, 1));
        }
        CompletableFuture<Void> flush = node.engines.getFirst().flush();
        node.write(0, createInsert(KEY, 0, 1));
        node.simulation.await(flush);

        node.restartAfterPowerLoss();

        assertThat(node.scanAll(0).containsKey(KEY)).isTrue();
    }

    @Test
    void commitsWritesOfAllShardsTogether() {
        openNode(EngineFixture.createManualFlushSettings());
        node.simulation.runFor(Duration.ofMillis(100));

        var writes = new ArrayList<CompletableFuture<Void>>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            writes.add(node.startWrite(shard, createInsert(KEY, 0, 1)));
        }
        writes.forEach(node.simulation::await);

        // The first write may go alone.
        assertThat(sumStatistic(StorageStatistics::syncCount)).isBetween(1L, 2L);
    }

    @Test
    void flushesIdleShardsSoThatLogStaysBounded() {
        StorageSettings settings = StorageSettings.createTiny(RANGE_COUNT);
        openNode(settings);
        node.write(1, createInsert(KEY, 0, 1));

        for (int time = 0; time < 1000; time++) {
            node.write(0, createInsert(createKey(time), 0, time));
            node.simulation.runFor(Duration.ofMillis(20));
        }

        assertThat(sumStatistic(StorageStatistics::logBytes)).isLessThan(3 * SHARD_COUNT * settings.maxLogBytes());
        node.restartAfterPowerLoss();
        assertThat(node.scanAll(1)).containsOnlyKeys(KEY);
    }

    /** Shard 1 retains the frames that hold the rows. */
    @Test
    void replaysNeitherPurgedNorDiscardedRows() {
        openNode(EngineFixture.createManualFlushSettings());
        node.write(1, createInsert(KEY, 0, 1));
        node.write(0, createInsert(KEY, 0, 1));
        node.write(2, createInsert(KEY, 0, 1));
        node.write(0, createDelete(KEY, createRowKey(0), 2));
        node.engines.getFirst().setRetentionPolicySource(() -> new TestPolicy(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2));
        node.simulation.await(node.engines.getFirst().compact());
        node.simulation.await(node.engines.get(2).discard(null, ALL_RANGES, Long.MAX_VALUE));

        node.restartAfterPowerLoss();

        assertThat(node.scanAll(0)).isEmpty();
        assertThat(node.scanAll(1)).containsOnlyKeys(KEY);
        assertThat(node.scanAll(2)).isEmpty();
    }

    @Test
    void servesOtherShardsWhileOneIsThrottled() {
        node = new NodeFixture(1, SHARD_COUNT, StorageSettings.createTiny(RANGE_COUNT));
        node.schedulerFactory =
                (shard, loop) -> shard == 0 ? new BlockedScheduler() : new ImmediateBackgroundScheduler(loop);
        node.open();
        int partition = 0;
        CompletableFuture<Void> throttledWrite;
        do {
            throttledWrite = node.startWrite(0, createInsert(createKey(partition++), 0, 1, new byte[200]));
        } while (node.simulation.tryRunUntil(throttledWrite::isDone, Duration.ofMillis(50)));

        node.write(1, createInsert(KEY, 0, 1));

        assertThat(throttledWrite).isNotDone();
        node.simulation.await(throttledWrite);
    }

    private static final class BlockedScheduler implements BackgroundScheduler {
        @Override
        public <T> CompletableFuture<T> runBlocking(JobKind kind, Callable<T> slice) {
            return new CompletableFuture<>();
        }

        @Override
        public <T> CompletableFuture<T> runOnLoop(JobKind kind, Callable<T> slice) {
            return new CompletableFuture<>();
        }
    }

    @Test
    void reportsLostDirectoryOfOneShardAndKeepsOthers() {
        openNode(EngineFixture.createManualFlushSettings());
        node.write(0, createInsert(KEY, 0, 1));
        node.write(1, createInsert(KEY, 0, 1));
        node.machine.losePower();
        Image image = node.machine.getDisk().createImage();
        var files = new TreeMap<>(image.files());
        files.keySet().removeIf(file -> file.startsWith(NodeFixture.DIRECTORY.resolve("shard0")));
        node.machine.getDisk().restore(new Image(image.directories(), files, image.copyId()));

        node.open();

        assertThat(node.engines.getFirst().getDamage().isStateLost()).isTrue();
        assertThat(node.scanAll(1)).containsOnlyKeys(KEY);
    }

    @Test
    void reportsCorruptLastFrameThatAnotherShardHasFlushedBeyond() {
        openNode(EngineFixture.createManualFlushSettings());
        node.write(0, createInsert(KEY, 0, 1));
        node.simulation.await(node.engines.get(1).flush());
        node.machine.getDisk().flipBit(NodeFixture.DIRECTORY.resolve("log/log-0.wal"), 30);

        node.restartAfterPowerLoss();

        assertThat(node.engines.getFirst().getDamage().isStateLost()).isTrue();
        assertThat(node.engines.get(1).getDamage()).isNull();
    }

    @Test
    void stopsAllShardsAfterFailedSync() {
        openNode(EngineFixture.createManualFlushSettings());
        List<IOException> failures = new ArrayList<>();
        node.engines.forEach(engine -> engine.setFailureListener(failures::add));
        node.simulation.runFor(Duration.ofSeconds(1));
        node.machine.getDisk().failNextSync();

        CompletableFuture<Void> write = node.startWrite(1, createInsert(KEY, 0, 1));
        node.simulation.runUntil(() -> failures.size() == SHARD_COUNT);

        assertThat(write).isCompletedExceptionally();
        node.engines.forEach(engine -> node.simulation.await(engine.close()));
    }
}
