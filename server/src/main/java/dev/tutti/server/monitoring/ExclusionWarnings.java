package dev.tutti.server.monitoring;

import dev.tutti.cluster.absence.RebootTolerance;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which nodes are excluded, and whether the ranges of an absent node would survive the reboot of another replica.
 *
 * @param reportsByNodeId the nodes that reported
 */
record ExclusionWarnings(ClusterMetadata metadata, Map<Integer, NodeReport> reportsByNodeId) {
    private static final String NOT_EXCLUDED = "not excluded from QUORUM, so if another replica of its ranges reboots,"
            + " they wait for it or for `tutti trust-disk`";
    private static final String UNCOVERED =
            "excluded from QUORUM; its ranges would not yet survive the reboot of another replica";
    private static final String COVERED =
            "excluded from QUORUM; its ranges would survive the reboot of another replica";
    private static final String RETURNING =
            "excluded from QUORUM until its ranges answer reads and the metadata acceptors have included it";
    private static final String TOO_FEW_ACCEPTORS = "excluded from QUORUM, but too few metadata acceptors can vote";

    List<String> listWarnings(List<MemberStatus> members, int maxAddressCount) {
        var addressesByWarning = new LinkedHashMap<String, List<String>>();
        for (MemberStatus member : members) {
            findWarning(member, maxAddressCount)
                    .ifPresent(warning -> addressesByWarning
                            .computeIfAbsent(warning, _ -> new ArrayList<>())
                            .add(member.address()));
        }
        return addressesByWarning.entrySet().stream()
                .map(entry -> StatusSummarizer.abbreviate(entry.getValue(), maxAddressCount) + ": " + entry.getKey())
                .toList();
    }

    private Optional<String> findWarning(MemberStatus member, int maxAddressCount) {
        // A node in a crash loop is up for gossip, but never reports.
        if (member.isUp() && member.report() != null) {
            return Optional.of(RETURNING).filter(_ -> member.isExcluded());
        }
        NodeInfo node = metadata.getNodeByAddress(member.address());
        if (node == null || node.state() == NodeState.REMOVING) {
            return Optional.empty();
        }
        int nodeId = node.id();
        if (metadata.countRanges(replicas -> replicas.canExclude(nodeId) && !replicas.isExcluded(nodeId)) > 0) {
            return Optional.of(NOT_EXCLUDED);
        }
        return member.isExcluded() ? Optional.of(describeReboots(nodeId, maxAddressCount)) : Optional.empty();
    }

    private String describeReboots(int excludedId, int maxAddressCount) {
        var tolerance = new RebootTolerance(metadata, id -> matchesReport(id, report -> !report.isAcceptorFenced()));
        List<NodeInfo> replicas = tolerance.listRemainingReplicas(excludedId);
        List<NodeInfo> unprotected = replicas.stream()
                .filter(node -> !tolerance.toleratesNodeReboot(node.id()))
                .toList();
        if (unprotected.stream().anyMatch(node -> matchesReport(node.id(), ExclusionWarnings::hasUnreadableRange))) {
            return TOO_FEW_ACCEPTORS + " to confirm that to the replicas that have rebooted. Start it, or run"
                    + " `tutti trust-disk --all --not-restored` if no disk was restored from an image";
        }
        if (!replicas.stream().allMatch(node -> matchesReport(node.id(), this::isCovered))) {
            return UNCOVERED;
        }
        if (!unprotected.isEmpty()) {
            return TOO_FEW_ACCEPTORS + ", so after a reboot of "
                    + StatusSummarizer.abbreviate(
                            unprotected.stream().map(NodeInfo::address).toList(), maxAddressCount)
                    + " its ranges would wait for it or for `tutti trust-disk`";
        }
        List<String> racks = replicas.stream()
                .filter(node -> !tolerance.toleratesRackReboot(node.id()))
                .map(NodeInfo::rack)
                .distinct()
                .sorted()
                .toList();
        return racks.isEmpty()
                ? COVERED + ", or of a whole rack"
                : COVERED + ", but not of a whole rack (" + String.join(", ", racks) + ")";
    }

    /** A node that has yet to apply an exclusion reports no uncovered range for it. */
    private boolean isCovered(NodeReport report) {
        return report.uncoveredRangeCount() == 0
                && (report.epoch() >= metadata.getEpoch() || !metadata.isEnabled(ClusterFeature.EPOCHS_IN_REPORTS));
    }

    private static boolean hasUnreadableRange(NodeReport report) {
        return report.unavailableRanges().stream().anyMatch(ranges -> ranges.unreadable().length > 0);
    }

    private boolean matchesReport(int nodeId, Predicate<NodeReport> condition) {
        NodeReport report = reportsByNodeId.get(nodeId);
        return report != null && condition.test(report);
    }
}
