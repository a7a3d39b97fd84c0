package dev.tutti.bench.command;

import dev.tutti.bench.load.Pace;
import dev.tutti.bench.scenario.Scenario;
import dev.tutti.bench.scenario.TombstoneScenario;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@link TombstoneScenario}. */
@Command(name = "tombstones", description = "Reads the first 50 live rows behind many deleted ones, beside live load.")
public final class TombstonesCommand extends ScenarioCommand {
    @Mixin
    LiveLoadOptions live = new LiveLoadOptions();

    @Option(names = "--deleted-rows", description = "Deleted rows before the first live one.")
    int deletedRowCount = 100_000;

    @Option(names = "--tombstone-read-rate", description = "Such reads per second.")
    double readRate = 2;

    @Option(names = "--duration", defaultValue = "30s", description = "Time with such reads.")
    Duration duration = Duration.ZERO;

    @Override
    Scenario createScenario() {
        return new TombstoneScenario(
                live.createLiveLoad(warmUp), deletedRowCount, new Pace.OpenLoop(readRate), duration);
    }
}
