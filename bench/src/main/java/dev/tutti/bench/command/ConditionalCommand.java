package dev.tutti.bench.command;

import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.keyed.ConditionalWorkload;
import dev.tutti.bench.keyed.KeyedWorkload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link ConditionalWorkload}. */
@Command(
        name = "conditional",
        description = "Update versioned rows by compare-and-set, and check that each is linearizable.")
public final class ConditionalCommand extends KeyedCommand {
    @Option(names = "--read-share", description = "Share of the operations that are reads at SERIAL.")
    double readShare;

    @Override
    KeyedWorkload createWorkload(SessionPool pool, Violations violations) {
        if (!(readShare >= 0 && readShare <= 1)) {
            throw new IllegalArgumentException("--read-share=" + readShare + " must be between 0 and 1");
        }
        return new ConditionalWorkload(pool, readShare, violations);
    }
}
