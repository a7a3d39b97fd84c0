package dev.tutti.cluster.change;

import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createReplication;
import static dev.tutti.cluster.TestMetadata.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.TestMetadata;
import dev.tutti.cluster.metadata.ClusterMetadata;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaBudgetTest {
    private static final long HEAP_BYTES = 1L << 30;

    @Test
    void acceptsMaxKeyspaceCountWithDefaultRangeCount() {
        Consumer<MetadataChange> editor = createEditor(4096, 0);

        assertThatCode(() -> createKeyspaces(editor, 64)).doesNotThrowAnyException();
    }

    @Test
    void refusesReplicasThatExceedHeapShare() {
        Consumer<MetadataChange> editor = createEditor(1 << 16, 0);
        createKeyspaces(editor, 4);

        assertThatThrownBy(() -> editor.accept(createKeyspace("extra", 3))).hasMessageContaining("range_count=65536");
        assertThatThrownBy(() -> editor.accept(createKeyspace("keyspace0", 3))).hasMessageContaining("already exists");
        editor.accept(createKeyspace("extra", 1));
        assertThatThrownBy(() -> editor.accept(new SchemaChange.AlterKeyspace("extra", createReplication(3))))
                .hasMessageContaining("heapBytes=" + HEAP_BYTES);
    }

    @Test
    void refusesTablesThatExceedHeapShareButAcceptsDrops() {
        Consumer<MetadataChange> editor = createEditor(16, HEAP_BYTES / 24 - 2000);
        createKeyspaces(editor, 1);

        assertThatThrownBy(() -> IntStream.range(0, 100)
                        .forEach(index -> editor.accept(createTable("keyspace0", "table" + index))))
                .hasMessageContaining("the cluster's metadata would take");
        assertThatThrownBy(() -> editor.accept(createTable("keyspace0", "table0")))
                .hasMessageContaining("already exists");
        editor.accept(new SchemaChange.DropTable("keyspace0", "table0"));
    }

    @Test
    void refusesDepartureThatLeavesTooFewNodesForReplicas() {
        ClusterMetadata base = TestMetadata.createCluster(1 << 16, 4, 4, 4);
        var budget = new SchemaBudget(base, 0, HEAP_BYTES);
        var editor = new MetadataEditor(base, base.getEpoch() + 1, 1, 1, List.of(7));
        createKeyspaces(change -> budget.applyChange(editor, change), 18);
        IntStream.rangeClosed(1, 6).forEach(nodeId -> budget.applyChange(editor, new RingChange.Decommission(nodeId)));

        assertThatThrownBy(() -> budget.applyChange(editor, new RingChange.Decommission(8)))
                .hasMessageContaining("nodeCount=5");
        assertThatThrownBy(() -> budget.applyChange(editor, new RingChange.RemoveNode(7)))
                .hasMessageContaining("nodeCount=5");
        budget.applyChange(editor, new RingChange.Decommission(6));
    }

    @Test
    void dependsOnHeapOnlyForLargeSchema() {
        MetadataChange creation = createKeyspace("music", 3);

        assertThat(SchemaBudget.dependsOnHeap(TestMetadata.createCluster(4096, 1, 1, 1), 0, List.of(creation)))
                .isFalse();
        assertThat(SchemaBudget.dependsOnHeap(TestMetadata.createCluster(1 << 16, 1, 1, 1), 0, List.of(creation)))
                .isTrue();
    }

    private static void createKeyspaces(Consumer<MetadataChange> editor, int keyspaceCount) {
        IntStream.range(0, keyspaceCount).forEach(index -> editor.accept(createKeyspace("keyspace" + index, 3)));
    }

    private static Consumer<MetadataChange> createEditor(int rangeCount, long metadataBytes) {
        ClusterMetadata base = TestMetadata.createCluster(rangeCount, 1, 1, 1);
        var budget = new SchemaBudget(base, metadataBytes, HEAP_BYTES);
        var editor = new MetadataEditor(base, base.getEpoch() + 1, 1, 1, List.of());
        return change -> budget.applyChange(editor, change);
    }
}
