package dev.tutti.cluster.change;

import static dev.tutti.cluster.change.ChangeFailedException.Reason.ALREADY_EXISTS;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.INVALID;
import static dev.tutti.cluster.change.ChangeFailedException.Reason.NOT_FOUND;
import static dev.tutti.cluster.change.MetadataBuilder.require;
import static java.util.Objects.requireNonNullElse;

import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.ColumnMetadata;
import dev.tutti.cluster.metadata.ColumnTypeNames;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.RestoreState;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableMetadata.ColumnDrop;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.cluster.metadata.Truncation;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies schema changes to a builder. */
record SchemaEditor(MetadataBuilder builder) {
    private static final int MAX_KEYSPACE_COUNT = 64;
    private static final int MAX_TABLE_COUNT = 1024;
    private static final int MAX_COLUMN_COUNT = 1024;
    private static final int MAX_RECENT_TRUNCATION_COUNT = 256;
    private static final long RECENT_TRUNCATION_MICROS = TimeUnit.MINUTES.toMicros(10);

    void apply(SchemaChange change) {
        switch (change) {
            case SchemaChange.CreateKeyspace(var name, var replication) -> createKeyspace(name, replication);
            case SchemaChange.AlterKeyspace alteration -> alterKeyspace(alteration);
            case SchemaChange.DropKeyspace drop -> dropKeyspace(drop);
            case TypeChange typeChange -> TypeEditor.apply(builder, typeChange);
            case SchemaChange.CreateTable creation -> createTable(creation);
            case SchemaChange.AddColumns(var keyspace, var table, var columns, var ignoresExisting) ->
                addColumns(requireTable(keyspace, table), columns, ignoresExisting);
            case SchemaChange.DropColumns drop -> dropColumns(drop);
            case SchemaChange.AlterTableOptions alteration -> alterOptions(alteration);
            case SchemaChange.InheritDeletions inheritance -> inheritDeletions(inheritance);
            case SchemaChange.CorrectCreationTimes _ -> correctCreationTimes();
            case SchemaChange.TruncateTable truncation -> truncateTable(truncation);
            case SchemaChange.DropTable(var keyspace, var table, var clientTimestamp) -> {
                int tableId = requireTable(keyspace, table).id();
                recordDrop(change, clientTimestamp, "table " + table);
                builder.tables.remove(tableId);
                builder.addPendingChange(change);
            }
        }
        builder.schemaEpoch = builder.epoch;
    }

    private void createKeyspace(String name, Replication replication) {
        require(findKeyspace(builder, name).isEmpty(), ALREADY_EXISTS, "keyspace " + name + " already exists");
        requireWithinLimit("keyspaceCount", builder.keyspaces.size() + 1, MAX_KEYSPACE_COUNT);
        ReplicaSet unplaced = ReplicaSet.of(new int[0], new int[0], builder.epoch);
        var replicaSets = RangeTable.generate(builder.identity.rangeCount(), _ -> unplaced);
        putKeyspace(new KeyspaceMetadata(builder.nextKeyspaceId, name, replication, builder.epoch, replicaSets));
        builder.nextKeyspaceId++;
    }

    private void alterKeyspace(SchemaChange.AlterKeyspace alteration) {
        KeyspaceMetadata keyspace = requireKeyspace(builder, alteration.keyspace());
        Replication requested = alteration.replication();
        int factor = alteration.keepsHigherFactor()
                ? Math.max(requested.factor(), keyspace.replication().factor())
                : requested.factor();
        putKeyspace(keyspace.withReplication(new Replication(requested.strategy(), factor)));
    }

    private void putKeyspace(KeyspaceMetadata keyspace) {
        int factor = keyspace.replication().factor();
        require(
                factor >= 1 && factor <= Replication.MAX_FACTOR,
                INVALID,
                "replication factor " + factor + " must be from 1 to " + Replication.MAX_FACTOR);
        builder.keyspaces.put(keyspace.id(), keyspace);
    }

    private void dropKeyspace(SchemaChange.DropKeyspace drop) {
        KeyspaceMetadata keyspace = requireKeyspace(builder, drop.keyspace());
        recordDrop(drop, drop.clientTimestamp(), "keyspace " + drop.keyspace());
        builder.addPendingChange(ChangeScope.of(drop).paths().getFirst(), keyspace.listReplicaGroups());
        builder.keyspaces.remove(keyspace.id());
        builder.tables.values().removeIf(table -> table.keyspaceId() == keyspace.id());
        builder.types.removeIf(type -> type.keyspaceId() == keyspace.id());
        builder.roles.replaceAll((_, role) -> role.withGrants(role.grants().stream()
                .filter(grant -> !keyspace.name().equals(grant.keyspace()))
                .toList()));
    }

