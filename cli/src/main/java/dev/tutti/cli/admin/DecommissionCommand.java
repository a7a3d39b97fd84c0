package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.config.NodeOptions;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Removes live nodes. */
@Command(name = "decommission", description = "Move the ranges of live nodes to the others, and stop them.")
public final class DecommissionCommand extends DepartureCommand {
    @Parameters(
            paramLabel = "NODE",
            description =
                    "All nodes that leave together, so that none receives ranges first. The default is --host, which otherwise must be one of them.")
    List<String> hosts = List.of();

    @Override
    protected String getHost() {
        return hosts.isEmpty() || getCommandLine().getParseResult().hasMatchedOption("--host")
                ? super.getHost()
                : hosts.getFirst();
    }

    @Override
    List<String> startDepartures(AdminClient client, Supplier<ClusterStatus> getStatus) {
        ClusterStatus status = getStatus.get();
        if (hosts.isEmpty()) {
            client.call(AdminEndpoint.DECOMMISSION);
            return List.of(status.reportingAddress());
        }
        List<String> addresses = hosts.stream()
                .map(host -> NodeOptions.resolveAddress("NODE", host))
                .distinct()
                .toList();
        // Earlier releases removed --host too, so neither removing nor keeping it is what every caller expects.
        if (!addresses.contains(status.reportingAddress())) {
            throw new CommandException("--host=" + status.reportingAddress() + " is not among the nodes " + addresses
                    + ", so no node leaves. List it too if it should leave, or else omit --host");
        }
        client.call(AdminEndpoint.DECOMMISSION_NODES, new AdminEndpoint.AddressesRequest(addresses));
        return addresses;
    }
}
