package dev.tutti.replication.request.batch;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.time.ClusterClock;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.replication.request.batch.BatchAdmission.Promise;
import dev.tutti.replication.request.batch.SurveyProtocol.Report;
import dev.tutti.replication.request.batch.SurveyProtocol.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the timestamps that no logged batch will write any more, and releases them for purging. In each round all members
 * give a {@link Promise}, and report up to which time their batch logs are drained. The first live member runs the rounds, but
 * any number may. See docs/internals/batches.md. Confined to the control loop.
 */
public final class PurgeSurvey {
    private static final Logger LOGGER = LoggerFactory.getLogger(PurgeSurvey.class);
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MIN_INTERVAL_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int ROUNDS_PER_GRACE_PERIOD = 32;
    private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final int MAX_PROMISE_COUNT = 64;

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterService cluster;

    /** Those that are not released yet, in the order of their rounds. */
    private final Deque<Promise> promises = new ArrayDeque<>();

    private Map<Integer, Long> releasedHorizonsByTableId = Map.of();
    private @Nullable Report lastReport;
    private long nextWarningNanos;
    private long lastRoundNanos;
    private boolean isRoundRunning;

    private PurgeSurvey(EventLoop loop, Rpc rpc, ClusterService cluster) {
        this.loop = loop;
        this.rpc = rpc;
        this.cluster = cluster;
        lastRoundNanos = getNowNanos() - MAX_INTERVAL_NANOS;
        postponeWarning();
    }

    /** @param participants one for each shard of this node */
    public static void start(
            EventLoop controlLoop, Rpc rpc, ClusterService cluster, List<SurveyParticipant> participants) {
        rpc.register(
                SurveyProtocol.SURVEY,
                (_, request) -> mergeReports(participants.stream()
                        .map(shard -> shard.answerSurvey(request))
                        .toList()));
        controlLoop.scheduleRepeatedly(MIN_INTERVAL_NANOS, new PurgeSurvey(controlLoop, rpc, cluster)::startRoundIfDue);
    }

    private static CompletableFuture<Report> mergeReports(List<CompletableFuture<Report>> reports) {
        return Futures.collect(reports)
                .thenApply(all -> all.stream().reduce(Report::merge).orElseThrow());
    }

    private void startRoundIfDue() {
        ClusterMetadata metadata = cluster.getMetadata();
        ClusterClock clock = cluster.getTimeService().getClusterClock();
        if (!metadata.isEnabled(ClusterFeature.UNLIMITED_BATCH_REPLAYS)
                || metadata.getKeyspaces().isEmpty()
                || !isFirstLiveMember(metadata)) {
            postponeWarning();
        } else if (!isRoundRunning
                && clock.isSet()
                && getNowNanos() - lastRoundNanos >= computeIntervalNanos(metadata)) {
            runRound(metadata, clock.getMicros());
        }
    }

    private boolean isFirstLiveMember(ClusterMetadata metadata) {
        int localNodeId = cluster.getLocalNodeId();
        return metadata.getNode(localNodeId) != null
                && metadata.getNodes().stream()
                        .noneMatch(node ->
                                node.id() < localNodeId && cluster.getLiveness().isAlive(node.id()));
    }

    /** Until its first release, a node may have entries of protocol version 5 that wait for the replay floors. */
    private long computeIntervalNanos(ClusterMetadata metadata) {
        long minGraceMicros = metadata.getTables().stream()
                .mapToLong(table -> table.gracePolicy().graceMicros())
                .min()
                .orElse(Long.MAX_VALUE);
        long intervalNanos = releasedHorizonsByTableId.isEmpty()
                ? 0
                : Math.min(TimeUnit.MICROSECONDS.toNanos(minGraceMicros / ROUNDS_PER_GRACE_PERIOD), MAX_INTERVAL_NANOS);
        return Math.max(intervalNanos, metadata.getNodes().size() * MIN_INTERVAL_NANOS_PER_MEMBER);
    }

    private void runRound(ClusterMetadata metadata, long clusterMicros) {
        isRoundRunning = true;
        lastRoundNanos = getNowNanos();
        var request = new Request(
                metadata.getEpoch(),
                clusterMicros,
                lastReport == null ? 0 : lastReport.writeWindowMicros(),
                releasedHorizonsByTableId,
                lastReport == null ? null : lastReport.replayFloorsByTableId());
        List<CompletableFuture<Report>> reports = metadata.getNodes().stream()
                .map(NodeInfo::address)
                .map(address ->
                        rpc.call(Endpoint.ofControl(address), SurveyProtocol.SURVEY, request, CALL_TIMEOUT_NANOS))
                .toList();
        loop.requireSuccess(mergeReports(reports).handle((report, failure) -> {
            isRoundRunning = false;
            if (failure == null) {
                applyReport(report);
            }
            warnIfStalled(failure);
            return null;
        }));
    }

    /**
     * Two successive rounds must be drained. A replay may copy its entry to another keyspace whose replicas have just
     * reported, and finish the first entry before its replicas report.
     */
    private void applyReport(Report report) {
        long drainedHlcTime =
                lastReport == null ? Long.MIN_VALUE : Math.min(lastReport.drainedHlcTime(), report.drainedHlcTime());
        lastReport = report;
        while (!promises.isEmpty() && promises.getFirst().maxHlcTime() <= drainedHlcTime) {
            releasedHorizonsByTableId = promises.removeFirst().horizonsByTableId();
            postponeWarning();
        }
        if (promises.size() == MAX_PROMISE_COUNT) {
            promises.removeLast();
        }
        promises.addLast(report.promise());
    }

    private void warnIfStalled(@Nullable Throwable failure) {
        if (getNowNanos() - nextWarningNanos >= 0) {
            postponeWarning();
            LOGGER.warn(
                    "Purging of tombstones waits for logged batches that may be unfinished: {}",
                    failure == null
                            ? "a batch is overdue, or the repair of a range is behind; see tutti status"
                            : Futures.unwrap(failure).getMessage());
        }
    }

    private void postponeWarning() {
        nextWarningNanos = getNowNanos() + WARNING_INTERVAL_NANOS;
    }

    private long getNowNanos() {
        return loop.getClock().getMonotonicNanos();
    }
}
