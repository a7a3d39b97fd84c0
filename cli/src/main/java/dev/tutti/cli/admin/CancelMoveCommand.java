package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.config.NodeOptions;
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
        ClusterStatus status = client.call(AdminEndpoint.STATUS);
        client.call(AdminEndpoint.CANCEL_MOVE, new AdminEndpoint.AddressRequest(movingHost));
        String address = NodeOptions.resolveAddress("NODE", movingHost);
        // A node that has cancelled its own join may exit, so only a --host that is another node is asked again.
        if (isAbsent(status, address) && isAwaited(client.call(AdminEndpoint.STATUS), address)) {
            output.printf(
                    "Recorded the cancellation, but %s does not answer. Ranges that have already moved wait for it.%n"
                            + "Start it, or give it up with 'tutti remove-node %s --node-is-stopped'.%n",
                    movingHost, movingHost);
        } else {
            output.println("Cancelled the move of " + movingHost + ". 'tutti status' shows any ranges that move back.");
        }
    }

    private static boolean isAbsent(ClusterStatus status, String address) {
        return Statuses.findNode(status, address)
                .filter(node -> node.report() == null)
                .isPresent();
    }

    private static boolean isAwaited(ClusterStatus status, String address) {
        return isAbsent(status, address) && status.movingRangeCount() > 0;
    }
}
