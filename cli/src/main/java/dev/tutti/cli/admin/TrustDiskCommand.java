package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.replication.DiskOverride;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.MemberStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Ends the wait of restarted nodes for a proof of their disks. */
@Command(
        name = "trust-disk",
        description = {
            "Override: let a restarted node answer and vote although nothing confirms its disk.",
            "It needs --not-restored, --accept-data-loss or both, and fails if it leaves ranges waiting. See docs/operate/runbook/trust-disk.md."
        })
public final class TrustDiskCommand extends AdminCommand {
    /** A node that has just started lists a dead peer as up until its probes of that peer have failed. */
    private static final Duration FAILURE_DETECTION_TIMEOUT = Duration.ofSeconds(20);

    /** A node that hangs or has lost power does not close its connection. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--all", description = "Trust the disk of every node that is up instead of only that of --host.")
    boolean allNodes;

    /**
     * Lets a rebooted node serve while a peer is down. Off, because only the operator knows that the disk is no old
     * image. Turn it on if that holds and the peer cannot start. See journal/design/override-confirmations.md.
     */
    @Option(
            names = "--not-restored",
            description = "State that the disk was not restored from an image or a copy. This only confirms a restart.")
    boolean isNotRestored;

    /**
     * Ends the wait of ranges that no replica can rebuild. Off, because their lost rows stay lost and deleted rows may
     * return. Turn it on only if the data is lost for good. See journal/design/override-confirmations.md.
     */
    @Option(
            names = "--accept-data-loss",
            description = "Also let damaged or rebuilding ranges answer, if no other replica can supply their data.")
    boolean acceptsDataLoss;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws InterruptedException {
        try {
            var _ = DiskOverride.Mode.of(isNotRestored, acceptsDataLoss);
        } catch (IllegalArgumentException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
        long deadlineNanos = System.nanoTime() + FAILURE_DETECTION_TIMEOUT.toNanos();
        var hosts = new ArrayList<>(listHosts(client));
        // A repeated call would find nothing to override, so each node's first report is the one to print.
        var reportsByHost = new ConcurrentSkipListMap<String, OverrideReport>();
        try {
            while (!tryTrustDisks(hosts, reportsByHost, deadlineNanos)) {
                Thread.sleep(RETRY_INTERVAL);
                hosts.removeAll(reportsByHost.keySet());
                // The operator has not judged the disk of a node that starts meanwhile.
                hosts.retainAll(listHosts(client));
            }
        } finally {
            reportsByHost.forEach((host, report) -> StatusPrinter.printOverride(host, report, output));
        }
        if (reportsByHost.values().stream().anyMatch(report -> !report.waits().isEmpty())) {
            throw new CommandException("the override left ranges or metadata waiting, as listed");
        }
    }

    private boolean tryTrustDisks(List<String> hosts, Map<String, OverrideReport> reportsByHost, long deadlineNanos)
            throws InterruptedException {
        var request = new AdminEndpoint.OverrideRequest(isNotRestored, acceptsDataLoss);
        try {
            var _ = callNodes(
                    hosts,
                    node -> reportsByHost.computeIfAbsent(
                            node.getHost(),
                            _ -> allNodes
                                    ? node.call(AdminEndpoint.TRUST_DISK, request, CALL_TIMEOUT)
                                    : node.call(AdminEndpoint.TRUST_DISK, request)));
            return true;
        } catch (CommandException e) {
            if (!allNodes || System.nanoTime() - deadlineNanos >= 0) {
                throw e;
            }
            return false;
        }
    }

    private List<String> listHosts(AdminClient client) {
        return allNodes
                ? client.call(AdminEndpoint.STATUS).nodes().stream()
                        .filter(MemberStatus::isUp)
                        .map(MemberStatus::address)
                        .toList()
                : List.of(getHost());
    }
}
