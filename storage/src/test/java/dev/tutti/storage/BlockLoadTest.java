package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads whose blocks are not in memory. The partition has one row in each of three files. */
class BlockLoadTest {
    private static final int FILE_COUNT = 3;
    private static final PartitionKey KEY = createKey(0);

    private final EngineFixture fixture = new EngineFixture(1, EngineFixture.createCachingSettings());
    private final List<Path> readFiles = new ArrayList<>();
    private byte[] expectedRows = new byte[0];

    @BeforeEach
    void writeFiles() {
        IntStream.range(0, FILE_COUNT).forEach(row -> fixture.writeFile(List.of(createInsert(KEY, row, row + 1))));
        expectedRows = fixture.await(startRead()).rows();
        fixture.restartAfterPowerLoss();
        fixture.disk.setCacheMissProbability(1);
        fixture.disk.setBlockLoadFailureProbability(0);
        fixture.disk.setReadListener(readFiles::add);
    }

    @Test
    void loadsIndexesOfAllLayersInOneRoundAndDataInTheNext() {
        assertThat(fixture.await(startRead()).rows()).isEqualTo(expectedRows);

        List<Path> files = fixture.listFiles("data-");
        assertThat(readFiles).hasSize(2 * FILE_COUNT);
        assertThat(readFiles.subList(0, FILE_COUNT)).containsExactlyInAnyOrderElementsOf(files);
        assertThat(readFiles.subList(FILE_COUNT, 2 * FILE_COUNT)).containsExactlyInAnyOrderElementsOf(files);
        assertThat(fixture.engine.getStatistics().diskReadCount()).isEqualTo(1);
    }

    @Test
    void loadsEachBlockOnceForConcurrentReads() {
        List<CompletableFuture<ReadResult>> reads =
                IntStream.range(0, 20).mapToObj(_ -> startRead()).toList();

        reads.forEach(read -> assertThat(fixture.await(read).rows()).isEqualTo(expectedRows));
        assertThat(readFiles).hasSize(2 * FILE_COUNT);
    }

    @Test
    void answersWithoutDamageWhenOnlyTheLoadsFail() {
        fixture.disk.setBlockLoadFailureProbability(1);

        assertThat(fixture.await(startRead()).rows()).isEqualTo(expectedRows);
        assertThat(fixture.engine.getDamage()).isNull();
    }

    @Test
    void reportsLoadedBlockThatIsCorrupt() {
        fixture.disk.flipBit(fixture.listFiles("data-").getFirst(), 0);

        assertReadFindsDamage();
    }

    @Test
    void reportsBlockThatStaysUnreadable() {
        fixture.disk.failReads(fixture.listFiles("data-").getFirst(), 0, Integer.MAX_VALUE);

        assertReadFindsDamage();
    }

    @Test
    void mergesSourcesAsTheyWereWhenTheReadBegan() {
        fixture.disk.setReadListener(_ -> {
            fixture.disk.setReadListener(readFiles::add);
            fixture.write(createInsert(KEY, FILE_COUNT, FILE_COUNT + 1));
        });

        assertThat(fixture.await(startRead()).rows()).isEqualTo(expectedRows);
        assertThat(fixture.readTimestamps(KEY)).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void closesOnlyAfterTheWaitingReadHasEnded() {
        CompletableFuture<ReadResult> read = startRead();

        fixture.await(fixture.engine.close());

        assertThat(read).isDone();
    }

    private void assertReadFindsDamage() {
        CompletableFuture<ReadResult> read = startRead();
        fixture.simulation.runUntil(read::isDone);

        assertThat(read.exceptionNow())
                .isInstanceOfSatisfying(
                        StorageException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(StorageException.Reason.DAMAGED));
        assertThat(fixture.engine.getDamage()).isNotNull();
    }

    private CompletableFuture<ReadResult> startRead() {
        return fixture.startRead(EngineFixture.createFullRead(KEY));
    }
}
