package dev.tutti.simulator.scenario.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.convergence.pull.RangePull;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A pull that restores a quorum bypasses the background scheduler of its source, so it must carry no other range. */
class UrgentPullTest {
    private static final int KEY_COUNT = 200;

    private record PullId(String source, long startNanos) {}

    private final Scenario scenario = new Scenario(1, 4, 3);
    private final SimulatedNode coordinator = scenario.getNode(1);
    private final SimulatedNode returning = scenario.getNode(2);

    /** It shares its rack, and so has half of the ranges. */
    private final SimulatedNode dead = scenario.getNode(0);

    @Test
    void pullsRangesWithoutQuorumApartFromTheOthers() {
        returning.getMachine().losePower();
        for (int index = 0; index < KEY_COUNT; index++) {
            var _ = scenario.write(
                    coordinator, ConsistencyLevel.QUORUM, scenario.createKey(index), scenario.createValue(0, 1));
        }
        scenario.simulation.runFor(Duration.ofSeconds(3));
        dead.getMachine().killProcess();
        // No peer pulls first, so all ranges become due together.
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> message.getRpcMethod().equals("pull.open")
                        && message.target().address().equals(returning.getAddress()));
        returning.start();
        scenario.simulation.runUntil(returning::isServing);

        Map<PullId, Set<Boolean>> urgenciesByPull = new HashMap<>();
        long endNanos =
                scenario.simulation.getNowNanos() + Duration.ofSeconds(10).toNanos();
        scenario.simulation.runUntil(() -> {
            for (RangePull pull :
                    returning.getDataNode().getShard(0).convergence().listRunningPulls()) {
                urgenciesByPull
                        .computeIfAbsent(new PullId(pull.source().address(), pull.startNanos()), _ -> new HashSet<>())
                        .add(lacksQuorum(pull));
            }
            return scenario.simulation.getNowNanos() >= endNanos;
        });

        assertThat(Set.copyOf(urgenciesByPull.values())).containsExactlyInAnyOrder(Set.of(true), Set.of(false));
    }

    private boolean lacksQuorum(RangePull pull) {
        return coordinator
                .getMetadata()
                .getReplicaSet(scenario.cluster.getKeyspace().id(), (int) pull.replicaId())
                .isMember(dead.getNodeId());
    }
}
