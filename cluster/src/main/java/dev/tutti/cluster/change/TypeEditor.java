package dev.tutti.cluster.change;

import static dev.tutti.cluster.change.ChangeFailedException.Reason.ALREADY_EXISTS;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.INVALID;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.NOT_FOUND;
import static dev.tutti.cluster.change.MetadataBuilder.require;
import static dev.tutti.cluster.change.SchemaEditor.requireWithinLimit;

import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TypeGraph;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cluster.metadata.TypeMetadata.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Applies changes of one keyspace's user-defined types to a builder. Every dependency is checked here, against the
 * epoch that the change follows, because the statement may have been compiled for an earlier one.
 */
final class TypeEditor {
    private static final int MAX_TYPE_COUNT = 1024;
    private static final int MAX_FIELD_COUNT = 1000;
    private static final int MAX_NESTING_DEPTH = 32;
    private static final int MAX_EXPANDED_LENGTH = 65_535;
    private static final Pattern DURATION = Pattern.compile("\\bduration\\b");

    private final MetadataBuilder builder;
    private final int keyspaceId;
    private final SortedMap<String, TypeMetadata> types = new TreeMap<>();

    TypeEditor(MetadataBuilder builder, int keyspaceId) {
        this.builder = builder;
        this.keyspaceId = keyspaceId;
        builder.types.stream()
                .filter(type -> type.keyspaceId() == keyspaceId)
                .forEach(type -> types.put(type.name(), type));
    }

    static void apply(MetadataBuilder builder, TypeChange change) {
        KeyspaceMetadata keyspace = SchemaEditor.requireKeyspace(builder, change.keyspace());
        var editor = new TypeEditor(builder, keyspace.id());
        String label = "type " + keyspace.name() + "." + change.type();
        boolean exists = editor.types.containsKey(change.type());
        if (change instanceof TypeChange.CreateType) {
            require(!exists, ALREADY_EXISTS, label + " already exists");
        } else {
            require(exists, NOT_FOUND, label + " does not exist");
        }
        switch (change) {
            case TypeChange.CreateType creation -> editor.createType(creation);
            case TypeChange.AddField addition -> editor.addField(addition);
            case TypeChange.RenameFields renaming -> editor.renameFields(renaming);
            case TypeChange.DropType drop -> editor.dropType(drop.type());
        }
        builder.types.removeIf(type -> type.keyspaceId() == keyspace.id());
        builder.types.addAll(editor.types.values());
    }

    /** Requires the user-defined types in cqlType to exist and, for a key column, to have an order. */
    void checkReferences(String cqlType, boolean isKey) {
        List<String> references = TypeGraph.findReferences(cqlType);
        references.forEach(name -> require(types.containsKey(name), INVALID, "type " + name + " does not exist"));
        require(
                !isKey || references.isEmpty() || !containsDuration(cqlType),
                INVALID,
                "a primary key cannot contain a duration, but " + cqlType + " does");
    }

    private boolean containsDuration(String cqlType) {
        Stream<String> fieldTypes = new TypeGraph(types.values())
                .collectTypes(List.of(cqlType)).stream()
                        .flatMap(type -> type.fields().stream())
                        .map(Field::type);
        return Stream.concat(Stream.of(cqlType), fieldTypes).anyMatch(DURATION.asPredicate());
    }

    private void createType(TypeChange.CreateType creation) {
        requireWithinLimit("typeCount", builder.types.size() + 1, MAX_TYPE_COUNT);
        creation.fields().forEach(field -> checkReferences(field.type(), false));
        putType(creation.type(), creation.fields(), builder.epoch);
    }

    private void addField(TypeChange.AddField addition) {
        TypeMetadata type = getType(addition.type());
        Field added = addition.field();
        if (addition.ignoresExisting() && indexOf(type.fields(), added.name()) >= 0) {
            return;
        }
        Set<String> containerNames = collectContainerNames(type.name());
        require(!mentionsAny(added.type(), containerNames), INVALID, "type " + type.name() + " cannot contain itself");
        // Values that differ only in a trailing null field are equal, but have different tokens.
        List<TableMetadata> keyedTables = findTables(containerNames, ColumnKind.PARTITION_KEY::equals);
        require(
                keyedTables.isEmpty(),
                INVALID,
                "cannot add a field to type " + type.name() + ", which is in the partition key of the tables "
                        + keyedTables.stream().map(TableMetadata::name).toList());
        checkReferences(added.type(), false);
        require(
                !containsDuration(added.type())
                        || findTables(containerNames, ColumnKind::isPrimaryKey).isEmpty(),
                INVALID,
                "cannot add a duration to type " + type.name() + ", which is in a primary key");
        putType(
                type.name(),
                Stream.concat(type.fields().stream(), Stream.of(added)).toList(),
                type.namingEpoch());
        outdateTables(containerNames);
        builder.addPendingChange(addition);
    }

