package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cluster.OperatorConfirmations;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.config.NodeOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Removes a dead node. */
@Command(
        name = "remove-node",
        description = {
            "Remove a dead node for good, and rebuild its ranges from the other copies.",
            "It cannot be cancelled, and the node can never return with its data."
        })
public final class RemoveNodeCommand extends DepartureCommand {
    @Parameters(paramLabel = "NODE", description = "The dead node's address. --host is any live node.")
    String deadHost = "";

    @Option(
            names = "--node-is-stopped",
            description = "Required. Confirm that the node's process is stopped, and not only cut off.")
    boolean isNodeStopped;

    /**
     * Allows a removal that too few other replicas cover. Off, because writes acknowledged at QUORUM may be lost. Turn
     * it on only if the data is lost for good. See journal/design/declaring-a-node-dead.md.
     */
    @Option(
            names = "--accept-data-loss",
            description = "Proceed even if the remaining replicas may lack writes acknowledged at QUORUM.")
    boolean acceptsDataLoss;

    @Override
    List<String> startDepartures(AdminClient client, Supplier<ClusterStatus> getStatus) throws IOException {
        String address = NodeOptions.resolveAddress("NODE", deadHost);
        Optional<MemberStatus> node = Statuses.findNode(getStatus.get(), address);
        if (node.isPresent()) {
            requireNotServing(node.get());
        }
        if (!isNodeStopped) {
            throw new CommandException(OperatorConfirmations.describeMissingStopConfirmation(address));
        }
        client.call(AdminEndpoint.REMOVE_NODE, new AdminEndpoint.RemovalRequest(address, true, acceptsDataLoss))
                .dataLossWarnings()
                .forEach(warning -> getErrorOutput().println("Warning: " + warning));
        return List.of(address);
    }

    /** Returns whether the process at the node's address reports another identity, as one of another cluster does. */
    private static boolean isOtherMember(AdminEndpoint.Readiness readiness, MemberStatus node) {
        return !readiness.hostId().equals(node.hostId());
    }

    /**
     * The members cannot tell a dead node from one that only clients reach, but this command may reach it too. A node
     * that is up in the status is checked as well, since it can be down when the removal arrives.
     */
    private void requireNotServing(MemberStatus node) throws IOException {
        try (AdminClient client = createClient(node.address())) {
            if (client.fetchReadiness()
                    .filter(readiness -> !isOtherMember(readiness, node))
                    .isPresent()) {
                throw new CommandException(
                        node.isUp()
                                ? node.address() + " is not down; use decommission"
                                : node.address() + " is cut off from the other nodes, but still serves clients, and"
                                        + " would answer them from outdated data. Reconnect it, or stop it and repeat the command");
            }
        }
    }
}
