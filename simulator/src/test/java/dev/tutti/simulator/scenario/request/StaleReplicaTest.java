package dev.tutti.simulator.scenario.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import dev.tutti.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which replicas serve reads between the end of a partition and the end of the catch-up. */
class StaleReplicaTest {
    private static final int KEY_COUNT = 40;

    private final Scenario scenario = new Scenario(1, 3, 3);
    private final SimulatedNode writer = scenario.getNode(0);
    private final SimulatedNode stale = scenario.getNode(2);
    private final List<Message> readRequests = new ArrayList<>();

    /** The stale replica misses KEY_COUNT writes, and has one that the others lack. No round runs afterwards. */
    @BeforeEach
    void healPartition() {
        scenario.isolateNode(stale);
        scenario.simulation.runFor(Duration.ofSeconds(5));
        for (int index = 0; index <= KEY_COUNT; index++) {
            boolean isMissed = index < KEY_COUNT;
            assertThat(scenario.write(
                            isMissed ? writer : stale,
                            isMissed ? ConsistencyLevel.QUORUM : ConsistencyLevel.ONE,
                            scenario.createKey(index),
                            scenario.createValue(0, index + 1)))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
        scenario.simulation.runFor(Duration.ofSeconds(5));
        dropMessages(StaleReplicaTest::isRangeRepair);
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void noCoordinatorKeepsReadingOrRepairingTheStaleReplica() {
        for (SimulatedNode coordinator : scenario.cluster.getNodes()) {
            readKeys(coordinator);
            readRequests.clear();
            readKeys(coordinator);

            assertThat(countRequestsTo(stale)).as("requests of %s", coordinator).isZero();
        }
        assertThat(readRequests).as("requests of the stale node").hasSize(2 * KEY_COUNT);
        assertThat(countPartitionRepairs()).isZero();
    }

    @Test
    void oneMissingWriteDoesNotMakeACurrentReplicaAsBadAsTheStaleOne() {
        var _ = scenario.request(stale, client -> client.read(scenario.createKey(KEY_COUNT), ConsistencyLevel.ALL));
        long initialRepairCount = countPartitionRepairs();

        readKeys(stale);

        assertThat(countPartitionRepairs()).isEqualTo(initialRepairCount);
    }

    @Test
    void staleReplicaServesAndIsRepairedWithoutABetterChoice() {
        readKeys(stale);
        writer.getMachine().killProcess();

        readKeys(stale);

        for (int index = 0; index < KEY_COUNT; index++) {
            assertThat(scenario.getCopy(stale, scenario.createKey(index))).containsExactly(index + 1);
        }
    }

    @Test
    void hedgesToStaleReplicaIfCurrentOneIsPaused() {
        var _ = scenario.request(writer, client -> client.read(scenario.createKey(0), ConsistencyLevel.ALL));
        scenario.getNode(1).getProcess().pause();
        long startNanos = scenario.simulation.getNowNanos();

        List<Atom> atoms =
                scenario.request(writer, client -> client.read(scenario.createKey(1), ConsistencyLevel.QUORUM));

        assertThat(atoms).extracting(Atom::value).containsExactly(2);
        assertThat(Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos))
                .isLessThan(Duration.ofMillis(100));
    }

    @Test
    void readsNoStaleReplicaIfCurrentOneIsBrieflyLate() {
        var _ = scenario.request(writer, client -> client.read(scenario.createKey(0), ConsistencyLevel.ALL));
        SimulatedProcess current = scenario.getNode(1).getProcess();
        current.pause();
        scenario.simulation.schedule(Duration.ofMillis(5).toNanos(), current::resume);
        readRequests.clear();

        readKeys(writer);

        assertThat(countRequestsTo(stale)).isZero();
    }

    @Test
    void readsReturnAfterTheCatchUp() {
        readKeys(stale);
        dropMessages(_ -> false);
        scenario.converge();
        readKeys(stale);

        readRequests.clear();
        readKeys(stale);

        assertThat(readRequests.size()).isLessThan(KEY_COUNT + KEY_COUNT / 4);
    }

    private static boolean isRangeRepair(Message message) {
        return message.getRpcMethod().startsWith("round")
                || message.getRpcMethod().startsWith("hints.");
    }

    private void dropMessages(Predicate<Message> isDropped) {
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.type() == MessageType.READ_REQUEST) {
                readRequests.add(message);
            }
            return isDropped.test(message);
        });
    }

    private void readKeys(SimulatedNode coordinator) {
        for (int index = 0; index < KEY_COUNT; index++) {
            var key = scenario.createKey(index);
            List<Atom> atoms = scenario.request(coordinator, client -> client.read(key, ConsistencyLevel.QUORUM));
            assertThat(atoms).extracting(Atom::value).containsExactly(index + 1);
        }
    }

    private long countRequestsTo(SimulatedNode node) {
        return readRequests.stream()
                .filter(message -> message.target().address().equals(node.getAddress()))
                .count();
    }

    private long countPartitionRepairs() {
        return stale.getDataNode()
                .getShard(0)
                .convergence()
                .getStatus()
                .counters()
                .readRepairCount();
    }
}
