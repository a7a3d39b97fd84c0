package dev.tutti.cli.support;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that succeeds by returning and fails by throwing. */
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    /** Writes results to {@code output}, which is standard output. */
    protected abstract void run(PrintWriter output) throws Exception;

    protected final CommandLine getCommandLine() {
        return spec.commandLine();
    }

    protected final PrintWriter getErrorOutput() {
        return spec.commandLine().getErr();
    }

    @Override
    public final Integer call() throws Exception {
        PrintWriter output = spec.commandLine().getOut();
        try {
            run(output);
        } finally {
            output.flush();
        }
        return ExitCode.OK;
    }
}
