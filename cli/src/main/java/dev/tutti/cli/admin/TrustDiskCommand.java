package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.MemberStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Ends the wait of restarted nodes for a proof of their disks. */
@Command(
        name = "trust-disk",
        description = {
            "Override: let a restarted node answer and vote although nothing confirms its disk.",
            "If the disk is an old copy, reads can miss acknowledged writes. See docs/runbook.md."
        })
public final class TrustDiskCommand extends AdminCommand {
    /** A node that has just started lists a dead peer as up until its probes of that peer have failed. */
    private static final Duration FAILURE_DETECTION_TIMEOUT = Duration.ofSeconds(20);

    /** A node that hangs or has lost power does not close its connection. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--all", description = "Trust the disk of every node that is up instead of only that of --host.")
    boolean allNodes;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + FAILURE_DETECTION_TIMEOUT.toNanos();
        var hosts = new ArrayList<>(listHosts(client));
        while (true) {
            try {
                List<String> outcomes = callNodes(hosts, this::trustDisk);
                for (int index = 0; index < hosts.size(); index++) {
                    output.println(hosts.get(index) + " " + outcomes.get(index));
                }
                return;
            } catch (CommandException e) {
                if (!allNodes || System.nanoTime() - deadlineNanos >= 0) {
                    throw e;
                }
                Thread.sleep(RETRY_INTERVAL);
                // The operator has not judged the disk of a node that starts meanwhile.
                hosts.retainAll(listHosts(client));
            }
        }
    }

    /** Returns the outcome. A node has no metrics before its shards run, and then trusts only its votes. */
    private String trustDisk(AdminClient node) {
        var _ = allNodes
                ? node.call(AdminEndpoint.TRUST_DISK, new AdminEndpoint.Empty(), CALL_TIMEOUT)
                : node.call(AdminEndpoint.TRUST_DISK);
        try {
            var _ = node.fetchMetrics();
            return "now treats its disk as current.";
        } catch (AdminException _) {
            return "now votes, but has not started, so its data is not trusted yet. Repeat the command if its ranges"
                    + " stay unready after the start.";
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
