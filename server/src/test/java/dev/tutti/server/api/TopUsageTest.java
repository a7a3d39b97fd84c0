package dev.tutti.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.server.api.TopUsage.LargePartition;
import dev.tutti.server.api.TopUsage.Load;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TopUsageTest {
    @Test
    void keepsTheTopByRequestsAndByBytes() {
        var scan = new Load("scan", 1, 1_000_000);
        var poller = new Load("poller", 1_000, 1);
        Stream<Load> others = IntStream.range(2, 100).mapToObj(index -> new Load("app" + index, index, index));

        TopUsage usage =
                TopUsage.select(Stream.concat(others, Stream.of(scan, poller)), Stream.empty(), Stream.empty());

        assertThat(usage.clients()).startsWith(scan).endsWith(poller).hasSize(TopUsage.MAX_LISTED_COUNT + 1);
    }

    @Test
    void sumsLoadsButNotCopiesOverNodes() {
        var first =
                new TopUsage(List.of(), List.of(new Load("app", 1, 10)), List.of(new LargePartition("k.t", 7, 100)));
        var second =
                new TopUsage(List.of(), List.of(new Load("app", 2, 20)), List.of(new LargePartition("k.t", 7, 90)));

        assertThat(TopUsage.combine(List.of(first, second)))
                .isEqualTo(new TopUsage(List.of(), List.of(new Load("app", 3, 30)), first.largestPartitions()));
    }
}
