package dev.tutti.bench;

import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.report.Progress;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.scenario.BenchRun;
import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.bench.scenario.Dataset;
import dev.tutti.bench.scenario.Scenario;
import dev.tutti.bench.workload.CqlRowStore;
import dev.tutti.bench.workload.RowStore;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import java.time.Duration;
import java.util.List;

/** The library's entry point: runs a scenario of the {@code zolt} workload against any CQL cluster. */
public record Benchmark(
        ConnectionSettings connection, WorkloadSettings workload, ClusterControl cluster, Duration windowDuration) {

    /**
     * Connects, creates the schema, preloads, runs {@code scenario}, reads the data back and disconnects.
     *
     * @throws IllegalStateException if a bulk step or a call of the cluster control fails
     */
    public Report run(Scenario scenario, Progress progress) throws InterruptedException {
        var run = new BenchRun(cluster, windowDuration, connection.requestTimeout(), progress);
        try (SessionPool pool = SessionPool.connect(connection, workload.ringSlice())) {
            List<RowStore> stores = CqlRowStore.createStores(pool, ZoltWorkload.TABLES, workload);
            return execute(run, scenario, workload, stores, (table, gracePeriod) -> {
                List<RowStore> tableStores = CqlRowStore.createStores(pool, List.of(table), workload);
                pool.changeSchema("ALTER TABLE %s WITH gc_grace_seconds = %d"
                        .formatted(pool.qualifyTable(table.getCqlName()), gracePeriod.toSeconds()));
                return tableStores;
            });
        }
    }

    static Report execute(
            BenchRun run,
            Scenario scenario,
            WorkloadSettings settings,
            List<RowStore> stores,
            Dataset.TableFactory tables)
            throws InterruptedException {
        var zolt = new ZoltWorkload(stores, settings, run.getViolations());
        if (settings.preload()) {
            run.runStep("preload", zolt::preload);
        }
        scenario.execute(run, new Dataset(settings, zolt, tables));
        if (settings.readBack() != WorkloadSettings.ReadBack.NONE) {
            try {
                run.runStep("read_back", zolt::readBack);
            } catch (IllegalStateException e) {
                // The measurements and the wrong answers found so far remain valid.
                run.require(false, String.valueOf(e.getMessage()));
            }
        }
        return run.createReport();
    }
}
