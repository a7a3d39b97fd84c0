package dev.tutti.bench.command;

import dev.tutti.bench.scenario.Backlog;
import dev.tutti.bench.scenario.CatchUpScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A {@link CatchUpScenario} in which a fraction of the recent rows differs. */
@Command(
        name = "divergence",
        description = "Repairs a fraction of recently written rows; run the cluster with hints off.")
public final class DivergenceCommand extends FaultCommand {
    @Option(names = "--rows", description = "Recently written rows.")
    long rowCount = 1_000_000;

    @Option(names = "--diverged-share", description = "Fraction of them that the killed nodes miss.")
    double divergedShare = 0.01;

    @Override
    Scenario createScenario(LiveLoad liveLoad, RecoveryPhase recovery) {
        return new CatchUpScenario(liveLoad, new Backlog.Distinct(rowCount, divergedShare), recovery);
    }
}
