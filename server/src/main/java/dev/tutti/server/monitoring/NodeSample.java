package dev.tutti.server.monitoring;

import dev.tutti.cluster.MembershipStatus;
import dev.tutti.replication.ShardStatus;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.replication.request.BatchStatistics;
import dev.tutti.server.api.NodeReport;
import dev.tutti.server.api.TopUsage;
import dev.tutti.server.api.Transfer;
import dev.tutti.server.backup.BackupSchedule.BackupStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** Everything that a node knows about itself at one time, from which reports and metrics are derived. */
record NodeSample(
        NodeMonitor.ServerFacts server,
        boolean isDiskHung,
        Duration syncTimeout,
        long uptimeSeconds,
        NodeReport.Traffic traffic,
        List<ShardStatus> shards,
        List<Transfer> catchUps,
        MembershipStatus cluster,
        TopUsage topUsage) {
    private static final Duration CERTIFICATE_WARNING_PERIOD = Duration.ofDays(30);
    private static final long MAX_SILENT_CLOCK_LAG_MICROS = TimeUnit.SECONDS.toMicros(30);
    private static final long STALL_SECONDS = 20;
    private static final int MAX_WARNING_COUNT = 8;

    long sumShards(ToLongFunction<ShardStatus> value) {
        return shards.stream().mapToLong(value).sum();
    }

    long getRepairLagMillis() {
        return shards.stream()
                .mapToLong(shard -> shard.convergence().watermarkLagMillis())
                .max()
                .orElse(0);
    }

    long getHintCount() {
        return sumShards(shard -> shard.requests().storedHintCount());
    }

    int getUnreadyRangeCount() {
        return getUnreadyRanges().stream()
                .mapToInt(ConvergenceStatus.UnreadyRanges::rangeCount)
                .sum();
    }

    int getUncoveredRangeCount() {
        return (int) sumShards(shard -> shard.convergence().uncoveredRangeCount());
    }

    NodeReport createReport() {
        return new NodeReport(
                server.state(),
                cluster.canCoordinate() && cluster.isClusterClockSet(),
                isDiskFull(),
                isDiskHung(),
                uptimeSeconds,
                traffic,
                shards.stream()
                        .mapToLong(shard -> shard.convergence().minWatermarkMicros())
                        .min()
                        .orElse(0),
                getRepairLagMillis(),
                getHintCount(),
                sumShards(shard -> shard.storage().tombstoneCount()),
                sumShards(shard -> shard.storage().fileBytes() + shard.storage().memtableBytes()),
                sumShards(shard -> shard.storage().compactionDebtBytes()),
                server.usableDiskBytes(),
                cluster.clockOffsetMicros(),
                getUnreadyRangeCount(),
                getUncoveredRangeCount(),
                shards.stream()
                        .mapToLong(shard -> shard.convergence().epoch())
                        .min()
                        .orElse(0),
                cluster.isAcceptorFenced(),
                shards.stream()
                        .flatMap(shard -> shard.convergence().unavailableRanges().stream())
                        .map(ranges -> new NodeReport.UnavailableRanges(
                                ranges.keyspaceId(),
                                ranges.unreadable().toByteArray(),
                                ranges.unwritable().toByteArray(),
                                ranges.readableWithAllPeers().toByteArray()))
                        .toList(),
                listMoves(),
                catchUps,
                findWarnings().stream().distinct().limit(MAX_WARNING_COUNT).toList(),
                topUsage);
    }

    long sumBatches(ToLongFunction<BatchStatistics> value) {
        return sumShards(shard -> value.applyAsLong(shard.batches()));
    }

    List<Transfer> listMoves() {
        return Transfer.combineByKeyspace(shards.stream()
                .flatMap(shard -> convertTransfers(shard.convergence().moves()).stream()));
    }

    static List<Transfer> convertTransfers(List<ConvergenceStatus.Move> moves) {
        return moves.stream()
                .map(move -> new Transfer(
                        move.keyspace(),
                        move.completedRangeCount(),
                        move.totalRangeCount(),
                        move.receivedBytes(),
                        move.remainingSeconds(),
                        move.idleSeconds() < STALL_SECONDS ? "" : "no progress for " + move.idleSeconds() + " s"))
                .toList();
    }

    private boolean isDiskFull() {
        return shards.stream().anyMatch(shard -> shard.storage().isDiskFull());
    }

    private List<ConvergenceStatus.UnreadyRanges> getUnreadyRanges() {
        return shards.stream()
                .flatMap(shard -> shard.convergence().unreadyRanges().stream())
                .toList();
    }

    /** The texts name no node and no count, so that the cluster's status can group equal ones. */
    private List<String> findWarnings() {
        var warnings = new ArrayList<String>();
        cluster.pendingDataLosses().forEach(loss -> warnings.add(loss.formatWarning()));
        if (sumBatches(BatchStatistics::abandonedCount) > 0) {
            warnings.add(
                    "a logged batch may be partial, because one of its tables had purged deletes past its timestamp; the log of one of its replicas names the partitions");
        }
        if (isDiskFull()) {
            warnings.add("the disk is full, so writes are refused; free space or add nodes");
        }
        if (isDiskHung()) {
            warnings.add("a sync has waited for the disk for over " + syncTimeout.toSeconds()
                    + " s, so this copy acknowledges no write; check the disk");
        }
        server.peerIncompatibility()
                .ifPresent(reason -> warnings.add("cannot connect to a peer that is running: " + reason));
        if (!cluster.isClockMeasured()) {
            warnings.add("has reached no peer since its start, so requests are refused; start the other nodes");
        } else if (!cluster.canCoordinate()) {
            warnings.add("the clock disagrees with the peers', so requests are refused; check NTP");
        } else if (!cluster.isClockTrusted()) {
            warnings.add(
                    "the clock has just jumped, so schema changes wait, and statements that need the exact time may be"
                            + " refused; check NTP");
        }
        if (cluster.clockStepBackMicros() > 0) {
            warnings.add("the clocks have jumped back, so earlier writes may outrank new ones until the time has caught"
                    + " up; check NTP on the nodes and the clients");
        }
        if (cluster.clusterClockLagMicros() > MAX_SILENT_CLOCK_LAG_MICROS) {
            warnings.add("the clock has jumped ahead, or all nodes were stopped; purging is delayed by the difference"
                    + " until the time has stood for an hour. Nothing is needed if the clock is right");
        } else if (cluster.clusterClockLagMicros() < -MAX_SILENT_CLOCK_LAG_MICROS) {
            warnings.add("the clock is behind the time that the cluster has reached, so tables with a shorter grace"
                    + " period than the difference refuse writes; check NTP");
        }
        if (cluster.isAcceptorFenced()) {
            warnings.add("does not vote on metadata until its peers or `tutti trust-disk` confirm its disk");
        }
        if (sumShards(shard -> shard.convergence().counters().auditRepairedRowCount()) > 0) {
            warnings.add("the audit repaired rows that were lost after being confirmed; check the disks");
        }
        server.backup()
                .flatMap(BackupStatus::error)
                .ifPresent(error -> warnings.add("the scheduled snapshot failed: " + error));
        server.certificateExpiry()
                .filter(expiry -> expiry.isBefore(Instant.now().plus(CERTIFICATE_WARNING_PERIOD)))
                .ifPresent(_ -> warnings.add("the TLS certificate expires within " + CERTIFICATE_WARNING_PERIOD.toDays()
                        + " days; renew it with `tutti init`"));
        getUnreadyRanges()
                .forEach(ranges ->
                        warnings.add("ranges of " + ranges.keyspace() + " are not ready: " + ranges.reason()));
        return warnings;
    }
}
