package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

/** The commands that make one call, without parameters, to one node. */
public abstract class NodeActionCommand extends AdminCommand {
    private final AdminEndpoint<AdminEndpoint.Empty, AdminEndpoint.Empty> endpoint;
    private final String outcome;

    NodeActionCommand(AdminEndpoint<AdminEndpoint.Empty, AdminEndpoint.Empty> endpoint, String outcome) {
        this.endpoint = endpoint;
        this.outcome = outcome;
    }

    @Override
    protected final void run(AdminClient client, PrintWriter output) {
        client.call(endpoint);
        output.println(getHost() + " " + outcome);
    }

    @Command(name = "drain", description = "Move a node's clients to other nodes, before stopping it.")
    public static final class Drain extends NodeActionCommand {
        public Drain() {
            super(AdminEndpoint.DRAIN, "has no clients and can be stopped. It serves as a replica until then.");
        }
    }

    @Command(
            name = "recover-metadata",
            description = {
                "Override: continue after the permanent loss of a majority of metadata acceptors.",
                "The lost acceptors must never start again with their disks. See docs/runbook.md."
            })
    public static final class RecoverMetadata extends NodeActionCommand {
        public RecoverMetadata() {
            super(AdminEndpoint.RECOVER_METADATA, "appointed live acceptors. Now replace the lost nodes.");
        }
    }
}
