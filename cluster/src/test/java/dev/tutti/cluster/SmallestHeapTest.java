package dev.tutti.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.core.runtime.RpcMethod;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SmallestHeapTest {
    private static final long SMALL_HEAP_BYTES = 200L << 20;

    record Query(UUID clusterId) {}

    @Test
    void refusesKeyspaceThatExceedsHeapShareOfAnotherMember() {
        TestCluster cluster = new TestCluster(1, 3, ClusterSettings.MAX_RANGE_COUNT).startAll();
        // All simulated members share this JVM's heap.
        ((ClusterMember) cluster.get(2).getService())
                .getControlRpc()
                .register(
                        new RpcMethod<>("cluster.heapBytes", Query.class, Long.class),
                        (_, _) -> CompletableFuture.completedFuture(SMALL_HEAP_BYTES));

        Throwable failure =
                cluster.waitForFailure(cluster.get(0).getService().propose(TestMetadata.createKeyspace("music", 3)));

        assertThat(failure).hasMessageContaining("heapBytes=" + SMALL_HEAP_BYTES);
    }
}
