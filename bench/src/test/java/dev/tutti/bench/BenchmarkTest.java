package dev.tutti.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tutti.bench.check.ViolationKind;
import dev.tutti.bench.load.Pace;
import dev.tutti.bench.load.Window;
import dev.tutti.bench.report.Report;
import dev.tutti.bench.report.ReportFiles;
import dev.tutti.bench.report.TextReporter;
import dev.tutti.bench.scenario.Backlog;
import dev.tutti.bench.scenario.BaseRowsScenario;
import dev.tutti.bench.scenario.BenchRun;
import dev.tutti.bench.scenario.BootstrapScenario;
import dev.tutti.bench.scenario.CatchUpScenario;
import dev.tutti.bench.scenario.ClusterControl;
import dev.tutti.bench.scenario.HeadlineScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import dev.tutti.bench.scenario.SteadyScenario;
import dev.tutti.bench.scenario.TombstoneScenario;
import dev.tutti.bench.workload.RowStore;
import dev.tutti.bench.workload.WorkloadSettings;
import dev.tutti.bench.workload.ZoltWorkload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs whole scenarios on an in-memory store. No assertion depends on a measured latency. */
class BenchmarkTest {
    private static final Duration WINDOW = Duration.ofMillis(100);
    private static final LiveLoad LIVE_LOAD = new LiveLoad(new Pace.OpenLoop(2000), WINDOW, WINDOW, 5);
    private static final RecoveryPhase RECOVERY = new RecoveryPhase(Duration.ofMinutes(1), WINDOW);
    private static final Scenario HEADLINE = new HeadlineScenario(LIVE_LOAD, WINDOW, RECOVERY);

    private final InMemoryStore store = new InMemoryStore();
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void reportsEveryHeadlinePhaseInJsonAndCsv(@TempDir Path directory) throws Exception {
        Report report = runScenario(HEADLINE);
        ReportFiles.writeJson(report, directory.resolve("report.json"));
        ReportFiles.writeCsv(report, directory.resolve("report.csv"));

        assertThat(report.phases())
                .map(Window::phase)
                .containsExactly("warm-up", "healthy", "outage", "catch-up", "converged");
        assertCorrect(report);
        var json = new ObjectMapper().readTree(directory.resolve("report.json").toFile());
        assertThat(json.at("/results/convergence_seconds").isNumber()).isTrue();
        assertThat(json.at("/passed").isBoolean()).isTrue();
        List<String> lines = Files.readAllLines(directory.resolve("report.csv"));
        assertThat(lines).hasSize(report.windows().size() + 1);
        assertThat(lines.getFirst()).contains("reads.p99_millis");
    }

    @Test
    void failsWhenReplicasDoNotConvergeOrDiffer() throws InterruptedException {
        cluster.converges = false;

        Report report = runScenario(new HeadlineScenario(LIVE_LOAD, WINDOW, new RecoveryPhase(Duration.ZERO, WINDOW)));

        assertThat(report.unmetConditions())
                .anyMatch(condition -> condition.startsWith("replicas were not identical"))
                .anyMatch(condition -> condition.contains("differing replicas"));
    }

    @Test
    void countsRefusalsAsSlowAndAsUnexpectedErrors() throws InterruptedException {
        cluster.outageBehavior = InMemoryStore.Behavior.REFUSES_WRITES;

        Report report = runScenario(new HeadlineScenario(LIVE_LOAD, Duration.ofSeconds(1), RECOVERY));

        assertThat(report.results().get("worst_window_p99_millis")).isGreaterThanOrEqualTo(12_000);
        assertThat(report.unmetConditions()).anyMatch(condition -> condition.contains("NoNodeAvailable"));
    }

    @Test
    @Timeout(60)
    void endsPhaseThatIsShorterThanAWindowAfterItsDuration() throws InterruptedException {
        Report report =
                runScenario(new SteadyScenario(new Pace.OpenLoop(2000), Duration.ZERO, WINDOW), Duration.ofHours(1));

        assertThat(report.windows()).hasSize(1);
    }

