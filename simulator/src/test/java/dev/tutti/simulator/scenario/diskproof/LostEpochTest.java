package dev.tutti.simulator.scenario.diskproof;

import static dev.tutti.replication.request.ConsistencyLevel.QUORUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored disk that has lost a schema change must not form a quorum with a replica that missed the change. */
class LostEpochTest {
    private static final int KEY_COUNT = 20;

    private Scenario scenario;
    private FrontEnds frontEnds;

    @ParameterizedTest
    @CsvSource({"2, false", "2, true", "3, false", "3, true"})
    void refusesQuorumWritesToTruncatedTableUntilPartitionHeals(int replicationFactor, boolean isBlockLevel) {
        scenario = new Scenario(1, 3, replicationFactor);
        frontEnds = new FrontEnds(scenario.cluster, true);
        SimulatedNode current = scenario.getNode(0);
        SimulatedNode restored = scenario.getNode(1);
        SimulatedNode stale = scenario.getNode(2);
        String creation = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int) WITH gc_grace_seconds = 5";
        assertThat(execute(current, creation).error()).isNull();
        scenario.converge();

        scenario.isolateNode(stale);
        // Exceeds the attester's window.
        scenario.simulation.runFor(Duration.ofSeconds(2));
        SimulatedDisk disk = restored.getMachine().getDisk();
        SimulatedDisk.Image image = disk.createImage();
        assertThat(execute(current, "TRUNCATE music.pairs").error()).isNull();
        restored.getMachine().losePower();
        if (isBlockLevel) {
            disk.restore(image);
        } else {
            disk.restoreFiles(image);
        }
        scenario.isolateNode(current);
        restored.start();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(insertRow(restored, key).error()).as("key=%d", key).isNotNull();
        }
        scenario.simulation.getNetwork().heal();
        scenario.converge();
        assertThat(insertRow(restored, 0).error()).isNull();
    }

    /**
     * No observer reveals the rollback, and both peers can be pulled, but the epoch does not reach the restored node.
     */
    @Test
    void refusesQuorumWritesToDroppedColumnAfterPullingPeerThatKnowsTheDrop() {
        scenario = new Scenario(1, 3, 3);
        frontEnds = new FrontEnds(scenario.cluster, true);
        SimulatedNode current = scenario.getNode(0);
        SimulatedNode restored = scenario.getNode(1);
        String creation = "CREATE TABLE music.pairs (key int PRIMARY KEY, value int, other int)";
        assertThat(execute(current, creation).error()).isNull();
        scenario.converge();

        scenario.pauseRepair();
        scenario.isolateNode(scenario.getNode(2));
        scenario.simulation.runFor(Duration.ofSeconds(2));
        SimulatedDisk disk = restored.getMachine().getDisk();
        SimulatedDisk.Image image = disk.createImage();
        assertThat(execute(current, "ALTER TABLE music.pairs DROP value").error())
                .isNull();
        restored.getMachine().losePower();
        disk.restoreFiles(image);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        network.setDropFilter(message -> !message.isLocal()
                && List.of(message.sender().address(), message.target().address())
                        .contains(current.getAddress())
                && (message.target().shard() == Endpoint.CONTROL_SHARD || message.type() == MessageType.WRITE_REQUEST));
        network.heal();
        restored.start();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        assertThat(insertRow(restored, 0).error()).isNotNull();
        network.setDropFilter(_ -> false);
        scenario.converge();
        assertThat(scenario.countRebuiltRanges(restored)).isZero();
        assertThat(execute(restored, "INSERT INTO music.pairs (key, other) VALUES (0, 1)")
                        .error())
                .isNull();
    }

    /**
     * The stale peer's last observed log position is so recent that it would attest to the image, if timed proofs were
     * trusted.
     */
    @ParameterizedTest
    @ValueSource(strings = {"DROP ROLE player", "REVOKE MODIFY ON KEYSPACE music FROM player"})
    void refusesQuorumWritesByPermissionThatImageStillHas(String revocation) {
        scenario = new Scenario(1, 3, 3);
        frontEnds = new FrontEnds(scenario.cluster, true);
        SimulatedNode current = scenario.getNode(0);
        SimulatedNode restored = scenario.getNode(1);
        for (String statement : List.of(
                "CREATE TABLE music.pairs (key int PRIMARY KEY, value int)",
                "CREATE ROLE player WITH PASSWORD = 'player' AND LOGIN = true",
                "GRANT MODIFY ON KEYSPACE music TO player")) {
            assertThat(execute(current, statement).error()).isNull();
        }
        scenario.converge();

        scenario.isolateNode(scenario.getNode(2));
        SimulatedDisk disk = restored.getMachine().getDisk();
        SimulatedDisk.Image image = disk.createImage();
        long imageEpoch = restored.getMetadata().getEpoch();
        execute(current, revocation);
        assertThat(restored.getMetadata().getEpoch()).isGreaterThan(imageEpoch);
        restored.getMachine().losePower();
        disk.restore(image);
        scenario.isolateNode(current);
        restored.start();
        scenario.simulation.runFor(Duration.ofSeconds(5));

        CqlResponse response = scenario.simulation.await(frontEnds
                .connect(restored, 0, "player")
                .execute(QUORUM, "INSERT INTO music.pairs (key, value) VALUES (0, 1)"));
        assertThat(response.error()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private CqlResponse insertRow(SimulatedNode node, int key) {
        return execute(node, "INSERT INTO music.pairs (key, value) VALUES (" + key + ", 1)");
    }

    private CqlResponse execute(SimulatedNode node, String text) {
        return scenario.simulation.await(
                frontEnds.connect(node, 0, FrontEnds.ADMINISTRATOR).execute(QUORUM, text));
    }
}
