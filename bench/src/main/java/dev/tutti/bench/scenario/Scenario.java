package dev.tutti.bench.scenario;

/** A sequence of load phases and faults, with the rule that judges it. */
public interface Scenario {
    /** Runs the phases and adds results and unmet conditions to {@code run}. The workload is already preloaded. */
    void execute(BenchRun run, Dataset dataset) throws InterruptedException;
}
