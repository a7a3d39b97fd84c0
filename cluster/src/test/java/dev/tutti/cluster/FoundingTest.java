package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.testkit.junit.ExpectedFailure;
import dev.tutti.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding without cluster.auto_found. */
class FoundingTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void waitsForRequestAndFoundsOnce(int founderIndex) {
        startEmptyNodes(4);
        cluster.runForSeconds(600);
        assertThat(cluster.nodes)
                .allSatisfy(
                        node -> assertThat(getWaitCause(node)).contains("`tutti found --host 10.0.0.1`", "--seeds"));

        assertThat(requestFounding(cluster.get(founderIndex))).isTrue();
        cluster.waitUntilFormed(TIMEOUT);

        assertThat(cluster.nodes).allMatch(this::requestFounding);
        assertThat(cluster.select(node -> node.getService().getStartKind() == StartKind.FOUNDED))
                .containsExactly(cluster.get(founderIndex));
    }

    static LongStream streamSeeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void foundsOneClusterUnderConcurrentRequestsAndPowerLosses(long seed) {
        cluster = new TestCluster(seed, 3, 16);
        cluster.autoFound = false;
        var random = cluster.simulation.createRandom();
        for (Node node : cluster.nodes) {
            var seeds = new ArrayList<>(cluster.getSeeds());
            Collections.shuffle(seeds, random);
            node.start(seeds, null);
        }
        cluster.runForSeconds(5);

        for (int step = 0; step < 1_000 && !cluster.nodes.stream().allMatch(Node::isServing); step++) {
            for (Node node : cluster.select(_ -> random.nextInt(4) > 0)) {
                var _ = node.seedClient.requestFounding();
            }
            cluster.simulation.runFor(Duration.ofNanos(random.nextLong(1L << random.nextInt(16, 32))));
            if (step < 10 && random.nextInt(4) == 0) {
                Node node = cluster.get(random.nextInt(3));
                node.machine.losePower();
                node.start();
            }
        }

        cluster.waitUntilFormed(TIMEOUT);
        assertThat(cluster.nodes.stream()
                        .map(node -> node.getMetadata().getIdentity())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void forgetsRequestThatUnreachableSeedPrevented() {
        startEmptyNodes(3);
        cluster.get(2).machine.losePower();

        assertThat(requestFounding(cluster.get(0))).isFalse();
        assertThat(getWaitCause(cluster.get(0))).contains("waiting for seed 10.0.0.3", "start all seeds");

        cluster.get(2).start();
        cluster.runForSeconds(60);
        assertThat(cluster.nodes).noneMatch(Node::isServing);
    }

    @Test
    void refusesFounderThatIsNoSeedOfEverySeed() {
        startEmptyNodes(4);
        assertThat(cluster.waitForFailure(cluster.get(3).seedClient.requestFounding()))
                .hasMessageContaining("not among its seeds");

        eraseDisk(cluster.get(1)).start(List.of(), null);
        cluster.runForSeconds(5);

        assertThat(cluster.waitForFailure(cluster.get(0).seedClient.requestFounding()))
                .hasMessageContaining("seed 10.0.0.2 does not name this node");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void foundsNoSecondClusterAfterSeedsLoseTheirDisksWhileCutOff(int seedCount) {
        startCluster(6);
        List<Node> seeds = List.copyOf(cluster.nodes.subList(0, seedCount));
        cluster.isolate(seeds);
        seeds.forEach(seed -> eraseDisk(seed).start(TestCluster.getAddresses(seeds), null));
        cluster.addNode("rack1").start(TestCluster.getAddresses(seeds), null);

        cluster.runForSeconds(60);

        assertThat(seeds).noneMatch(Node::isServing);
        assertThat(cluster.nodes.getLast().isServing()).isFalse();
    }

    @Test
    void foundsNoSecondClusterOnSoleSeedThatIsEmptiedAfterItHasLeft() {
        startCluster(2);
        Node seed = cluster.get(0);
        seed.propose(new RingChange.Decommission(seed.getId()));
        cluster.simulation.await(seed.getService().getTermination());

        eraseDisk(seed).start(List.of(), null);
        cluster.runForSeconds(60);

        assertThat(getWaitCause(seed)).contains("name a member in --seeds");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void refusesRequestAtEmptiedSeedThatItsClusterReaches(int nodeCount) {
        startCluster(nodeCount);
        Node seed = eraseDisk(cluster.get(0));
        cluster.runForSeconds(30);
        seed.start(List.of(), null);

        for (int step = 0; step < 100; step++) {
            var _ = seed.seedClient.requestFounding();
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.waitForFailure(seed.seedClient.requestFounding()))
                .hasMessageContainingAll("already exists", "--replace");
        cluster.nodes.stream().skip(1).forEach(node -> node.machine.losePower());
        cluster.runForSeconds(11);
        assertThat(requestFounding(seed)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void foundsNoSecondClusterWhileSurvivingMemberIsUnresponsive(boolean autoFound, boolean isCutOff) {
        Node survivor = startClusterWithMarkers();
        if (isCutOff) {
            cluster.isolate(List.of(survivor));
        } else {
            survivor.process.pause();
        }
        cluster.autoFound = autoFound;
        restartSeedsEmpty(SimulatedMachine::killProcess);

        assertThat(repeatFoundingRequest()).isFalse();
        assertThat(getWaitCause(cluster.get(0))).contains("10.0.0.4 does not answer", "--node-is-stopped");

        cluster.simulation.getNetwork().heal();
        survivor.process.resume();
        assertThat(repeatFoundingRequest()).isFalse();
        assertThat(getWaitCause(cluster.get(0))).contains("already exists");
    }

    @ParameterizedTest
    @ValueSource(strings = {"stopped", "emptied", "confirmed"})
    void foundsNewClusterOnceFormerMemberIsGone(String state) {
        Node survivor = startClusterWithMarkers();
        survivor.machine.killProcess();
        if (state.equals("emptied")) {
            eraseDisk(survivor).start();
        } else if (state.equals("confirmed")) {
            cluster.isolate(List.of(survivor));
            cluster.get(0).confirmations = new OperatorConfirmations(true, false);
        }
        restartSeedsEmpty(SimulatedMachine::killProcess);

        assertThat(repeatFoundingRequest()).isTrue();
    }

    @Test
    @ExpectedFailure("a second cluster is founded")
    void foundsNoSecondClusterOnRebootedSeedsWhileSurvivingMemberIsPaused() {
        startClusterWithMarkers().process.pause();
        restartSeedsEmpty(SimulatedMachine::losePower);

        assertThat(repeatFoundingRequest()).as("a second cluster is founded").isFalse();
    }

    /** Returns the only member that is no seed. */
    private Node startClusterWithMarkers() {
        cluster = new TestCluster(1, 4, 16);
        for (Node node : cluster.nodes) {
            node.hasMarker = true;
            node.confirmations = OperatorConfirmations.NONE;
        }
        cluster.startAll().autoFound = false;
        return cluster.get(3);
    }

    private void restartSeedsEmpty(Consumer<SimulatedMachine> stopAction) {
        List<Node> seeds = cluster.nodes.subList(0, 3);
        seeds.forEach(seed -> stopAction.accept(seed.machine));
        seeds.forEach(seed -> seed.machine.getDisk().erase());
        seeds.forEach(Node::start);
        cluster.runForSeconds(1);
    }

    /** Returns whether the first seed has founded a cluster. */
    private boolean repeatFoundingRequest() {
        for (int step = 0; step < 300; step++) {
            var _ = cluster.get(0).seedClient.requestFounding();
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        return cluster.get(0).isServing();
    }

    private void startEmptyNodes(int nodeCount) {
        cluster = new TestCluster(1, nodeCount, 16);
        cluster.autoFound = false;
        cluster.nodes.forEach(Node::start);
        cluster.runForSeconds(5);
    }

    private void startCluster(int nodeCount) {
        startEmptyNodes(nodeCount);
        assertThat(requestFounding(cluster.get(0))).isTrue();
        cluster.waitUntilFormed(TIMEOUT);
    }

    private boolean requestFounding(Node node) {
        return cluster.simulation.await(node.seedClient.requestFounding());
    }

    private static String getWaitCause(Node node) {
        return node.seedClient.findWaitCause().orElseThrow();
    }

    private static Node eraseDisk(Node node) {
        node.machine.losePower();
        node.machine.getDisk().erase();
        return node;
    }
}
