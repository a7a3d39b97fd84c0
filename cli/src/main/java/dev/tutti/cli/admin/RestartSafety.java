package dev.tutti.cli.admin;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.Placement;
import dev.tutti.server.api.ProcessState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges whether nodes can stop while every range, and the metadata, keeps a quorum.
 *
 * @param placements by keyspace; those that are left out may become unavailable
 */
record RestartSafety(ClusterStatus status, Map<String, Placement> placements) {
    /** Returns whether the node counts toward every quorum of its ranges, and has fetched what it missed. */
    static boolean isIntact(MemberStatus node) {
        NodeReport report = node.report();
        return node.isUp()
                && !node.isExcluded()
                && report != null
                && report.state() == ProcessState.SERVING
                && report.isCoordinating()
                && !report.hasUnwritableDisk()
                && report.unreadyRangeCount() == 0
                && report.unavailableRanges().isEmpty()
                && report.catchUps().isEmpty();
    }

    /** Returns why the nodes at {@code addresses} must not stop now. */
    Optional<String> findObstacle(Collection<String> addresses) {
        Set<String> remaining = status.nodes().stream()
                .filter(node -> isIntact(node) && !addresses.contains(node.address()))
                .map(MemberStatus::address)
                .collect(Collectors.toSet());
        for (var entry : placements.entrySet()) {
            int factor = entry.getValue().replicationFactor();
            Optional<List<String>> replicas = entry.getValue().ranges().stream()
                    .flatMap(range -> Stream.of(range.replicas(), range.targetReplicas()))
                    .filter(members -> losesMajority(members, factor, addresses, remaining))
                    .findFirst();
            if (replicas.isPresent()) {
                return Optional.of("a range of keyspace " + entry.getKey() + " would lose its quorum: "
                        + describeLoss(replicas.get(), addresses, remaining)
                        + (replicas.get().size() <= computeMajority(replicas.get(), factor)
                                ? "; to accept that, pass --ignore-keyspace"
                                : ""));
            }
        }
        Set<String> voting = status.nodes().stream()
                .filter(node -> remaining.contains(node.address())
                        && node.report() != null
                        && !node.report().isAcceptorFenced())
                .map(MemberStatus::address)
                .collect(Collectors.toSet());
        // Fewer acceptors can never spare one, and requests do not need them.
        return status.acceptors().size() >= 3
                        && losesMajority(status.acceptors(), status.acceptors().size(), addresses, voting)
                ? Optional.of("the metadata acceptors would lose their majority: "
                        + describeLoss(status.acceptors(), addresses, voting))
                : Optional.empty();
    }

    /** A quorum is a majority of the factor, even if the cluster has fewer nodes. */
    private static int computeMajority(List<String> members, int factor) {
        return Math.max(members.size(), factor) / 2 + 1;
    }

    private static boolean losesMajority(
            List<String> members, int factor, Collection<String> stopping, Set<String> remaining) {
        return members.stream().anyMatch(stopping::contains)
                && members.stream().filter(remaining::contains).count() < computeMajority(members, factor);
    }

    private static String describeLoss(List<String> members, Collection<String> stopping, Set<String> remaining) {
        return members.stream()
                .map(address -> address
                        + (stopping.contains(address)
                                ? " would stop"
                                : remaining.contains(address) ? " is intact" : " is down or not ready"))
                .collect(Collectors.joining(", "));
    }
}
