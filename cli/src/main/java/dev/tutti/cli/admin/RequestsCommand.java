package dev.tutti.cli.admin;

import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.TextTable;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.RequestReport;
import dev.tutti.server.api.RequestReport.SlowRequest;
import dev.tutti.server.api.SlowRequests;
import dev.tutti.server.api.TopUsage;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a {@link RequestReport}. */
@Command(
        name = "requests",
        description = "Show the cluster's slow requests, hot and large partitions, and busiest clients and roles.")
public final class RequestsCommand extends AdminCommand {
    private static final int MAX_LISTED_COUNT = 100;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    protected void run(AdminClient client, PrintWriter output) {
        RequestReport report = client.call(AdminEndpoint.REQUESTS);
        ClusterStatus status = client.call(AdminEndpoint.STATUS);
        Map<String, List<SlowRequest>> requestsByOtherNode = collectOtherRequests(status);
        TopUsage usage = Objects.requireNonNullElse(status.topUsage(), TopUsage.NONE);
        if (json) {
            output.println(AdminJson.format(Map.of(
                    "slowRequests",
                    report.slowRequests(),
                    "slowRequestsByOtherNode",
                    requestsByOtherNode,
                    "hotPartitions",
                    status.hotPartitions(),
                    "topUsage",
                    usage)));
            return;
        }
        var requestsByNode = new TreeMap<>(requestsByOtherNode);
        requestsByNode.put(status.reportingAddress(), report.slowRequests());
        var slowRequests = new TextTable("slow request", "token", "coordinator", "time", "latency", "outcome", "cause");
        List<Map.Entry<String, SlowRequest>> entries = requestsByNode.entrySet().stream()
                .flatMap(node -> node.getValue().stream().map(request -> Map.entry(node.getKey(), request)))
                .toList();
        SlowRequests.select(entries, Map.Entry::getValue, MAX_LISTED_COUNT)
                .forEach(entry -> addRow(slowRequests, entry.getKey(), entry.getValue()));
        slowRequests.print(output);
        output.println();
        StatusPrinter.printHotPartitions(status.hotPartitions(), output);
        output.println();
        var partitions = new TextTable("large partition of", "token", "on disk, at least");
        usage.largestPartitions()
                .forEach(partition -> partitions.addRow(
                        partition.table(), partition.token(), Quantities.formatBytes(partition.storedBytes())));
        partitions.print(output);
        printLoads("client", usage.clients(), output);
        printLoads("role", usage.roles(), output);
    }

    private static void printLoads(String title, List<TopUsage.Load> loads, PrintWriter output) {
        var table = new TextTable(title, "requests/s", "data/s");
        loads.forEach(load -> table.addRow(
                load.name(),
                Quantities.formatCount(load.requestsPerSecond()),
                Quantities.formatBytes(load.bytesPerSecond())));
        output.println();
        table.print(output);
    }

    private static Map<String, List<SlowRequest>> collectOtherRequests(ClusterStatus status) {
        var requestsByNode = new TreeMap<String, List<SlowRequest>>();
        for (MemberStatus node : status.nodes()) {
            List<SlowRequest> requests =
                    node.report() == null ? null : node.report().traffic().slowRequests();
            if (requests != null && !node.address().equals(status.reportingAddress())) {
                requestsByNode.put(node.address(), requests);
            }
        }
        return requestsByNode;
    }

    private static void addRow(TextTable table, String coordinator, SlowRequest request) {
        table.addRow(
                request.statement(),
                Objects.toString(request.token(), "-"),
                coordinator,
                Instant.ofEpochMilli(request.timeMillis()),
                Quantities.formatMicros(request.latencyMicros()),
                request.outcome(),
                Objects.toString(request.cause(), "-"));
    }
}
