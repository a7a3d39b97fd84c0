package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A full compaction under power loss, and the loading of indexes. */
class CompactFilesTest {
    private static final int PARTITION_COUNT = 300;
    private static final int TRAILER_BYTES = 40;

    @Test
    void fullCompactionLosesNothingToPowerLossAtAnyOperation() throws StorageException {
        for (int operationCount = 0, completedCount = 0; completedCount < 3; operationCount++) {
            var fixture = new EngineFixture(operationCount, EngineFixture.createManualFlushSettings());
            fixture.writeFile(createRows(0));
            fixture.writeFile(createRows(1));
            SortedMap<PartitionKey, byte[]> expected = fixture.scanAll();

            fixture.machine.losePowerAfter(operationCount);
            CompletableFuture<Void> compaction = fixture.engine.compact();
            fixture.simulation.runUntil(() -> compaction.isDone() || !fixture.machine.isRunning());
            completedCount += compaction.isDone() ? 1 : 0;

            fixture.restartAfterPowerLoss();

            assertThat(fixture.scanAll())
                    .as("operationCount=%d", operationCount)
                    .containsExactlyEntriesOf(expected);
        }
    }

    @Test
    void loadsAllIndexesAfterAStartWithoutBeingRead() {
        var fixture = new EngineFixture(1, EngineFixture.createCachingSettings());
        fixture.writeFile(createRows(0));
        fixture.restartAfterPowerLoss();
        long rootBytes = fixture.engine.getStatistics().indexBytes();

        fixture.simulation.runFor(Duration.ofSeconds(1));

        long loadedBytes = fixture.engine.getStatistics().indexBytes();
        assertThat(loadedBytes).isGreaterThan(rootBytes);
        IntStream.range(0, PARTITION_COUNT).forEach(partition -> fixture.readTimestamps(createKey(partition)));
        assertThat(fixture.engine.getStatistics().indexBytes()).isEqualTo(loadedBytes);
    }

    @Test
    void scannerFindsCorruptIndexOfWhichACopyIsLoaded() {
        var fixture = new EngineFixture(1, EngineFixture.createCachingSettings());
        fixture.writeFile(createRows(0));
        fixture.simulation.runFor(Duration.ofSeconds(2));
        Path file = fixture.listFiles("data-").getFirst();
        byte[] content = fixture.disk.readFile(file);
        int rootAndSummaryBytes = Bytes.getInt(content, content.length - 8) + Bytes.getInt(content, content.length - 4);

        fixture.disk.flipBit(file, content.length - TRAILER_BYTES - rootAndSummaryBytes - 1);

        assertThatThrownBy(fixture::scanAll).isInstanceOf(StorageException.class);
    }

    private static List<Mutation> createRows(int row) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> createInsert(createKey(partition), row, partition))
                .toList();
    }
}
