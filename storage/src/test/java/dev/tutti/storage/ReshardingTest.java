package dev.tutti.storage;

import static dev.tutti.storage.EngineFixture.RANGE_COUNT;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReshardingTest {
    private static final int MAX_SHARD_COUNT = 5;

    private final ReferenceStore model = new ReferenceStore(new TreeMap<>());
    private NodeFixture node;
    private long time;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("storage.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsExactlyEachShardsRowsThroughInterruptedChanges(int seed) {
        var random = new SplittableRandom(seed);
        node = new NodeFixture(seed, random.nextInt(1, MAX_SHARD_COUNT + 1), StorageSettings.createTiny(RANGE_COUNT));
        node.open();
        for (int round = 0; round < 8; round++) {
            writeRows(random, 100);
            discardRanges(random);
            writeRows(random, 10);
            long position = node.engines.getLast().getDurablePosition();
            node.machine.killProcess();

            openDespiteCrashes(random);

            assertThat(node.engines).allMatch(engine -> engine.getRecoveredPosition() >= position);
            assertContent();
            if (random.nextInt(3) == 0) {
                node.engines.forEach(engine -> node.simulation.await(engine.compact()));
                assertContent();
            }
        }
    }

    @Test
    void linksFilesWithoutRewritingThem() {
        node = new NodeFixture(1, 2, EngineFixture.createManualFlushSettings());
        node.open();
        writeRows(new SplittableRandom(1), 100);
        node.simulation.await(node.engines.getFirst().putState("key", new byte[] {7}));
        node.engines.forEach(engine -> node.simulation.await(engine.flush()));
        List<byte[]> expectedFiles = readSortedFiles(NodeFixture.DIRECTORY);
        node.shardCount = 1;

        node.restartAfterPowerLoss();

        assertThat(readSortedFiles(NodeFixture.DIRECTORY)).containsExactlyInAnyOrderElementsOf(expectedFiles);
        assertThat(readSortedFiles(NodeFixture.DIRECTORY.resolve("shard1"))).isEmpty();
        assertThat(node.engines.getFirst().getState("key")).containsExactly(7);
        assertContent();
    }

    @Test
    void countsLinkedFileOnceInTheStatistics() {
        node = new NodeFixture(1, 1, EngineFixture.createManualFlushSettings());
        node.open();
        writeRows(new SplittableRandom(1), 100);
        node.simulation.await(node.engines.getFirst().flush());
        long expectedBytes = node.engines.getFirst().getStatistics().fileBytes();
        node.shardCount = 4;

        node.restartAfterPowerLoss();

        assertThat(node.engines.stream()
                        .mapToLong(engine -> engine.getStatistics().fileBytes())
                        .sum())
                .isBetween(expectedBytes - node.shardCount, expectedBytes + node.shardCount);
    }

    @Test
    void keepsDamageReport() {
        node = new NodeFixture(1, 2, EngineFixture.createManualFlushSettings());
        node.open();
        node.write(1, TestMutations.createInsert(createKey(0), 0, 1));
        node.simulation.await(node.engines.getLast().flush());
        Path file = node.machine.getDisk().listFiles().stream()
                .filter(path -> path.toString().endsWith(".sst"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        node.machine.getDisk().flipBit(file, node.machine.getDisk().readFile(file).length - 1);
        node.shardCount = 4;

        node.restartAfterPowerLoss();

        assertThat(node.engines).map(engine -> engine.getDamage() != null).containsExactly(false, true, false, true);
    }

    private List<byte[]> readSortedFiles(Path directory) {
        return node.machine.getDisk().listFiles().stream()
                .filter(file -> file.startsWith(directory) && file.toString().endsWith(".sst"))
                .map(node.machine.getDisk()::readFile)
                .toList();
    }

    /** Every attempt may ask for another count. */
    private void openDespiteCrashes(SplittableRandom random) {
        do {
            node.shardCount = random.nextInt(1, MAX_SHARD_COUNT + 1);
            CompletableFuture<?> opening = node.startOpening();
            Runnable crash = random.nextBoolean() ? node.machine::losePower : node.machine::killProcess;
            node.machine.getDisk().interruptAfter(random.nextInt(300), crash);
            node.simulation.runUntil(() -> opening.isDone() || !node.machine.isRunning());
            node.machine.getDisk().clearFaults();
            assertThat(opening).isNotCompletedExceptionally();
        } while (!node.machine.isRunning());
    }

    private void writeRows(SplittableRandom random, int count) {
        for (int index = 0; index < count; index++) {
            Mutation mutation = TestMutations.createRandom(random, createKey(random.nextInt(60)), 6, ++time);
            node.write(getShard(mutation.key()), mutation);
            model.apply(mutation);
        }
    }

    private void discardRanges(SplittableRandom random) {
        BitSet ranges = BitSet.valueOf(new long[] {random.nextLong()});
        int shard = random.nextInt(node.shardCount);
        node.simulation.await(node.engines.get(shard).discard(null, ranges, Long.MAX_VALUE));
        model.discard(key -> getShard(key) == shard && ranges.get(getRange(key)), Long.MAX_VALUE);
    }

    private void assertContent() {
        for (int index = 0; index < node.shardCount; index++) {
            int shard = index;
            assertThat(new ReferenceStore(node.scanAll(shard)).select(_ -> true, _ -> true))
                    .containsExactlyEntriesOf(model.select(key -> getShard(key) == shard, _ -> true));
        }
    }

    private int getShard(PartitionKey key) {
        return Shards.getShard(getRange(key), node.shardCount);
    }

    private static int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), RANGE_COUNT);
    }
}
