package dev.tutti.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.storage.file.IndexEntry.Separator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexCacheTest {
    private static final int SEGMENT_COUNT = 32;
    private static final int CACHED_COUNT = 8;

    private final BlockIndex index = createIndex();
    private final IndexCache cache = new IndexCache((long) CACHED_COUNT * index.getSizeBytes());

    @Test
    void countsEachIndexOnceWhileThreadsAddEvictAndClose() {
        var sharedFile = new SegmentTable(index);

        List<CompletableFuture<Void>> threads = IntStream.range(0, 4)
                .mapToObj(seed -> CompletableFuture.runAsync(
                        () -> addAndClose(sharedFile, seed), task -> new Thread(task).start()))
                .toList();
        threads.forEach(CompletableFuture::join);

        long cachedCount = IntStream.range(0, SEGMENT_COUNT)
                .filter(segment -> sharedFile.getIndex(segment) != null)
                .count();
        assertThat(cachedCount).isLessThanOrEqualTo(CACHED_COUNT);
        assertThat(cache.getSizeBytes()).isEqualTo(cachedCount * index.getSizeBytes());
        cache.removeAll(sharedFile);
        assertThat(cache.getSizeBytes()).isZero();
    }

    private void addAndClose(SegmentTable sharedFile, int seed) {
        var random = new SplittableRandom(seed);
        for (int round = 0; round < 2_000; round++) {
            var ownFile = new SegmentTable(index);
            cache.addRoot(ownFile, 1);
            for (int count = 0; count < 10; count++) {
                cache.add(random.nextBoolean() ? ownFile : sharedFile, random.nextInt(SEGMENT_COUNT), index);
            }
            cache.removeAll(ownFile);
        }
    }

    private static BlockIndex createIndex() {
        var builder = new FullKeyIndexBuilder();
        for (int token = 0; token < SEGMENT_COUNT; token++) {
            var separator = Separator.afterPartition(new PartitionKey(1, token, Bytes.EMPTY));
            builder.addEntry(new IndexEntry(separator, 0, 0, 0));
        }
        return new FullKeyIndex(builder.build().toByteArray());
    }
}
