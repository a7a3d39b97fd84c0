package dev.tutti.simulator.fault;

import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.testkit.simulation.Simulation;
import java.util.random.RandomGenerator;

/** Faults and operator actions that a safeguard is needed for only together, and that rarely coincide by chance. */
final class CompoundFaults {
    private static final long MAX_LAG_NANOS = 1_000_000_000;
    private static final long COMPACTION_INTERVAL_NANOS = 1_000_000_000;
    private static final int COMPACTION_COUNT = 12;

    private final Simulation simulation;
    private final FaultTimer timer;
    private final TransientFaults faults;
    private final SelectiveNetworkFaults network;
    private final OperatorActions operator;
    private final RandomGenerator random;

    CompoundFaults(
            SimulatedCluster cluster,
            FaultTimer timer,
            TransientFaults faults,
            SelectiveNetworkFaults network,
            OperatorActions operator) {
        simulation = cluster.getSimulation();
        this.timer = timer;
        this.faults = faults;
        this.network = network;
        this.operator = operator;
        random = simulation.createRandom();
    }

    /** The node coordinates by the placement from before the move. */
    void moveRangesPastStaleNode(SimulatedNode node) {
        network.withholdMetadata(node);
        moveRanges();
    }

    /** The node lacks acknowledged writes when its ranges begin to move. */
    void moveRangesPastLaggingReplica(SimulatedNode node) {
        network.withholdData(node);
        timer.runUnlessHealed(random.nextLong(MAX_LAG_NANOS), this::moveRanges);
    }

    /** The node receives pages that were read before a delete whose tombstone it could have purged since. */
    void purgeDuringTransfer(SimulatedNode node) {
        network.delayTransfers(node);
        operator.auditNode(node);
        for (int index = 1; index <= COMPACTION_COUNT; index++) {
            simulation.schedule(index * COMPACTION_INTERVAL_NANOS, () -> {
                if (node.isServing()) {
                    operator.compactNode(node);
                }
            });
        }
    }

    /** The node closes the HLC times of writes that it has admitted and that are not durable yet. */
    void closeTimestampDuringSlowWrites(SimulatedNode node) {
        network.delayWritesToClosedTimestamp();
        faults.delayClosedTimestamp(node);
    }

    private void moveRanges() {
        switch (random.nextInt(4)) {
            case 0 -> operator.joinNodes();
            case 1 -> operator.decommissionNode();
            default -> operator.changeReplicationFactor();
        }
    }
}
