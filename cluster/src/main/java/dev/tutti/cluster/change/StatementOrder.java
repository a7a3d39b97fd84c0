package dev.tutti.cluster.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The position of one statement in the order of the clients' timestamps. Only the statement's proposer checks it. */
public final class StatementOrder {
    /** No table has more columns. */
    private static final int MAX_PROPERTY_COUNT = 1024;

    /** The Java driver and gocql give each attempt a new timestamp, all within the request's timeout. */
    private static final long SWAP_ATTEMPT_WINDOW_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final List<StatementRecord> records = new ArrayList<>();

    /** The records, and the properties that the statement depends on without changing them, by each prefix of their paths. */
    private final Map<List<String>, List<StatementRecord>> checkedRecordsByPrefix = new HashMap<>();

    private final Map<List<String>, StatementRecord> removalsByPath = new HashMap<>();

    private final long timestampMicros;
    private final long maxConcurrentMicros;
    private final @Nullable Reason ignoredReason;

    /**
     * @param roleName the role that runs the statement, or null
     * @param maxConcurrentMicros a statement with a higher timestamp is later than this one
     * @param ignoredReason the rejection that IF [NOT] EXISTS turns into success, or null
     */
    public StatementOrder(
            MetadataChange change,
            @Nullable String roleName,
            long timestampMicros,
            long maxConcurrentMicros,
            @Nullable Reason ignoredReason) {
        this.timestampMicros = timestampMicros;
        this.ignoredReason = ignoredReason;
        this.maxConcurrentMicros = maxConcurrentMicros;
        addProperties(change);
        records.forEach(this::addCheckedRecord);
        if (change instanceof RoleChange.AlterRole alteration
                && alteration.role().equals(roleName)) {
            // Otherwise a role without any right could keep refusing the statements that shut it out.
            records.replaceAll(record -> new StatementRecord(
                    appendNames(List.of("own"), record.path().toArray(String[]::new)),
                    false,
                    record.valueHash(),
                    timestampMicros));
            records.forEach(this::addCheckedRecord);
        }
        if (change instanceof SchemaChange.DropColumns drop) {
            // A later truncation has retired the timestamps of the writes that would refuse the drop.
            addCheckedRecord(new StatementRecord(
                    ChangeScope.createRowsPath(drop.keyspace(), drop.table()), false, 0, timestampMicros));
        }
    }

    private void addCheckedRecord(StatementRecord record) {
        for (int length = 0; length <= record.path().size(); length++) {
            checkedRecordsByPrefix
                    .computeIfAbsent(record.path().subList(0, length), _ -> new ArrayList<>())
                    .add(record);
        }
        if (record.isRemoval()) {
            removalsByPath.put(record.path(), record);
        }
    }

    private void addProperties(MetadataChange change) {
        switch (change) {
            case SchemaChange.CreateKeyspace _,
                    SchemaChange.CreateTable _,
                    SchemaChange.AddColumns _,
                    RoleChange.CreateRole _ -> ChangeScope.of(change).paths().forEach(path -> addProperty(path, false));
            case SchemaChange.DropKeyspace _,
                    SchemaChange.DropTable _,
                    SchemaChange.DropColumns _,
                    SchemaChange.TruncateTable _,
                    RoleChange.DropRole _ -> ChangeScope.of(change).paths().forEach(path -> addProperty(path, true));
            case SchemaChange.AlterKeyspace alteration ->
                addValue(List.of("keyspace", alteration.keyspace()), "replication", alteration.replication());
            case SchemaChange.AlterTableOptions options -> {
                List<String> path = List.of("keyspace", options.keyspace(), "table", options.table());
                addValue(path, "gc_grace_seconds", options.gcGraceSeconds());
                addValue(path, "default_time_to_live", options.defaultTtlSeconds());
                addValue(path, "comment", options.comment());
                addValue(path, "import_mode", options.isInImportMode());
                options.tuningValues().forEach((name, value) -> addValue(path, name, value));
            }
            case TypeChange typeChange -> addTypeProperties(typeChange);
            case RoleChange.AlterRole alteration -> {
                addValue(List.of("role", alteration.role()), "credentials", alteration.passwordHash());
                addValue(List.of("role", alteration.role()), "superuser", alteration.isSuperuser());
                addValue(List.of("role", alteration.role()), "priority", alteration.priority());
            }
            case RoleChange.GrantPermissions(var role, var grants) ->
                grants.forEach(grant -> addGrant(role, grant, false));
            case RoleChange.RevokePermissions(var role, var grants) ->
                grants.forEach(grant -> addGrant(role, grant, true));
            default -> throw new IllegalArgumentException("no statement makes change=" + change);
        }
    }

    private void addTypeProperties(TypeChange change) {
        List<String> path = List.of("keyspace", change.keyspace(), "type", change.type());
        switch (change) {
            case TypeChange.CreateType _ -> addProperty(path, false);
            case TypeChange.DropType _ -> addProperty(path, true);
            case TypeChange.AddField addition ->
                addProperty(appendNames(path, "field", addition.field().name()), false);
            case TypeChange.RenameFields renaming ->
                renaming.renamings().forEach(names -> {
                    addProperty(appendNames(path, "field", names.oldName()), true);
                    addProperty(appendNames(path, "field", names.newName()), false);
                });
        }
    }

