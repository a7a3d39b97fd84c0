package dev.tutti.server.monitoring;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cql.RequestObserver.RequestKind;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.convergence.ConvergenceStatus.Counters;
import dev.tutti.replication.hints.HintCause;
import dev.tutti.replication.request.BatchStatistics;
import dev.tutti.replication.request.ConfirmationOutcome;
import dev.tutti.replication.request.RequestStatistics;
import dev.tutti.replication.request.TransactionStatistics;
import dev.tutti.replication.request.counter.CounterStatistics;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.api.Transfer;
import dev.tutti.server.runtime.BlockLoaders;
import dev.tutti.server.runtime.DiskReadTally;
import dev.tutti.server.runtime.LoopOverruns.Tally;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.storage.StorageStatistics;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;

/** Names a node's figures for Prometheus. */
final class NodeMetrics {
    private static final String PREFIX = "tutti_";
    private static final long[] LATENCY_BOUNDS_MICROS = {
        250, 500, 1_000, 2_000, 3_000, 5_000, 10_000, 15_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 2_500_000
    };

    private final NodeSample node;
    private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

    private NodeMetrics(NodeSample node) {
        this.node = node;
    }

    static MetricSnapshots collect(
            NodeSample node, ClusterService cluster, RequestMonitor monitor, NodeThreads threads) {
        RequestTally requests = monitor.getTotal();
        var collector = new NodeMetrics(node);
        collector.addLatencies(requests);
        collector.addCounters(
                "request_errors",
                "Statements answered with an error",
                List.of(ErrorCode.values()),
                error -> createLabel("error", error),
                requests::getErrorCount);
        collector.addCounters(
                "slow_requests",
                "The slowest 1% of the statements, if over 1 ms, by where their time went",
                monitor.getTailCauseCounts().entrySet(),
                entry -> Labels.of("cause", entry.getKey().toLowerCase(Locale.ROOT)),
                Map.Entry::getValue);
        collector.addCounter(
                "backdated_writes",
                "Write requests with a timestamp older than the grace period",
                requests.getBackdatedWriteCount());
        collector.addGauge(
                "import_mode_tables",
                "Tables that purge nothing, to accept old timestamps",
                cluster.getMetadata().listTablesInImportMode().size());
        collector.addTableMetrics(requests);
        collector.addQuorumMetrics(cluster);
        collector.addTransferMetrics("move", node.listMoves());
        collector.addTransferMetrics("catch_up", node.catchUps());
        collector.addProcessMetrics();
        collector.addLoopOverruns(threads.getOverruns().getTallies());
        collector.addGauge(
                "shard_threads",
                "Threads that run the shards",
                threads.getShardThreads().getActiveCount());
        collector.addClusterMetrics();
        collector.addCoordinatorMetrics();
        collector.addTransactionMetrics();
        collector.addCounterWriterMetrics();
        collector.addBatchMetrics();
        collector.addConvergenceMetrics();
        collector.addStorageMetrics();
        collector.addBlockMetrics(node.server().blockLoaders());
        return collector.metrics.build();
    }