    private void createTable(SchemaChange.CreateTable creation) {
        KeyspaceMetadata keyspace = requireKeyspace(builder, creation.keyspace());
        String name = creation.table();
        require(
                findTable(keyspace, name).isEmpty(),
                ALREADY_EXISTS,
                "table " + keyspace.name() + "." + name + " already exists");
        requireWithinLimit("tableCount", builder.tables.size() + 1, MAX_TABLE_COUNT);
        checkTypes(keyspace.id(), creation.columns());
        var columns = new ArrayList<ColumnMetadata>();
        creation.columns().forEach(definition -> appendColumn(columns, 0, definition));
        require(
                countColumns(columns, ColumnKind.PARTITION_KEY) > 0,
                INVALID,
                "table " + name + " has no partition key");
        UUID uuid = builder.identity.computeTableUuid(builder.nextTableId);
        TableOptions options = creation.options();
        putEmptyTable(uuid, keyspace.id(), name, List.copyOf(columns), List.of(), List.of(), options);
        if (RestoreState.parseComment(creation.options().comment()).isIncomplete()) {
            // The rows of a restore have no statement, and are later than any TRUNCATE or DROP that was sent before it.
            var rows = new StatementRecord(
                    ChangeScope.createRowsPath(keyspace.name(), name), false, 0, builder.wallMicros);
            StatementRecordEditor.addRecords(builder, List.of(rows));
        }
    }

    private void truncateTable(SchemaChange.TruncateTable truncation) {
        TableMetadata table = requireTable(truncation.keyspace(), truncation.table());
        recordTruncation(truncation, truncation.clientTimestamp(), "truncated table " + table.name());
        builder.addPendingChange(truncation);
        putEmptyTable(
                table.uuid(),
                table.keyspaceId(),
                table.name(),
                table.columns(),
                table.droppedColumnIds(),
                table.columnDrops(),
                table.options());
        builder.tables.remove(table.id());
    }

    private void recordDrop(SchemaChange drop, @Nullable Long clientTimestamp, String description) {
        recordTruncation(drop, clientTimestamp, "dropped " + description);
    }

    /** A driver may repeat a request whose connection broke, which would delete the rows written since the first. */
    private void recordTruncation(SchemaChange change, @Nullable Long clientTimestamp, String effect) {
        if (clientTimestamp == null) {
            return;
        }
        UUID uuid = ChangeScope.of(change).computeUuid();
        List<Truncation> recent = builder.recentTruncations.stream()
                .filter(earlier -> builder.wallMicros - earlier.wallMicros() < RECENT_TRUNCATION_MICROS)
                .toList();
        require(
                recent.stream()
                        .noneMatch(earlier ->
                                earlier.tableUuid().equals(uuid) && earlier.clientTimestamp() == clientTimestamp),
                ChangeFailedException.Reason.OUTCOME_UNKNOWN,
                "a request with the same client timestamp " + clientTimestamp + " has " + effect
                        + ", so this one was not applied again");
        builder.recentTruncations.clear();
        builder.recentTruncations.addAll(
                recent.subList(Math.max(0, recent.size() + 1 - MAX_RECENT_TRUNCATION_COUNT), recent.size()));
        builder.recentTruncations.add(new Truncation(uuid, clientTimestamp, builder.wallMicros));
    }

    private void putEmptyTable(
            UUID uuid,
            int keyspaceId,
            String name,
            List<ColumnMetadata> columns,
            List<Integer> droppedIds,
            List<ColumnDrop> drops,
            TableOptions options) {
        checkCounters(columns, options);
        var policy = new GracePolicy(computeGraceMicros(columns, options), builder.wallMicros, Long.MIN_VALUE);
        int id = builder.nextTableId++;
        builder.tables.put(
                id,
                new TableMetadata(
                        id, uuid, keyspaceId, name, columns, droppedIds, drops, options, policy, builder.epoch));
    }

    private void addColumns(TableMetadata table, List<ColumnDefinition> definitions, boolean ignoresExisting) {
        checkTypes(table.keyspaceId(), definitions);
        var columns = new ArrayList<>(table.columns());
        for (ColumnDefinition definition : definitions) {
            require(!definition.kind().isPrimaryKey(), INVALID, "cannot add key column " + definition.name());
            if (!ignoresExisting || !containsColumn(columns, definition.name())) {
                appendColumn(columns, table.droppedColumnIds().size(), definition);
            }
        }
        updateTable(table, List.copyOf(columns), table.droppedColumnIds(), table.columnDrops(), table.options());
    }

