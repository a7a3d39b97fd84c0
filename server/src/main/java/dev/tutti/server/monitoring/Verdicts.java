package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.server.api.ClusterStatus.Availability;
import dev.tutti.server.api.ClusterStatus.Severity;
import dev.tutti.server.api.ClusterStatus.Summary;
import dev.tutti.server.api.ClusterStatus.Verdict;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.Transfer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges a cluster by what its clients experience, for the headline of the status command and page. */
final class Verdicts {
    private static final double MIN_OUTAGE_FAILURE_SHARE = 0.01;
    private static final int MAX_NAMED_RACK_COUNT = 3;

    /** A healthy cluster lags by about 6 s under load, and by 10 s when it is idle. */
    private static final long MAX_HEALTHY_LAG_MILLIS = 30_000;

    private Verdicts() {}

    /** @param dependsOnSilentNodes whether only nodes that are up, but did not report, are missing for some quorum */
    static Verdict judgeCluster(
            Summary total,
            List<Availability> keyspaces,
            List<MemberStatus> members,
            List<Transfer> moves,
            Predicate<MemberStatus> isCatchingUp,
            boolean hasWarnings,
            boolean dependsOnSilentNodes) {
        List<NodeReport> reports = StatusSummarizer.getReports(members);
        double failureShare =
                (double) total.failuresPerSecond() / Math.max(1, total.requestsPerSecond() + total.failuresPerSecond());
        Optional<String> outage = findOutage(keyspaces, reports);
        var faults = new ArrayList<String>();
        if (failureShare > 0) {
            faults.add(formatShare(failureShare) + " of the requests fail.");
        }
        faults.addAll(describeNodeFaults(total, members, isCatchingUp));
        boolean lacksReplicas =
                members.stream().anyMatch(member -> member.report() == null && !isStartingToJoin(member))
                        || reports.stream().anyMatch(NodeReport::hasUnwritableDisk);
        if (outage.isEmpty()
                && lacksReplicas
                && keyspaces.stream().anyMatch(keyspace -> keyspace.spareReplicaCount() == 0)) {
            faults.add("Some ranges cannot lose another copy.");
        }
        if (moves.stream().anyMatch(move -> !move.obstacle().isEmpty())) {
            faults.add("A move has stalled.");
        }
        if (total.maxRepairLagMillis() > MAX_HEALTHY_LAG_MILLIS) {
            faults.add("Repair is behind.");
        }

        boolean isFailing = failureShare >= MIN_OUTAGE_FAILURE_SHARE;
        var sentences = new ArrayList<String>();
        sentences.add(outage.map(cause -> dependsOnSilentNodes
                        ? "QUORUM depends on nodes that are not reporting. Without them, " + cause + "."
                        : "QUORUM is not served: " + cause + ".")
                .orElse(isFailing ? "QUORUM has its replicas." : "QUORUM is served."));
        sentences.addAll(faults);
        sentences.addAll(describeRingChanges(members));
        Severity severity = faults.isEmpty() && !hasWarnings ? Severity.HEALTHY : Severity.DEGRADED;
        return new Verdict(
                outage.isPresent() || isFailing ? Severity.OUTAGE : severity,
                String.join(" ", sentences),
                keyspaces.isEmpty() ? null : describeAgreement(total, keyspaces, reports, !moves.isEmpty()));
    }

    /** Such a node has no ranges and no clients yet, so it is no fault if it does not report or serve. */
    static boolean isStartingToJoin(MemberStatus member) {
        return member.isUp() && hasState(member, NodeState.ADMITTED);
    }

    private static List<String> describeNodeFaults(
            Summary total, List<MemberStatus> members, Predicate<MemberStatus> isCatchingUp) {
        var faults = new ArrayList<String>();
        String downCount = String.format(
                Locale.ROOT, "down (%,d of %,d nodes)", total.nodeCount() - total.upCount(), total.nodeCount());
        describeNodes(members, member -> !member.isUp(), downCount).ifPresent(faults::add);
        if (2 * total.upCount() < total.nodeCount()) {
            faults.add("If they are running, this node is the one that is cut off.");
        }
        Stream.of(
                        describeNodes(
                                members,
                                member -> member.isUp() && member.report() == null && !isStartingToJoin(member),
                                "not reporting"),
                        describeNodes(
                                members,
                                matchReport(report -> report.state() != ProcessState.SERVING)
                                        .and(member -> !isStartingToJoin(member)),
                                "not accepting clients"),
                        describeNodes(members, matchReport(NodeReport::isDiskFull), "out of disk space"),
                        describeNodes(members, matchReport(NodeReport::isDiskHung), "waiting for a hung disk"),
                        describeNodes(members, isCatchingUp, "catching up"))
                .forEach(sentence -> sentence.ifPresent(faults::add));
        return faults;
    }