    private void addLatencies(RequestTally requests) {
        HistogramSnapshot.Builder histogram = HistogramSnapshot.builder()
                .name(PREFIX + "request_duration_seconds")
                .help("Time from receiving a statement to answering it, refusals excluded");
        for (RequestKind kind : RequestKind.values()) {
            histogram.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(createLabel("kind", kind))
                    .classicHistogramBuckets(createBuckets(requests.getLatencyMicros(kind)))
                    .sum(requests.getTotalNanos(kind) / 1e9)
                    .build());
        }
        metrics.metricSnapshot(histogram.build());
    }

    private static ClassicHistogramBuckets createBuckets(Histogram latencyMicros) {
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        long previousCount = 0;
        for (long boundMicros : LATENCY_BOUNDS_MICROS) {
            long count = latencyMicros.getCountBetweenValues(0, boundMicros);
            buckets.bucket(boundMicros / 1e6, count - previousCount);
            previousCount = count;
        }
        return buckets.bucket(Double.POSITIVE_INFINITY, latencyMicros.getTotalCount() - previousCount)
                .build();
    }

    private void addLoopOverruns(Map<String, Tally> tallies) {
        addOverrunCounter("loop_overruns", "Tasks that held an event loop for over 1 ms", tallies, Tally::count);
        addOverrunCounter("loop_overrun_seconds", "Their duration", tallies, tally -> tally.totalNanos() / 1e9);
        addOverrunCounter("loop_overrun_cpu_seconds", "Their CPU time", tallies, tally -> tally.cpuNanos() / 1e9);
    }

    private void addOverrunCounter(
            String name, String help, Map<String, Tally> tallies, Function<Tally, Number> value) {
        addCounters(
                name,
                help,
                tallies.entrySet(),
                entry -> Labels.of("task", entry.getKey()),
                entry -> value.apply(entry.getValue()));
    }

    private void addTableMetrics(RequestTally requests) {
        HistogramSnapshot.Builder durations = HistogramSnapshot.builder()
                .name(PREFIX + "table_request_duration_seconds")
                .help("Time to answer a table's statements, refusals excluded");
        CounterSnapshot.Builder failures = CounterSnapshot.builder()
                .name(PREFIX + "table_request_failures")
                .help("A table's statements that were refused, timed out or failed");
        requests.combineByTable().forEach((key, tally) -> {
            Labels labels = createLabel("kind", key.kind())
                    .add("keyspace", key.keyspace())
                    .add("table", key.table());
            durations.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(tally.createBuckets())
                    .sum(tally.getTotalNanos() / 1e9)
                    .build());
            failures.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value((double) tally.getFailureCount())
                    .build());
        });
        metrics.metricSnapshot(durations.build()).metricSnapshot(failures.build());
    }

    private void addQuorumMetrics(ClusterService cluster) {
        ClusterMetadata metadata = cluster.getMetadata();
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name(PREFIX + "quorum_unavailable_ratio")
                .help("Share of a keyspace's ranges with too few live replicas for QUORUM");
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            gauge.dataPoint(GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("keyspace", keyspace.name()))
                    .value(new QuorumCalculator(metadata, keyspace).computeLackingShare(cluster.getLiveness()::isAlive))
                    .build());
        }
        metrics.metricSnapshot(gauge.build());
    }

    private void addTransferMetrics(String name, List<Transfer> transfers) {
        addGauge(
                name + "_remaining_ranges",
                "Ranges that this node has yet to receive",
                transfers.stream().mapToInt(Transfer::countRemainingRanges).sum());
        addGauge(
                name + "_remaining_seconds",
                "Estimated time left, or -1 if unknown",
                transfers.stream().mapToLong(Transfer::remainingSeconds).max().orElse(0));
        addGauge(
                name + "_stalled",
                "1 if the transfer makes no progress",
                transfers.stream().allMatch(transfer -> transfer.obstacle().isEmpty()) ? 0 : 1);
    }

    private void addProcessMetrics() {
        NodeMonitor.ServerFacts server = node.server();
        Runtime runtime = Runtime.getRuntime();
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        addGauge("serving", "1 if the node accepts clients", server.state() == ProcessState.SERVING ? 1 : 0);
        addGauge("uptime_seconds", "Time since the node joined its cluster", node.uptimeSeconds());
        addGauge("client_connections", "Open CQL connections", server.clientConnectionCount());
        addGauge("heap_used_bytes", "Heap in use, garbage included", runtime.totalMemory() - runtime.freeMemory());
        addGauge("heap_max_bytes", "The heap's limit", runtime.maxMemory());
        addGauge("disk_usable_bytes", "Free space on the data directory's disk", server.usableDiskBytes());
        addGauge(
                "disk_sync_pending_seconds",
                "For how long the oldest running sync has waited for the disk",
                server.pendingSyncDuration().toMillis() / 1e3);
        addCounter("cpu_seconds", "CPU time of the process", cpuTime.toMillis() / 1e3);
        server.certificateExpiry()
                .ifPresent(expiry -> addGauge(
                        "certificate_expiry_timestamp_seconds", "When node.pem expires", expiry.getEpochSecond()));
        addGauge(
                "backup_timestamp_seconds",
                "When the latest complete snapshot at backup.location began; 0 if this node knows of none",
                server.backup()
                        .map(backup -> backup.lastStartTime().getEpochSecond())
                        .orElse(0L));
        addGauge(
                "backup_interval_seconds",
                "The setting backup.interval; 0 without backup.location",
                server.backup().map(backup -> backup.interval().toSeconds()).orElse(0L));
    }

    private void addClusterMetrics() {
        var cluster = node.cluster();
        long downCount = cluster.members().stream()
                .filter(member -> member.status() == NodeStatus.DOWN)
                .count();
        addGauge("cluster_nodes", "Members of the cluster", cluster.members().size());
        addGauge("cluster_down_nodes", "Members that this node considers down", downCount);
        addGauge(
                "cluster_excluded_nodes",
                "Members that count toward no majority in some range",
                cluster.members().stream().filter(member -> member.isExcluded()).count());
        addGauge("metadata_epoch", "The latest epoch on this node", cluster.epoch());
        addGauge("moving_ranges", "Ranges whose replicas are changing", cluster.movingRangeCount());
        addGauge("clock_trusted", "1 if the clock agrees with the peers'", cluster.isClockTrusted() ? 1 : 0);
        addGauge("clock_offset_seconds", "The clock minus the peers' median", cluster.clockOffsetMicros() / 1e6);
        addGauge(
                "cluster_clock_lag_seconds",
                "The clock minus the time of purging",
                cluster.clusterClockLagMicros() / 1e6);
    }

    private void addTransactionMetrics() {
        addCounter(
                "conditional_updates_applied",
                "Conditional statements that this replica applied",
                sumTransactions(TransactionStatistics::appliedCount));
        addCounter(
                "conditional_updates_not_applied",
                "Conditional statements whose condition failed at this replica",
                sumTransactions(TransactionStatistics::failedConditionCount));
        addCounter(
                "paxos_rounds",
                "Paxos rounds for conditional statements and SERIAL reads",
                sumTransactions(TransactionStatistics::roundCount));
        addCounter(
                "paxos_rounds_preempted",
                "Rounds that started over for another replica's ballot",
                sumTransactions(TransactionStatistics::preemptedRoundCount));
        addCounter(
                "paxos_proposals_recovered",
                "Unfinished conditional updates that a later round committed",
                sumTransactions(TransactionStatistics::recoveredProposalCount));
    }

    private void addBatchMetrics() {
        addCounter(
                "batches_logged",
                "Logged batches that this node coordinated",
                node.sumBatches(BatchStatistics::loggedCount));
        addCounter(
                "batches_replayed",
                "Batches that it finished in place of their coordinator",
                node.sumBatches(BatchStatistics::replayedCount));
        addGauge(
                "batches_overdue",
                "Stored batches whose replay has not succeeded yet",
                node.sumBatches(BatchStatistics::overdueCount));
        addGauge(
                "batches_abandoned",
                "Stored batches whose timestamp a table had purged past, so that they may be partial",
                node.sumBatches(BatchStatistics::abandonedCount));
    }

    private void addCounterWriterMetrics() {
        addCounter(
                "counter_updates",
                "Updates of a partition's counters that this replica received",
                sumCounterWriters(CounterStatistics::updateCount));
        addCounter(
                "counter_writes",
                "Writes into which it combined them",
                sumCounterWriters(CounterStatistics::writeCount));
        addCounter(
                "counter_cells_opened",
                "Counter cells that it added",
                sumCounterWriters(CounterStatistics::openedCellCount));
        addCounter(
                "counter_cells_folded",
                "Old counter cells that it replaced by their sum",
                sumCounterWriters(CounterStatistics::foldedCellCount));
    }

    private long sumCounterWriters(ToLongFunction<CounterStatistics> value) {
        return node.sumShards(shard -> value.applyAsLong(shard.counters()));
    }

    private void addCoordinatorMetrics() {
        addGauge("in_flight_requests", "Requests waiting for replicas", sumRequests(RequestStatistics::inFlightCount));
        addCounter("hedged_reads", "Reads sent to a further replica", sumRequests(RequestStatistics::hedgedReadCount));
        addCounter("read_repairs", "Replicas that a read repaired", sumRequests(RequestStatistics::repairedReadCount));
        addCounters(
                "read_confirmations",
                "Reads from several replicas, by whether one confirmed the answer from memory",
                List.of(ConfirmationOutcome.values()),
                outcome -> createLabel("outcome", outcome),
                outcome -> sumRequests(requests -> requests.confirmationCounts().getOrDefault(outcome, 0L)));
        addCounter(
                "read_sample_mismatches",
                "Sampled reads whose replicas differed although repair considered them equal",
                sumRequests(RequestStatistics::sampleMismatchCount));
        addGauge("hint_bytes", "Memory held by undelivered hints", sumRequests(RequestStatistics::hintBytes));
        addGauge("hints", "Partitions with undelivered hints", sumRequests(RequestStatistics::storedHintCount));
        addCounter("hints_delivered", "Hints delivered", sumRequests(RequestStatistics::deliveredHintCount));
        addCounter("hints_dropped", "Hints left to anti-entropy", sumRequests(RequestStatistics::droppedHintCount));
        addCounters(
                "missed_writes",
                "Acknowledged writes that a replica missed",
                List.of(HintCause.values()),
                cause -> createLabel("cause", cause),
                cause -> sumRequests(requests -> requests.missedWriteCounts().getOrDefault(cause, 0L)));
    }

    private void addConvergenceMetrics() {
        addGauge("repair_lag_seconds", "Age of the lowest range watermark", node.getRepairLagMillis() / 1e3);
        addGauge("unready_ranges", "Ranges for which this node answers no reads", node.getUnreadyRangeCount());
        addGauge(
                "uncovered_ranges",
                "Ranges with an excluded peer that would not yet survive a reboot",
                node.getUncoveredRangeCount());
        addCounter("repair_rounds", "Anti-entropy rounds", sumRepair(Counters::roundCount));
        addCounter("repair_scanned_bytes", "Row bytes read for repair", sumRepair(Counters::scannedBytes));
        addCounter("repair_sent_row_bytes", "Compressed rows sent", sumRepair(Counters::sentRowBytes));
        addCounter("repair_sent_digest_bytes", "Hashes sent", sumRepair(Counters::sentDigestBytes));
        addCounter("repair_received_rows", "Rows received by repair and moves", sumRepair(Counters::receivedRowCount));
        addCounter("audit_comparisons", "Ranges audited, once per peer", sumRepair(Counters::auditedRangeCount));
        addCounter("audit_repaired_rows", "Confirmed rows found missing", sumRepair(Counters::auditRepairedRowCount));
    }

    private void addStorageMetrics() {
        addGauge("storage_files", "Sorted files", sumStorage(StorageStatistics::fileCount));
        addGauge("storage_file_bytes", "Size of the sorted files", sumStorage(StorageStatistics::fileBytes));
        addGauge("storage_log_bytes", "Size of the live log", sumStorage(StorageStatistics::logBytes));
        addGauge("memtable_bytes", "Heap held by memtables", sumStorage(StorageStatistics::memtableBytes));
        addGauge("cache_bytes", "Heap held by cached partitions", sumStorage(StorageStatistics::partitionCacheBytes));
        addGauge("index_bytes", "Heap held by indexes and filters", sumStorage(StorageStatistics::indexBytes));
        addGauge("compaction_debt_bytes", "Files due to be merged", sumStorage(StorageStatistics::compactionDebtBytes));
        addGauge("tombstones", "Rows in files that wait to be purged", sumStorage(StorageStatistics::tombstoneCount));
        addCounter("storage_damage", "Times that damage was found", sumStorage(StorageStatistics::damageCount));
        addCounter("storage_writes", "Replica writes", sumStorage(StorageStatistics::writeCount));
        addCounter("storage_refused_writes", "Writes refused", sumStorage(StorageStatistics::refusedWriteCount));
        addCounter("storage_syncs", "Log syncs", sumStorage(StorageStatistics::syncCount));
        addCounter("storage_written_bytes", "Size of the logged writes", sumStorage(StorageStatistics::writtenBytes));
        addCounter("storage_flushed_bytes", "Written by flushes", sumStorage(StorageStatistics::flushedBytes));
        addCounter("storage_compacted_bytes", "Written by compaction", sumStorage(StorageStatistics::compactedBytes));
        addCounter("storage_reads", "Replica reads", sumStorage(StorageStatistics::readCount));
        addCounter("storage_cache_hits", "Reads served from memory", sumStorage(StorageStatistics::cacheHitCount));
        addCounter(
                "storage_disk_reads", "Reads that waited for the disk", sumStorage(StorageStatistics::diskReadCount));
        addCounter("storage_read_blocks", "Blocks read by reads", sumStorage(StorageStatistics::readBlockCount));
    }

    private void addBlockMetrics(BlockLoaders loaders) {
        DiskReadTally tally = loaders.getTally();
        metrics.metricSnapshot(HistogramSnapshot.builder()
                .name(PREFIX + "disk_read_duration_seconds")
                .help("Time to load one block from the disk")
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(DiskReadTally.getBoundsSeconds(), tally.getReadCounts()))
                        .sum(tally.getTotalNanos() / 1e9)
                        .build())
                .build());
        addCounter("disk_read_bytes", "Size of the loaded blocks", tally.getTotalBytes());
        addCounter("disk_read_submissions", "Batches of loads sent through io_uring", tally.getSubmissionCount());
        addGauge("disk_io_uring", "1 if blocks are loaded through io_uring", loaders.isUsingIoUring() ? 1 : 0);
        addGauge("block_cache_bytes", "Blocks cached off the heap", sumStorage(StorageStatistics::blockCacheBytes));
        addCounter("block_cache_hits", "Blocks found there", sumStorage(StorageStatistics::blockCacheHitCount));
    }

    private long sumRequests(ToLongFunction<RequestStatistics> value) {
        return node.sumShards(shard -> value.applyAsLong(shard.requests()));
    }

    private long sumTransactions(ToLongFunction<TransactionStatistics> value) {
        return node.sumShards(shard -> value.applyAsLong(shard.transactions()));
    }

    private long sumRepair(ToLongFunction<Counters> value) {
        return node.sumShards(shard -> value.applyAsLong(shard.convergence().counters()));
    }

    private long sumStorage(ToLongFunction<StorageStatistics> value) {
        return node.sumShards(shard -> value.applyAsLong(shard.storage()));
    }

    private void addGauge(String name, String help, Number value) {
        metrics.metricSnapshot(GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    private void addCounter(String name, String help, Number value) {
        addCounters(name, help, List.of(value), _ -> Labels.EMPTY, Function.identity());
    }

    /** Adds one data point for each of sources. */
    private <T> void addCounters(
            String name,
            String help,
            Collection<T> sources,
            Function<T, Labels> getLabels,
            Function<T, Number> getValue) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        for (T source : sources) {
            counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(getLabels.apply(source))
                    .value(getValue.apply(source).doubleValue())
                    .build());
        }
        metrics.metricSnapshot(counter.build());
    }

    private static Labels createLabel(String name, Enum<?> value) {
        return Labels.of(name, value.name().toLowerCase(Locale.ROOT));
    }
}