    private void checkTypes(int keyspaceId, List<ColumnDefinition> definitions) {
        var types = new TypeEditor(builder, keyspaceId);
        for (ColumnDefinition column : definitions) {
            types.checkReferences(column.type(), column.kind().isPrimaryKey());
        }
    }

    private static void appendColumn(List<ColumnMetadata> columns, int droppedCount, ColumnDefinition definition) {
        String name = definition.name();
        ColumnKind kind = definition.kind();
        require(!containsColumn(columns, name), INVALID, "column " + name + " already exists");
        requireWithinLimit("columnCount", columns.size() + 1, MAX_COLUMN_COUNT);
        int id = ColumnMetadata.FIRST_ID + columns.size() + droppedCount;
        int position = kind.isPrimaryKey() ? countColumns(columns, kind) : -1;
        columns.add(new ColumnMetadata(id, name, kind, position, definition.type(), definition.isDescending()));
    }

    private void dropColumns(SchemaChange.DropColumns change) {
        TableMetadata table = requireTable(change.keyspace(), change.table());
        var droppedIds = new TreeSet<>(table.droppedColumnIds());
        var drops = new ArrayList<>(table.columnDrops());
        for (String name : change.columns()) {
            ColumnMetadata column = table.getColumn(name);
            require(
                    column != null || change.ignoresMissing(),
                    INVALID,
                    "table " + table.name() + " has no column " + name);
            if (column != null) {
                require(!column.kind().isPrimaryKey(), INVALID, "cannot drop primary key column " + name);
                droppedIds.add(column.id());
                drops.removeIf(drop -> drop.name().equals(name));
                drops.add(new ColumnDrop(
                        name,
                        Math.max(
                                builder.wallMicros,
                                table.findDrop(name).map(ColumnDrop::wallMicros).orElse(Long.MIN_VALUE)),
                        builder.confirmedMicros,
                        column));
            }
        }
        List<ColumnMetadata> columns = table.columns().stream()
                .filter(column -> !droppedIds.contains(column.id()))
                .toList();
        if (columns.size() < table.columns().size()) {
            recordDrop(change, change.clientTimestamp(), "the columns " + change.columns());
        }
        updateTable(table, columns, List.copyOf(droppedIds), List.copyOf(drops), table.options());
        change.columns().stream()
                .filter(name -> table.getColumn(name) != null)
                .forEach(name -> builder.addPendingChange(
                        ChangeScope.createColumnPath(change.keyspace(), change.table(), name), List.of()));
    }

    private void alterOptions(SchemaChange.AlterTableOptions alteration) {
        TableMetadata table = requireTable(alteration.keyspace(), alteration.table());
        var tuningValues = new HashMap<>(table.options().tuningValues());
        tuningValues.putAll(alteration.tuningValues());
        var options = new TableOptions(
                requireNonNullElse(alteration.gcGraceSeconds(), table.options().gcGraceSeconds()),
                requireNonNullElse(
                        alteration.defaultTtlSeconds(), table.options().defaultTtlSeconds()),
                requireNonNullElse(alteration.comment(), table.options().comment()),
                requireNonNullElse(alteration.isInImportMode(), table.options().isInImportMode()),
                tuningValues);
        updateTable(table, table.columns(), table.droppedColumnIds(), table.columnDrops(), options);
        if (options.defaultTtlSeconds() != table.options().defaultTtlSeconds()) {
            builder.addPendingChange(alteration);
        }
    }

    private void inheritDeletions(SchemaChange.InheritDeletions inheritance) {
        TableMetadata table = requireTable(inheritance.keyspace(), inheritance.table());
        var drops = new ArrayList<>(table.columnDrops());
        inheritance.columnDrops().stream()
                .filter(drop -> table.findDrop(drop.name()).isEmpty())
                .forEach(drops::add);
        // A floor in the future, from clocks that were ahead, would refuse every write. The cluster clock is no
        // bound, since it lags after a stop of all nodes.
        long floorMicros = Math.min(inheritance.timestampFloorMicros(), builder.wallMicros);
        putTable(
                table,
                table.columns(),
                table.droppedColumnIds(),
                List.copyOf(drops),
                table.options(),
                table.gracePolicy().raiseFloor(floorMicros));
    }

