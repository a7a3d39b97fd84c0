package dev.tutti.cluster.change;

import static java.util.Objects.requireNonNull;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.Schema;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TypeMetadata;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Compares two epochs by the properties that schema and role statements set independently of each other. */
public final class PropertyDifference {
    private PropertyDifference() {}

    /** Returns the sorted names of the properties that differ, such as "column shop.pairs.value". */
    public static List<String> listChangedProperties(ClusterMetadata first, ClusterMetadata second) {
        Map<String, Object> firstValues = collectValues(first, second);
        Map<String, Object> secondValues = collectValues(second, first);
        return Stream.concat(firstValues.keySet().stream(), secondValues.keySet().stream())
                .filter(name -> !Objects.equals(firstValues.get(name), secondValues.get(name)))
                .sorted()
                .distinct()
                .toList();
    }

    /** Omits the records that metadata shares with baseline. */
    private static Map<String, Object> collectValues(ClusterMetadata metadata, ClusterMetadata baseline) {
        Schema schema = metadata.getCheckpoint().schema();
        Schema baselineSchema = baseline.getCheckpoint().schema();
        var values = new HashMap<String, Object>();
        for (KeyspaceMetadata keyspace : excludeShared(schema.keyspaces(), baselineSchema.keyspaces())) {
            values.put("keyspace " + keyspace.name(), List.of(keyspace.id(), keyspace.replication()));
        }
        for (TableMetadata table : excludeShared(schema.tables(), baselineSchema.tables())) {
            String name = qualifyName(metadata, table.keyspaceId(), table.name());
            values.put("table " + name, List.of(table.uuid(), table.options()));
            TableMetadata baselineTable = baseline.getTable(table.id());
            excludeShared(table.columns(), baselineTable == null ? List.of() : baselineTable.columns())
                    .forEach(column -> values.put("column " + name + "." + column.name(), column.id()));
        }
        for (TypeMetadata type : excludeShared(schema.types(), baselineSchema.types())) {
            values.put("type " + qualifyName(metadata, type.keyspaceId(), type.name()), type.namingEpoch());
        }
        for (Role role : excludeShared(metadata.getRoles(), baseline.getRoles())) {
            values.put(
                    "role " + role.name(),
                    Arrays.asList(role.creationEpoch(), role.passwordHash(), role.isSuperuser()));
            role.grants().forEach(grant -> values.put(grant + " of role " + role.name(), true));
        }
        return values;
    }

    private static String qualifyName(ClusterMetadata metadata, int keyspaceId, String name) {
        return requireNonNull(metadata.getKeyspace(keyspaceId)).name() + "." + name;
    }

    private static <T> List<T> excludeShared(List<T> records, List<T> baselineRecords) {
        Set<T> sharedRecords = Collections.newSetFromMap(new IdentityHashMap<>());
        sharedRecords.addAll(baselineRecords);
        return records.stream()
                .filter(record -> !sharedRecords.contains(record))
                .toList();
    }
}
