package dev.tutti.cluster.change;

import static dev.tutti.cluster.TestMetadata.apply;
import static dev.tutti.cluster.TestMetadata.createCluster;
import static dev.tutti.cluster.TestMetadata.createKeyspace;
import static dev.tutti.cluster.TestMetadata.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.log.MetadataLog;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.core.bytes.Cbor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingChangeTest {
    private static final MetadataChange DROP_TABLE = new SchemaChange.DropTable("music", "likes");
    private static final MetadataChange TRUNCATION = new SchemaChange.TruncateTable("music", "likes", 7L);

    private final ClusterMetadata base =
            apply(createCluster(16, 1, 1, 1), createKeyspace("music", 1), createTable("music", "likes"));

    @Test
    void keepsADropInTheStoredMetadataUntilItsEpochIsConfirmed() {
        ClusterMetadata dropped =
                MetadataLog.decode(Cbor.encode(apply(base, DROP_TABLE).getCheckpoint()));

        assertThat(findPendingChanges(dropped, createTable("music", "likes"))).hasSize(1);
        assertThat(findPendingChanges(dropped, createTable("music", "plays"))).isEmpty();
        assertThatThrownBy(() -> apply(dropped, new ConfirmEpochApplied(base.getEpoch())))
                .isInstanceOf(ChangeFailedException.class);
        ClusterMetadata confirmed = apply(dropped, new ConfirmEpochApplied(dropped.getEpoch()));
        assertThat(findPendingChanges(confirmed, DROP_TABLE)).isEmpty();
        assertThat(confirmed.getSchemaVersion()).isEqualTo(dropped.getSchemaVersion());
    }

    @Test
    void keepsTheReplicasOfEveryDroppedKeyspaceOfAName() {
        var drop = new SchemaChange.DropKeyspace("music");
        ClusterMetadata dropped = apply(apply(base, drop, createKeyspace("music", 3)), drop);

        assertThat(findPendingChanges(dropped, drop))
                .flatMap(PendingChange::replicaGroups)
                .containsExactlyInAnyOrder(List.of(1), List.of(2), List.of(3), List.of(1, 2, 3));
    }

    @Test
    void mergesTheOldestChangesAtTheLimitWithoutReleasingANameEarly() {
        ClusterMetadata dropped = apply(
                base,
                IntStream.range(0, 1_100)
                        .mapToObj(index -> "t" + index)
                        .flatMap(name ->
                                Stream.of(createTable("music", name), new SchemaChange.DropTable("music", name)))
                        .toArray(MetadataChange[]::new));

        assertThat(dropped.getCheckpoint().schema().pendingChanges()).hasSize(1_024);
        assertThat(findPendingChanges(dropped, createTable("music", "t0"))).isNotEmpty();
    }

    @Test
    void forgetsATruncationAfterTenMinutes() {
        ClusterMetadata truncated = apply(base, TRUNCATION);

        assertThatThrownBy(() -> MetadataEditor.apply(truncated, TRUNCATION, TimeUnit.MINUTES.toMicros(9)))
                .hasMessageContaining("same client timestamp 7");
        assertThat(MetadataEditor.apply(truncated, TRUNCATION, TimeUnit.MINUTES.toMicros(10))
                        .getCheckpoint()
                        .schema()
                        .recentTruncations())
                .hasSize(1);
    }

    private static List<PendingChange> findPendingChanges(ClusterMetadata metadata, MetadataChange change) {
        return ChangeScope.of(change).findPendingChanges(metadata);
    }
}
