package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.Tokens;
import dev.tutti.storage.snapshot.CapturedView;
import dev.tutti.storage.snapshot.SavedView;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapturedViewTest {
    private static final ScanRequest ALL_ROWS =
            new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null);

    private final NodeFixture node = new NodeFixture(1, 1, EngineFixture.createManualFlushSettings());

    @Test
    void viewSelectsOnlyTheFilesThatARequestNeeds() {
        node.open();
        StorageEngine engine = node.engines.getFirst();
        List<PartitionKey> keys = IntStream.range(0, 3)
                .mapToObj(partition -> TestMutations.createKey(1 + partition % 2, partition))
                .sorted()
                .toList();
        for (PartitionKey key : keys) {
            node.write(0, TestMutations.createInsert(key, 0, 1));
            node.simulation.await(engine.flush());
        }
        SavedView view = engine.captureView(List.of(ALL_ROWS), "part").view();
        assertThat(view.fileNames()).hasSameSizeAs(keys);
        assertThat(view.selectFiles(ALL_ROWS).fileNames()).isEqualTo(view.fileNames());

        for (PartitionKey key : keys) {
            var ranges = new BitSet();
            ranges.set(Tokens.getRange(key.token(), EngineFixture.RANGE_COUNT));
            for (ScanRequest request : List.of(
                    new ScanRequest(List.of(key.tableId()), ranges, ScanRequest.ALL_HLC_TIMES, null),
                    new ScanRequest(
                            List.of(key.tableId()), EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, key))) {
                assertThat(view.selectFiles(request).fileNames())
                        .hasSizeBetween(1, keys.size() - 1)
                        .isEqualTo(engine.captureView(List.of(request), "part")
                                .view()
                                .fileNames());
            }
        }
    }

    @Test
    void damagedFileDoesNotShareTheNameOfIntactCopies() {
        node.open();
        StorageEngine engine = node.engines.getFirst();
        node.write(0, TestMutations.createInsert(TestMutations.createKey(0), 0, 1));
        node.simulation.await(engine.flush());
        CapturedView intact = engine.captureView(List.of(ALL_ROWS), "part");

        node.machine.getDisk().flipBit(intact.paths().getFirst(), 0);
        assertThatThrownBy(() -> node.scanAll(0)).hasCauseInstanceOf(StorageException.class);
        node.simulation.runFor(Duration.ofMillis(100));

        CapturedView damaged = engine.captureView(List.of(ALL_ROWS), "part");
        assertThat(damaged.paths()).isEqualTo(intact.paths());
        assertThat(damaged.view().fileNames())
                .doesNotContainAnyElementsOf(intact.view().fileNames());
    }
}
