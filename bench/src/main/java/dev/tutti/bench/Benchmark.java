package dev.tutti.bench;

import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.ConnectionSettings;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.BenchRun;
import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.bench.scenario.Dataset;
import dev.tutti.bench.scenario.Scenario;
import dev.tutti.bench.varied.VariedWorkload;
import dev.tutti.bench.workload.CqlRowStore;
import dev.tutti.bench.workload.RowStore;
import dev.tutti.bench.workload.Workload;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import java.time.Duration;
import java.util.List;

/** The library's entry point: runs a scenario of a workload against any CQL cluster. */
public record Benchmark(
        ConnectionSettings connection, WorkloadSettings workload, ClusterControl cluster, Duration windowDuration) {

    /**
     * Connects, creates the schema, preloads, runs {@code scenario}, reads the data back and disconnects.
     *
     * @throws IllegalStateException if a bulk step or a call of the cluster control fails
     */
    public Report run(Scenario scenario, TextReporter reporter) throws InterruptedException {
        var run = new BenchRun(cluster, windowDuration, connection.requestTimeout(), reporter);
        try (SessionPool pool = SessionPool.connect(connection, workload.ringSlice())) {
            return execute(
                    run,
                    scenario,
                    workload,
                    createWorkload(pool, run.getViolations(), reporter),
                    (table, gracePeriod) -> {
                        List<RowStore> tableStores = CqlRowStore.createStores(pool, List.of(table), workload);
                        pool.changeSchema("ALTER TABLE %s WITH gc_grace_seconds = %d"
                                .formatted(pool.qualifyTable(table.getCqlName()), gracePeriod.toSeconds()));
                        return tableStores;
                    });
        }
    }

    private Workload createWorkload(SessionPool pool, Violations violations, TextReporter reporter) {
        if (workload.family() == WorkloadSettings.Family.ZOLT) {
            return new ZoltWorkload(
                    CqlRowStore.createStores(pool, ZoltWorkload.TABLES, workload), workload, violations);
        }
        var varied = new VariedWorkload(pool, workload, violations);
        reporter.printDescription(varied.describe());
        return varied;
    }

    static Report execute(
            BenchRun run, Scenario scenario, WorkloadSettings settings, Workload live, Dataset.TableFactory tables)
            throws InterruptedException {
        if (settings.preload()) {
            run.runStep("preload", live::preload);
        }
        scenario.execute(run, new Dataset(settings, live, tables));
        if (settings.readBack() != WorkloadSettings.ReadBack.NONE) {
            try {
                run.runStep("read_back", live::readBack);
            } catch (IllegalStateException e) {
                // The measurements and the wrong answers found so far remain valid.
                run.require(false, String.valueOf(e.getMessage()));
            }
        }
        return run.createReport();
    }
}
