package dev.tutti.bench.scenario;

import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.workload.RowStore;
import dev.tutti.bench.workload.Table;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import java.time.Duration;
import java.util.List;

/** The data that a scenario works on: the live workload, and further tables on demand. */
public record Dataset(WorkloadSettings settings, ZoltWorkload workload, TableFactory tables) {
    /** Creates a table and returns one store per session for it. */
    public interface TableFactory {
        List<RowStore> createStores(Table table, Duration gracePeriod);
    }

    public List<OperationSource> createLiveSources() {
        return workload.createSources(settings.writeShare());
    }
}
