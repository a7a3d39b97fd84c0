package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** A command that makes a node leave the cluster, and follows the move of its ranges. */
abstract class DepartureCommand extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--no-wait", description = "Return once the move is decided. It also continues after Ctrl-C.")
    boolean returnsEarly;

    /** Requests the departures and returns the departing nodes' addresses. */
    abstract List<String> startDepartures(AdminClient client, ClusterStatus status);

    @Override
    protected final void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        ClusterStatus status = client.call(AdminEndpoint.STATUS);
        List<String> addresses = startDepartures(client, status);
        output.println("Moving the ranges of " + String.join(", ", addresses) + " to the other nodes.");
        if (returnsEarly) {
            return;
        }
        for (String address : addresses) {
            status = waitForDeparture(status, address, output);
        }
    }

    /** Returns the first status without address. */
    private ClusterStatus waitForDeparture(ClusterStatus initialStatus, String address, PrintWriter output)
            throws IOException, InterruptedException {
        ClusterStatus status = initialStatus;
        String lastProgress = "";
        boolean wasDeparting = false;
        for (Optional<MemberStatus> node = Statuses.findNode(status, address);
                node.isPresent();
                node = Statuses.findNode(status, address)) {
            if (wasDeparting && Statuses.isSettled(node.get())) {
                throw new CommandException("the departure of " + address + " was cancelled");
            }
            wasDeparting = !Statuses.isSettled(node.get());
            String progress = String.join("; ", StatusPrinter.describeMoves(status));
            if (!progress.isEmpty() && !progress.equals(lastProgress)) {
                output.println("  " + progress);
                lastProgress = progress;
            }
            Thread.sleep(POLL_INTERVAL);
            status = fetchNewerStatus(status, address);
        }
        output.println(address + " has left the cluster.");
        return status;
    }

    /** Asks the remaining nodes, since the departing one stops, and never goes back to an older epoch. */
    private ClusterStatus fetchNewerStatus(ClusterStatus previous, String departingAddress) throws IOException {
        List<String> hosts = previous.nodes().stream()
                .filter(node -> node.isUp() && !node.address().equals(departingAddress))
                .map(MemberStatus::address)
                .toList();
        for (String host : hosts) {
            try (AdminClient client = createClient(host)) {
                ClusterStatus status = client.call(AdminEndpoint.STATUS);
                return status.epoch() >= previous.epoch() ? status : previous;
            } catch (AdminException e) {
                getErrorOutput().println(e.getMessage());
            }
        }
        throw new CommandException("no remaining node answers. The move continues; follow it with 'tutti status'");
    }
}
