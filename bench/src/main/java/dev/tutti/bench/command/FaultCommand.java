package dev.tutti.bench.command;

import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A scenario that kills and restarts nodes under live load. */
abstract class FaultCommand extends ScenarioCommand {
    @Mixin
    LiveLoadOptions live = new LiveLoadOptions();

    @Mixin
    BaseRowsOption base = new BaseRowsOption();

    @Option(
            names = "--convergence-deadline",
            defaultValue = "60s",
            description = "Time from the restart within which the replicas must be identical.")
    Duration deadline = Duration.ZERO;

    @Option(names = "--after-convergence", defaultValue = "30s", description = "Measured time after convergence.")
    Duration afterConvergence = Duration.ZERO;

    /**
     * Saves a full scan, which took 103 s for 12 GiB. Off, because only that scan shows that the replicas are
     * identical. Turn it on for repeated latency runs on large data. See journal/measurements/ten-times-memory.md.
     */
    @Option(names = "--no-verify", description = "Skip the final comparison, which reads all data of every replica.")
    boolean skipsVerify;

    abstract Scenario createScenario(LiveLoad liveLoad, RecoveryPhase recovery);

    @Override
    final Scenario createScenario() {
        cluster.requireFaultCommands();
        return base.wrapScenario(createScenario(
                live.createLiveLoad(warmUp), new RecoveryPhase(deadline, afterConvergence, !skipsVerify)));
    }
}
