package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.ReadResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The block cache off the heap, in an engine whose other caches hold almost nothing. */
class StoredBlockCacheTest {
    private static final int PARTITION_COUNT = 2000;
    private static final int HOT_PARTITION_COUNT = 60;
    private static final int CHUNK_COUNT = 12;
    private static final StorageSettings SETTINGS = new StorageSettings(
            EngineFixture.RANGE_COUNT,
            64 << 20,
            64 << 10,
            1 << 20,
            128,
            32 << 10,
            64 << 20,
            8 << 20,
            0,
            0,
            500_000_000);

    private final EngineFixture fixture = new EngineFixture(1, SETTINGS);
    private final List<Path> readFiles = new ArrayList<>();

    @BeforeEach
    void writeFile() {
        writePartitions(1);
        fixture.disk.setBlockLoadFailureProbability(0);
        fixture.disk.setBlockCacheChunkCount(CHUNK_COUNT);
        fixture.disk.setReadListener(readFiles::add);
    }

    @Test
    void takesNoMemoryWhileThePageCacheHasTheData() {
        fixture.disk.setCacheMissProbability(0);

        readPartitions(0, PARTITION_COUNT);

        assertThat(fixture.engine.getStatistics().blockCacheBytes()).isZero();
    }

    @Test
    void keepsHotBlocksWhileOthersAreReadOnce() {
        // Until the indexes are loaded and have taken its memory, the partition cache would answer for the hot blocks.
        fixture.simulation.runFor(Duration.ofSeconds(2));
        warmUp();

        for (int start = HOT_PARTITION_COUNT; start < PARTITION_COUNT - 100; start += 100) {
            readPartitions(start, start + 100);
            assertHotPartitionsNeedNoDisk();
        }
        assertThat(fixture.engine.getStatistics().blockCacheHitCount()).isPositive();
    }

    @Test
    void savesMostLoadsOfHotSetThatExceedsTheHeapCaches() {
        fixture.disk.setBlockCacheChunkCount(0);
        int uncachedLoadCount = countHotLoadsBesideColdReads();
        fixture.restartAfterPowerLoss();
        fixture.disk.setBlockCacheChunkCount(20);

        assertThat(countHotLoadsBesideColdReads()).isLessThan(uncachedLoadCount / 4);
        assertThat(fixture.engine.getStatistics().blockCacheHitCount()).isPositive();
    }

    /** The hot partitions are too many for the caches on the heap. */
    private int countHotLoadsBesideColdReads() {
        int hotCount = 200;
        fixture.disk.setCacheMissProbability(1);
        IntStream.range(0, 6).forEach(_ -> readPartitions(0, hotCount));
        int loadCount = 0;
        for (int start = hotCount; start < PARTITION_COUNT; start += 100) {
            readPartitions(start, start + 100);
            readFiles.clear();
            readPartitions(0, hotCount);
            loadCount += readFiles.size();
        }
        return loadCount;
    }

    @Test
    void takesHotBlocksOfCompactedFileFromThePageCache() {
        warmUp();
        writePartitions(2);
        fixture.await(fixture.engine.compact());

        fixture.disk.setCacheMissProbability(0);
        readPartitions(0, HOT_PARTITION_COUNT);
        readPartitions(0, HOT_PARTITION_COUNT);
        fixture.disk.setCacheMissProbability(1);

        assertHotPartitionsNeedNoDisk();
    }

    @Test
    void releasesMemoryWhenItsLimitFalls() {
        warmUp();
        assertThat(fixture.engine.getStatistics().blockCacheBytes()).isPositive();

        fixture.disk.setBlockCacheChunkCount(0);
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(fixture.engine.getStatistics().blockCacheBytes()).isZero();
        assertThat(fixture.readTimestamps(createKey(0))).containsExactly(1L);
    }

    @Test
    void releasesMemoryAtOnceWhileBlockingTasksWaitForTheDisk() {
        warmUp();
        assertThat(fixture.engine.getStatistics().blockCacheBytes()).isPositive();

        fixture.process.stallDisk(Duration.ofSeconds(10).toNanos());
        fixture.disk.setBlockCacheChunkCount(0);
        fixture.simulation.runFor(Duration.ofMillis(50));

        assertThat(fixture.engine.getStatistics().blockCacheBytes()).isZero();
    }

    @Test
    void forgetsCorruptBlockThatTheDiskReturnsIntactLater() {
        warmUp();
        Path file = fixture.listFiles("data-").getFirst();
        fixture.disk.flipBit(file, 0, 0);
        int partition = findPartitionThatFails();
        fixture.disk.flipBit(file, 0, 0);

        fixture.await(fixture.engine.acknowledgeDamage(fixture.engine.getDamage()));
        fixture.await(fixture.engine.recoverDamagedBlocks());

        assertThat(fixture.readTimestamps(createKey(partition))).containsExactly(1L);
    }

    private int findPartitionThatFails() {
        fixture.disk.setBlockCacheChunkCount(PARTITION_COUNT);
        for (int partition = 0; ; partition++) {
            CompletableFuture<ReadResult> read = fixture.startRead(EngineFixture.createFullRead(createKey(partition)));
            fixture.simulation.runUntil(read::isDone);
            if (read.isCompletedExceptionally()) {
                return partition;
            }
        }
    }

    private void writePartitions(long time) {
        fixture.writeFile(IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> createInsert(createKey(partition), 0, time))
                .toList());
    }

    private void warmUp() {
        fixture.disk.setCacheMissProbability(1);
        IntStream.range(0, 6).forEach(_ -> readPartitions(0, HOT_PARTITION_COUNT));
    }

    private void assertHotPartitionsNeedNoDisk() {
        readFiles.clear();
        readPartitions(0, HOT_PARTITION_COUNT);
        assertThat(readFiles).isEmpty();
    }

    private void readPartitions(int start, int end) {
        IntStream.range(start, end)
                .forEach(partition ->
                        assertThat(fixture.readTimestamps(createKey(partition))).hasSize(1));
    }
}
