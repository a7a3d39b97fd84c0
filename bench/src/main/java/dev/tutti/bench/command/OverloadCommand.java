package dev.tutti.bench.command;

import dev.tutti.bench.load.Pace;
import dev.tutti.bench.scenario.OverloadScenario;
import dev.tutti.bench.scenario.Scenario;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link OverloadScenario}. */
@Command(name = "overload", description = "Offers a multiple of the capacity, then measures the recovery at --rate.")
public final class OverloadCommand extends ScenarioCommand {
    @Mixin
    LiveLoadOptions live = new LiveLoadOptions();

    @Option(names = "--concurrency", description = "Requests in flight while the capacity is measured.")
    int concurrency = 512;

    @Option(names = "--factor", description = "Offered rate as a multiple of the capacity.")
    double factor = 3;

    @Option(names = "--duration", defaultValue = "30s", description = "Time at saturation, and again in overload.")
    Duration duration = Duration.ZERO;

    @Override
    Scenario createScenario() {
        return new OverloadScenario(live.createLiveLoad(warmUp), new Pace.Saturation(concurrency), factor, duration);
    }
}
