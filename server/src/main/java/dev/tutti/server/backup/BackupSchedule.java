package dev.tutti.server.backup;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.backup.BucketIndex.Lease;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketIndex.Subject;
import dev.tutti.server.config.BackupSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a snapshot to {@code backup.location} whenever the latest one there is an interval old. Every node with that setting
 * watches the location's index, and the first to get the {@link BucketLease} coordinates. Thread-safe.
 */
public final class BackupSchedule implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupSchedule.class);

    /** A failed attempt is repeated after this share of the interval. */
    private static final int RETRIES_PER_INTERVAL = 8;

    /** Each delay grows by up to this share of the interval, so that few nodes compete for the lease. */
    private static final int JITTERS_PER_INTERVAL = 50;

    /**
     * @param lastStartTime of the latest complete snapshot that this node knows of, or the epoch
     * @param error why this node's last step failed
     */
    public record BackupStatus(Duration interval, Instant lastStartTime, Optional<String> error) {}

    private final BackupSettings settings;
    private final ClusterService cluster;
    private final NodeCaller nodes;
    private final String localAddress;
    private final Optional<Thread> thread;
    private volatile Instant lastStartTime = Instant.EPOCH;
    private volatile @Nullable String error;

    /** What the previous step saw, at least {@link BucketLease#TIMEOUT} ago. Confined to the thread. */
    private @Nullable Lease observedLease;

    /** Starts to take part in the snapshots that other nodes coordinate, also without a location. */
    public BackupSchedule(BackupSettings settings, EventLoop controlLoop, DataNode node) {
        this.settings = settings;
        cluster = node.getCluster();
        nodes = new RpcNodeCaller(controlLoop, node.getControlRpc(), node.getSnapshots(), node.getSnapshotBatches());
        localAddress = node.getControlRpc().getLocalEndpoint().address();
        thread = settings.findBucket()
                .map(bucket -> Thread.ofPlatform()
                        .daemon()
                        .name("tutti-backup-schedule")
                        .unstarted(() -> runUntilInterrupted(new BucketRepository(bucket))));
    }

    public void start() {
        thread.ifPresent(Thread::start);
    }

    /** Returns empty if this node has no schedule. */
    public Optional<BackupStatus> findStatus() {
        return thread.map(_ -> new BackupStatus(settings.interval(), lastStartTime, Optional.ofNullable(error)));
    }

    private void runUntilInterrupted(BucketRepository repository) {
        try {
            while (true) {
                Duration delay;
                try {
                    delay = runStep(repository);
                } catch (IOException | RuntimeException e) {
                    LOGGER.warn("The scheduled snapshot to {} failed: {}", repository.location(), e.toString());
                    error = String.valueOf(e.getMessage());
                    observedLease = null;
                    // The other nodes try first, in case this node is the cause.
                    delay = getRetryDelay().multipliedBy(2);
                }
                long maxJitterNanos = settings.interval().toNanos() / JITTERS_PER_INTERVAL;
                Thread.sleep(delay.plusNanos(ThreadLocalRandom.current().nextLong(maxJitterNanos)));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Duration getRetryDelay() {
        return settings.interval().dividedBy(RETRIES_PER_INTERVAL);
    }

    /** Returns the delay until the next step. */
    private Duration runStep(BucketRepository repository) throws IOException {

        // With a wrong clock every snapshot would seem due, and the new ones would displace those that are kept.
        if (!cluster.getTimeService().isClockTrusted()) {
            return getRetryDelay();
        }
        String clusterId = cluster.getMetadata().getIdentity().id().toString();
        BucketIndex index = repository.openIndex(new Subject(clusterId, List.of(), true));
        long lastStartMillis = index.findLatest().map(Listing::startMillis).orElse(0L);
        lastStartTime = Instant.ofEpochMilli(lastStartMillis);
        Lease previousLease = observedLease;
        observedLease = index.lease();
        Duration delay = computeRemainingTime(lastStartMillis, settings.interval());
        if (delay.isPositive()) {
            error = null;
        }
        if (observedLease != null && !observedLease.equals(previousLease)) {
            return BucketLease.TIMEOUT;
        }
        if (delay.isZero()) {
            delay = computeRemainingTime(index.lastAttemptMillis(), getRetryDelay());
        }
        if (delay.isZero()) {
            takeSnapshot(repository, index);
        }
        return delay;
    }

    /** Returns zero also if the wrong clock of a command has put startMillis over a period into the future. */
    private static Duration computeRemainingTime(long startMillis, Duration period) {
        Duration age = Duration.ofMillis(System.currentTimeMillis() - startMillis);
        return age.abs().compareTo(period) >= 0 ? Duration.ZERO : period.minus(age);
    }

    private void takeSnapshot(BucketRepository repository, BucketIndex index) throws IOException {
        Instant startTime = Instant.now();
        // This comes first, so that a node that is cut off from the metadata acceptors leaves the lease to others.
        Source source = nodes.call(
                localAddress, AdminEndpoint.SNAPSHOT_SOURCE, new AdminEndpoint.Empty(), SnapshotRun.CALL_TIMEOUT);
        Optional<BucketLease> acquired = BucketLease.tryAcquire(repository, index);
        if (acquired.isEmpty()) {
            return;
        }
        try (BucketLease lease = acquired.get()) {
            List<NodeInfo> members = List.copyOf(cluster.getMetadata().getNodes());
            List<String> coordinators = members.stream()
                    .filter(member -> cluster.getLiveness().getNodeStatus(member.id()) != NodeStatus.DOWN)
                    .map(NodeInfo::address)
                    .sorted(Comparator.comparing(address -> !address.equals(localAddress)))
                    .toList();
            var policy = new BucketTarget.Policy(
                    new SnapshotRetention(settings.keep(), settings.keepDaily()), settings.verifyPeriod());
            var target = new BucketTarget(
                    lease, nodes, members.stream().map(NodeInfo::address).toList(), policy, startTime);
            var run = new SnapshotRun(
                    coordinators,
                    nodes,
                    target,
                    SnapshotManifest.createEmpty(startTime, List.of(), true, source),
                    nodeError -> LOGGER.warn("Capturing the ranges of a node again, because of {}", nodeError));
            long sizeBytes = run.execute().getSizeBytes();
            LOGGER.info(
                    "Saved snapshot {} to {} in {} ms: {} bytes, of which {} were uploaded",
                    lease.getNumber(),
                    repository.location(),
                    Duration.between(startTime, Instant.now()).toMillis(),
                    sizeBytes,
                    run.getCopiedBytes());
            error = null;
        }
    }

    /** Does not wait for a running attempt, whose lease expires. */
    @Override
    public void close() {
        thread.ifPresent(Thread::interrupt);
    }
}
