package dev.tutti.cluster;

import static dev.tutti.cluster.TestCluster.isStatusEverywhere;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import dev.tutti.testkit.simulation.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LivenessTest {
    private static final Duration DETECTION_LIMIT = Duration.ofSeconds(15);

    @Test
    void detectsDeadNodeAndItsReturn() {
        for (int nodeCount : new int[] {2, 3, 20}) {
            TestCluster cluster = TestCluster.start(nodeCount);
            Node dead = cluster.get(1);
            dead.machine.losePower();
            List<Node> live = cluster.select(Node::isServing);

            cluster.waitUntil(DETECTION_LIMIT, () -> isStatusEverywhere(live, List.of(dead), NodeStatus.DOWN));

            dead.start();
            cluster.waitUntilFormed(Duration.ofSeconds(3));
        }
    }

    @Test
    void convictsNobodyOnItsOwnSideWhenRackPartitionHeals() {
        TestCluster cluster = TestCluster.start(30);
        List<Node> rack = cluster.select(node -> node.rack.equals("rack2"));
        List<Node> others = cluster.select(node -> !rack.contains(node));
        List<Integer> convictedIds = recordConvictions(others);

        cluster.isolate(rack);
        cluster.waitUntil(DETECTION_LIMIT, () -> isStatusEverywhere(others, rack, NodeStatus.DOWN));
        cluster.runForSeconds(120);
        cluster.simulation.getNetwork().heal();
        cluster.waitUntilFormed(Duration.ofSeconds(10));
        cluster.runForSeconds(30);

        assertThat(convictedIds)
                .containsExactlyInAnyOrderElementsOf(others.stream()
                        .flatMap(_ -> rack.stream().map(Node::getId))
                        .toList());
    }

    @Test
    void convictsNobodyOnLinksThatStallForSeconds() {
        TestCluster cluster = TestCluster.start(20);
        List<Integer> convictedIds = recordConvictions(cluster.nodes);

        cluster.simulation.getNetwork().setConditions(new NetworkConditions(0.02, 0, 0.1, Duration.ofSeconds(5)));
        cluster.runForSeconds(300);

        assertThat(convictedIds).isEmpty();
    }

    @Test
    void convictsNobodyWhenOneNodeLosesOneLink() {
        TestCluster cluster = TestCluster.start(3);
        List<Integer> convictedIds = recordConvictions(cluster.nodes);

        cluster.simulation
                .getNetwork()
                .block(cluster.get(0).getAddress(), cluster.get(1).getAddress());
        cluster.runForSeconds(60);

        assertThat(convictedIds).isEmpty();
    }

    @Test
    void pausedNodeConvictsNobody() {
        TestCluster cluster = TestCluster.start(6);
        List<Integer> convictedIds = recordConvictions(List.of(cluster.get(0)));

        cluster.get(0).process.pause();
        cluster.runForSeconds(60);
        cluster.get(0).process.resume();
        cluster.waitUntilFormed(Duration.ofSeconds(5));
        cluster.runForSeconds(20);

        assertThat(convictedIds).isEmpty();
    }

    @Test
    void spreadsAnnouncedStatusWithinOneSecond() {
        TestCluster cluster = TestCluster.start(20);
        Node node = cluster.get(7);
        for (NodeStatus status : List.of(NodeStatus.DRAINING, NodeStatus.DOWN)) {
            node.getService().setLocalStatus(status);

            cluster.waitUntil(Duration.ofSeconds(1), () -> isStatusEverywhere(cluster.nodes, List.of(node), status));
        }
    }

    /** While its neighbours are paused, a node measures all other members, and afterwards never again. */
    @Test
    void distrustsDriftingClockDespiteSamplesOfFormerNeighbours() {
        TestCluster cluster = TestCluster.start(7);
        for (String rack : List.of("rack1", "rack2", "rack3")) {
            List<Node> paused = cluster.select(node -> !node.rack.equals(rack) && !node.equals(cluster.get(0)));
            paused.forEach(node -> node.process.pause());
            cluster.runForSeconds(30);
            paused.forEach(node -> node.process.resume());
            cluster.waitUntilFormed(Duration.ofSeconds(30));
        }
        Node drifting = cluster.get(0);

        drifting.machine.getClock().setRate(1.08, false);
        cluster.runForSeconds(25);

        assertThat(cluster.select(node -> !node.getService().getTimeService().isClockTrusted()))
                .containsExactly(drifting);
    }

    @Test
    void distrustsDriftingClockDespiteSampleOfUnreachableNeighbour() {
        TestCluster cluster = TestCluster.start(3);
        cluster.runForSeconds(2);
        Node drifting = cluster.get(0);
        cluster.simulation
                .getNetwork()
                .block(drifting.getAddress(), cluster.get(1).getAddress());

        drifting.machine.getClock().setRate(1.08, false);
        cluster.runForSeconds(25);

        assertThat(drifting.getService().getTimeService().isClockTrusted()).isFalse();
    }

    @Test
    void outvotesWrongClockAcrossCutLink() {
        TestCluster cluster = TestCluster.start(3);
        cluster.runForSeconds(2);
        cluster.simulation
                .getNetwork()
                .partition(
                        List.of(cluster.get(0).getAddress()),
                        List.of(cluster.get(1).getAddress()));

        cluster.get(2).machine.getClock().setOffsetMicros(60_000_000);

        for (int second = 0; second < 60; second++) {
            cluster.runForSeconds(1);
            assertThat(cluster.select(
                            node -> !node.getService().getTimeService().isClockTrusted()))
                    .containsExactly(cluster.get(2));
        }
    }

    @Test
    void distrustsOnlyTheClockThatJumpsAndDoesSoAtOnce() {
        for (long offsetMicros : new long[] {2_000_000, -2_000_000, 1L << 50}) {
            TestCluster cluster = TestCluster.start(3);
            cluster.runForSeconds(2);
            Node wrong = cluster.get(1);

            wrong.machine.getClock().setOffsetMicros(offsetMicros);
            assertThat(wrong.getService().getTimeService().isClockTrusted()).isFalse();
            cluster.runForSeconds(30);
            assertThat(cluster.select(
                            node -> !node.getService().getTimeService().isClockTrusted()))
                    .containsExactly(wrong);

            wrong.machine.getClock().setOffsetMicros(0);
            assertThat(wrong.getService().getTimeService().isClockTrusted()).isTrue();
        }
    }

    @Test
    void distrustsOnlyTheRackWhoseClocksJumpTogether() {
        for (int nodeCount : new int[] {6, 12, 30, 72}) {
            TestCluster cluster = TestCluster.start(nodeCount);
            List<Node> rack = cluster.select(node -> node.rack.equals("rack1"));

            rack.forEach(node -> node.machine.getClock().setOffsetMicros(60_000_000));
            cluster.runForSeconds(10);

            assertThat(cluster.select(
                            node -> !node.getService().getTimeService().isClockTrusted()))
                    .isEqualTo(rack);
        }
    }

    @Test
    void detectsLossOfRackThatHoldsMostNodes() {
        TestCluster cluster = new TestCluster(1, 12, 16);
        IntStream.range(0, 36).forEach(_ -> cluster.addNode("rack0"));
        cluster.startAll();
        List<Node> rack = cluster.select(node -> node.rack.equals("rack0"));
        rack.forEach(node -> node.machine.losePower());
        List<Node> live = cluster.select(Node::isServing);

        cluster.waitUntil(Duration.ofSeconds(20), () -> isStatusEverywhere(live, rack, NodeStatus.DOWN));
    }

    @Test
    void distrustsClockThatNoPeerHasConfirmedSinceStart() {
        TestCluster cluster = TestCluster.start(3);
        cluster.nodes.forEach(node -> node.machine.losePower());

        assertThat(cluster.get(0).start().getService().getTimeService().isClockTrusted())
                .isFalse();

        cluster.get(1).start();
        cluster.waitUntilFormed(Duration.ofSeconds(5));
    }

    private static List<Integer> recordConvictions(List<Node> observers) {
        var convictedIds = new ArrayList<Integer>();
        observers.forEach(observer -> observer.getService().getLiveness().addStatusListener((nodeId, status) -> {
            if (status == NodeStatus.DOWN) {
                convictedIds.add(nodeId);
            }
        }));
        return convictedIds;
    }
}