    /** The drop of a role or of a keyspace removes the grant, so it is recorded below both. */
    private void addGrant(String role, Role.Grant grant, boolean isRemoval) {
        String permission = grant.permission().name();
        String keyspace = grant.keyspace();
        addProperty(
                List.of(
                        "role",
                        role,
                        "permission",
                        permission,
                        "on",
                        Objects.requireNonNullElse(keyspace, "all keyspaces")),
                isRemoval);
        if (keyspace != null) {
            addProperty(List.of("keyspace", keyspace, "permission", permission, "of", role), isRemoval);
        }
    }

    private void addValue(List<String> objectPath, String name, @Nullable Object value) {
        if (value != null) {
            long valueHash = Bytes.computeHash(value.toString().getBytes(UTF_8));
            records.add(new StatementRecord(appendNames(objectPath, name), false, valueHash, timestampMicros));
        }
    }

    private void addProperty(List<String> path, boolean isRemoval) {
        if (records.size() < MAX_PROPERTY_COUNT) {
            records.add(new StatementRecord(path, isRemoval, 0, timestampMicros));
        }
    }

    private static List<String> appendNames(List<String> path, String... names) {
        return Stream.concat(path.stream(), Stream.of(names)).toList();
    }

    /** Returns the latest of knownRecords that is later than the statement and conflicts with it. */
    public Optional<StatementRecord> findLaterRecord(List<StatementRecord> knownRecords) {
        return knownRecords.stream()
                .filter(known -> known.timestampMicros() > maxConcurrentMicros
                        && streamRelatedRecords(known.path()).anyMatch(record -> record.conflictsWith(known)))
                .max(Comparator.comparingLong(StatementRecord::timestampMicros));
    }

    /** Returns the checked records at or below path, and the removals above it. No others can conflict with a record there. */
    private Stream<StatementRecord> streamRelatedRecords(List<String> path) {
        return Stream.concat(
                checkedRecordsByPrefix.getOrDefault(path, List.of()).stream(),
                IntStream.range(1, path.size())
                        .mapToObj(length -> removalsByPath.get(path.subList(0, length)))
                        .filter(Objects::nonNull));
    }

    /**
     * Rejects the statement if {@link #findLaterRecord} finds one: as OUTCOME_UNKNOWN if an attempt with
     * its timestamp has been applied, and otherwise as UNSAFE.
     */
    public void requireNoLaterStatement(List<StatementRecord> knownRecords) {
        if (isRepeatedSwap(knownRecords)) {
            throw new ChangeFailedException(
                    Reason.OUTCOME_UNKNOWN,
                    "the same fields were renamed within " + TimeUnit.MICROSECONDS.toSeconds(SWAP_ATTEMPT_WINDOW_MICROS)
                            + " s, perhaps by an earlier attempt, and this one was not applied because it would rename them again. Check the type");
        }
        StatementRecord later = findLaterRecord(knownRecords).orElse(null);
        if (later == null) {
            return;
        }
        String cause = "its timestamp " + timestampMicros + " is not after " + later.timestampMicros()
                + ", so it could undo a later change"
                + (later.isFloor() ? "" : " of " + String.join(" ", later.path()));
        throw new HashSet<>(knownRecords).containsAll(records)
                ? new ChangeFailedException(
                        Reason.OUTCOME_UNKNOWN,
                        "an earlier attempt was applied, and this one was not applied again: " + cause)
                : new ChangeFailedException(
                        Reason.UNSAFE,
                        "the change was not applied: " + cause
                                + ". Repeat the statement if it is still intended. If this recurs, check the clients'"
                                + " clocks, or see cql.statement_order_tolerance");
    }

    /** A statement that both removes and sets one name, as a swap of two fields does, is the only one that its repeat undoes. */
    private boolean isRepeatedSwap(List<StatementRecord> knownRecords) {
        return records.stream().map(StatementRecord::path).distinct().count()
                        < records.stream().distinct().count()
                && records.stream()
                        .allMatch(record -> knownRecords.stream()
                                .anyMatch(known ->
                                        known.withTimestamp(timestampMicros).equals(record)
                                                && Math.abs(known.timestampMicros() - timestampMicros)
                                                        < SWAP_ATTEMPT_WINDOW_MICROS));
    }

    /**
     * Returns what the statement adds to knownRecords. A statement that succeeds without a
     * change is recorded too, because a delayed GRANT would undo a REVOKE that found nothing to revoke.
     *
     * @param rejection of the statement's change, or null if that was applied
     */
    Optional<RecordStatement> createChange(
            List<StatementRecord> knownRecords, @Nullable ChangeFailedException rejection) {
        boolean isSuccess = rejection == null || rejection.getReason() == ignoredReason;
        return isSuccess && !new HashSet<>(knownRecords).containsAll(records)
                ? Optional.of(new RecordStatement(List.copyOf(records)))
                : Optional.empty();
    }
}
