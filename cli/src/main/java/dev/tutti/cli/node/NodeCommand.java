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
import picocli.CommandLine.Option;

/** Runs a node until it fails, is decommissioned or receives SIGTERM. */
@Command(
        name = "node",
        description = {
            "Run one node in the foreground.",
            "Without options it is a single-node cluster on loopback. SIGTERM drains and stops it."
        })
public final class NodeCommand extends Subcommand {
    /** Options that were not given stay absent, so that they do not override the configuration file. */
    private final Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--config",
            order = 5,
            paramLabel = "FILE",
            description = "A YAML configuration file, which options override.")
    @Nullable
    Path configurationFile;

    @Option(names = "--set", order = 6, paramLabel = "KEY=VALUE", description = "Set a configuration key. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--listen-address",
            order = 1,
            paramLabel = "ADDRESS",
            description = "The address of the CQL, internode and admin ports (default: 127.0.0.1).")
    void setListenAddress(String address) {
        overrides.put("listen_address", address);
    }

    @Option(
            names = "--seeds",
            order = 2,
            paramLabel = "ADDRESS[,ADDRESS]",
            description = "The nodes to join through. The first founds the cluster once all of them report empty.")
    void setSeeds(String seeds) {
        overrides.put("seeds", seeds);
    }

    @Option(
            names = "--rack",
            order = 3,
            paramLabel = "NAME",
            description = "The node's failure domain (default: rack1).")
    void setRack(String rack) {
        overrides.put("rack", rack);
    }

    @Option(
            names = "--data-directory",
            order = 4,
            paramLabel = "DIRECTORY",
            description = "Where the node stores its data (default: tutti-data).")
    void setDataDirectory(String directory) {
        overrides.put("data_directory", directory);
    }

    @Option(
            names = "--replace",
            order = 7,
            description = "Take over, with an empty disk, the node last seen at the listen address.")
    void setReplace(boolean replace) {
        overrides.put("replace", Boolean.toString(replace));
    }

    @Option(
            names = "--replace-address",
            order = 8,
            paramLabel = "ADDRESS",
            description = "Like --replace, for a dead node that had another address. Needs --node-is-stopped.")
    void setReplaceAddress(String address) {
        overrides.put("replace_address", address);
    }

    @Option(
            names = "--node-is-stopped",
            order = 9,
            description =
                    "Confirm that the node at --replace-address, or the original of a copied directory, is stopped.")
    void setNodeStopped(boolean isStopped) {
        overrides.put("node_is_stopped", Boolean.toString(isStopped));
    }

    @Option(
            names = "--accept-data-loss",
            order = 10,
            description = "Replace the node even if that may lose writes acknowledged at QUORUM.")
    void setDataLossAccepted(boolean isAccepted) {
        overrides.put("accept_data_loss", Boolean.toString(isAccepted));
    }

    @Option(
            names = "--insecure",
            order = 11,
            description = "Allow a listen address beyond loopback without credentials.")
    void setInsecure(boolean insecure) {
        overrides.put("insecure", Boolean.toString(insecure));
    }

    @Override
    protected void run(PrintWriter output) throws IOException {
        var values = new LinkedHashMap<>(settings);
        values.putAll(overrides);
        var running = new AtomicReference<@Nullable TuttiServer>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopOnSignal(running.get()), "shutdown"));
        try {
            TuttiServer.runUntilStopped(Configuration.load(configurationFile, values), running::set);
        } finally {
            running.set(null);
        }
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
