package dev.tutti.cli.node;

import dev.tutti.cli.support.Subcommand;
import dev.tutti.server.TuttiServer;
import dev.tutti.server.config.Configuration;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** Runs a node until it fails, is decommissioned or receives SIGTERM. */
@Command(
        name = "node",
        description = {
            "Run one node in the foreground.",
            "Without options it is a single-node cluster on loopback. SIGTERM drains and stops it."
        })
public final class NodeCommand extends Subcommand {
    @Option(
            names = "--listen-address",
            paramLabel = "ADDRESS",
            description = "The address of the CQL, internode and admin ports (default: 127.0.0.1).")
    @Nullable
    String listenAddress;

    @Option(
            names = "--seeds",
            paramLabel = "ADDRESS[,ADDRESS]",
            description = "The nodes to join through. For a new cluster, start all of them and run 'tutti found'.")
    @Nullable
    String seeds;

    @Option(names = "--rack", paramLabel = "NAME", description = "The node's failure domain (default: rack1).")
    @Nullable
    String rack;

    @Option(
            names = "--data-directory",
            paramLabel = "DIRECTORY",
            description = "Where the node stores its data (default: tutti-data).")
    @Nullable
    String dataDirectory;

    @Option(names = "--config", paramLabel = "FILE", description = "A YAML configuration file, which options override.")
    @Nullable
    Path configurationFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Set a configuration key. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--replace",
            description = "Take over, with an empty disk, the node last seen at the listen address.")
    boolean replace;

    @Option(
            names = "--replace-address",
            paramLabel = "ADDRESS",
            description = "Like --replace, for a dead node that had another address. Needs --node-is-stopped.")
    @Nullable
    String replaceAddress;

    @Option(
            names = "--node-is-stopped",
            description =
                    "Confirm that the node at --replace-address, or the original of a copied directory, is stopped.")
    boolean nodeIsStopped;

    @Option(
            names = "--accept-data-loss",
            description = "Replace the node even if that may lose writes acknowledged at QUORUM.")
    boolean acceptDataLoss;

    @Option(names = "--insecure", description = "Allow a listen address beyond loopback without credentials.")
    boolean insecure;

    @Override
    protected void run(PrintWriter output) throws IOException {
        var running = new AtomicReference<@Nullable TuttiServer>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(running.get()), "shutdown"));
        try {
            TuttiServer.runUntilStopped(Configuration.load(configurationFile, collectOverrides()), running::set);
        } finally {
            running.set(null);
        }
    }

    /** Each option that was given sets the configuration key of its name, except --config and --set. */
    private Map<String, String> collectOverrides() {
        var overrides = new LinkedHashMap<>(settings);
        for (OptionSpec option : getCommandLine().getParseResult().matchedOptions()) {
            String key = option.longestName().substring("--".length()).replace('-', '_');
            if (!key.equals("config") && !key.equals("set")) {
                overrides.put(key, option.<Object>getValue().toString());
            }
        }
        return overrides;
    }

    private static void stopOnSignal(@Nullable TuttiServer server) {
        if (server != null) {
            try (server) {
                server.drain();
            }
            // The JVM would report a requested, clean stop as a failure, with the code 128 + signal.
            Runtime.getRuntime().halt(ExitCode.OK);
        }
    }
}
