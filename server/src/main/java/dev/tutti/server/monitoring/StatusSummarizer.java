package dev.tutti.server.monitoring;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ClusterStatus.Summary;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.NodeState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Condenses the members' reports, so that the status of 1,000 nodes reads like that of three. */
public final class StatusSummarizer {
    private static final int MAX_ADDRESSES_PER_WARNING = 3;

    private StatusSummarizer() {}

    public static ClusterStatus summarize(
            String reportingAddress,
            long epoch,
            List<String> acceptors,
            int movingRangeCount,
            List<MemberStatus> members) {
        List<Summary> racks = members.stream()
                .collect(Collectors.groupingBy(MemberStatus::rack, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(rack -> summarizeGroup(rack.getKey(), rack.getValue()))
                .toList();
        return new ClusterStatus(
                reportingAddress,
                epoch,
                summarizeGroup("total", members),
                racks,
                members,
                acceptors,
                movingRangeCount,
                NodeReport.Move.combineByKeyspace(
                        getReports(members).stream().flatMap(report -> report.moves().stream())),
                Stream.concat(checkAcceptorMajority(acceptors, members).stream(), groupWarnings(members).stream())
                        .toList());
    }

    private static Optional<String> checkAcceptorMajority(List<String> acceptors, List<MemberStatus> members) {
        long upCount = members.stream()
                .filter(member -> member.isUp() && acceptors.contains(member.address()))
                .count();
        return upCount > acceptors.size() / 2
                ? Optional.empty()
                : Optional.of(
                        "no majority of the metadata acceptors " + String.join(", ", acceptors)
                                + " is up, so schema and ring changes are refused; start them, or see `tutti recover-metadata`");
    }

    private static Summary summarizeGroup(String name, List<MemberStatus> members) {
        List<NodeReport> reports = getReports(members);
        return new Summary(
                name,
                members.size(),
                (int) members.stream().filter(MemberStatus::isUp).count(),
                (int) reports.stream()
                        .filter(report -> report.state() == NodeState.SERVING)
                        .count(),
                reports.stream().mapToLong(NodeReport::requestsPerSecond).sum(),
                reports.stream().mapToLong(NodeReport::p99Micros).max().orElse(0),
                reports.stream().mapToLong(NodeReport::repairLagMillis).max().orElse(0),
                reports.stream().mapToLong(NodeReport::hintCount).sum(),
                reports.stream().mapToLong(NodeReport::tombstoneCount).sum(),
                reports.stream().mapToLong(NodeReport::dataBytes).sum());
    }

    private static List<NodeReport> getReports(List<MemberStatus> members) {
        return members.stream()
                .map(MemberStatus::report)
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<String> groupWarnings(List<MemberStatus> members) {
        var addressesByWarning = new LinkedHashMap<String, List<String>>();
        for (MemberStatus member : members) {
            for (String warning : findWarnings(member)) {
                addressesByWarning
                        .computeIfAbsent(warning, _ -> new ArrayList<>())
                        .add(member.address());
            }
        }
        return addressesByWarning.entrySet().stream()
                .map(entry -> abbreviate(entry.getValue(), MAX_ADDRESSES_PER_WARNING) + ": " + entry.getKey())
                .toList();
    }

    private static List<String> findWarnings(MemberStatus member) {
        NodeReport report = member.report();
        if (report != null) {
            return report.warnings();
        }
        return List.of(
                member.isUp()
                        ? "did not report in time"
                        : "down, which holds back tombstone purging; restart it, replace it (`tutti node --replace`)"
                                + " or remove it (`tutti remove-node`)");
    }

    static String abbreviate(List<String> addresses, int maxCount) {
        int omittedCount = addresses.size() - maxCount;
        return addresses.stream().limit(maxCount).collect(Collectors.joining(", "))
                + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }
}
