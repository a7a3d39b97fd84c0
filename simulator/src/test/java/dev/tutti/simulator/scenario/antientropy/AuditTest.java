package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsNoLossOfLiveRowWhoseTombstoneShorterGracePeriodPurged(int auditingIndex) {
        Scenario scenario = createScenarioWithPromptPurge();
        Atom value = scenario.createValue(0, 1);
        scenario.writeToAll(
                scenario.createKey(0),
                value,
                Atom.ofCellTombstone(new Cell(0, Cell.SECOND_COLUMN, Cell.NO_PATH), value.timestamp()));
        scenario.passGrace();
        scenario.compact(scenario.getNode(0));
        scenario.cluster.apply(new SchemaChange.AlterTableOptions(
                SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst(), 3_600, null, null));
        SimulatedNode auditing = scenario.getNode(auditingIndex);

        scenario.simulation.await(auditing.call(node -> node.repair(true)));

        ConvergenceStatus.Counters counters =
                auditing.getDataNode().getShard(0).convergence().getStatus().counters();
        assertThat(counters.receivedRowCount()).isPositive();
        assertThat(counters.auditRepairedRowCount()).isZero();
    }

    @Test
    void reportsNoLossOfTombstoneThatShorterGracePeriodPurged() {
        Scenario scenario = createScenarioWithPromptPurge();
        SimulatedNode purged = scenario.getNode(0);
        scenario.writeToAll(scenario.createKey(0), scenario.createDelete(0));
        scenario.passGrace();
        scenario.compact(purged);
        scenario.cluster.apply(new SchemaChange.AlterTableOptions(
                SimulatedCluster.KEYSPACE, SimulatedCluster.TABLES.getFirst(), 3_600, null, null));

        scenario.simulation.await(purged.call(node -> node.repair(true)));

        ConvergenceStatus.Counters counters =
                purged.getDataNode().getShard(0).convergence().getStatus().counters();
        assertThat(counters.receivedRowCount()).isOne();
        assertThat(counters.auditRepairedRowCount()).isZero();
    }

    /** Purging waits for two request timeouts. With the default, the other replicas would flush and purge by themselves. */
    private static Scenario createScenarioWithPromptPurge() {
        return new Scenario(
                1,
                Layouts.createFixedLayout(3, 3, (int) Scenario.GRACE.toSeconds())
                        .withRequestTimeout(Duration.ofMillis(200)));
    }

    @Test
    void comparesNothingByWrongClock() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode fast = scenario.getNode(0);
        fast.getMachine().getClock().setOffsetMicros(TimeUnit.DAYS.toMicros(1));

        CompletableFuture<?> repair = fast.call(node -> node.repair(true));
        scenario.simulation.runUntil(repair::isDone);

        assertThat(repair).isCompletedExceptionally();
        assertThat(repair.exceptionNow()).hasMessageContaining("clock is not confirmed");
    }

    @Test
    void findsDamageInOnlyCopy() {
        var scenario = new Scenario(1, 1, 1);
        SimulatedNode node = scenario.getNode(0);
        scenario.writeToAll(scenario.createKey(0), scenario.createValue(0, 1));
        scenario.flush(node);
        SimulatedDisk disk = node.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 0));

        CompletableFuture<?> repair = node.call(dataNode -> dataNode.repair(true));
        scenario.simulation.runUntil(repair::isDone);

        assertThat(repair).isCompletedExceptionally();
        assertThat(node.getDataNode().getShard(0).convergence().getStatus().unreadyRanges())
                .anyMatch(ranges -> ranges.reason().contains("damaged"));
    }
}
