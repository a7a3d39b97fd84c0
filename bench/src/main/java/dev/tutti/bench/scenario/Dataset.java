package dev.tutti.bench.scenario;

import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.workload.BenchTable;
import dev.tutti.bench.workload.DistinctRows;
import dev.tutti.bench.workload.RowStore;
import dev.tutti.bench.workload.Workload;
import dev.tutti.bench.workload.WorkloadSettings;
import java.time.Duration;
import java.util.List;

/** The data that a scenario works on: the live workload, and further tables on demand. */
public record Dataset(WorkloadSettings settings, Workload workload, TableFactory tables) {
    static final Duration DEFAULT_GRACE_PERIOD = Duration.ofDays(10);
    static final int SMALL_PARTITION_ROWS = 10;

    /** Creates a table and returns one store per session for it. */
    public interface TableFactory {
        List<RowStore> createStores(BenchTable table, Duration gracePeriod);
    }

    DistinctRows createRows(BenchRun run, BenchTable table, Duration gracePeriod, long rowCount, int rowsPerPartition) {
        return new DistinctRows(
                tables.createStores(table, gracePeriod),
                table,
                settings,
                rowCount,
                rowsPerPartition,
                run.getViolations());
    }

    List<OperationSource> createLiveSources() {
        return workload.createSources(settings.writeShare());
    }
}
