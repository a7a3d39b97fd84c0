package dev.tutti.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SnapshotRunTest {
    @Test
    void endsTheRetentionOfAFailedSnapshotThatCannotBeContinued() {
        assertThat(listCallsOfFailedRun(false)).contains(AdminEndpoint.RELEASE_BATCHES);
    }

    @Test
    void keepsTheRetentionOfAFailedSnapshotThatCanBeContinued() {
        assertThat(listCallsOfFailedRun(true)).doesNotContain(AdminEndpoint.RELEASE_BATCHES);
    }

    /** Runs a snapshot that has a retention, with a node that refuses every call. */
    private static List<Object> listCallsOfFailedRun(boolean isResumable) {
        var endpoints = new ArrayList<Object>();
        var nodes = new NodeCaller() {
            @Override
            public <Q extends Record, R> R call(
                    String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
                endpoints.add(endpoint);
                throw new AdminException("the node is stopping");
            }
        };
        var source = new Source("cluster", 1, new Catalog(List.of(), List.of(), List.of()), true);
        SnapshotManifest manifest = SnapshotManifest.createEmpty(Instant.EPOCH, List.of(), true, source)
                .withBatches(new SavedBatches(1, null));
        var run = new SnapshotRun(List.of("node"), nodes, new UnusedTarget(isResumable), manifest, _ -> {});

        assertThatThrownBy(run::execute).hasMessageContaining("the node is stopping");
        return endpoints;
    }

    private record UnusedTarget(boolean isResumable) implements SnapshotTarget {
        @Override
        public SnapshotDirectory getDirectory() {
            throw new UnsupportedOperationException();
        }

        @Override
        public @Nullable BucketLocation getBucket() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Part savePart(Part part, LongConsumer copyListener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String saveBatchPage(String name, byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void recordProgress(SnapshotManifest manifest) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void completeSnapshot(SnapshotManifest manifest, long copiedBytes) {
            throw new UnsupportedOperationException();
        }
    }
}
