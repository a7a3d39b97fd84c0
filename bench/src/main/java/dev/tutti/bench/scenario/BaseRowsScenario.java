package dev.tutti.bench.scenario;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.workload.BenchTable;

/** Runs {@code scenario} on top of {@code rowCount} old rows that no request touches, to show what their size costs. */
public record BaseRowsScenario(long rowCount, Scenario scenario) implements Scenario {
    private static final int ROWS_PER_PARTITION = 50;

    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        if (rowCount > 0) {
            var rows = dataset.createRows(
                    run, BenchTable.PLAYS, Dataset.DEFAULT_GRACE_PERIOD, rowCount, ROWS_PER_PARTITION);
            run.runStep("base_rows", () -> rows.insertPartitions(DefaultConsistencyLevel.ALL));
        }
        scenario.execute(run, dataset);
    }
}
