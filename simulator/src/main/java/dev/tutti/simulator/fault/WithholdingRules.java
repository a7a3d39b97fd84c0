package dev.tutti.simulator.fault;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History.WithholdingRule;

/** Computes which writes the manual lets a handover withhold. The node must also have reported their partitions. */
final class WithholdingRules {
    /** For the distance that a handover keeps from the end of the grace period, and for clocks that differ. */
    private static final long MARGIN_MICROS = 1_000_000;

    /** The manual promises increments a day, which is this many write windows by default. */
    private static final int COUNTER_WINDOW_COUNT = 96;

    private WithholdingRules() {}

    /** Call it when the handover has ended. */
    static WithholdingRule createRule(SimulatedCluster cluster, HandoverException report) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        long nowMicros = MARGIN_MICROS
                + cluster.listNodes(SimulatedNode::isServing).stream()
                        .mapToLong(node -> node.getDataNode()
                                .getCluster()
                                .getTimeService()
                                .getClusterClock()
                                .getMicros())
                        .reduce(cluster.getTrueWallMicros(), Math::max);
        long counterAgeMicros =
                COUNTER_WINDOW_COUNT * CounterPolicy.of(metadata.getIdentity()).writeWindowMicros();
        return (key, minTimestamp) -> {
            TableMetadata table = metadata.getTable(key.tableId());
            return report.mayRetain(key.token())
                    && (table == null
                            || minTimestamp - MARGIN_MICROS
                                    <= table.gracePolicy().getRefusalHorizonMicros(nowMicros)
                            || (table.hasCounters() && minTimestamp <= nowMicros - counterAgeMicros));
        };
    }
}
