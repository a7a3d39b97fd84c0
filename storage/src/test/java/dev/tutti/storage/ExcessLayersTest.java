package dev.tutti.storage;

import static dev.tutti.storage.TestMutations.createInsert;
import static dev.tutti.storage.TestMutations.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Shards;
import dev.tutti.core.data.Tokens;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files whose spans overlap and whose ranges are disjoint do not stop writes for good. */
class ExcessLayersTest {
    private static final int RANGE_COUNT = 4096;
    private static final int PARTITION_COUNT = 6000;
    private static final StorageSettings SETTINGS = new StorageSettings(
            RANGE_COUNT, 1 << 20, 4096, 64 << 10, 256, 1 << 20, 64 << 20, 8 << 20, 0, 0, 500_000_000);

    @Test
    void acceptsWritesAfterTwoChangesOfShardCount() {
        var node = new NodeFixture(1, 12, SETTINGS);
        node.open();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            PartitionKey key = createKey(partition);
            var _ = node.startWrite(Shards.getShard(getRange(key), node.shardCount), createInsert(key, 0, 1));
        }
        node.engines.forEach(engine -> node.simulation.await(engine.flush()));
        node.engines.forEach(engine -> node.simulation.await(engine.compact()));
        for (int shardCount : List.of(13, 11)) {
            node.shardCount = shardCount;
            node.restartAfterPowerLoss();
        }

        node.simulation.runFor(Duration.ofSeconds(30));

        assertThat(IntStream.range(0, node.shardCount)
                        .map(shard -> node.scanAll(shard).size())
                        .sum())
                .isEqualTo(PARTITION_COUNT);
        node.engines.forEach(ExcessLayersTest::assertFewLayers);
    }

    /** Each ingest is like a file from one shard of a source, and is large enough to join the base run unmerged. */
    @Test
    void acceptsWritesAfterTransferFromManyShards() throws Exception {
        int sourceShardCount = 130;
        var node = new NodeFixture(
                1,
                1,
                new StorageSettings(
                        RANGE_COUNT, 16 << 10, 4096, 64 << 10, 256, 1 << 20, 64 << 20, 8 << 20, 0, 0, 500_000_000));
        node.open();
        StorageEngine engine = node.engines.getFirst();
        var random = new SplittableRandom(1);
        var value = new byte[100];
        for (int sourceShard = 0; sourceShard < sourceShardCount; sourceShard++) {
            int shard = sourceShard;
            var ranges = new BitSet();
            IntStream.range(0, RANGE_COUNT)
                    .filter(range -> Shards.getShard(range, sourceShardCount) == shard)
                    .forEach(ranges::set);
            Ingest ingest = engine.beginIngest(ranges);
            for (PartitionKey key : IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(TestMutations::createKey)
                    .filter(key -> ranges.get(getRange(key)))
                    .sorted()
                    .toList()) {
                random.nextBytes(value);
                Mutation mutation = createInsert(key, 0, 1, value);
                ingest.append(key, mutation.rows(), 0, mutation.rows().length);
            }
            node.simulation.await(ingest.commit());
        }

        node.simulation.runFor(Duration.ofSeconds(30));

        assertThat(node.scanAll(0)).hasSize(PARTITION_COUNT);
        assertFewLayers(engine);
    }

    private static void assertFewLayers(StorageEngine engine) {
        assertThat(engine.getStatistics().layerCount())
                .as("layers; writers are slowed down from 48 on")
                .isLessThan(48);
        assertThat(engine.write(createInsert(createKey(0), 0, 2), WriteCallback.completing(new CompletableFuture<>())))
                .isEqualTo(WriteAdmission.ACCEPTED);
    }

    private static int getRange(PartitionKey key) {
        return Tokens.getRange(key.token(), RANGE_COUNT);
    }
}
