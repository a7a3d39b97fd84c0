package dev.tutti.bench.command;

import dev.tutti.bench.scenario.BootstrapScenario;
import dev.tutti.bench.scenario.Scenario;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link BootstrapScenario}. */
@Command(name = "fill", description = "A new node joins and takes its share of the data, under live load.")
public final class BootstrapCommand extends ScenarioCommand {
    @Mixin
    LiveLoadOptions live = new LiveLoadOptions();

    @Mixin
    BaseRowsOption base = new BaseRowsOption();

    @Option(names = "--after-fill", defaultValue = "30s", description = "Measured time after the node owns its ranges.")
    Duration afterBootstrap = Duration.ZERO;

    @Override
    Scenario createScenario() {
        cluster.requireBootstrapCommands();
        return base.wrapScenario(new BootstrapScenario(live.createLiveLoad(warmUp), afterBootstrap));
    }
}