    private void renameFields(TypeChange.RenameFields change) {
        TypeMetadata type = getType(change.type());
        var fields = new ArrayList<>(type.fields());
        for (TypeChange.Renaming renaming : change.renamings()) {
            int index = indexOf(type.fields(), renaming.oldName());
            require(
                    index >= 0 || change.ignoresMissing(),
                    INVALID,
                    "type " + type.name() + " has no field " + renaming.oldName());
            if (index >= 0) {
                fields.set(
                        index, new Field(renaming.newName(), fields.get(index).type()));
            }
        }
        if (fields.equals(type.fields())) {
            return;
        }
        putType(type.name(), List.copyOf(fields), builder.epoch);
        Set<String> containerNames = collectContainerNames(type.name());
        types.replaceAll((name, other) -> containerNames.contains(name)
                ? new TypeMetadata(keyspaceId, name, other.fields(), builder.epoch, builder.epoch)
                : other);
        outdateTables(containerNames);
        builder.addPendingChange(change);
    }

    private void dropType(String name) {
        Set<String> containerNames = collectContainerNames(name);
        containerNames.remove(name);
        require(
                containerNames.isEmpty(),
                INVALID,
                "cannot drop type " + name + ", which is used by the types "
                        + containerNames.stream().sorted().toList());
        List<TableMetadata> tables = findTables(Set.of(name), _ -> true);
        require(
                tables.isEmpty(),
                INVALID,
                "cannot drop type " + name + ", which is used by the tables "
                        + tables.stream().map(TableMetadata::name).toList());
        types.remove(name);
    }

    private TypeMetadata getType(String name) {
        return Objects.requireNonNull(types.get(name));
    }

    /** A change of one type also deepens and lengthens the types that contain it, so all are checked. */
    private void putType(String name, List<Field> fields, long namingEpoch) {
        requireWithinLimit("fieldCount", fields.size(), MAX_FIELD_COUNT);
        var fieldNames = new HashSet<String>();
        for (Field field : fields) {
            require(fieldNames.add(field.name()), INVALID, "duplicate field " + field.name() + " in type " + name);
        }
        types.put(name, new TypeMetadata(keyspaceId, name, fields, namingEpoch, builder.epoch));
        var graph = new TypeGraph(types.values());
        for (TypeMetadata type : types.values()) {
            TypeGraph.Expansion expansion = graph.expand(type);
            requireWithinLimit("type " + type.name() + ": nestingDepth", expansion.depth(), MAX_NESTING_DEPTH);
            requireWithinLimit("type " + type.name() + ": expandedLength", expansion.length(), MAX_EXPANDED_LENGTH);
        }
    }

    /** Returns name and the names of the types that contain that type, at any depth. */
    private Set<String> collectContainerNames(String name) {
        var names = new HashSet<>(Set.of(name));
        for (TypeMetadata type : new TypeGraph(types.values()).sortByDependency()) {
            if (type.fields().stream().anyMatch(field -> mentionsAny(field.type(), names))) {
                names.add(type.name());
            }
        }
        return names;
    }

    private List<TableMetadata> findTables(Set<String> typeNames, Predicate<ColumnKind> isSearched) {
        Predicate<ColumnMetadata> matches =
                column -> isSearched.test(column.kind()) && mentionsAny(column.type(), typeNames);
        return builder.tables.values().stream()
                .filter(table -> table.keyspaceId() == keyspaceId
                        && table.columns().stream().anyMatch(matches))
                .toList();
    }

    /** Makes replicas refuse the requests of coordinators that have not applied the change. */
    private void outdateTables(Set<String> typeNames) {
        for (TableMetadata table : findTables(typeNames, _ -> true)) {
            builder.tables.put(table.id(), table.withModificationEpoch(builder.epoch));
        }
    }

    private static boolean mentionsAny(String cqlType, Set<String> typeNames) {
        return !Collections.disjoint(typeNames, TypeGraph.findReferences(cqlType));
    }

    private static int indexOf(List<Field> fields, String name) {
        return fields.stream().map(Field::name).toList().indexOf(name);
    }
}
