package dev.tutti.cql.system;

import dev.tutti.cluster.MetadataView;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.cql.TableSizeSource;
import dev.tutti.cql.schema.PartitionSource;
import dev.tutti.cql.schema.Table;
import dev.tutti.cql.types.Values;
import dev.tutti.storage.TableSize;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The content of system.size_estimates: each table's size in the token spans of which this node is the first replica.
 * It is computed when a client asks, off the loops, and then kept briefly. Thread-safe.
 */
final class SizeEstimates {
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Clients extrapolate from the share of the ring that the rows cover, so the shortest spans can be left out. */
    private static final int MAX_ROW_COUNT = 16_384;

    private static final TableSize EMPTY = new TableSize(0, 0);

    private record Computation(long startNanos, CompletableFuture<PartitionSource> content) {}

    private record Span(int firstRange, int rangeCount) {}

    private final MetadataView cluster;
    private final TableSizeSource source;
    private final AtomicReference<@Nullable Computation> latest = new AtomicReference<>();

    SizeEstimates(MetadataView cluster, TableSizeSource source) {
        this.cluster = cluster;
        this.source = source;
    }

    /** Must be called on loop. The future may complete on any thread. */
    CompletableFuture<PartitionSource> getContent(Table table, EventLoop loop) {
        long nowNanos = loop.getClock().getMonotonicNanos();
        Computation previous = latest.get();
        if (previous != null && (!previous.content().isDone() || nowNanos - previous.startNanos() < MAX_AGE_NANOS)) {
            return previous.content();
        }
        CompletableFuture<PartitionSource> content = source.estimateTableSizes()
                .thenCompose(sizes -> Futures.callOn(
                        loop, () -> loop.submitBlocking(WorkClass.BACKGROUND, () -> createContent(table, sizes))));
        latest.set(new Computation(nowNanos, content));
        return content;
    }

    private PartitionSource createContent(Table estimatesTable, List<Map<Integer, TableSize>> shardSizes) {
        ClusterMetadata metadata = cluster.getMetadata();
        var content = new SystemTableContent(estimatesTable);
        List<Span> spans = findPrimarySpans(metadata).stream()
                .sorted(Comparator.comparingInt(Span::rangeCount).reversed())
                .limit(MAX_ROW_COUNT / Math.max(1, metadata.getTables().size()))
                .toList();
        for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
            int heldRangeCount = keyspace.replicaSets().getRuns().stream()
                    .filter(run -> run.value().isCurrent(cluster.getLocalNodeId()))
                    .mapToInt(RangeTable.Run::length)
                    .sum();
            for (TableMetadata table :
                    heldRangeCount == 0 ? List.<TableMetadata>of() : metadata.getTables(keyspace.id())) {
                TableSize size = shardSizes.stream()
                        .map(sizes -> sizes.getOrDefault(table.id(), EMPTY))
                        .reduce(EMPTY, TableSize::add);
                long meanBytes = size.partitionCount() == 0 ? 0 : Math.round(size.rowBytes() / size.partitionCount());
                // Tokens are hashes, so every range holds about the same share.
                double partitionsPerRange = size.partitionCount() / heldRangeCount;
                for (Span span : spans) {
                    content.addRow(Map.of(
                            "keyspace_name", Values.ofText(keyspace.name()),
                            "table_name", Values.ofText(table.name()),
                            "range_start", encodeLastToken(span.firstRange() - 1, metadata),
                            "range_end", encodeLastToken(span.firstRange() + span.rangeCount() - 1, metadata),
                            "mean_partition_size", Values.ofLong(meanBytes),
                            "partitions_count", Values.ofLong(Math.round(partitionsPerRange * span.rangeCount()))));
                }
            }
        }
        return content;
    }

    private List<Span> findPrimarySpans(ClusterMetadata metadata) {
        RangeTable<Boolean> isPrimary = metadata.getCheckpoint()
                .topology()
                .settledRing()
                .map(nodeIds -> nodeIds.length > 0 && nodeIds[0] == cluster.getLocalNodeId());
        var spans = new ArrayList<Span>();
        int firstRange = 0;
        for (RangeTable.Run<Boolean> run : isPrimary.getRuns()) {
            if (run.value()) {
                spans.add(new Span(firstRange, run.length()));
            }
            firstRange += run.length();
        }
        return spans;
    }

    /** A row's start is exclusive, so that of the first range is the token that no key has. */
    private static byte[] encodeLastToken(int range, ClusterMetadata metadata) {
        long token = range < 0 ? Long.MIN_VALUE : Tokens.getLastToken(range, metadata.getRangeCount());
        return Values.ofText(String.valueOf(token));
    }
}
