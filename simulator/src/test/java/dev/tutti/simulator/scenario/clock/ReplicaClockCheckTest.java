package dev.tutti.simulator.scenario.clock;

import static dev.tutti.replication.request.ConsistencyLevel.ALL;
import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.model.RowCodec;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A write with an expiry time is sent before any peer has confirmed its coordinator's clock. */
class ReplicaClockCheckTest {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final Scenario scenario = new Scenario(1, 3, 3);

    @Test
    void needsNoClockReportWhileRemoteReplicasAcknowledge() {
        scenario.simulation.getNetwork().setDropFilter(ReplicaClockCheckTest::isClockReport);

        assertThat(writeExpiringValue(scenario, ALL)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void storesLocalCopyWithoutAwaitingAcknowledgement() {
        scenario.pauseRepair();
        scenario.simulation.getNetwork().setDropFilter(message -> message.type() == MessageType.WRITE_REQUEST);

        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.UNKNOWN);

        assertThat(scenario.getCopy(scenario.getNode(0), scenario.createKey(0))).containsExactly(1);
    }

    @Test
    void ignoresClockReportWithAnotherSessionId() {
        scenario.pauseRepair();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.type() == MessageType.CLOCK_RESPONSE) {
                message.payload()[0]++;
            }
            return message.type() == MessageType.WRITE_REQUEST;
        });

        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.UNKNOWN);

        assertThat(scenario.getCopy(scenario.getNode(0), scenario.createKey(0))).isEmpty();
    }

    @Test
    void refusesWriteOfResumedCoordinator() {
        var writeRequests = new ArrayList<Message>();
        pauseCoordinatorWithClocks(scenario, List.of());
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.type() == MessageType.WRITE_REQUEST) {
                writeRequests.add(message);
            }
            return isGossipOrRepair(message);
        });

        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.REFUSED);

        requireNoCopy(scenario);

        assertThat(writeRequests).hasSize(2);
    }

    @Test
    void storesNothingOfResumedCoordinatorThatReachesNoPeer() {
        pauseCoordinatorWithClocks(scenario, List.of());
        scenario.isolateNode(scenario.getNode(0));

        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.UNKNOWN);

        requireNoCopy(scenario);
    }

    @Test
    void storesNothingOfResumedCoordinatorAtReplicasThatWerePausedToo() {
        pauseCoordinatorWithClocks(scenario, scenario.cluster.getNodes().subList(1, 3));

        assertThat(writeExpiringValue(scenario, QUORUM)).isNotEqualTo(Outcome.ACKNOWLEDGED);

        requireNoCopy(scenario);
    }

    /** The row tombstone removes the expiring value from the mutation, which then needs no clock check. */
    @Test
    void mayStoreWriteOfResumedCoordinatorThatDeletesItsOnlyExpiringValue() {
        pauseCoordinatorWithClocks(scenario, List.of());
        PartitionKey key = scenario.createKey(0);
        long timestamp = scenario.getTimestamp();
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(timestamp) + 3_600;
        Atom rowTombstone = Atom.ofRowTombstone(0, 0, timestamp);
        Atom expiringValue = Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), timestamp, expirySeconds, 1);
        assertThat(RowCodec.encodeAtoms(List.of(rowTombstone, expiringValue)))
                .isEqualTo(RowCodec.encodeAtoms(List.of(rowTombstone)));

        Outcome outcome = scenario.write(
                scenario.getNode(0), QUORUM, key, rowTombstone, expiringValue, scenario.createValue(1, 2));

        assertThat(outcome).isNotEqualTo(Outcome.REFUSED);
        scenario.simulation.getNetwork().setDropFilter(_ -> false);
        scenario.getNode(0).getMachine().getClock().setOffsetMicros(0);
        scenario.simulation.runFor(Duration.ofSeconds(25));
        assertThat(scenario.readAtAll(key)).containsExactly(2);
    }

    @Test
    void sendsWriteAgainToReplicaWhoseClockIsUntrusted() {
        scenario.getNode(1).getMachine().getClock().setOffsetMicros(TimeUnit.HOURS.toMicros(1));
        scenario.simulation.runFor(Duration.ofSeconds(25));

        assertThat(writeExpiringValue(scenario, ALL)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    @Test
    void refusesWithoutSendingOnceCutOff() {
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> isClockReport(message) || message.type() == MessageType.WRITE_REQUEST);

        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.UNKNOWN);
        assertThat(writeExpiringValue(scenario, QUORUM)).isEqualTo(Outcome.REFUSED);
    }

    /** A closed timestamp would refuse a late write too, so anti-entropy is among these messages. */
    private static boolean isGossipOrRepair(Message message) {
        return !message.isLocal()
                && (message.target().shard() == Endpoint.CONTROL_SHARD
                        || message.getRpcMethod().matches("(round|pull|transfer).*"));
    }

    private static boolean isClockReport(Message message) {
        return message.type() == MessageType.CLOCK_REQUEST
                || message.getRpcMethod().equals("replica.clock");
    }

    private static void pauseCoordinatorWithClocks(Scenario scenario, List<SimulatedNode> pausedPeers) {
        SimulatedNode coordinator = scenario.getNode(0);
        scenario.pauseRepair();
        scenario.simulation.getNetwork().setDropFilter(ReplicaClockCheckTest::isGossipOrRepair);
        scenario.simulation.runFor(Duration.ofMillis(20));
        pausedPeers.forEach(peer -> peer.getProcess().pause());
        coordinator.getProcess().pause();
        coordinator.getMachine().getClock().setRate(0, false);
        scenario.simulation.runFor(PAUSE);
        coordinator.getMachine().getClock().setRate(1, false);
        coordinator.getProcess().resume();
        pausedPeers.forEach(peer -> peer.getProcess().resume());
    }

    private static Outcome writeExpiringValue(Scenario scenario, ConsistencyLevel consistency) {
        var cell = new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH);
        long expirySeconds = TimeUnit.MICROSECONDS.toSeconds(scenario.getTimestamp()) + 3_600;
        Atom value = Atom.ofValue(cell, scenario.getTimestamp(), expirySeconds, 1);
        return scenario.write(scenario.getNode(0), consistency, scenario.createKey(0), value);
    }

    private static void requireNoCopy(Scenario scenario) {
        scenario.simulation.runFor(Duration.ofMillis(50));
        PartitionKey key = scenario.createKey(0);
        assertThat(scenario.cluster.getNodes())
                .allSatisfy(node -> assertThat(scenario.getCopy(node, key)).isEmpty());
    }
}
