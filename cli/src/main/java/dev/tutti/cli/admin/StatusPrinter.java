package dev.tutti.cli.admin;

import static dev.tutti.cli.support.Quantities.formatBytes;
import static dev.tutti.cli.support.Quantities.formatCount;
import static dev.tutti.cli.support.Quantities.formatMicros;
import static dev.tutti.cli.support.Quantities.formatPercent;
import static dev.tutti.cli.support.Quantities.formatSeconds;

import dev.tutti.cli.support.TextTable;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.HotPartition;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.Transfer;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Prints a cluster's status on one screen, whatever the number of nodes. */
final class StatusPrinter {
    static final int MAX_LISTED_COUNT = 24;
    private static final int MAX_HOT_PARTITION_COUNT = 3;
    private static final int MAX_CATCH_UP_COUNT = 6;

    private static final List<String> MEASUREMENT_HEADERS =
            List.of("requests/s", "failed/s", "p99", "repair lag", "hints", "tombstones", "data");
    private static final List<String> NO_MEASUREMENTS = Collections.nCopies(MEASUREMENT_HEADERS.size(), "-");

    /** Comparing lengths first puts 10.0.0.9 before 10.0.0.10. */
    private static final Comparator<MemberStatus> NODE_ORDER = Comparator.comparing(MemberStatus::rack)
            .thenComparingInt(node -> node.address().length())
            .thenComparing(MemberStatus::address);

    private StatusPrinter() {}

    static void printStatus(ClusterStatus status, boolean listsAllNodes, PrintWriter output) {
        ClusterStatus.Summary total = status.total();
        output.println(status.verdict().headline());
        output.printf(
                "%d of %s up, %d serving, at epoch %d and protocol version %d, as seen by %s.%n",
                total.upCount(),
                formatCount(total.nodeCount(), "node"),
                total.servingCount(),
                status.epoch(),
                status.protocolVersion(),
                status.reportingAddress());
        if (status.verdict().agreement() != null) {
            output.println(status.verdict().agreement());
        }
        output.println();
        printRacks(status, output);
        List<MemberStatus> nodes = listsAllNodes || status.nodes().size() <= MAX_LISTED_COUNT
                ? status.nodes()
                : status.nodes().stream()
                        .filter(node -> !Statuses.isHealthy(node))
                        .limit(MAX_LISTED_COUNT)
                        .toList();
        if (!nodes.isEmpty()) {
            output.println();
            printNodes(nodes, status.catchUps(), output);
        }
        if (nodes.size() < status.nodes().size()) {
            output.println("(" + formatCount(status.nodes().size() - nodes.size(), "more node") + " with --nodes)");
        }
        List<HotPartition> hotPartitions = status.hotPartitions();
        if (!hotPartitions.isEmpty()) {
            output.println();
            printHotPartitions(
                    hotPartitions.subList(0, Math.min(hotPartitions.size(), MAX_HOT_PARTITION_COUNT)), output);
        }
        List<String> moves = describeMoves(status);
        if (!moves.isEmpty()
                || !status.catchUps().isEmpty()
                || !status.warnings().isEmpty()) {
            output.println();
        }
        moves.forEach(move -> output.println("Moving " + move + "."));
        List<Transfer> catchUps = status.catchUps();
        int listedCount = listsAllNodes ? catchUps.size() : Math.min(catchUps.size(), MAX_CATCH_UP_COUNT);
        catchUps.subList(0, listedCount)
                .forEach(catchUp -> output.println("Catching up " + describeTransfer(catchUp) + "."));
        if (listedCount < catchUps.size()) {
            output.println("(" + formatCount(catchUps.size() - listedCount, "more catch-up") + " with --nodes)");
        }
        status.warnings().stream()
                .limit(listsAllNodes ? Long.MAX_VALUE : MAX_LISTED_COUNT)
                .forEach(warning -> output.println("Warning: " + warning));
    }

    static List<String> describeMoves(ClusterStatus status) {
        return status.moves().stream().map(StatusPrinter::describeTransfer).toList();
    }

