package dev.tutti.bench.command;

import dev.tutti.bench.scenario.BaseRowsScenario;
import dev.tutti.bench.scenario.Scenario;
import picocli.CommandLine.Option;

/** The command-line form of {@link BaseRowsScenario}. */
final class BaseRowsOption {
    @Option(names = "--base-rows", description = "Rows to load first that no request touches; 20 million take 1 GB.")
    long rowCount;

    Scenario wrapScenario(Scenario scenario) {
        return new BaseRowsScenario(rowCount, scenario);
    }
}
