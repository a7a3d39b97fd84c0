package dev.tutti.bench.command;

import dev.tutti.bench.load.Pace;
import dev.tutti.bench.scenario.Scenario;
import dev.tutti.bench.scenario.SteadyScenario;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of {@link SteadyScenario}. */
public class SteadyCommand extends ScenarioCommand {
    @Option(names = "--rate", description = "Offered operations per second; 0 saturates the cluster.")
    double rate;

    @Option(names = "--concurrency", description = "Requests in flight at saturation.")
    int concurrency = 512;

    @Option(names = "--duration", defaultValue = "60s", description = "Measured time.")
    Duration duration = Duration.ZERO;

    @Override
    final Scenario createScenario() {
        return new SteadyScenario(
                rate == 0 ? new Pace.Saturation(concurrency) : new Pace.OpenLoop(rate), warmUp, duration);
    }
}
