package dev.tutti.cli.local;

import static dev.tutti.cli.support.Quantities.formatCount;

import dev.tutti.cli.preload.WriteFilesCommand;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Subcommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that control a {@link LocalCluster}. */
@Command(
        name = "cluster",
        description = "Start, stop or benchmark a cluster of processes on this machine.",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            ClusterCommand.Kill.class,
            ClusterCommand.Restart.class,
            ClusterBenchCommand.class,
            WriteFilesCommand.class
        })
public final class ClusterCommand {
    abstract static class DirectoryCommand extends Subcommand {
        @Option(
                names = "--directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "The cluster's directory.")
        Path directory = Path.of("");
    }

    @Command(
            name = "start",
            description = {
                "Start the nodes that are not running, and return when all serve.",
                "An existing directory keeps its earlier options, except those given again."
            })
    static final class Start extends DirectoryCommand {
        @Mixin
        LayoutOptions options = new LayoutOptions();

        @Override
        protected void run(PrintWriter output) throws IOException, GeneralSecurityException, InterruptedException {
            Optional<LocalClusterLayout> previous = LocalCluster.readLayout(directory);
            LocalClusterLayout layout = options.override(previous.orElse(LayoutOptions.DEFAULT_LAYOUT));
            if (previous.isPresent()) {
                requireCompatible(LocalCluster.open(directory), layout);
            }
            var cluster = LocalCluster.create(directory, layout, true);
            List<LocalNode> stoppedNodes = cluster.getNodes().stream()
                    .filter(node -> !node.isRunning())
                    .toList();
            output.println("Starting " + formatCount(stoppedNodes.size(), "node") + " in " + directory + ".");
            try {
                cluster.start();
            } catch (CommandException e) {
                LocalCluster.kill(stoppedNodes);
                throw e;
            }
            String connection = "--host " + layout.getAddress(1)
                    + (layout.isSecure()
                            ? " --credentials " + cluster.getCredentials().directory()
                            : "");
            output.printf(
                    "Serving on %s to %s. Next:%n  tutti status %s%n  tutti shell %3$s%n  tutti cluster stop --directory %s%n",
                    layout.getAddress(1), layout.getAddress(layout.nodeCount()), connection, directory);
        }

        private void requireCompatible(LocalCluster existing, LocalClusterLayout layout) {
            LocalClusterLayout previous = existing.getLayout();
            boolean hasData = existing.getNode(1).getDataDirectory().toFile().exists();
            if (hasData && (!layout.subnet().equals(previous.subnet()) || layout.rackCount() != previous.rackCount())) {
                throw new CommandException("the cluster in %s has --subnet %s and --racks %d, which cannot change"
                        .formatted(directory, previous.subnet(), previous.rackCount()));
            }
            if (existing.getNodes().stream().skip(layout.nodeCount()).anyMatch(LocalNode::isRunning)) {
                throw new CommandException("--nodes=" + layout.nodeCount()
                        + " leaves out running nodes; remove them first with 'tutti decommission'");
            }
        }
    }

    /** A command on the selected nodes, or on all if none is selected. */
    abstract static class SelectionCommand extends DirectoryCommand {
        @Option(names = "--node", split = ",", paramLabel = "NUMBER", description = "Only these nodes.")
        List<Integer> nodeNumbers = List.of();

        @Option(names = "--rack", split = ",", paramLabel = "NAME", description = "Only these racks, such as rack3.")
        List<String> racks = List.of();

        final List<LocalNode> selectNodes() throws IOException {
            var cluster = LocalCluster.open(directory);
            if (nodeNumbers.isEmpty() && racks.isEmpty()) {
                return cluster.getNodes();
            }
            return Stream.concat(
                            nodeNumbers.stream().map(cluster::getNode),
                            racks.stream().flatMap(rack -> cluster.getRack(rack).stream()))
                    .distinct()
                    .toList();
        }

        final List<LocalNode> selectRunningNodes() throws IOException {
            return selectNodes().stream().filter(LocalNode::isRunning).toList();
        }
    }

    @Command(name = "stop", description = "Stop nodes with SIGTERM. Their data stays.")
    static final class Stop extends SelectionCommand {
        @Override
        protected void run(PrintWriter output) throws IOException, InterruptedException {
            List<LocalNode> nodes = selectRunningNodes();
            LocalCluster.stop(nodes);
            for (LocalNode node : selectNodes()) {
                node.releaseResources();
            }
            output.println("Stopped " + formatCount(nodes.size(), "node") + ".");
        }
    }

    @Command(name = "kill", description = "Kill nodes with SIGKILL.")
    static final class Kill extends SelectionCommand {
        @Override
        protected void run(PrintWriter output) throws IOException, InterruptedException {
            List<LocalNode> nodes = selectRunningNodes();
            LocalCluster.kill(nodes);
            output.println("Killed " + formatCount(nodes.size(), "node") + ".");
        }
    }

    @Command(
            name = "restart",
            description = "Start killed or stopped nodes, and return when their client ports are open.")
    static final class Restart extends SelectionCommand {
        @Override
        protected void run(PrintWriter output) throws IOException, InterruptedException {
            List<LocalNode> nodes =
                    selectNodes().stream().filter(node -> !node.isRunning()).toList();
            LocalCluster.start(nodes);
            output.println("Restarted " + formatCount(nodes.size(), "node") + ".");
        }
    }
}
