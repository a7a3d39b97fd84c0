package dev.tutti.cli;

import dev.tutti.bench.BenchCommand;
import dev.tutti.cli.admin.CancelMoveCommand;
import dev.tutti.cli.admin.ClearDataLossCommand;
import dev.tutti.cli.admin.DecommissionCommand;
import dev.tutti.cli.admin.DrainCommand;
import dev.tutti.cli.admin.FoundCommand;
import dev.tutti.cli.admin.MaintenanceCommand;
import dev.tutti.cli.admin.RecoverMetadataCommand;
import dev.tutti.cli.admin.RemoveNodeCommand;
import dev.tutti.cli.admin.RequestsCommand;
import dev.tutti.cli.admin.RingCommand;
import dev.tutti.cli.admin.RollingRestartCommand;
import dev.tutti.cli.admin.SetRackCommand;
import dev.tutti.cli.admin.StatusCommand;
import dev.tutti.cli.admin.TrustDiskCommand;
import dev.tutti.cli.admin.VerifyCommand;
import dev.tutti.cli.local.ClusterCommand;
import dev.tutti.cli.local.DemoCommand;
import dev.tutti.cli.node.InitCommand;
import dev.tutti.cli.node.NodeCommand;
import dev.tutti.cli.shell.ShellCommand;
import dev.tutti.cli.snapshot.RestoreCommand;
import dev.tutti.cli.snapshot.SnapshotCommand;
import dev.tutti.cli.snapshot.SnapshotsCommand;
import dev.tutti.cli.support.BenchTuning;
import dev.tutti.cli.support.CommandLines;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/tutti}. The exit code is 0 on success, 1 on failure and 2 for invalid usage. */
@Command(
        name = "tutti",
        description = "A masterless, partitioned, replicated key-value store for Cassandra drivers.",
        footer = "%nRun 'tutti COMMAND --help' for a command's options.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = TuttiCommand.ManifestVersion.class)
public final class TuttiCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            FoundCommand.class,
            ShellCommand.class,
            BenchCommand.class,
            StatusCommand.class,
            RingCommand.class,
            RequestsCommand.class,
            VerifyCommand.class,
            MaintenanceCommand.Repair.class,
            MaintenanceCommand.Flush.class,
            MaintenanceCommand.Compact.class,
            DrainCommand.class,
            RollingRestartCommand.class,
            DecommissionCommand.class,
            RemoveNodeCommand.class,
            ClearDataLossCommand.class,
            CancelMoveCommand.class,
            SetRackCommand.class,
            SnapshotCommand.class,
            SnapshotsCommand.class,
            RestoreCommand.class,
            TrustDiskCommand.class,
            RecoverMetadataCommand.class);

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Print the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        BenchTuning.tuneIfBenchmark(arguments);
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    /**
     * Has only the subcommand that {@code arguments} name, if any, because reflecting on all is a third of a short run.
     */
    public static CommandLine createCommandLine(String... arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var commandLine = new CommandLine(new TuttiCommand());
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
        return CommandLines.configure(commandLine);
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = TuttiCommand.class.getPackage().getImplementationVersion();
            return new String[] {"tutti " + (version == null ? "(not packaged)" : version)};
        }
    }
}
