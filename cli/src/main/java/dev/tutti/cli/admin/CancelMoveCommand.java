package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Cancels a ring change. */
@Command(name = "cancel-move", description = "Cancel a node's join or decommission.")
public final class CancelMoveCommand extends AdminCommand {
    @Parameters(paramLabel = "NODE", description = "The joining or leaving node's address. --host is any live node.")
    String movingHost = "";

    @Override
    protected void run(AdminClient client, PrintWriter output) {
        client.call(AdminEndpoint.CANCEL_MOVE, new AdminEndpoint.AddressRequest(movingHost));
        output.println("Cancelled the move of " + movingHost + ". 'tutti status' shows any ranges that move back.");
    }
}
