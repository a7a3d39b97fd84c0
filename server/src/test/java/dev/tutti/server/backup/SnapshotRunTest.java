package dev.tutti.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportRequest;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportedPage;
import dev.tutti.replication.snapshot.SnapshotBatches.Retention;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Assignment;
import dev.tutti.replication.snapshot.SnapshotProtocol.Capture;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.ConfirmedEpoch;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Plan;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ReleaseRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotRunTest {
    @Test
    void endsTheRetentionOfAFailedSnapshotThatCannotBeContinued() {
        assertThat(listCallsOfFailedRun(false)).contains(AdminEndpoint.RELEASE_BATCHES);
    }

    @Test
    void keepsTheRetentionOfAFailedSnapshotThatCanBeContinued() {
        assertThat(listCallsOfFailedRun(true)).doesNotContain(AdminEndpoint.RELEASE_BATCHES);
    }

    @ParameterizedTest
    @CsvSource({"music, 2", "other, 1"})
    void capturesAgainIfABatchWritesANewTableOfARequestedKeyspace(String keyspace, int expectedTableCount)
            throws IOException {
        var keyspaces = List.of(new Keyspace("music", new Replication(Replication.Strategy.values()[0], 1), List.of()));
        List<Table> tables = List.of(createTable(1, "music"), createTable(2, keyspace));
        var capturedTables = new ArrayList<List<Table>>();
        var nodes = new NodeCaller() {
            @Override
            @SuppressWarnings("unchecked")
            public <Q extends Record, R> R call(
                    String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
                return (R)
                        switch (request) {
                            case RetentionRequest _ ->
                                endpoint.equals(AdminEndpoint.RETAIN_BATCHES)
                                        ? new Retention(1)
                                        : new AdminEndpoint.Empty();
                            case PlanRequest plan ->
                                new Plan(
                                        new ConfirmedEpoch(1, address),
                                        List.of(new Assignment(address, plan.ranges())));
                            case CaptureRequest capture -> {
                                capturedTables.add(capture.tables());
                                yield new Capture(List.of(new Part("part", address, capture.ranges(), List.of(), 0)));
                            }
                            case ExportRequest export ->
                                new ExportedPage(
                                        new byte[0],
                                        List.of(),
                                        null,
                                        export.tables().size() == 1 ? List.of(2) : List.of());
                            default -> new Source("cluster", 1, new Catalog(tables, keyspaces, List.of()), true);
                        };
            }
        };
        var source = new Source("cluster", 1, new Catalog(tables.subList(0, 1), keyspaces, List.of()), true);
        SnapshotManifest empty = SnapshotManifest.createEmpty(Instant.EPOCH, List.of("music"), false, source);

        SnapshotManifest saved =
                new SnapshotRun(List.of("node"), nodes, new EmptyTarget(true), empty, _ -> {}).execute();

        assertThat(saved.source().catalog().tables()).hasSize(expectedTableCount);
        assertThat(capturedTables.getLast()).hasSize(expectedTableCount);
    }

    @Test
    void asksFurtherCoordinatorsAndReleasesThePartsOfAFailedSnapshot() {
        var keyspaces = List.of(new Keyspace("music", new Replication(Replication.Strategy.values()[0], 1), List.of()));
        var source =
                new Source("cluster", 1, new Catalog(List.of(createTable(1, "music")), keyspaces, List.of()), true);
        var releasedNames = new CopyOnWriteArrayList<String>();
        var nodes = new NodeCaller() {
            @Override
            @SuppressWarnings("unchecked")
            public <Q extends Record, R> R call(
                    String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
                if (!address.equals("live")) {
                    throw new AdminException(address + " is down");
                }
                return (R)
                        switch (request) {
                            case RetentionRequest _ ->
                                endpoint.equals(AdminEndpoint.RETAIN_BATCHES)
                                        ? new Retention(1)
                                        : new AdminEndpoint.Empty();
                            case PlanRequest plan ->
                                new Plan(
                                        new ConfirmedEpoch(1, address),
                                        List.of(new Assignment(address, plan.ranges())));
                            case CaptureRequest capture ->
                                new Capture(List.of(new Part("part", address, capture.ranges(), List.of(), 0)));
                            case ReleaseRequest release -> {
                                releasedNames.addAll(release.partNames());
                                yield new AdminEndpoint.Empty();
                            }
                            default -> throw new SnapshotException("the export failed");
                        };
            }
        };
        SnapshotManifest empty = SnapshotManifest.createEmpty(Instant.EPOCH, List.of(), false, source);
        var run = new SnapshotRun(
                List.of("first", "second", "third", "live"), nodes, new EmptyTarget(false), empty, _ -> {});

        assertThatThrownBy(run::execute).hasMessage("the export failed");
        assertThat(releasedNames).containsExactly("part");
    }

    private static Table createTable(int id, String keyspace) {
        return new Table(id, keyspace, "t" + id, List.of(), new TableOptions(0, 0, ""), List.of(), Long.MIN_VALUE);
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
        var run = new SnapshotRun(List.of("node"), nodes, new EmptyTarget(isResumable), manifest, _ -> {});

        assertThatThrownBy(run::execute).hasMessageContaining("the node is stopping");
        return endpoints;
    }

    private record EmptyTarget(boolean isResumable) implements SnapshotTarget {
        @Override
        public SnapshotDirectory getDirectory() {
            return new SnapshotDirectory(Path.of("snapshot"));
        }

        @Override
        public @Nullable BucketLocation getBucket() {
            return null;
        }

        @Override
        public Part savePart(Part part, LongConsumer copyListener) {
            return part;
        }

        @Override
        public String saveBatchPage(String name, byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void recordProgress(SnapshotManifest manifest) {}

        @Override
        public void completeSnapshot(SnapshotManifest manifest, long copiedBytes) {}
    }
}