    @Test
    void abortsWhenRestartFails() {
        cluster.restartFails = true;

        assertThatThrownBy(() -> runScenario(HEADLINE)).hasMessageContaining("restart failed");
    }

    static Stream<Scenario> createScenarios() {
        return Stream.of(
                new CatchUpScenario(LIVE_LOAD, new Backlog.Skewed(2000), RECOVERY),
                new CatchUpScenario(LIVE_LOAD, new Backlog.Distinct(2005, 0.3), RECOVERY),
                new CatchUpScenario(LIVE_LOAD, new Backlog.Deletes(2000, Duration.ZERO), RECOVERY),
                new TombstoneScenario(LIVE_LOAD, 1500, new Pace.Saturation(1), WINDOW));
    }

    @ParameterizedTest
    @MethodSource("createScenarios")
    void acceptsCorrectStore(Scenario scenario) throws InterruptedException {
        assertCorrect(runScenario(scenario));
    }

    @Test
    void detectsDeletesLostDuringOutage() throws InterruptedException {
        cluster.outageBehavior = InMemoryStore.Behavior.DROPS_DELETES;

        Report report = runScenario(new CatchUpScenario(LIVE_LOAD, new Backlog.Deletes(2000, Duration.ZERO), RECOVERY));

        assertThat(report.violations().counts().get(ViolationKind.UNDONE_DELETE))
                .isGreaterThan(50);
        assertThat(report.hasPassed()).isFalse();
    }

    @Test
    void reportsBootstrapRateOnBaseRows() throws InterruptedException {
        Report report = runScenario(new BaseRowsScenario(120, new BootstrapScenario(LIVE_LOAD, Duration.ZERO)));

        assertCorrect(report);
        assertThat(report.results()).containsKey("base_rows_seconds").containsEntry("fill_megabytes_per_second", 150.0);
    }

    @Test
    void reportsIncreaseOfCountersDuringCatchUp() throws InterruptedException {
        Report report = runScenario(new CatchUpScenario(LIVE_LOAD, new Backlog.Distinct(10, 1), RECOVERY));

        assertThat(report.results()).containsEntry("catch_up_rows_total", 7.0).doesNotContainKey("catch_up_lag");
    }

    private static void assertCorrect(Report report) {
        assertThat(report.violations().examples()).isEmpty();
        assertThat(report.unmetConditions()).allMatch(condition -> condition.startsWith("p99"));
    }

    private Report runScenario(Scenario scenario) throws InterruptedException {
        return runScenario(scenario, WINDOW);
    }

    private Report runScenario(Scenario scenario, Duration window) throws InterruptedException {
        var run = new BenchRun(
                cluster, window, Duration.ofSeconds(12), new TextReporter(new PrintWriter(Writer.nullWriter())));
        List<RowStore> stores = List.of(store, store);
        var settings = WorkloadSettings.createDefault(1, 50);
        return Benchmark.execute(
                run, scenario, settings, new ZoltWorkload(stores, settings, run.getViolations()), (_, _) -> stores);
    }

    private final class FakeCluster implements ClusterControl {
        InMemoryStore.Behavior outageBehavior = InMemoryStore.Behavior.CORRECT;
        boolean converges = true;
        boolean restartFails;
        volatile double receivedRowCount = 5;

        @Override
        public void kill() {
            store.setBehavior(outageBehavior);
        }

        @Override
        public void restart() throws IOException {
            if (restartFails) {
                throw new IOException("restart failed");
            }
            store.setBehavior(InMemoryStore.Behavior.CORRECT);
            receivedRowCount = 12;
        }

        @Override
        public BootstrapResult addNode() {
            return new BootstrapResult(Duration.ofSeconds(2), 300_000_000);
        }

        @Override
        public Map<String, Double> readCounters() {
            return Map.of("rows_total", receivedRowCount, "lag", 1.0);
        }

        @Override
        public boolean isConverged(Instant time) {
            return converges;
        }

        @Override
        public boolean verifyReplicas() {
            return converges;
        }

        @Override
        public List<Long> getServerPids() {
            return List.of();
        }
    }
}
