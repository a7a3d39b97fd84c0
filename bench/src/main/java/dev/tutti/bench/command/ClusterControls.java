package dev.tutti.bench.command;

import dev.tutti.bench.scenario.ClusterControl;
import picocli.CommandLine;

/** For programs that run the bench command and control the cluster themselves. */
public final class ClusterControls {
    private ClusterControls() {}

    /** Makes {@code command} and its subcommands use {@code control} instead of the shell command options. */
    public static void provideControl(CommandLine command, ClusterControl control) {
        for (var mixin : command.getCommandSpec().mixins().values()) {
            if (mixin.userObject() instanceof ShellClusterControl options) {
                options.providedControl = control;
            }
        }
        command.getSubcommands().values().forEach(subcommand -> provideControl(subcommand, control));
    }
}
