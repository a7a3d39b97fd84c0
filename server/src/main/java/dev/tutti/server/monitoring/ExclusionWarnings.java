package dev.tutti.server.monitoring;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says which nodes are excluded, and whether the ranges of an absent node would survive the reboot of another replica.
 *
 * @param reportsByNodeId the nodes that reported
 */
record ExclusionWarnings(ClusterMetadata metadata, Map<Integer, NodeReport> reportsByNodeId) {
    private enum Condition {
        NOT_EXCLUDED("not excluded from QUORUM, so if another replica of its ranges reboots, they wait for it or for"
                + " `tutti trust-disk`"),
        UNCOVERED("excluded from QUORUM; its ranges would not yet survive the reboot of another replica"),
        COVERED("excluded from QUORUM; its ranges would survive the reboot of another replica"),
        RETURNING("excluded from QUORUM until its ranges answer reads and the metadata acceptors have included it");

        private final String text;

        Condition(String text) {
            this.text = text;
        }
    }

    List<String> listWarnings(List<MemberStatus> members, int maxAddressCount) {
        var addressesByCondition = new EnumMap<Condition, List<String>>(Condition.class);
        for (MemberStatus member : members) {
            findCondition(member)
                    .ifPresent(condition -> addressesByCondition
                            .computeIfAbsent(condition, _ -> new ArrayList<>())
                            .add(member.address()));
        }
        return addressesByCondition.entrySet().stream()
                .map(entry ->
                        StatusSummarizer.abbreviate(entry.getValue(), maxAddressCount) + ": " + entry.getKey().text)
                .toList();
    }

    private Optional<Condition> findCondition(MemberStatus member) {
        if (member.isUp()) {
            return Optional.of(Condition.RETURNING).filter(_ -> member.isExcluded());
        }
        NodeInfo node = metadata.getNodeByAddress(member.address());
        if (node == null || node.state() == NodeState.REMOVING) {
            return Optional.empty();
        }
        int nodeId = node.id();
        if (metadata.countRanges(replicas -> replicas.canExclude(nodeId) && !replicas.isExcluded(nodeId)) > 0) {
            return Optional.of(Condition.NOT_EXCLUDED);
        }
        boolean isCovered =
                metadata.countRanges(replicas -> replicas.isExcluded(nodeId) && !areOthersCovered(replicas)) == 0;
        return Optional.of(isCovered ? Condition.COVERED : Condition.UNCOVERED).filter(_ -> member.isExcluded());
    }

    private boolean areOthersCovered(ReplicaSet replicas) {
        return Arrays.stream(replicas.current())
                .filter(nodeId -> !replicas.isExcluded(nodeId))
                .mapToObj(reportsByNodeId::get)
                .allMatch(report -> report != null && report.uncoveredRangeCount() == 0);
    }
}
