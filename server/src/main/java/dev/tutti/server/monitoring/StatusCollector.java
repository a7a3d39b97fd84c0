package dev.tutti.server.monitoring;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.MembershipStatus.Member;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import dev.tutti.server.api.NodeReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Assembles the cluster's status, which needs no running shard on this node. Thread-safe; it works on the control loop. */
public final class StatusCollector {
    private static final long LIVENESS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A longer gap between two checks of the liveness was a pause of this node. */
    private static final long MAX_CHECK_GAP_NANOS = 4 * LIVENESS_PERIOD_NANOS;

    private final MemberObservations observations = new MemberObservations();
    private final EventLoop loop;
    private final ClusterService cluster;
    private final String address;
    private final ReportCollector collector;
    private final List<String> localWarnings;

    /** Callers share the collection in progress, so that many open status pages cost the cluster no more than one. */
    private @Nullable CompletableFuture<ClusterStatus> latestCollection;

    private @Nullable Long lastCheckNanos;

    /** @param localWarnings the warnings of this node that no report carries */
    public StatusCollector(EventLoop controlLoop, Rpc controlRpc, ClusterService cluster, List<String> localWarnings) {
        loop = controlLoop;
        this.cluster = cluster;
        address = controlRpc.getLocalEndpoint().address();
        collector = new ReportCollector(controlRpc);
        this.localWarnings = localWarnings;
    }

    /** Starts to record absences between the calls of {@link #getClusterStatus}. Called on the control loop. */
    void start() {
        lastCheckNanos = loop.getClock().getMonotonicNanos();
        loop.scheduleRepeatedly(LIVENESS_PERIOD_NANOS, this::recordAbsences);
    }

    private void recordAbsences() {
        if (lastCheckNanos == null) {
            return;
        }
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (nowNanos - lastCheckNanos > MAX_CHECK_GAP_NANOS) {
            observations.recordAbsence(address, nowNanos);
        }
        lastCheckNanos = nowNanos;
        for (NodeInfo node : cluster.getMetadata().getNodes()) {
            if (cluster.getLiveness().getNodeStatus(node.id()) == NodeStatus.DOWN) {
                observations.recordAbsence(node.address(), nowNanos);
            }
        }
    }

    /** Asks all live members at once. A member that does not answer in time appears without a report. */
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return Futures.callOn(loop, () -> {
            if (latestCollection == null || latestCollection.isDone()) {
                latestCollection = collectClusterStatus();
            }
            return latestCollection;
        });
    }

    private CompletableFuture<ClusterStatus> collectClusterStatus() {
        return cluster.getStatus()
                .thenComposeAsync(view -> describeMembers(view.members()).thenApply(this::summarize), loop);
    }

    private ClusterStatus summarize(List<MemberStatus> members) {
        recordAbsences();
        observations.recordStatus(members, loop.getClock().getMonotonicNanos());
        return StatusSummarizer.summarize(address, cluster.getMetadata(), members, localWarnings, observations);
    }

    private CompletableFuture<List<MemberStatus>> describeMembers(List<Member> members) {
        List<String> liveAddresses = members.stream()
                .filter(member -> member.status() != NodeStatus.DOWN)
                .map(Member::address)
                .toList();
        return collector
                .collectReports(liveAddresses)
                .thenApply(reports -> members.stream()
                        .map(member -> describeMember(member, reports.get(member.address())))
                        .toList());
    }

    private static MemberStatus describeMember(Member member, @Nullable NodeReport report) {
        return new MemberStatus(
                member.address(),
                member.hostId(),
                member.rack(),
                member.state().name(),
                member.status() != NodeStatus.DOWN,
                member.isExcluded(),
                member.ownership(),
                report);
    }
}