    private static List<String> describeRingChanges(List<MemberStatus> members) {
        return Stream.of(
                        describeNodes(
                                members,
                                member -> hasState(member, NodeState.ADMITTED) || hasState(member, NodeState.JOINING),
                                "joining"),
                        describeNodes(members, member -> hasState(member, NodeState.LEAVING), "leaving"),
                        describeNodes(members, member -> hasState(member, NodeState.REMOVING), "being removed"))
                .flatMap(Optional::stream)
                .toList();
    }

    /** The lag of the reporting nodes covers a range only if one of them holds it, and does not cover new copies. */
    private static String describeAgreement(
            Summary total, List<Availability> keyspaces, List<NodeReport> reports, boolean hasMoves) {
        if (keyspaces.stream().anyMatch(keyspace -> keyspace.unreadableShare() > 0)
                || reports.stream().anyMatch(report -> report.unreadyRangeCount() > 0)) {
            return "Whether all copies agree is unknown, because some are unreachable or not ready.";
        }
        long lagSeconds = Math.ceilDiv(total.maxRepairLagMillis(), 1_000);
        String age = lagSeconds < 120
                ? lagSeconds + " s"
                : String.format(Locale.ROOT, "%,d min", Math.ceilDiv(lagSeconds, 60));
        return "Copies agree up to " + age + " ago" + (hasMoves ? ", except those that are moving." : ".");
    }

    private static boolean hasState(MemberStatus member, NodeState state) {
        return member.membership().equals(state.name());
    }

    private static Predicate<MemberStatus> matchReport(Predicate<NodeReport> condition) {
        return member -> member.report() != null && condition.test(member.report());
    }

    /** Returns a sentence such as "rack1, 10.0.0.2 in rack2 are down.", unless no member matches. */
    private static Optional<String> describeNodes(
            List<MemberStatus> members, Predicate<MemberStatus> matches, String condition) {
        Map<String, List<MemberStatus>> matchesByRack = members.stream()
                .filter(matches)
                .collect(Collectors.groupingBy(MemberStatus::rack, TreeMap::new, Collectors.toList()));
        var names = new ArrayList<String>();
        boolean isPlural = matchesByRack.size() > 1;
        for (List<MemberStatus> nodes : matchesByRack.values()) {
            String rack = nodes.getFirst().rack();
            if (nodes.size() == 1) {
                names.add(nodes.getFirst().address() + " in " + rack);
            } else if (members.stream()
                    .filter(member -> member.rack().equals(rack))
                    .allMatch(matches)) {
                names.add(rack);
            } else {
                names.add(nodes.size() + " nodes in " + rack);
                isPlural = true;
            }
        }
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(StatusSummarizer.abbreviate(names, MAX_NAMED_RACK_COUNT) + (isPlural ? " are " : " is ")
                        + condition + ".");
    }

    private static Optional<String> findOutage(List<Availability> keyspaces, Collection<NodeReport> reports) {
        if (reports.stream().noneMatch(report -> report.state() == ProcessState.SERVING && report.isCoordinating())) {
            return Optional.of("no node takes requests");
        }
        List<Availability> affected = keyspaces.stream()
                .filter(keyspace -> keyspace.spareReplicaCount() < 0)
                .toList();
        return affected.stream()
                .max(Comparator.comparingDouble(keyspace -> keyspace.unreadableShare() + keyspace.unwritableShare()))
                .map(worst -> "%s of %s cannot be read and %s cannot be written%s"
                        .formatted(
                                formatShare(worst.unreadableShare()),
                                worst.keyspace(),
                                formatShare(worst.unwritableShare()),
                                affected.size() > 1 ? ", the worst of " + affected.size() + " keyspaces" : ""));
    }

    /** A share above zero never reads as zero. */
    private static String formatShare(double share) {
        return share > 0 && share < 0.001 ? "<0.1%" : String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }
}
