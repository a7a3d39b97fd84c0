package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class AuditTest {
    @Test
    void reportsNoLossOfTombstoneThatShorterGracePeriodPurged() {
        var scenario = new Scenario(1, 3, 3);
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
}
