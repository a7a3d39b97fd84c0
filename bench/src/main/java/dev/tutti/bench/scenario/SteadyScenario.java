package dev.tutti.bench.scenario;

import dev.tutti.bench.load.LoadGenerator;
import dev.tutti.bench.load.OperationSource;
import dev.tutti.bench.load.Pace;
import java.time.Duration;
import java.util.List;

/** Load without faults. Only a wrong answer, or no answer at all, fails it. */
public record SteadyScenario(Pace pace, Duration warmUp, Duration duration) implements Scenario {
    @Override
    public void execute(BenchRun run, Dataset dataset) throws InterruptedException {
        execute(run, dataset.createLiveSources());
    }

    public void execute(BenchRun run, List<OperationSource> sources) throws InterruptedException {
        try (LoadGenerator load = run.startLoad(sources, pace)) {
            run.measure(load, "warm-up", warmUp);
            BenchRun.Phase steady = run.measure(load, "steady", duration);
            run.require(steady.windows().isEmpty() || steady.total().operationsPerSecond() > 0, "no request succeeded");
        }
    }
}
