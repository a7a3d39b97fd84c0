package dev.tutti.cluster;

import static dev.tutti.cluster.TestCluster.isStatusEverywhere;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.TestCluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fleet's life in simulated time. {@code -Dtutti.nodeCount=1000} runs it at another size. */
class ScaleTest {
    private static final int NODE_COUNT = Integer.getInteger("tutti.nodeCount", 150);
    private static final int IDLE_SECONDS = 10;
    private static final Duration START_SPREAD = Duration.ofSeconds(20);

    private final TestCluster cluster = new TestCluster(1, NODE_COUNT, 4096);

    @Test
    void formsChangesSchemaSurvivesRackLossAndGrows() {
        measure("formation", Duration.ofMinutes(3), () -> {
            RandomGenerator random = cluster.simulation.createRandom();
            cluster.nodes.forEach(
                    node -> cluster.simulation.schedule(random.nextLong(START_SPREAD.toNanos()), node::start));
            cluster.simulation.runFor(START_SPREAD);
            cluster.waitUntilFormed(Duration.ofMinutes(3));
        });
        measure("schema change", Duration.ofSeconds(10), () -> {
            cluster.nodes.getLast().propose(TestMetadata.createKeyspace("music", 3));
            assertThat(cluster.nodes).allMatch(node -> node.getMetadata().getKeyspace("music") != null);
        });
        cluster.runForSeconds(5);
        long idleBytes = measure("idle", Duration.ofMinutes(1), () -> cluster.runForSeconds(IDLE_SECONDS));
        assertThat(idleBytes / IDLE_SECONDS).isLessThan(2000);

        List<Node> rack = cluster.select(node -> node.rack.equals("rack1"));
        List<Node> others = cluster.select(node -> !node.rack.equals("rack1"));
        rack.forEach(node -> node.machine.losePower());
        Duration limit = Duration.ofSeconds(15);
        measure(
                "rack down",
                limit,
                () -> cluster.waitUntil(limit, () -> isStatusEverywhere(others, rack, NodeStatus.DOWN)));
        assertThat(isStatusEverywhere(others, others, NodeStatus.SERVING)).isTrue();
        rack.forEach(Node::start);
        measure("rack up", limit, () -> cluster.waitUntilFormed(limit));

        IntStream.range(0, NODE_COUNT / 10)
                .forEach(index -> cluster.addNode("rack" + index % 3).start());
        measure(
                "10% admitted",
                Duration.ofMinutes(1), () -> {
                    cluster.waitUntilFormed(Duration.ofMinutes(1));
                    cluster.waitUntil(
                            limit,
                            () -> cluster.get(0).getMetadata().getNodes().stream()
                                    .allMatch(node -> node.state().isPlaceable()));
                });
    }

    /** Returns the bytes sent per node. */
    private long measure(String name, Duration limit, Runnable step) {
        long startNanos = cluster.simulation.getNowNanos();
        long startBytes = cluster.simulation.getNetwork().getSentByteCount();
        step.run();
        Duration elapsed = Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos);
        long bytesPerNode = (cluster.simulation.getNetwork().getSentByteCount() - startBytes) / NODE_COUNT;
        System.out.printf(
                "%s: %d ms, %d bytes per node, epoch %d%n",
                name,
                elapsed.toMillis(),
                bytesPerNode,
                cluster.get(0).getMetadata().getEpoch());
        assertThat(elapsed).as(name).isLessThanOrEqualTo(limit);
        return bytesPerNode;
    }
}
