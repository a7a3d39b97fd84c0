package dev.tutti.cluster.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The kinds of table in which replicas keep the state of a protocol. An internal table is logged, repaired, moved,
 * rebuilt and purged like any other, but statements, drivers and snapshots do not see it. It is derived from its owner,
 * a table or a keyspace, so it is not stored in the metadata and ends with its owner's id.
 */
public enum InternalTable {
    /** The Paxos state of a table's partitions, under the same partition keys. */
    BALLOTS(false),
    /** The logged batches that may be incomplete, placed like the partitions of a keyspace. */
    BATCH_LOG(true);

    /** An id holds the ordinal plus one above these bits, and the owner's id in them. */
    private static final int OWNER_ID_BITS = 28;

    private static final InternalTable[] KINDS = values();

    /** The grace period only has to outlast a request. It follows cluster.min_grace within these limits. */
    private static final int MIN_GRACE_SECONDS = 5;

    private static final int MAX_GRACE_SECONDS = 60;

    private final boolean isOwnedByKeyspace;

    InternalTable(boolean isOwnedByKeyspace) {
        this.isOwnedByKeyspace = isOwnedByKeyspace;
    }

    /** Returns null for the id of a user's table. */
    public static @Nullable InternalTable findKind(int tableId) {
        int index = (tableId >>> OWNER_ID_BITS) - 1;
        return index >= 0 && index < KINDS.length ? KINDS[index] : null;
    }

    public static int getOwnerId(int tableId) {
        return tableId & ((1 << OWNER_ID_BITS) - 1);
    }

    public int getTableId(int ownerId) {
        return ((ordinal() + 1) << OWNER_ID_BITS) | ownerId;
    }

    boolean isOwnedByKeyspace() {
        return isOwnedByKeyspace;
    }

    /** Returns the grace period of every internal table. */
    public static int getGraceSeconds(ClusterIdentity identity) {
        return Math.clamp(identity.minGraceSeconds(), MIN_GRACE_SECONDS, MAX_GRACE_SECONDS);
    }

    /** Returns the internal tables of all kinds, ascending by id. */
    static List<TableMetadata> deriveTables(ClusterIdentity identity, Schema schema) {
        int graceSeconds = getGraceSeconds(identity);
        var tables = new ArrayList<TableMetadata>();
        for (InternalTable kind : KINDS) {
            if (kind.isOwnedByKeyspace) {
                for (KeyspaceMetadata owner : schema.keyspaces()) {
                    tables.add(kind.createTable(
                            owner.id(), owner.id(), owner.name(), owner.creationEpoch(), graceSeconds));
                }
            } else {
                for (TableMetadata owner : schema.tables()) {
                    tables.add(kind.createTable(
                            owner.id(), owner.keyspaceId(), owner.name(), owner.modificationEpoch(), graceSeconds));
                }
            }
        }
        return tables;
    }

    private TableMetadata createTable(
            int ownerId, int keyspaceId, String ownerName, long modificationEpoch, int graceSeconds) {
        return new TableMetadata(
                getTableId(ownerId),
                new UUID(0, getTableId(ownerId)),
                keyspaceId,
                ownerName + "/" + name().toLowerCase(Locale.ROOT),
                List.of(),
                List.of(),
                List.of(),
                new TableOptions(graceSeconds, 0, ""),
                new GracePolicy(TimeUnit.SECONDS.toMicros(graceSeconds), 0, Long.MIN_VALUE),
                modificationEpoch);
    }
}
