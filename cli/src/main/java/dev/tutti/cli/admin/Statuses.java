package dev.tutti.cli.admin;

import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** The conditions on a cluster's status that commands wait for. */
public final class Statuses {
    private static final String SETTLED_MEMBERSHIP = "NORMAL";

    private Statuses() {}

    /** Returns whether every node reported, and all range watermarks have passed {@code time}. */
    public static boolean isConverged(ClusterStatus status, Instant time) {
        return status.nodes().stream()
                .map(MemberStatus::report)
                .allMatch(report -> report != null && isConverged(report, time));
    }

    static boolean isConverged(NodeReport report, Instant time) {
        return report.minWatermarkMicros() >= ChronoUnit.MICROS.between(Instant.EPOCH, time)
                && report.unreadyRangeCount() == 0;
    }

    /** Returns whether the node is up, serves clients and all of its ranges, and is neither joining nor leaving. */
    public static boolean isHealthy(MemberStatus node) {
        NodeReport report = node.report();
        return node.isUp()
                && !node.isExcluded()
                && isSettled(node)
                && report != null
                && report.state() == ProcessState.SERVING
                && report.unreadyRangeCount() == 0;
    }

    static boolean isSettled(MemberStatus node) {
        return node.membership().equals(SETTLED_MEMBERSHIP);
    }

    public static Optional<MemberStatus> findNode(ClusterStatus status, String address) {
        return status.nodes().stream()
                .filter(node -> node.address().equals(address))
                .findFirst();
    }
}
