package dev.tutti.simulator.statement;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.model.Rollback;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The versions of {@link #TABLE} and {@link #ROLE}, and the check of statements against them. A statement must
 * act by some version from the one that was in force when it began to the latest when it ended.
 */
final class SchemaHistory {
    static final String TABLE = "settings";
    static final String COLUMN = "value";
    static final String ROLE = "player";

    /** Default TTLs are multiples of this, so that nothing expires and a remaining TTL names its version. */
    static final int TTL_STEP_SECONDS = 100_000;

    /** An id is 0 if the table or the column does not exist. */
    record Version(int tableId, int columnId, int ttlSeconds, boolean hasRole, boolean hasPermissions) {
        static Version of(ClusterMetadata metadata) {
            TableMetadata table = metadata.getTable(SimulatedCluster.KEYSPACE, TABLE);
            ColumnMetadata column = table == null ? null : table.getColumn(COLUMN);
            Role role = metadata.getRole(ROLE);
            return new Version(
                    table == null ? 0 : table.id(),
                    column == null ? 0 : column.id(),
                    table == null ? 0 : table.options().defaultTtlSeconds(),
                    role != null,
                    role != null && !role.grants().isEmpty());
        }
    }

    private final NavigableMap<Long, Version> versionsByEpoch = new TreeMap<>();

    /** The epoch that statements must know, by the virtual time from which they must. */
    private final NavigableMap<Long, Long> enforcedEpochsByNanos = new TreeMap<>();

    /** The epoch that statements below QUORUM must know too: that of the latest change without a warning. */
    private long universalEpoch;

    private boolean hadSingleReplica;

    /** Must see every epoch that a node publishes. */
    void recordEpoch(ClusterMetadata metadata) {
        versionsByEpoch.computeIfAbsent(metadata.getEpoch(), _ -> Version.of(metadata));
        enforcedEpochsByNanos.putIfAbsent(Long.MIN_VALUE, metadata.getEpoch());
        universalEpoch = Math.max(universalEpoch, versionsByEpoch.firstKey());
        KeyspaceMetadata keyspace = metadata.getKeyspace(SimulatedCluster.KEYSPACE);
        hadSingleReplica |= keyspace == null
                || keyspace.replication().factor() == 1
                || keyspace.replicaSets().streamValues().anyMatch(replicas -> replicas.current().length == 1);
    }

    long getLatestEpoch() {
        return versionsByEpoch.lastKey();
    }

    Version getLatestVersion() {
        return versionsByEpoch.lastEntry().getValue();
    }

    /**
     * Records the success of a change that outdates plans, and that was sent when startEpoch was the latest.
     *
     * @param mayChangeNothing such a statement need not wait for the only replica of a range
     */
    void recordChange(long startEpoch, boolean mayChangeNothing, CqlResponse response, long nowNanos) {
        if (!mayChangeNothing || response.warnings().isEmpty() || !hadSingleReplica) {
            enforcedEpochsByNanos.put(nowNanos, Math.max(getEnforcedEpoch(), startEpoch + 1));
        }
        if (response.warnings().isEmpty()) {
            universalEpoch = Math.max(universalEpoch, startEpoch + 1);
        }
    }

    private long getEnforcedEpoch() {
        return enforcedEpochsByNanos.lastEntry().getValue();
    }

    /**
     * Records an invocation. When the response arrives, the result lists the versions that it may have acted by. After an
     * unnoticedRollback, they begin with the one that was in force when its image was taken.
     */
    Supplier<List<Version>> beginStatement(
            ConsistencyLevel consistency, Supplier<@Nullable Rollback> unnoticedRollback) {
        long enforcedEpoch = consistency == ConsistencyLevel.ONE ? universalEpoch : getEnforcedEpoch();
        return () -> {
            Rollback rollback = unnoticedRollback.get();
            long firstEpoch = rollback == null
                    ? enforcedEpoch
                    : Math.min(
                            enforcedEpoch,
                            enforcedEpochsByNanos
                                    .lowerEntry(rollback.imageNanos())
                                    .getValue());
            return versionsByEpoch.tailMap(versionsByEpoch.floorKey(firstEpoch)).values().stream()
                    .distinct()
                    .toList();
        };
    }

    static void requireAuthorized(List<Version> versions) {
        if (versions.stream().noneMatch(Version::hasPermissions)) {
            throw new AssertionError("a role without the right was served: " + versions);
        }
    }

    /** @param values the column's value and TTL as a read returned them after key's only write was acknowledged */
    static void requireConsistent(
            int key, List<Version> writeVersions, List<Version> readVersions, List<Integer> values) {
        if (writeVersions.stream()
                .noneMatch(write -> readVersions.stream().anyMatch(read -> explains(key, write, read, values)))) {
            throw new AssertionError(
                    "a statement acted by an outdated schema: key=%d, written at one of %s, reads as %s at one of %s"
                            .formatted(key, writeVersions, values, readVersions));
        }
    }

    private static boolean explains(int key, Version write, Version read, List<Integer> values) {
        if (write.columnId() == 0 || read.columnId() == 0) {
            return false;
        }
        if (write.tableId() != read.tableId() || write.columnId() != read.columnId()) {
            return values.isEmpty();
        }
        int ttlSeconds =
                values.size() < 2 ? 0 : Math.round((float) values.get(1) / TTL_STEP_SECONDS) * TTL_STEP_SECONDS;
        return !values.isEmpty() && values.getFirst() == key && ttlSeconds == write.ttlSeconds();
    }
}
