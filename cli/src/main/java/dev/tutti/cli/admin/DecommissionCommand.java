package dev.tutti.cli.admin;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import picocli.CommandLine.Command;

/** Removes a live node. */
@Command(name = "decommission", description = "Move the ranges of the live node at --host to the others, and stop it.")
public final class DecommissionCommand extends DepartureCommand {
    @Override
    String startDeparture(AdminClient client, ClusterStatus status) {
        client.call(AdminEndpoint.DECOMMISSION);
        return status.reportingAddress();
    }
}
