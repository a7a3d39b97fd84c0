package dev.tutti.bench.command;

import dev.tutti.bench.scenario.Backlog;
import dev.tutti.bench.scenario.CatchUpScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A {@link CatchUpScenario} whose backlog is deletes. */
@Command(name = "deletes", description = "Nodes miss mass deletes and stay down for longer than the grace period.")
public final class DeletesCommand extends FaultCommand {
    @Option(names = "--deletes", description = "Rows deleted while the nodes are down.")
    long deleteCount = 10_000_000;

    @Option(names = "--grace-period", defaultValue = "30s", description = "The table's gc_grace_seconds.")
    Duration gracePeriod = Duration.ZERO;

    @Override
    Scenario createScenario(LiveLoad liveLoad, RecoveryPhase recovery) {
        return new CatchUpScenario(liveLoad, new Backlog.Deletes(deleteCount, gracePeriod), recovery);
    }
}
