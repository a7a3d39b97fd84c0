package dev.tutti.cli.snapshot;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.util.Comparator;
import java.util.List;

/**
 * The nodes that can plan a snapshot or run a restore: all that are up.
 *
 * @param addresses not empty; the node at --host comes first
 */
record Coordinators(List<String> addresses) {
    static Coordinators find(ClusterStatus status) {
        List<String> addresses = status.nodes().stream()
                .filter(node -> node.isUp() || node.address().equals(status.reportingAddress()))
                .map(MemberStatus::address)
                .sorted(Comparator.comparing(address -> !address.equals(status.reportingAddress())))
                .toList();
        return new Coordinators(addresses);
    }
}
