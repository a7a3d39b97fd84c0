package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.PrintWriter;
import picocli.CommandLine.Command;

/** Turns a node's clients away. */
@Command(name = "drain", description = "Move a node's clients to other nodes, before stopping it.")
public final class DrainCommand extends AdminCommand {
    @Override
    protected void run(AdminClient client, PrintWriter output) {
        client.call(AdminEndpoint.DRAIN);
        output.println(getHost() + " has no clients and can be stopped. It serves as a replica until then.");
    }
}
