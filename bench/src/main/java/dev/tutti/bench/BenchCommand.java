package dev.tutti.bench;

import dev.tutti.bench.command.BenchCommandLines;
import dev.tutti.bench.command.BootstrapCommand;
import dev.tutti.bench.command.BreadthCommand;
import dev.tutti.bench.command.CheckCommand;
import dev.tutti.bench.command.ConditionalCommand;
import dev.tutti.bench.command.CountersCommand;
import dev.tutti.bench.command.DeletesCommand;
import dev.tutti.bench.command.DivergenceCommand;
import dev.tutti.bench.command.HeadlineCommand;
import dev.tutti.bench.command.HostileCommand;
import dev.tutti.bench.command.OutageCommand;
import dev.tutti.bench.command.OverloadCommand;
import dev.tutti.bench.command.RecordCommand;
import dev.tutti.bench.command.SteadyCommand;
import dev.tutti.bench.command.TombstonesCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code bench} command: steady load by itself, and the other scenarios as subcommands. */
@Command(
        name = "bench",
        description = "Drives any CQL cluster through the stock Java driver and checks every answer.",
        sortOptions = false,
        showDefaultValues = true,
        abbreviateSynopsis = true,
        subcommands = {
            HeadlineCommand.class,
            OutageCommand.class,
            DivergenceCommand.class,
            DeletesCommand.class,
            TombstonesCommand.class,
            BootstrapCommand.class,
            OverloadCommand.class,
            CountersCommand.class,
            ConditionalCommand.class,
            BreadthCommand.class,
            HostileCommand.class,
            RecordCommand.class,
            CheckCommand.class
        })
public final class BenchCommand extends SteadyCommand {
    /** Runs the command without the rest of Tutti on the class path. */
    public static void main(String[] arguments) {
        System.exit(BenchCommandLines.registerConverters(new CommandLine(new BenchCommand()))
                .execute(arguments));
    }
}
