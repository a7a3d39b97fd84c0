package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.core.runtime.RpcMethod;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SmallestHeapTest {
    private static final long SMALL_HEAP_BYTES = 200L << 20;

    record Query(UUID clusterId) {}

    @Test
    void refusesKeyspaceThatExceedsHeapShareOfAnotherMember() {
        TestCluster cluster = new TestCluster(1, 3, ClusterSettings.MAX_RANGE_COUNT).startAll();
        reportSmallHeap(cluster.get(2));

        Throwable failure =
                cluster.waitForFailure(cluster.get(0).getService().propose(TestMetadata.createKeyspace("music", 3)));

        assertThat(failure).hasMessageContaining("heapBytes=" + SMALL_HEAP_BYTES);
    }

    @Test
    void refusesConcurrentKeyspacesThatTogetherExceedHeapShareOfAnotherMember() {
        TestCluster cluster = new TestCluster(1, 3, ClusterSettings.MAX_RANGE_COUNT / 2).startAll();
        reportSmallHeap(cluster.get(2));
        ClusterService service = cluster.get(0).getService();

        var _ = service.propose(TestMetadata.createKeyspace("music", 3));
        Throwable failure = cluster.waitForFailure(service.propose(TestMetadata.createKeyspace("video", 3)));

        assertThat(failure).hasMessageContainingAll("keyspaceCount=2", "heapBytes=" + SMALL_HEAP_BYTES);
    }

    @Test
    void repeatsSurveyAfterProposalHasTimedOut() {
        TestCluster cluster = new TestCluster(1, 3, ClusterSettings.MAX_RANGE_COUNT).startAll();
        ClusterService service = cluster.get(0).getService();
        var hasSurveyBegun = new AtomicBoolean();
        cluster.simulation.getNetwork().setDropFilter(message -> {
            hasSurveyBegun.compareAndSet(false, message.getRpcMethod().equals("cluster.heapBytes"));
            return hasSurveyBegun.get() && message.getRpcMethod().equals("paxos.vote");
        });
        assertThat(cluster.waitForFailure(service.propose(TestMetadata.createKeyspace("music", 3))))
                .hasMessageContaining("no majority");
        cluster.runForSeconds(5);
        cluster.simulation.getNetwork().setDropFilter(_ -> false);
        reportSmallHeap(cluster.get(2));

        Throwable failure = cluster.waitForFailure(service.propose(TestMetadata.createKeyspace("music", 3)));

        assertThat(failure).hasMessageContaining("heapBytes=" + SMALL_HEAP_BYTES);
    }

    @Test
    void decommissionsMemberWhoseOwnHeapIsTooSmall() {
        TestCluster cluster = new TestCluster(1, 4, ClusterSettings.MAX_RANGE_COUNT).startAll();
        cluster.get(0).propose(TestMetadata.createKeyspace("music", 3));
        cluster.get(0).propose(TestMetadata.createKeyspace("video", 3));
        int nodeId = cluster.get(3).getId();
        reportSmallHeap(cluster.get(3));

        var metadata = cluster.get(0).propose(new RingChange.Decommission(nodeId));

        assertThat(metadata.requireNode(nodeId).state()).isEqualTo(NodeState.LEAVING);
    }

    private static void reportSmallHeap(TestCluster.Node node) {
        // All simulated members share this JVM's heap.
        ((ClusterMember) node.getService())
                .getControlRpc()
                .register(
                        new RpcMethod<>("cluster.heapBytes", Query.class, Long.class),
                        (_, _) -> CompletableFuture.completedFuture(SMALL_HEAP_BYTES));
    }
}
