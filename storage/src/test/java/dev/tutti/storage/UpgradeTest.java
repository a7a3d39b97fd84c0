package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Futures;
import dev.tutti.testkit.simulation.SimulatedDisk.Image;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Interrupts the upgrade of a directory of format version 1. FormatCompatibilityTest checks its rows through CQL. */
class UpgradeTest {
    private static final Path FIXTURE = Path.of("../integration-tests/src/test/fixtures/1441405.zip");
    private static final int SHARD_COUNT = 3;
    private static final Mutation NEW_WRITE = createInsert(createKey(1000, 0), 0, 1);

    /** The greatest position that a shard's own log has reached, from the names of its segments. */
    private static final long MIN_END_POSITION = 16 * (32 << 10);

    @Test
    void losesNothingToPowerLossAtAnyOperation() throws IOException {
        Image image = readFixture();
        NodeFixture reference = createNode(0, image);
        reference.open();
        List<SortedMap<PartitionKey, byte[]>> expectedRows = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            expectedRows.add(reference.scanAll(shard));
        }
        assertThat(expectedRows).noneMatch(rows -> rows.isEmpty());

        int uninterruptedCount = 0;
        for (int seed = 0; uninterruptedCount < 3; seed++) {
            NodeFixture node = createNode(seed, image);
            CompletableFuture<?> write = node.startOpening()
                    .thenCompose(_ -> Futures.collect(
                            node.engines.stream().map(UpgradeTest::startWrite).toList()));
            // Each point is tried with three seeds, which decide what survives of the unsynced changes.
            node.machine.losePowerAfter(seed / 3);
            if (!node.simulation.tryRunUntil(() -> !node.machine.isRunning(), Duration.ofMillis(400))) {
                uninterruptedCount++;
                assertThat(write).isCompleted();
                assertThat(node.machine.getDisk().listFiles())
                        .noneMatch(file -> file.toString().matches(".*/shard./log.*"));
            }

            node.restartAfterPowerLoss();

            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                SortedMap<PartitionKey, byte[]> rows = node.scanAll(shard);
                boolean hasNewWrite = rows.remove(NEW_WRITE.key()) != null;
                StorageEngine engine = node.engines.get(shard);
                assertThat(hasNewWrite || !write.isDone()).as("seed %d", seed).isTrue();
                assertThat(rows).as("seed %d", seed).containsExactlyEntriesOf(expectedRows.get(shard));
                assertThat(engine.listState(""))
                        .containsExactlyEntriesOf(reference.engines.get(shard).listState(""));
                assertThat(engine.getRecoveredPosition()).isGreaterThanOrEqualTo(MIN_END_POSITION);
            }
        }
    }

    private static CompletableFuture<Void> startWrite(StorageEngine engine) {
        var result = new CompletableFuture<Void>();
        assertThat(engine.write(NEW_WRITE, WriteCallback.completing(result))).isEqualTo(WriteAdmission.ACCEPTED);
        return result;
    }

    private static NodeFixture createNode(long seed, Image image) {
        var node = new NodeFixture(seed, SHARD_COUNT, EngineFixture.createManualFlushSettings());
        node.machine.getDisk().restore(image);
        return node;
    }

    private static Image readFixture() throws IOException {
        var directories = new ArrayList<Path>();
        var files = new TreeMap<Path, byte[]>();
        try (FileSystem archive = FileSystems.newFileSystem(FIXTURE);
                Stream<Path> entries = Files.walk(archive.getPath(NodeFixture.DIRECTORY.toString()))) {
            for (Path entry : entries.toList()) {
                if (Files.isDirectory(entry)) {
                    directories.add(Path.of(entry.toString()));
                } else {
                    files.put(Path.of(entry.toString()), Files.readAllBytes(entry));
                }
            }
        }
        return new Image(directories, files, 0);
    }
}
