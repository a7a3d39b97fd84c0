package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.EventLoop;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the {@link DeferredDeletions} of each table whose restore has ended into its metadata, once the protocol version
 * permits it. Until then it puts back those that a new comment from a node of b18cc03 has removed. Confined to the control loop.
 */
public final class DeletionMigrator {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeletionMigrator.class);

    /** Each node waits this long per live node with a lower id, so that normally only one proposes. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterService cluster;
    private final EventLoop loop;
    private boolean isScheduled;

    /** By table id, the deletions that this node has seen in comments below protocol version 4, until they are migrated. */
    private final Map<Integer, DeferredDeletions> seenDeletions = new TreeMap<>();

    private DeletionMigrator(ClusterService cluster, EventLoop loop) {
        this.cluster = cluster;
        this.loop = loop;
    }

    public static void start(ClusterService cluster, EventLoop controlLoop) {
        var migrator = new DeletionMigrator(cluster, controlLoop);
        cluster.addMetadataListener(_ -> migrator.scheduleMigration());
        migrator.scheduleMigration();
    }

    private void scheduleMigration() {
        ClusterMetadata metadata = cluster.getMetadata();
        recordDeletions(metadata);
        if (isScheduled || findTable(metadata).isEmpty()) {
            return;
        }
        isScheduled = true;
        long turnCount = metadata.getNodes().stream()
                .filter(node -> node.id() < cluster.getLocalNodeId() && cluster.isAlive(node.id()))
                .count();
        var _ = loop.delay((turnCount + 1) * TURN_NANOS)
                .thenCompose(_ -> migrateNextTable())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.debug("Cannot give a restored table its earlier deletes yet", failure);
                    }
                    isScheduled = false;
                    scheduleMigration();
                });
    }

    private void recordDeletions(ClusterMetadata metadata) {
        seenDeletions.keySet().removeIf(tableId -> metadata.getTable(tableId) == null);
        streamTables(metadata).filter(table -> !parseDeletions(table).isEmpty()).forEach(table -> {
            if (RestorePlan.hasAllChanges(metadata)) {
                seenDeletions.remove(table.id());
            } else {
                seenDeletions.put(table.id(), parseDeletions(table));
            }
        });
    }

    private Optional<TableMetadata> findTable(ClusterMetadata metadata) {
        return streamTables(metadata)
                .filter(table -> parseDeletions(table).isEmpty()
                        ? seenDeletions.containsKey(table.id())
                        : RestorePlan.hasAllChanges(metadata)
                                && !RestoreMarker.isMarker(table.options().comment()))
                .findFirst();
    }

    private static Stream<TableMetadata> streamTables(ClusterMetadata metadata) {
        return metadata.getKeyspaces().stream().flatMap(keyspace -> metadata.getTables(keyspace.id()).stream());
    }

    private static DeferredDeletions parseDeletions(TableMetadata table) {
        return DeferredDeletions.parseComment(table.options().comment());
    }

    private CompletableFuture<?> migrateNextTable() {
        ClusterMetadata metadata = cluster.getMetadata();
        TableMetadata table = findTable(metadata).orElse(null);
        if (table == null) {
            return CompletableFuture.completedFuture(null);
        }
        KeyspaceMetadata keyspace = Objects.requireNonNull(metadata.getKeyspace(table.keyspaceId()));
        String comment = table.options().comment();
        Consumer<ClusterMetadata> precondition = latest -> {
            TableMetadata current = latest.getTable(table.id());
            if (current == null || !current.options().comment().equals(comment)) {
                throw new ChangeFailedException(
                        ChangeFailedException.Reason.INVALID, "table " + table.name() + " has changed");
            }
        };
        DeferredDeletions removed = seenDeletions.get(table.id());
        if (removed != null && parseDeletions(table).isEmpty()) {
            var repair = new SchemaChange.AlterTableOptions(
                    keyspace.name(), table.name(), null, null, removed.appendSuffix(comment));
            return cluster.propose(repair, precondition).thenAccept(this::recordDeletions);
        }
        var removal = new SchemaChange.AlterTableOptions(
                keyspace.name(), table.name(), null, null, DeferredDeletions.removeSuffix(comment));
        return cluster.propose(
                        DeferredDeletions.parseComment(comment).createChange(keyspace.name(), table, metadata),
                        precondition)
                .thenCompose(_ -> cluster.propose(removal, precondition));
    }
}
