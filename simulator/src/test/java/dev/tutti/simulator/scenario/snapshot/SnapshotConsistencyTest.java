package dev.tutti.simulator.scenario.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.RestoreTarget;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.scenario.Scenario;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.testkit.simulation.SimulatedNetwork;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * During a capture, a client overwrites the rows of a partition in turn with ascending values. Each write reaches only a
 * random majority, so no replica has a state that a QUORUM read could return.
 */
class SnapshotConsistencyTest {
    private static final int ROW_COUNT = 8;
    private static final long MAX_BEGIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private Set<String> majorityAddresses = Set.of();
    private Predicate<Message> isMessageLost = _ -> false;

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 4", "4, 5", "5, 5"})
    void savesNoWriteWithoutItsPredecessor(long seed, int replicationFactor) {
        assertConsistentCapture(new Scenario(seed, replicationFactor, replicationFactor));
    }

    @ParameterizedTest
    @ValueSource(strings = {"cut.begin", "cut.resume", "cut.open", "cut.close"})
    void failsNoWriteIfMessageOfCutIsLost(String method) {
        var wasLost = new AtomicBoolean();
        isMessageLost =
                message -> !message.isLocal() && message.getRpcMethod().equals(method) && !wasLost.getAndSet(true);

        assertConsistentCapture(new Scenario(1, 3, 3));

        assertThat(wasLost).isTrue();
    }

    @Test
    void choosesAnotherParticipantAfterFailureOfTheFirst() {
        var scenario = new Scenario(1, 3, 3);
        scenario.writeToAll(scenario.createKey(0), scenario.createValue(0, 1));
        var driver = new SnapshotDriver(scenario, scenario.getNode(0));
        var participantAddress = new CompletableFuture<String>();
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> !message.isLocal()
                        && message.getRpcMethod().equals("cut.open")
                        && participantAddress.complete(message.target().address()));

        CompletableFuture<Capture> capture = driver.startCapture();
        String address = scenario.simulation.await(participantAddress);
        scenario.cluster
                .listNodes(node -> node.getAddress().equals(address))
                .getFirst()
                .getMachine()
                .losePower();

