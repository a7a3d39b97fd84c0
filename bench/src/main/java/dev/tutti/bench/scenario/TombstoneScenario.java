package dev.tutti.bench.scenario;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.Window;
import dev.tutti.bench.workload.BenchTable;
import dev.tutti.bench.workload.DistinctRows;
import dev.tutti.bench.workload.RowStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Reads the first 50 live rows behind {@code deletedRowCount} deleted ones at {@code readPace}, beside the live load.
 * Passes if none of these reads fails and the p99 of the live load holds.
 */
public record TombstoneScenario(LiveLoad liveLoad, int deletedRowCount, Pace readPace, Duration duration)
        implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        int rowCount = deletedRowCount + 2 * RowStore.FIRST_ROWS_LIMIT;
        DistinctRows rows = dataset.createRows(run, BenchTable.QUEUE, Dataset.DEFAULT_GRACE_PERIOD, rowCount, rowCount);
        run.runStep("base_writes", () -> rows.insertRows(_ -> true, DefaultConsistencyLevel.ALL));
        run.runStep("deletes", () -> rows.deleteRows(index -> index < deletedRowCount));
        try (LoadGenerator load = liveLoad.startLoad(run, dataset)) {
            BenchRun.Phase healthy = liveLoad.measureHealthy(run, load);
            LoadGenerator reader = run.startLoad(List.of(rows.createFirstRowsSource()), readPace);
            try (reader) {
                List<Window> windows =
                        run.measure(load, "tombstone-reads", duration).windows();
                PassRules.requireP99Holds(run, windows, healthy, liveLoad.p99LimitMillis());
                PassRules.requireNoErrors(run, windows, List.of());
            }
            Window reads = reader.takeSample(Duration.ZERO).summarize("tombstone-reads", 0, Map.of());
            run.addResult("tombstone_read_count", (double) reads.reads().count());
            run.addResult("tombstone_read_p50_millis", reads.reads().p50Millis());
            run.addResult("tombstone_read_p99_millis", reads.reads().p99Millis());
            run.require(reads.sumErrors() == 0, "reads behind tombstones failed: " + reads.errorCounts());
        }
    }
}
