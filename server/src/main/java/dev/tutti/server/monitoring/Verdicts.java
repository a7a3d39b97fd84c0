package dev.tutti.server.monitoring;

import dev.tutti.server.api.ClusterStatus.Availability;
import dev.tutti.server.api.ClusterStatus.Severity;
import dev.tutti.server.api.ClusterStatus.Summary;
import dev.tutti.server.api.ClusterStatus.Verdict;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.ProcessState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Judges a cluster by what its clients experience, for the headline of the status command and page. */
final class Verdicts {
    private static final double MIN_OUTAGE_FAILURE_SHARE = 0.01;
    private static final long MAX_HEALTHY_LAG_MILLIS = 60_000;

    private Verdicts() {}

    static Verdict judgeCluster(
            Summary total, List<Availability> keyspaces, Collection<NodeReport> reports, boolean hasWarnings) {
        double failureShare =
                (double) total.failuresPerSecond() / Math.max(1, total.requestsPerSecond() + total.failuresPerSecond());
        Optional<String> outage = findOutage(keyspaces, reports);
        var sentences = new ArrayList<String>();
        if (outage.isPresent()) {
            sentences.add("QUORUM is not served: " + outage.get() + ".");
        } else {
            sentences.add(failureShare >= MIN_OUTAGE_FAILURE_SHARE ? "QUORUM has its replicas." : "QUORUM is served.");
        }
        if (failureShare > 0) {
            sentences.add(formatShare(failureShare) + " of the requests fail.");
        }
        addNodeCount(sentences, total.nodeCount() - total.upCount(), total, "down");
        if (2 * total.upCount() < total.nodeCount()) {
            sentences.add("If they are running, this node is the one that is cut off.");
        }
        addNodeCount(sentences, total.upCount() - total.reportingCount(), total, "silent");
        addNodeCount(sentences, total.reportingCount() - total.servingCount(), total, "not accepting clients");
        if (outage.isEmpty()
                && total.reportingCount() < total.nodeCount()
                && keyspaces.stream().anyMatch(keyspace -> keyspace.spareReplicaCount() == 0)) {
            sentences.add("Some ranges cannot lose another copy.");
        }
        if (total.maxRepairLagMillis() > MAX_HEALTHY_LAG_MILLIS) {
            sentences.add("Repair is behind.");
        }
        Severity severity = sentences.size() > 1 || hasWarnings ? Severity.DEGRADED : Severity.HEALTHY;
        return new Verdict(
                outage.isPresent() || failureShare >= MIN_OUTAGE_FAILURE_SHARE ? Severity.OUTAGE : severity,
                String.join(" ", sentences));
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

    private static void addNodeCount(List<String> sentences, int count, Summary total, String condition) {
        if (count > 0) {
            sentences.add(String.format(Locale.ROOT, "%,d of %,d nodes %s.", count, total.nodeCount(), condition));
        }
    }

    /** A share above zero never reads as zero. */
    private static String formatShare(double share) {
        return share > 0 && share < 0.001 ? "<0.1%" : String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }
}
