package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cql.CqlSettings;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A command that makes a node leave the cluster, and follows the move of its ranges. */
abstract class DepartureCommand extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** A departure that no status has shown after this time and this many epochs was cancelled between two polls. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

    private static final int CANCELLED_DEPARTURE_EPOCH_COUNT = 2;

    @Option(names = "--no-wait", description = "Return once the move is decided. It also continues after Ctrl-C.")
    boolean returnsEarly;

    /** Requests the departures and returns the departing nodes' addresses. */
    abstract List<String> startDepartures(AdminClient client, Supplier<ClusterStatus> getStatus) throws IOException;

    @Override
    protected final void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException {
        ClusterStatus status = returnsEarly ? null : client.call(AdminEndpoint.STATUS);
        List<String> addresses =
                startDepartures(client, () -> status != null ? status : client.call(AdminEndpoint.STATUS));
        output.println("Moving the ranges of " + String.join(", ", addresses) + " to the other nodes.");
        if (status != null) {
            waitForDepartures(status, addresses, output);
        }
    }

    private void waitForDepartures(ClusterStatus initialStatus, List<String> addresses, PrintWriter output)
            throws IOException, InterruptedException {
        ClusterStatus status = initialStatus;
        String lastProgress = "";
        long startNanos = System.nanoTime();
        // A node may be settled only because the status precedes its departure.
        List<MemberStatus> startedNodes = List.of();
        for (List<MemberStatus> nodes = findNodes(status, addresses);
                !nodes.isEmpty();
                nodes = findSameMembers(status, nodes)) {
            for (MemberStatus node : findSameMembers(status, startedNodes)) {
                if (Statuses.isSettled(node)) {
                    throw new CommandException("the departure of " + node.address() + " was cancelled");
                }
            }
            boolean mayBeCancelled = System.nanoTime() - startNanos > START_TIMEOUT.toNanos()
                    && status.epoch() >= initialStatus.epoch() + CANCELLED_DEPARTURE_EPOCH_COUNT;
            startedNodes = nodes.stream()
                    .filter(node -> mayBeCancelled || !Statuses.isSettled(node))
                    .toList();
            String progress = String.join("; ", StatusPrinter.describeMoves(status));
            if (!progress.isEmpty() && !progress.equals(lastProgress)) {
                output.println("  " + progress);
                lastProgress = progress;
            }
            Thread.sleep(POLL_INTERVAL);
            status = fetchNewerStatus(
                    status, nodes.stream().map(MemberStatus::address).toList());
        }
        // Until then a TRUNCATE or DROP is refused, because the timestamps of the nodes' last writes may be this far
        // ahead.
        Thread.sleep(CqlSettings.DEFAULTS.maxTimestampLead());
        addresses.forEach(address -> output.println(address + " has left the cluster."));
    }

    private static List<MemberStatus> findNodes(ClusterStatus status, List<String> addresses) {
        return status.nodes().stream()
                .filter(node -> addresses.contains(node.address()))
                .toList();
    }

    /** Returns the entries of status for nodes of an earlier one, whose addresses may have changed. */
    private static List<MemberStatus> findSameMembers(ClusterStatus status, List<MemberStatus> nodes) {
        return status.nodes().stream()
                .filter(node -> nodes.stream().anyMatch(node::isSameMember))
                .toList();
    }

    /** Asks the remaining nodes, since the departing ones stop, and never goes back to an older epoch. */
    private ClusterStatus fetchNewerStatus(ClusterStatus previous, List<String> departingAddresses) throws IOException {
        List<String> hosts = previous.nodes().stream()
                .filter(node -> node.isUp() && !departingAddresses.contains(node.address()))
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
