package dev.tutti.cluster.change;

import static dev.tutti.cluster.TestMetadata.apply;
import static dev.tutti.cluster.TestMetadata.createCluster;
import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import dev.tutti.cluster.change.ChangeFailedException.Reason;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.GracePolicy;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.core.bytes.Cbor;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
    private static final long SECOND_MICROS = 1_000_000;

    private final ClusterMetadata base =
            apply(createCluster(16, 1, 1, 1), createKeyspace("music", 3), createTable("music", "likes"));

    @Test
    void rejectsWithTypedReasons() {
        assertRejected(createKeyspace("music", 1), Reason.ALREADY_EXISTS);
        assertRejected(createTable("music", "likes"), Reason.ALREADY_EXISTS);
        assertRejected(createTable("films", "likes"), Reason.NOT_FOUND);
        assertRejected(new SchemaChange.DropTable("music", "plays"), Reason.NOT_FOUND);
        assertRejected(new RoleChange.DropRole("nobody"), Reason.NOT_FOUND);
        assertRejected(createKeyspace("films", 0), Reason.INVALID);
        assertRejected(new SchemaChange.DropColumns("music", "likes", List.of("id"), false), Reason.INVALID);
        assertRejected(addValueColumn(), Reason.INVALID);
    }

    @Test
    void inheritsTimestampFloorAndColumnDropsOnce() {
        var drops = List.of(new TableMetadata.ColumnDrop("value", 7, 7));
        var change = new SchemaChange.InheritDeletions("music", "likes", -5, drops);
        MetadataChange decoded = Cbor.decode(Cbor.encode(change), MetadataChange.class);

        TableMetadata table = apply(
                        base, decoded, change, new SchemaChange.InheritDeletions("music", "likes", -9, List.of()))
                .getTable("music", "likes");

        assertThat(table.gracePolicy().timestampFloorMicros()).isEqualTo(-5);
        assertThat(table.columnDrops()).isEqualTo(drops);
    }

    @Test
    void inheritsTimestampFloorAboveALaggingClusterClock() {
        var change = new SchemaChange.InheritDeletions("music", "likes", 500, List.of());
        var entry = new LogEntry(0, base.getEpoch() + 1, 1_000, List.of(), List.of(change), 100);

        TableMetadata table = MetadataEditor.apply(base, entry).getTable("music", "likes");

        assertThat(table.gracePolicy().timestampFloorMicros()).isEqualTo(500);
    }

    @Test
    void createsRoleWithAllOfItsPermissionsOrNotAtAll() {
        var creation = new RoleChange.CreateRole("service", null, false);
        var grants = List.of(new Role.Grant("music", Role.Permission.READ));
        MetadataChange decoded = Cbor.decode(
                Cbor.encode(new RoleChange.CreateRoleWithPermissions(creation, grants)), MetadataChange.class);

        assertThat(apply(base, decoded).getRole("service").grants()).isEqualTo(grants);
        assertRejected(
                new RoleChange.CreateRoleWithPermissions(
                        creation, List.of(new Role.Grant("films", Role.Permission.READ))),
                Reason.NOT_FOUND);
    }

    @Test
    void givesReaddedColumnNewId() {
        TableMetadata table = apply(
                        base, new SchemaChange.DropColumns("music", "likes", List.of("value"), false), addValueColumn())
                .getTable("music", "likes");

        assertThat(table.droppedColumnIds()).containsExactly(3);
        assertThat(table.getColumn("value").id()).isEqualTo(4);
    }

    @Test
    void truncationAllocatesNewIdAndKeepsUuid() {
        ClusterMetadata truncated = apply(base, new SchemaChange.TruncateTable("music", "likes"));

        assertThat(truncated.isTableDropped(1)).isTrue();
        assertThat(truncated.isTableDropped(3)).isFalse();
        assertThat(truncated.getTable(2).uuid()).isEqualTo(base.getTable(1).uuid());
        assertThat(truncated.getSchemaVersion()).isNotEqualTo(base.getSchemaVersion());
    }

    @Test
    void refusesBackdatedWritesOnlyOnceTableIsOlderThanItsGrace() {
        GracePolicy policy = base.getTable(1).gracePolicy();

        assertThat(policy.isBackdated(-1000 * SECOND_MICROS, 59 * SECOND_MICROS))
                .isFalse();
        assertThat(policy.getPurgeHorizonMicros(59 * SECOND_MICROS)).isEqualTo(Long.MIN_VALUE);
        assertThat(policy.isBackdated(40 * SECOND_MICROS, 100 * SECOND_MICROS)).isTrue();
        assertThat(policy.isBackdated(40 * SECOND_MICROS + 1, 100 * SECOND_MICROS))
                .isFalse();
    }

    @Test
    void raisingGraceNeverReadmitsRefusedTimestamps() {
        var raise = new SchemaChange.AlterTableOptions("music", "likes", 1000, null, null);

        GracePolicy policy = MetadataEditor.apply(base, raise, 100 * SECOND_MICROS)
                .getTable(1)
                .gracePolicy();

        assertThat(policy.isBackdated(40 * SECOND_MICROS, 101 * SECOND_MICROS)).isTrue();
        assertThat(policy.isBackdated(41 * SECOND_MICROS, 500 * SECOND_MICROS)).isFalse();
    }

    @Test
    void raisesGraceToClusterMinimum() {
        ClusterMetadata metadata = apply(base, new SchemaChange.AlterTableOptions("music", "likes", 0, null, null));

        assertThat(metadata.getTable(1).gracePolicy().graceMicros()).isEqualTo(30 * SECOND_MICROS);
    }

    @Test
    void recreatedKeyspaceInheritsNeitherTablesNorGrants() {
        ClusterMetadata granted = apply(
                base,
                new RoleChange.CreateRole("app", "hash", false),
                new RoleChange.GrantPermissions(
                        "app",
                        List.of(
                                new Role.Grant("music", Role.Permission.WRITE),
                                new Role.Grant(null, Role.Permission.READ))));
        assertThat(granted.getRole("app").hasPermission("music", Role.Permission.WRITE))
                .isTrue();

        ClusterMetadata recreated = apply(granted, new SchemaChange.DropKeyspace("music"), createKeyspace("music", 3));

        assertThat(recreated.getKeyspace("music").id()).isEqualTo(2);
        assertThat(recreated.getTables()).isEmpty();
        assertThat(recreated.getRole("app").hasPermission("music", Role.Permission.WRITE))
                .isFalse();
        assertThat(recreated.getRole("app").hasPermission("music", Role.Permission.READ))
                .isTrue();
    }

    @Test
    void rejectsRoleAlterationThatWouldOverwriteAConcurrentOne() {
        ClusterMetadata locked = apply(
                base,
                new RoleChange.CreateRole("app", "old", false),
                new RoleChange.AlterRole("app", "!old", null, "old"));

        assertThatThrownBy(() -> apply(locked, new RoleChange.AlterRole("app", "new", null, "old")))
                .hasMessageContaining("concurrently");
    }

    @Test
    void registersEveryChangeTypeForSerialization() {
        List<Class<?>> registered = Arrays.stream(
                        MetadataChange.class.getAnnotation(JsonSubTypes.class).value())
                .<Class<?>>map(JsonSubTypes.Type::value)
                .toList();

        assertThat(registered).containsAll(findRecords(MetadataChange.class).toList());
    }

    private static Stream<Class<?>> findRecords(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(SchemaChangeTest::findRecords);
    }

    private static SchemaChange addValueColumn() {
        var column = new SchemaChange.ColumnDefinition("value", ColumnKind.REGULAR, "int", false);
        return new SchemaChange.AddColumns("music", "likes", List.of(column), false);
    }

    private void assertRejected(MetadataChange change, Reason expected) {
        assertThatThrownBy(() -> apply(base, change))
                .isInstanceOfSatisfying(
                        ChangeFailedException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(expected));
    }
}
