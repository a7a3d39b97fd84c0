package dev.tutti.cli.local;

import dev.tutti.bench.BenchCommand;
import dev.tutti.bench.command.BenchCommandLines;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.CommandLines;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.Subcommand;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.security.NodeCredentials.Account;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs {@code tutti bench} against a {@link TemporaryCluster}, with a {@link RackOutage} as the fault. */
@Command(
        name = "bench",
        description = {
            "Run 'tutti bench' on a temporary cluster, whose last rack the fault scenarios kill.",
            "Example: taskset -c 6-13 tutti cluster bench --cpus 0-1:2-3:4-5 -- headline --rate 50000"
        })
final class ClusterBenchCommand extends Subcommand {
    @Mixin
    LayoutOptions options = new LayoutOptions();

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "Where to create the temporary directory (default: ${DEFAULT-VALUE}).")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--keep",
            description = "Keep the cluster in DIRECTORY/tutti-bench, and reuse it. Pass --no-preload to later runs.")
    boolean keepsData;

    @Parameters(paramLabel = "ARGUMENT", description = "After --, the arguments of 'tutti bench', without --hosts.")
    List<String> benchArguments = List.of();

    @Override
    protected void run(PrintWriter output) throws IOException, GeneralSecurityException, InterruptedException {
        LocalClusterLayout layout = options.override(LayoutOptions.DEFAULT_LAYOUT);
        try (var temporary = new TemporaryCluster(parentDirectory, layout, keepsData);
                var outage = new RackOutage(temporary.getCluster(), output)) {
            String[] arguments = createArguments(temporary.getCluster());
            CommandLine bench = CommandLines.configure(new CommandLine(new BenchCommand()))
                    .setOut(output)
                    .setErr(getErrorOutput());
            BenchCommandLines.provideControl(bench, outage);
            // Reports a usage error before the time to start the cluster is spent.
            if (CommandLine.printHelpIfRequested(bench.parseArgs(arguments))) {
                return;
            }
            output.println("Starting " + layout.nodeCount() + " nodes in " + temporary.getDirectory() + ".");
            temporary.getCluster().start();
            int exitCode = bench.execute(arguments);
            printDataSize(temporary.getCluster(), output);
            if (exitCode != ExitCode.OK) {
                throw new CommandException("the benchmark did not pass");
            }
        }
    }

    private static void printDataSize(LocalCluster cluster, PrintWriter output) {
        String memoryLimit = cluster.getLayout().memoryLimit();
        if (memoryLimit != null) {
            try (AdminClient client = cluster.getNode(1).createAdminClient()) {
                output.printf(
                        "node1 holds %s of data, with --memory-limit=%s.%n",
                        Quantities.formatBytes(client.call(AdminEndpoint.NODE).dataBytes()), memoryLimit);
            }
        }
    }

    private String[] createArguments(LocalCluster cluster) {
        var arguments = new ArrayList<>(benchArguments);
        arguments.add("--hosts="
                + cluster.getNodes().stream().map(LocalNode::getAddress).collect(Collectors.joining(",")));
        arguments.add("--port=" + cluster.getNode(1).getClientAddress().getPort());
        if (cluster.getLayout().isSecure()) {
            arguments.add("--tls-ca=" + cluster.getCredentials().getCaFile());
            arguments.add("--username=" + Account.ADMIN.getUserName());
            arguments.add("--password-file=" + cluster.getCredentials().getPasswordFile(Account.ADMIN));
        }
        return arguments.toArray(String[]::new);
    }
}
