package dev.tutti.simulator.scenario.snapshot;

import static dev.tutti.simulator.cluster.SimulatedCluster.KEYSPACE;
import static dev.tutti.simulator.scenario.snapshot.SnapshotDriver.FIRST_RESTORED_TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.Credentials;
import dev.tutti.cluster.metadata.Role.Grant;
import dev.tutti.cluster.metadata.Role.Right;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.snapshot.DeferredDeletions;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Role;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores at protocol version 3, which has no metadata change for earlier deletes or for a role with its rights. */
class RestoreDuringUpgradeTest {
    private final Scenario scenario = new Scenario(
            1, Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds()).withMaxProtocolVersion(3));
    private final SimulatedNode saver = scenario.getNode(2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEarlierDeletesInTheCommentUntilTheUpgradeEnds(boolean isCommentReplaced) {
        scenario.cluster.apply(
                new SchemaChange.DropColumns(KEYSPACE, SimulatedCluster.TABLES.getFirst(), List.of("second"), false));
        scenario.writeToAll(scenario.createKey(0), scenario.createDelete(0), scenario.createValue(1, 1));
        scenario.purge();
        var driver = new SnapshotDriver(scenario, saver);
        Table source = driver.catalog.tables().getFirst();
        assertThat(source.timestampFloorMicros()).isPositive();
        Capture capture = driver.saveParts();

        RestoreProgress progress = driver.beginRestore();
        assertThat(driver.importParts(capture, progress.targets().getFirst())).isOne();
        scenario.simulation.await(SnapshotDriver.startCompletion(saver, progress));

        assertThat(progress.warnings()).singleElement().asString().contains("only upgraded nodes");
        assertThat(new SnapshotDriver(scenario, saver).catalog.tables())
                .filteredOn(table -> table.name().equals(FIRST_RESTORED_TABLE))
                .singleElement()
                .usingRecursiveComparison()
                .comparingOnlyFields("options", "columnDrops", "timestampFloorMicros")
                .isEqualTo(source);
        var expectedDeletions = new DeferredDeletions(source.timestampFloorMicros(), source.columnDrops());
        assertThat(DeferredDeletions.parseComment(getRestoredTable().options().comment()))
                .as("the suffix when the restore completes")
                .isEqualTo(expectedDeletions);
        if (isCommentReplaced) {
            // A node of b18cc03 replaces the whole comment.
            scenario.cluster.apply(new SchemaChange.AlterTableOptions(
                    KEYSPACE, FIRST_RESTORED_TABLE, null, null, source.options().comment()));
        }
        scenario.simulation.runFor(Duration.ofSeconds(4));
        assertThat(DeferredDeletions.parseComment(getRestoredTable().options().comment()))
                .isEqualTo(expectedDeletions);
        assertThat(getRestoredTable().columnDrops()).isEmpty();

        scenario.cluster.setMaxProtocolVersion(4);
        scenario.cluster.getNodes().forEach(scenario::restart);
        scenario.simulation.runUntil(() -> getRestoredTable().options().equals(source.options()));

        assertThat(getRestoredTable().gracePolicy().timestampFloorMicros())
                .isGreaterThanOrEqualTo(source.timestampFloorMicros());
        assertThat(getRestoredTable().columnDrops()).hasSize(1).isEqualTo(source.columnDrops());
    }

    @Test
    void completesRoleThatAnInterruptedRestoreLeftWithoutRights() {
        List<Grant> grants = List.of(new Grant(KEYSPACE, Right.READ));
        var role = new Role("service", "hash", false, grants);
        CompletableFuture<RestoreProgress> first = startRestore(role);
        scenario.simulation.runUntil(() -> first.isDone() || saver.getMetadata().getRole(role.name()) != null);
        scenario.restart(saver);
        var incomplete = saver.getMetadata().getRole(role.name());
        assertThat(Credentials.of(incomplete).canLogIn()).isFalse();
        assertThat(incomplete.grants()).isEmpty();

        assertThat(scenario.simulation.await(startRestore(role)).warnings()).isEmpty();

        var restored = saver.getMetadata().getRole(role.name());
        assertThat(restored.passwordHash()).isEqualTo("hash");
        assertThat(restored.grants()).isEqualTo(grants);
    }

    private CompletableFuture<RestoreProgress> startRestore(Role role) {
        var request = new RestoreRequest("1", new Catalog(List.of(), List.of(), List.of(role)));
        return saver.call(node -> node.getRestores().beginRestore(request));
    }

    private TableMetadata getRestoredTable() {
        return scenario.cluster.getTable(FIRST_RESTORED_TABLE);
    }
}