        assertThat(restoreValues(driver, scenario.simulation.await(capture))).containsExactly(1);
    }

    @Test
    void savesImportedAtomThatSupersedesPartOfRecentWrite() {
        var scenario = new Scenario(1, 3, 3);
        SimulatedNode saver = scenario.getNode(0);
        SimulatedNode writer = scenario.getNode(2);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        PartitionKey key = scenario.createKey(0);
        var driver = new SnapshotDriver(scenario, saver);
        network.partition(List.of(saver.getAddress()), List.of(writer.getAddress()));
        long laterTimestamp = scenario.getTimestamp() + TimeUnit.MINUTES.toMicros(5);
        scenario.writeOnlyTo(
                List.of(writer),
                key,
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), laterTimestamp, Atoms.NO_EXPIRY, 1));
        scenario.simulation.runFor(Duration.ofSeconds(5));
        var heldMessages = new ArrayList<Message>();
        network.setDropFilter(message -> message.getRpcMethod().equals("cut.begin") && heldMessages.add(message));

        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.simulation.runUntil(() -> !heldMessages.isEmpty());
        assertThat(scenario.write(
                        writer, ConsistencyLevel.QUORUM, key, scenario.createValue(0, 2), scenario.createValue(1, 3)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        network.setDropFilter(_ -> false);
        heldMessages.forEach(network::deliver);
        scenario.simulation.await(capture);
        scenario.simulation.runFor(Duration.ofSeconds(5));
        network.heal();
        scenario.converge();

        assertThat(restoreValues(driver, capture.join())).containsExactly(1, 3);
    }

    /** The peer is unreachable when the capture begins, and the saver imports its atom before the cut. */
    @Test
    void savesAtomImportedFromOnlyPeerDuringCapture() {
        var scenario = new Scenario(1, 2, 2);
        SimulatedNode saver = scenario.getNode(0);
        SimulatedNode peer = scenario.getNode(1);
        SimulatedNetwork network = scenario.simulation.getNetwork();
        PartitionKey key = scenario.createKey(0);
        var driver = new SnapshotDriver(scenario, saver);
        scenario.pauseRepair();
        long laterTimestamp = scenario.getTimestamp() + TimeUnit.MINUTES.toMicros(5);
        scenario.writeOnlyTo(
                List.of(peer),
                key,
                Atom.ofValue(new Cell(0, Cell.FIRST_COLUMN, Cell.NO_PATH), laterTimestamp, Atoms.NO_EXPIRY, 1));
        scenario.isolateNode(peer);
        scenario.simulation.runFor(Duration.ofSeconds(10));
        var heldMessages = new ArrayList<Message>();
        network.setDropFilter(message -> message.getRpcMethod().equals("cut.begin") && heldMessages.add(message));

        CompletableFuture<Capture> capture = driver.startCapture();
        scenario.simulation.runUntil(() -> !heldMessages.isEmpty());
        network.heal();
        // A round would come only after the timeout of the cut.
        var repair = saver.call(node -> node.getShard(0)
                .convergence()
                .repairPartition(
                        new Endpoint(saver.getAddress(), 0),
                        new Endpoint(peer.getAddress(), 0),
                        scenario.cluster.getKeyspace().id(),
                        key,
                        saver.getMetadata().getEpoch()));
        scenario.simulation.await(repair);
        assertThat(scenario.write(
                        saver, ConsistencyLevel.ONE, key, scenario.createValue(0, 2), scenario.createValue(1, 3)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
        network.setDropFilter(_ -> false);
        heldMessages.forEach(network::deliver);
        scenario.simulation.await(capture);
        scenario.converge();

        assertThat(restoreValues(driver, capture.join())).containsExactly(1, 3);
    }

    /** The flush and the linking take longer than the watermark needs to pass the start of the cut. */
    @Test
    void capturesTableWithZeroGraceAlthoughWatermarkPassesCut() {
        var scenario = new Scenario(1, Layouts.createFleetLayout(3));
        SimulatedNode saver = scenario.getNode(0);
        CqlClient client = scenario.connectClient(0);
        scenario.executeStatement(client, "CREATE TABLE music.queue (k int PRIMARY KEY) WITH gc_grace_seconds = 0");
        scenario.executeStatement(client, "INSERT INTO music.queue (k) VALUES (1)");
        scenario.converge();
        var driver = new SnapshotDriver(scenario, saver);
        var beginCount = new AtomicInteger();
        scenario.simulation.getNetwork().setDropFilter(message -> {
            if (message.isLocal() && message.getRpcMethod().equals("cut.begin")) {
                beginCount.incrementAndGet();
            }
            return false;
        });
        saver.getProcess().setMaxDiskLatencyNanos(TimeUnit.SECONDS.toNanos(2));

        assertThat(scenario.simulation.await(driver.startCapture()).parts()).isNotEmpty();
        assertThat(beginCount).as("attempts of the cut").hasValue(1);
    }

    private void assertConsistentCapture(Scenario scenario) {
        RandomGenerator random = scenario.simulation.createRandom();
        var driver = new SnapshotDriver(scenario, scenario.getNode(0));
        scenario.simulation
                .getNetwork()
                .setDropFilter(message -> interceptMessage(message, scenario.simulation, random));
        var nodes = new ArrayList<>(scenario.cluster.getNodes());

        CompletableFuture<Capture> capture = driver.startCapture();
        for (int value = 1; !capture.isDone(); value++) {
            Collections.shuffle(nodes, random);
            majorityAddresses = nodes.stream()
                    .limit(nodes.size() / 2 + 1)
                    .map(SimulatedNode::getAddress)
                    .collect(Collectors.toSet());
            Atom atom = scenario.createValue(value % ROW_COUNT, value);
            assertThat(scenario.write(nodes.getFirst(), ConsistencyLevel.QUORUM, scenario.createKey(0), atom))
                    .isEqualTo(Outcome.ACKNOWLEDGED);
        }
        scenario.simulation.getNetwork().setDropFilter(_ -> false);

        List<Integer> values = restoreValues(driver, capture.join());
        int lastValue = Collections.max(values);
        assertThat(values)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(lastValue - ROW_COUNT + 1, lastValue)
                        .boxed()
                        .toList());
    }

    /** Returns whether message is lost or delayed. The delays let writes fall between the participants' views. */
    private boolean interceptMessage(Message message, Simulation simulation, RandomGenerator random) {
        if (message.type() == MessageType.WRITE_REQUEST) {
            return !majorityAddresses.contains(message.target().address());
        }
        if (isMessageLost.test(message)) {
            return true;
        }
        if (message.getRpcMethod().equals("cut.begin")) {
            simulation.schedule(
                    random.nextLong(MAX_BEGIN_DELAY_NANOS),
                    () -> simulation.getNetwork().deliver(message));
            return true;
        }
        return message.getRpcMethod().startsWith("hints.");
    }

    private static List<Integer> restoreValues(SnapshotDriver driver, Capture capture) {
        RestoreTarget target = driver.beginRestore().targets().getFirst();
        driver.importParts(driver.copyParts(capture), target);
        return driver.readValues(target, ConsistencyLevel.QUORUM);
    }
}
