package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a {@link ClusterStatus}. */
@Command(name = "status", description = "Show racks, nodes, ownership, repair lag, hints, tombstones and moves.")
public final class StatusCommand extends AdminCommand {
    @Option(names = "--json", description = "Print JSON, with every node.")
    boolean json;

    @Option(
            names = "--nodes",
            description = "List every node. By default a large cluster lists only those that need attention.")
    boolean allNodes;

    @Option(
            names = "--require-converged",
            paramLabel = "UNIX_MILLIS",
            description = "Exit with 1 unless all nodes serve clients and every copy has all writes before this time.")
    @Nullable
    Long convergedMillis;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws InterruptedException {
        ClusterStatus status = client.call(AdminEndpoint.STATUS);
        if (json) {
            output.println(AdminJson.format(status));
        } else {
            StatusPrinter.printStatus(status, allNodes, output);
        }
        if (convergedMillis != null) {
            requireConverged(collectReports(status), Instant.ofEpochMilli(convergedMillis));
        }
    }

    /** Asks the live nodes whose reports did not reach --host in time. */
    private List<NodeReport> collectReports(ClusterStatus status) throws InterruptedException {
        List<MemberStatus> unreported =
                status.nodes().stream().filter(node -> node.report() == null).toList();
        List<String> addresses = unreported.stream().map(MemberStatus::address).toList();
        String message = "convergence is unknown: there is no report from " + addresses;
        if (!unreported.stream().allMatch(MemberStatus::isUp)) {
            throw new CommandException(message);
        }
        try {
            return Stream.concat(
                            status.nodes().stream().map(MemberStatus::report).filter(Objects::nonNull),
                            callNodes(addresses, client -> client.call(AdminEndpoint.NODE)).stream())
                    .toList();
        } catch (CommandException e) {
            throw new CommandException(message + ": " + e.getMessage(), e);
        }
    }

    private static void requireConverged(List<NodeReport> reports, Instant time) {
        if (!reports.stream().allMatch(report -> Statuses.isConverged(report, time))) {
            throw new CommandException("repair has not passed " + time + " everywhere");
        }
        long servingCount = reports.stream()
                .filter(report -> report.state() == ProcessState.SERVING)
                .count();
        if (servingCount < reports.size()) {
            throw new CommandException("only " + servingCount + " of " + reports.size() + " nodes serve clients");
        }
    }
}
