package dev.tutti.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.storage.snapshot.CapturedView;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapturedViewTest {
    private static final ScanRequest ALL_ROWS =
            new ScanRequest(null, EngineFixture.ALL_RANGES, ScanRequest.ALL_HLC_TIMES, null);

    private final NodeFixture node = new NodeFixture(1, 1, EngineFixture.createManualFlushSettings());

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
