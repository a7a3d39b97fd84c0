package dev.tutti.cli;

import dev.tutti.bench.BenchCommand;
import dev.tutti.cli.admin.CancelMoveCommand;
import dev.tutti.cli.admin.DecommissionCommand;
import dev.tutti.cli.admin.MaintenanceCommand;
import dev.tutti.cli.admin.NodeActionCommand;
import dev.tutti.cli.admin.RemoveNodeCommand;
import dev.tutti.cli.admin.RequestsCommand;
import dev.tutti.cli.admin.RingCommand;
import dev.tutti.cli.admin.StatusCommand;
import dev.tutti.cli.admin.VerifyCommand;
import dev.tutti.cli.local.ClusterCommand;
import dev.tutti.cli.local.DemoCommand;
import dev.tutti.cli.node.InitCommand;
import dev.tutti.cli.node.NodeCommand;
import dev.tutti.cli.shell.ShellCommand;
import dev.tutti.cli.snapshot.RestoreCommand;
import dev.tutti.cli.snapshot.SnapshotCommand;
import dev.tutti.cli.support.CommandLines;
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
        versionProvider = TuttiCommand.ManifestVersion.class,
        subcommands = {
            DemoCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            ShellCommand.class,
            BenchCommand.class,
            StatusCommand.class,
            RingCommand.class,
            RequestsCommand.class,
            VerifyCommand.class,
            MaintenanceCommand.Repair.class,
            MaintenanceCommand.Flush.class,
            MaintenanceCommand.Compact.class,
            NodeActionCommand.Drain.class,
            DecommissionCommand.class,
            RemoveNodeCommand.class,
            CancelMoveCommand.class,
            SnapshotCommand.class,
            RestoreCommand.class,
            NodeActionCommand.TrustDisk.class,
            NodeActionCommand.RecoverMetadata.class
        })
public final class TuttiCommand {
    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Print the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return CommandLines.configure(new CommandLine(new TuttiCommand()));
    }

    static final class ManifestVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = TuttiCommand.class.getPackage().getImplementationVersion();
            return new String[] {"tutti " + (version == null ? "(not packaged)" : version)};
        }
    }
}
