package dev.tutti.cli.support;

import dev.tutti.bench.command.BenchCommandLines;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Gives every command the same value syntax, help option, help layout and error output. */
public final class CommandLines {
    private static final String STACK_TRACE_VARIABLE = "TUTTI_DEBUG";
    private static final int HELP_WIDTH = 100;

    private CommandLines() {}

    public static CommandLine configure(CommandLine commandLine) {
        configureHelp(commandLine);
        return BenchCommandLines.registerConverters(commandLine)
                .setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_WIDTH)
                .setExecutionStrategy(CommandLines::runCommand)
                .setParameterExceptionHandler(CommandLines::reportUsageError)
                .setExecutionExceptionHandler(CommandLines::reportFailure);
    }

    /**
     * Flushes {@code output}, which is standard output. It and the {@code System.out} beneath it swallow write errors.
     *
     * @throws CommandException if a write has failed, as on a full disk or a closed pipe
     */
    public static void checkOutput(PrintWriter output) {
        if (output.checkError() || System.out.checkError()) {
            throw new CommandException("cannot write to standard output, so the output is incomplete");
        }
    }

    private static int runCommand(ParseResult parseResult) {
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        CommandLine command = parseResult.asCommandLineList().getLast();
        try {
            checkOutput(command.getOut());
            return exitCode;
        } catch (CommandException e) {
            return reportFailure(e, command, parseResult);
        }
    }

    private static void configureHelp(CommandLine commandLine) {
        CommandSpec spec = commandLine.getCommandSpec();
        spec.usageMessage().sortOptions(false).abbreviateSynopsis(true);
        if (spec.findOption("--help") == null) {
            spec.addOption(OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .order(Integer.MAX_VALUE)
                    .description("Print this help.")
                    .build());
        }
        commandLine.getSubcommands().values().forEach(CommandLines::configureHelp);
    }

    private static int reportUsageError(ParameterException error, String[] arguments) {
        CommandLine command = error.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        String name = command.getCommandSpec().qualifiedName();
        errorOutput.println(name + ": " + error.getMessage());
        if (arguments.length == 0) {
            command.usage(errorOutput);
        } else if (!UnmatchedArgumentException.printSuggestions(error, errorOutput)) {
            errorOutput.println("Run '" + name + " --help' for the usage.");
        }
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception error, CommandLine command, ParseResult unused) {
        command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + Errors.describeError(error));
        if (System.getenv(STACK_TRACE_VARIABLE) != null) {
            error.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }
}
