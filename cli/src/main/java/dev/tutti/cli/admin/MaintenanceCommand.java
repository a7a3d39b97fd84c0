package dev.tutti.cli.admin;

import dev.tutti.cli.support.Quantities;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.MemberStatus;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that run now what otherwise runs by itself, on one node or on all. */
public abstract class MaintenanceCommand extends AdminCommand {
    @Option(names = "--all", description = "Run on every node of the cluster instead of only on --host.")
    boolean allNodes;

    abstract AdminEndpoint.Empty callNode(AdminClient client);

    abstract String describeOutcome();

    @Override
    protected final void run(AdminClient client, PrintWriter output) throws InterruptedException {
        List<String> hosts = allNodes
                ? client.call(AdminEndpoint.STATUS).nodes().stream()
                        .map(MemberStatus::address)
                        .toList()
                : List.of(getHost());
        int nodeCount = callNodes(hosts, this::callNode).size();
        output.println(
                describeOutcome() + " " + (allNodes ? Quantities.formatCount(nodeCount, "node") : getHost()) + ".");
    }

    @Command(name = "repair", description = "Run anti-entropy repair of a node's ranges now.")
    public static final class Repair extends MaintenanceCommand {
        @Option(names = "--full", description = "Compare all data instead of only the recent writes.")
        boolean full;

        @Option(names = "--wait", description = "Return when the repair has finished.")
        boolean waits;

        @Override
        AdminEndpoint.Empty callNode(AdminClient client) {
            return client.call(AdminEndpoint.REPAIR, new AdminEndpoint.RepairRequest(full, waits));
        }

        @Override
        String describeOutcome() {
            return waits ? "Repaired" : "Started repair on";
        }
    }

    @Command(name = "flush", description = "Write a node's memtables to sorted files now.")
    public static final class Flush extends MaintenanceCommand {
        @Override
        AdminEndpoint.Empty callNode(AdminClient client) {
            return client.call(AdminEndpoint.FLUSH);
        }

        @Override
        String describeOutcome() {
            return "Flushed";
        }
    }

    @Command(name = "compact", description = "Merge a node's sorted files and purge eligible tombstones now.")
    public static final class Compact extends MaintenanceCommand {
        @Override
        AdminEndpoint.Empty callNode(AdminClient client) {
            return client.call(AdminEndpoint.COMPACT);
        }

        @Override
        String describeOutcome() {
            return "Compacted";
        }
    }
}
