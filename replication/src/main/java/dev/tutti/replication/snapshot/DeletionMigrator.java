package dev.tutti.replication.snapshot;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.change.ChangeFailedException;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.runtime.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the deletes of each {@link RestoreState} whose restore was abandoned into the table's own metadata. Confined to the
 * control loop.
 */
public final class DeletionMigrator {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeletionMigrator.class);

    /** Each node waits this long per live node with a lower id, so that normally only one proposes. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ClusterService cluster;
    private final EventLoop loop;
    private boolean isScheduled;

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

        if (isScheduled || findTable(metadata).isEmpty()) {
            return;
        }
        isScheduled = true;
        long turnCount = metadata.getNodes().stream()
                .filter(node -> node.id() < cluster.getLocalNodeId()
                        && cluster.getLiveness().isAlive(node.id()))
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

    private static Optional<TableMetadata> findTable(ClusterMetadata metadata) {
        return metadata.getTables().stream()
                .filter(table -> {
                    RestoreState state = table.getRestoreState();
                    return state.hasDeletions() && !state.isIncomplete();
                })
                .findFirst();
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
        var removal = new SchemaChange.AlterTableOptions(
                keyspace.name(), table.name(), null, null, RestoreState.removeDeletions(comment));
        return cluster.propose(TableRestore.createInheritance(keyspace.name(), table, metadata), precondition)
                .thenCompose(_ -> cluster.propose(removal, precondition));
    }
}
