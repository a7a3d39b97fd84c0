package dev.tutti.bench.command;

import dev.tutti.bench.scenario.HeadlineScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The options of {@link HeadlineScenario}. */
@Command(name = "headline", description = "A fixed rate through a rack outage and the catch-up.")
public final class HeadlineCommand extends FaultCommand {
    @Option(names = "--outage", defaultValue = "60s", description = "Time from the kill to the restart.")
    Duration outage = Duration.ZERO;

    @Override
    Scenario createScenario(LiveLoad liveLoad, RecoveryPhase recovery) {
        return new HeadlineScenario(liveLoad, outage, recovery);
    }
}
