package dev.tutti.cql.schema;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cql.protocol.CqlException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of one schema version, by name: those in cluster metadata and the system tables. Thread-safe. */
public final class SchemaCatalog {
    /** Drivers recognize replication strategies by their class names in Cassandra. */
    public static final String STRATEGY_PACKAGE = "org.apache.cassandra.locator.";

    private final ClusterMetadata metadata;
    private final List<Table> systemTables;
    private final Map<Integer, Table> tablesById = new ConcurrentHashMap<>();
    private final Map<Integer, TypeScope> typesByKeyspaceId = new ConcurrentHashMap<>();

    public SchemaCatalog(ClusterMetadata metadata, List<Table> systemTables) {
        this.metadata = metadata;
        // A user can have taken the name of a system keyspace before that was introduced.
        this.systemTables = systemTables.stream()
                .filter(table -> metadata.getKeyspace(table.getKeyspaceName()) == null)
                .toList();
    }

    /** Returns a number that increases with every schema statement. */
    public static long getSchemaEpoch(ClusterMetadata metadata) {
        return metadata.getCheckpoint().schema().modificationEpoch();
    }

    public long getSchemaEpoch() {
        return getSchemaEpoch(metadata);
    }

    public String getClusterName() {
        return metadata.getIdentity().name();
    }

    public String getDataCenter() {
        return metadata.getIdentity().dataCenter();
    }

    public boolean isSystemKeyspace(String keyspaceName) {
        return systemTables.stream().anyMatch(table -> table.getKeyspaceName().equals(keyspaceName));
    }

    /** Returns the names of all keyspaces, in ascending order. */
    public List<String> getKeyspaceNames() {
        return Stream.concat(
                        metadata.getKeyspaces().stream().map(KeyspaceMetadata::name),
                        systemTables.stream().map(Table::getKeyspaceName))
                .distinct()
                .sorted()
                .toList();
    }

    public void checkKeyspaceExists(String keyspaceName) {
        if (metadata.getKeyspace(keyspaceName) == null && !isSystemKeyspace(keyspaceName)) {
            throw CqlException.invalid("Keyspace " + keyspaceName + " does not exist");
        }
    }

    /** Returns a keyspace's replication option as drivers expect it, with the class first. */
    public Map<String, String> getReplication(String keyspaceName) {
        var options = new LinkedHashMap<String, String>();
        KeyspaceMetadata keyspace = metadata.getKeyspace(keyspaceName);
        if (keyspace == null) {
            options.put("class", STRATEGY_PACKAGE + "LocalStrategy");
        } else if (keyspace.replication().strategy() == Replication.Strategy.SIMPLE) {
            options.put("class", STRATEGY_PACKAGE + "SimpleStrategy");
            options.put(
                    "replication_factor", String.valueOf(keyspace.replication().factor()));
        } else {
            options.put("class", STRATEGY_PACKAGE + "NetworkTopologyStrategy");
            options.put(getDataCenter(), String.valueOf(keyspace.replication().factor()));
        }
        return options;
    }

    /** Returns a keyspace's tables in ascending order of name. */
    public List<Table> getTables(String keyspaceName) {
        KeyspaceMetadata keyspace = metadata.getKeyspace(keyspaceName);
        Stream<Table> tables = keyspace == null
                ? systemTables.stream().filter(table -> table.getKeyspaceName().equals(keyspaceName))
                : metadata.getTables(keyspace.id()).stream().map(table -> resolve(keyspaceName, table));
        return tables.sorted(Comparator.comparing(Table::getName)).toList();
    }

    /** Returns a keyspace's user-defined types; none if it does not exist. */
    public TypeScope getTypes(String keyspaceName) {
        KeyspaceMetadata keyspace = metadata.getKeyspace(keyspaceName);
        return keyspace == null
                ? new TypeScope(keyspaceName, List.of())
                : typesByKeyspaceId.computeIfAbsent(
                        keyspace.id(), id -> new TypeScope(keyspaceName, metadata.getTypes(id)));
    }

    public @Nullable Table findTable(String keyspaceName, String tableName) {
        TableMetadata table = metadata.getTable(keyspaceName, tableName);
        if (table != null) {
            return resolve(keyspaceName, table);
        }
        return systemTables.stream()
                .filter(systemTable -> systemTable.getName().equals(tableName)
                        && systemTable.getKeyspaceName().equals(keyspaceName))
                .findFirst()
                .orElse(null);
    }

    public Table requireTable(String keyspaceName, String tableName) {
        Table table = findTable(keyspaceName, tableName);
        if (table == null) {
            checkKeyspaceExists(keyspaceName);
            throw CqlException.invalid("Table " + keyspaceName + "." + tableName + " does not exist");
        }
        return table;
    }

    private Table resolve(String keyspaceName, TableMetadata table) {
        return tablesById.computeIfAbsent(table.id(), _ -> new Table(keyspaceName, table, getTypes(keyspaceName)));
    }
}
