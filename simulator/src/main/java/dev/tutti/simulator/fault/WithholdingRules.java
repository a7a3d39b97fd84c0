package dev.tutti.simulator.fault;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.CounterPolicy;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.replication.handover.HandoverException;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.History.WithholdingRule;
import java.util.HashMap;
import java.util.Map;

/** Computes which writes the manual lets a handover withhold. The node must also have reported their partitions. */
final class WithholdingRules {
    /** For the distance that a handover keeps from the end of the grace period, and for clocks that differ. */
    private static final long MARGIN_MICROS = 1_000_000;

    /** The manual promises increments a day, which is this many write windows by default. */
    private static final int COUNTER_WINDOW_COUNT = 96;

    private final SimulatedCluster cluster;

    /** The metadata that each node had when it was last seen, with which it also restarts. */
    private final Map<SimulatedNode, ClusterMetadata> metadataByNode = new HashMap<>();

    /** The highest timestamp of each table that has been older than the grace period that some member knew. */
    private final Map<Integer, Long> horizonsByTableId = new HashMap<>();

    WithholdingRules(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** A raised grace period applies on a member only once that has learned of it. Call it well within the margin. */
    void recordGracePeriods() {
        for (SimulatedNode node : cluster.listNodes(SimulatedNode::isServing)) {
            ClusterMetadata previous = metadataByNode.put(node, node.getMetadata());
            if (previous != null && !node.isRetired()) {
                long nowMicros = Math.max(getClockMicros(node), cluster.getTrueWallMicros());
                for (TableMetadata table : previous.getStoredTables()) {
                    horizonsByTableId.merge(
                            table.id(), table.gracePolicy().getRefusalHorizonMicros(nowMicros), Math::max);
                }
            }
        }
    }

    private static long getClockMicros(SimulatedNode node) {
        return node.getDataNode()
                .getCluster()
                .getTimeService()
                .getClusterClock()
                .getMicros();
    }

    /** Call it when the handover has ended. */
    WithholdingRule createRule(HandoverException report) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        Map<Integer, Long> earlierHorizons = Map.copyOf(horizonsByTableId);
        long nowMicros = MARGIN_MICROS
                + cluster.listNodes(SimulatedNode::isServing).stream()
                        .mapToLong(WithholdingRules::getClockMicros)
                        .reduce(cluster.getTrueWallMicros(), Math::max);
        long counterAgeMicros =
                COUNTER_WINDOW_COUNT * CounterPolicy.of(metadata.getIdentity()).writeWindowMicros();
        return (key, minTimestamp) -> {
            TableMetadata table = metadata.getTable(key.tableId());
            return report.mayRetain(key.token())
                    && (table == null
                            || minTimestamp - MARGIN_MICROS
                                    <= Math.max(
                                            table.gracePolicy().getRefusalHorizonMicros(nowMicros),
                                            earlierHorizons.getOrDefault(table.id(), Long.MIN_VALUE))
                            || (table.hasCounters() && minTimestamp <= nowMicros - counterAgeMicros));
        };
    }
}
