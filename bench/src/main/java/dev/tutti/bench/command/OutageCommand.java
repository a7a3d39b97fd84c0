package dev.tutti.bench.command;

import dev.tutti.bench.scenario.Backlog;
import dev.tutti.bench.scenario.CatchUpScenario;
import dev.tutti.bench.scenario.LiveLoad;
import dev.tutti.bench.scenario.RecoveryPhase;
import dev.tutti.bench.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A {@link CatchUpScenario} with a given number of missed writes. */
@Command(name = "outage", description = "Nodes miss many writes, then rejoin under live load.")
public final class OutageCommand extends FaultCommand {
    @Option(names = "--missed-writes", description = "Writes sent at full speed while the nodes are down.")
    long writeCount = 140_000_000;

    /**
     * Makes the backlog as large as the count of missed writes. Off, because the workload overwrites its busy rows.
     * Turn it on to measure the worst case of a catch-up. See journal/measurements/catch-up-runs.md.
     */
    @Option(
            names = "--distinct",
            description = "Each write goes to a new row instead of following the workload's skew.")
    boolean distinct;

    /**
     * Builds a distinct backlog with a tenth of the requests. Off, because the workload sends no such batches. Turn it
     * on for a backlog of hundreds of millions of rows. See journal/measurements/catch-up-runs.md.
     */
    @Option(names = "--batched", description = "Like --distinct, but ten rows per request.")
    boolean batched;

    @Override
    Scenario createScenario(LiveLoad liveLoad, RecoveryPhase recovery) {
        if (batched) {
            return new CatchUpScenario(liveLoad, new Backlog.Batched(writeCount), recovery);
        }
        return new CatchUpScenario(
                liveLoad, distinct ? new Backlog.Distinct(writeCount, 1) : new Backlog.Skewed(writeCount), recovery);
    }
}
