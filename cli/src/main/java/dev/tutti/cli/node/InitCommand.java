package dev.tutti.cli.node;

import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.Subcommand;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Generates credentials. */
@Command(
        name = "init",
        description = {
            "Generate a cluster's certificates, passwords and node configuration.",
            "Run it again on the same directory to add nodes or renew their certificates."
        })
public final class InitCommand extends Subcommand {
    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "ADDRESS",
            description = "The nodes. The first three of the first run become the seeds.")
    List<String> hosts = List.of();

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "Where to write (default: ${DEFAULT-VALUE}).")
    Path directory = Path.of("tutti-credentials");

    @Override
    protected void run(PrintWriter output) throws IOException, GeneralSecurityException {
        List<NodeCredentials> nodes = new ClusterCredentials(directory).generate(hosts);
        output.printf(
                """
                Wrote credentials for %s to %s.
                Copy each directory under nodes/ to its host, keep the rest private, and start each node:
                  tutti node --config %s --rack RACK --data-directory DIRECTORY
                If the cluster is new, found it once:
                  tutti found --host %s --credentials %2$s
                Then connect as the administrator:
                  tutti status --host %4$s --credentials %2$s
                """,
                Quantities.formatCount(nodes.size(), "node"),
                directory,
                nodes.getFirst().getConfigurationFile(),
                hosts.getFirst().replace("\uFEFF", ""));
    }
}