    private static String describeTransfer(Transfer transfer) {
        String outlook = transfer.remainingSeconds() < 0
                ? ""
                : ", about " + formatSeconds((double) Math.max(1, transfer.remainingSeconds())) + " left";
        return "%s: %s of %s, %s received%s"
                .formatted(
                        transfer.keyspace() + (transfer.address() == null ? "" : " on " + transfer.address()),
                        formatCount(transfer.completedRangeCount()),
                        formatCount(transfer.totalRangeCount(), "range"),
                        formatBytes(transfer.receivedBytes()),
                        transfer.obstacle().isEmpty() ? outlook : ", stalled: " + transfer.obstacle());
    }

    static void printHotPartitions(List<HotPartition> partitions, PrintWriter output) {
        var table = new TextTable("hot partition of", "token", "requests/s", "replicas");
        for (HotPartition partition : partitions) {
            table.addRow(
                    partition.table(),
                    partition.token(),
                    formatCount(partition.requestsPerSecond()),
                    String.join(", ", partition.replicas()));
        }
        table.print(output);
    }

    private static void printRacks(ClusterStatus status, PrintWriter output) {
        var table = new TextTable(concatenate(List.of("rack", "nodes", "up", "serving"), MEASUREMENT_HEADERS));
        for (ClusterStatus.Summary rack : status.racks()) {
            var counts = Stream.of(rack.name(), rack.nodeCount(), rack.upCount(), rack.servingCount())
                    .map(String::valueOf)
                    .toList();
            table.addRow(concatenate(counts, formatMeasurements(rack)).toArray());
        }
        table.print(output);
    }

    private static void printNodes(List<MemberStatus> nodes, List<Transfer> catchUps, PrintWriter output) {
        var table = new TextTable(concatenate(List.of("node", "rack", "state", "owns"), MEASUREMENT_HEADERS));
        for (MemberStatus node : nodes.stream().sorted(NODE_ORDER).toList()) {
            boolean isCatchingUp =
                    catchUps.stream().anyMatch(catchUp -> node.address().equals(catchUp.address()));
            var identity = List.of(
                    node.address(), node.rack(), describeState(node, isCatchingUp), formatPercent(node.ownership()));
            table.addRow(concatenate(identity, formatMeasurements(node)).toArray());
        }
        table.print(output);
    }

    private static List<String> formatMeasurements(ClusterStatus.Summary rack) {
        if (rack.reportingCount() == 0) {
            return NO_MEASUREMENTS;
        }
        return List.of(
                formatCount(rack.requestsPerSecond()),
                formatCount(rack.failuresPerSecond()),
                formatP99(rack.maxP99Micros()),
                formatSeconds(rack.maxRepairLagMillis() / 1e3),
                formatCount(rack.hintCount()),
                formatCount(rack.tombstoneCount()),
                formatBytes(rack.dataBytes()));
    }

    private static List<String> formatMeasurements(MemberStatus node) {
        NodeReport report = node.report();
        if (report == null) {
            return NO_MEASUREMENTS;
        }
        return List.of(
                formatCount(report.traffic().requestsPerSecond()),
                formatCount(report.traffic().failuresPerSecond()),
                formatP99(report.traffic().p99Micros()),
                formatSeconds(report.repairLagMillis() / 1e3),
                formatCount(report.hintCount()),
                formatCount(report.tombstoneCount()),
                formatBytes(report.dataBytes()));
    }

    /** Zero means that no request was measured. */
    private static String formatP99(long p99Micros) {
        return p99Micros == 0 ? "-" : formatMicros(p99Micros);
    }

    private static String describeState(MemberStatus node, boolean isCatchingUp) {
        NodeReport report = node.report();
        String state;
        if (report != null) {
            state = report.state() + (report.unreadyRangeCount() > 0 || isCatchingUp ? ", catching up" : "");
        } else {
            state = node.isUp() ? "no answer" : "down";
        }
        return (state
                        + (node.isExcluded() ? ", excluded" : "")
                        + (Statuses.isSettled(node) ? "" : ", " + node.membership()))
                .toLowerCase(Locale.ROOT);
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    static void printOverride(String host, OverrideReport report, PrintWriter output) {
        report.changes().forEach(change -> output.println(host + " " + change + "."));
        report.waits().forEach(wait -> output.println(host + " left waiting " + wait + "."));
        if (report.changes().isEmpty() && report.waits().isEmpty()) {
            output.println(host + " was waiting for nothing.");
        }
    }
}
