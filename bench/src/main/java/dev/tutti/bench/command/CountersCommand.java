package dev.tutti.bench.command;

import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.client.SessionPool;
import dev.tutti.bench.keyed.CounterWorkload;
import dev.tutti.bench.keyed.KeyedWorkload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@link CounterWorkload}. */
@Command(name = "counters", description = "Increment counters, and check that each ends at the sum of its increments.")
public final class CountersCommand extends KeyedCommand {
    @Option(names = "--consistency", description = "Consistency level of the increments.")
    DefaultConsistencyLevel consistency = DefaultConsistencyLevel.QUORUM;

    @Override
    KeyedWorkload createWorkload(SessionPool pool, Violations violations) {
        return new CounterWorkload(pool, keyCount, consistency);
    }
}