    private void correctCreationTimes() {
        List<TableMetadata> tables = builder.tables.values().stream()
                .filter(table -> table.gracePolicy().isCreatedInFuture(builder.latestMicros))
                .toList();
        boolean hasCorrectedRecords = StatementRecordEditor.correctFutureRecords(builder);
        require(
                hasCorrectedRecords || !tables.isEmpty(),
                NOT_FOUND,
                "nothing was recorded after nowMicros=" + builder.latestMicros);
        for (TableMetadata table : tables) {
            putTable(
                    table,
                    table.columns(),
                    table.droppedColumnIds(),
                    table.columnDrops(),
                    table.options(),
                    table.gracePolicy().withCreation(builder.latestMicros));
        }
    }

    private void updateTable(
            TableMetadata table,
            List<ColumnMetadata> columns,
            List<Integer> droppedIds,
            List<ColumnDrop> drops,
            TableOptions options) {
        checkCounters(columns, options);
        GracePolicy policy = table.gracePolicy()
                .withGrace(
                        computeGraceMicros(columns, options),
                        builder.confirmedMicros,
                        !builder.isEnabled(ClusterFeature.UNLIMITED_BATCH_REPLAYS));
        putTable(table, columns, droppedIds, drops, options, policy);
    }

    private void putTable(
            TableMetadata table,
            List<ColumnMetadata> columns,
            List<Integer> droppedIds,
            List<ColumnDrop> drops,
            TableOptions options,
            GracePolicy policy) {
        builder.tables.put(
                table.id(),
                new TableMetadata(
                        table.id(),
                        table.uuid(),
                        table.keyspaceId(),
                        table.name(),
                        columns,
                        droppedIds,
                        drops,
                        options,
                        policy,
                        builder.epoch));
    }

    private static void checkCounters(List<ColumnMetadata> columns, TableOptions options) {
        if (TableMetadata.hasCounters(columns)) {
            require(
                    columns.stream()
                            .allMatch(
                                    column -> column.kind().isPrimaryKey() != ColumnTypeNames.isCounter(column.type())),
                    INVALID,
                    "in a table with a counter, the columns outside the primary key must be counters, and no others");
            require(
                    options.defaultTtlSeconds() == 0,
                    INVALID,
                    "a table with counters cannot have a default_time_to_live");
        }
    }

    private long computeGraceMicros(List<ColumnMetadata> columns, TableOptions options) {
        int graceSeconds = options.gcGraceSeconds();
        require(graceSeconds >= 0, INVALID, "gc_grace_seconds=" + graceSeconds + " must not be negative");
        if (options.isInImportMode()) {
            return GracePolicy.ENDLESS_GRACE_MICROS;
        }
        long graceMicros = TimeUnit.SECONDS.toMicros(Math.max(graceSeconds, builder.identity.minGraceSeconds()));
        return TableMetadata.hasCounters(columns)
                ? Math.max(graceMicros, CounterPolicy.of(builder.identity).getMinGraceMicros())
                : graceMicros;
    }

    private static boolean containsColumn(List<ColumnMetadata> columns, String name) {
        return columns.stream().anyMatch(column -> column.name().equals(name));
    }

    private static int countColumns(List<ColumnMetadata> columns, ColumnKind kind) {
        return (int) columns.stream().filter(column -> column.kind() == kind).count();
    }

    static void requireWithinLimit(String parameter, long value, int limit) {
        require(value <= limit, INVALID, parameter + "=" + value + " exceeds the limit of " + limit);
    }

    static Optional<KeyspaceMetadata> findKeyspace(MetadataBuilder builder, String name) {
        return builder.keyspaces.values().stream()
                .filter(keyspace -> keyspace.name().equals(name))
                .findFirst();
    }

    static KeyspaceMetadata requireKeyspace(MetadataBuilder builder, String name) {
        return findKeyspace(builder, name)
                .orElseThrow(() -> new ChangeFailedException(NOT_FOUND, "keyspace " + name + " does not exist"));
    }

    Optional<TableMetadata> findTable(KeyspaceMetadata keyspace, String name) {
        return builder.tables.values().stream()
                .filter(table ->
                        table.keyspaceId() == keyspace.id() && table.name().equals(name))
                .findFirst();
    }

    private TableMetadata requireTable(String keyspace, String name) {
        return findTable(requireKeyspace(builder, keyspace), name)
                .orElseThrow(() ->
                        new ChangeFailedException(NOT_FOUND, "table " + keyspace + "." + name + " does not exist"));
    }
}
