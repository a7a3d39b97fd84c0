package dev.tutti.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/tutti}. */
@Command(name = "tutti", mixinStandardHelpOptions = true)
public final class TuttiCommand {
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TuttiCommand()).execute(arguments));
    }
}
