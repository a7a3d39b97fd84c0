package dev.tutti.bench;

import dev.tutti.bench.command.HeadlineCommand;
import dev.tutti.bench.command.SteadyCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code bench} command: steady load by itself, and the other scenarios as subcommands. */
@Command(
        name = "bench",
        description = "Drives any CQL cluster through the stock Java driver and checks every answer.",
        sortOptions = false,
        showDefaultValues = true,
        abbreviateSynopsis = true,
        subcommands = {HeadlineCommand.class})
public final class BenchCommand extends SteadyCommand {
    /** Runs the command without the rest of Tutti on the class path. */
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new BenchCommand()).execute(arguments));
    }
}
