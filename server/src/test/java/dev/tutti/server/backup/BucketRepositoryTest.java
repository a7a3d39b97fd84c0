package dev.tutti.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.replication.snapshot.BucketKeys;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Source;
import dev.tutti.replication.snapshot.SnapshotProtocol.StoredFile;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.UploadRequest;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.backup.BucketIndex.Listing;
import dev.tutti.server.backup.BucketIndex.Subject;
import dev.tutti.testkit.simulation.SimulatedObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The coordinator's side of snapshots in a bucket, with nodes that upload one byte per file. */
class BucketRepositoryTest {
    private static final Subject SUBJECT = new Subject("cluster", List.of(), true);
    private static final List<String> ADDRESSES = List.of("a", "b", "c");
    private static final Duration VERIFY_PERIOD = Duration.ofDays(1);
    private static final SnapshotRetention KEEP_ONE = new SnapshotRetention(1, 0);

    private final SimulatedObjectStore store = new SimulatedObjectStore();
    private final BucketRepository repository = new BucketRepository(new BucketLocation("bucket", "", null), store);
    private final List<String> uploadedNames = new ArrayList<>();
    private final List<String> verifiedNames = new ArrayList<>();
    private Instant now = Instant.parse("2020-01-01T00:00:00Z");
    private boolean isIntercepting;
    private int attemptDepth;

    static IntStream listSeeds() {
        return IntStream.range(0, 30);
    }

    /** Any request may fail, before or after its effect. Any may be delayed while other attempts take the lease and sweep. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keptSnapshotsHaveAllTheirObjectsAfterEveryRequest(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        var _ = repository.openIndex(SUBJECT);
        Thread testThread = Thread.currentThread();
        store.setInterceptor((key, _) -> {
            if (!Thread.currentThread().equals(testThread) || isIntercepting) {
                return;
            }
            isIntercepting = true;
            assertKeptSnapshotsAreWhole();
            isIntercepting = false;
            int draw = random.nextInt(300);
            if (draw == 0) {
                throw new IOException("injected failure of " + key);
            }
            for (int count = draw < 4 && attemptDepth < 2 ? draw : 0; count > 0; count--) {
                tryRandomSnapshot(random);
            }
        });
        for (int count = 0; count < 12; count++) {
            tryRandomSnapshot(random);
        }
        store.setInterceptor((_, _) -> {});

        takeSnapshot(Map.of("a", List.of("last")), KEEP_ONE);

        assertKeptSnapshotsAreWhole();
        var expectedKeys = new HashSet<>(List.of(BucketKeys.INDEX));
        for (Listing listing : repository.readIndex().snapshots()) {
            expectedKeys.addAll(
                    repository.findInventory(listing.number()).orElseThrow().listKeys());
        }
        // A delayed attempt may write an object below a pinned snapshot after its sweep.
        if (repository.readIndex().snapshots().size() == 1) {
            assertThat(store.getKeys()).containsExactlyInAnyOrderElementsOf(expectedKeys);
        }
    }

    private void tryRandomSnapshot(SplittableRandom random) {
        var filesByAddress = new TreeMap<String, List<String>>();
        for (String address : ADDRESSES) {
            if (random.nextInt(4) > 0) {
                filesByAddress.put(
                        address,
                        random.ints(3, 0, 8).mapToObj(id -> id + ".sst").toList());
            }
        }
        now = now.plus(Duration.ofHours(random.nextInt(12)));
        attemptDepth++;
        try {
            long number = takeSnapshot(filesByAddress, new SnapshotRetention(1 + random.nextInt(3), random.nextInt(3)));
            if (random.nextInt(30) == 0) {
                repository.setPinned(number, true);
            }
        } catch (IOException | UncheckedIOException | SnapshotException _) {
            // A request has failed, or another attempt has taken the lease.
        } finally {
            attemptDepth--;
        }
    }

    private void assertKeptSnapshotsAreWhole() throws IOException {
        var keys = new HashSet<>(store.getKeys());
        for (Listing listing : repository.readIndex().snapshots()) {
            assertThat(keys).contains(BucketKeys.getManifestKey(listing.number()));
            for (Part part : repository.readManifest(listing.number()).parts()) {
                assertThat(keys).contains(BucketKeys.PARTS + part.name());
                part.fileNames().forEach(name -> assertThat(keys).contains(BucketKeys.FILES + name));
            }
        }
    }

    @Test
    void uploadsOnlyNewFilesAlsoAfterANodeWasDownOrAnAttemptFailed() throws IOException {
        takeSnapshot(Map.of("a", List.of("1"), "b", List.of("2")), KEEP_ONE);
        takeSnapshot(Map.of("a", List.of("1", "3")), KEEP_ONE);
        store.setInterceptor((key, _) -> {
            if (key.equals(BucketKeys.getManifestKey(3))) {
                throw new IOException("injected failure");
            }
        });
        assertThatThrownBy(() -> takeSnapshot(Map.of("a", List.of("4")), KEEP_ONE))
                .hasMessage("injected failure");
        store.setInterceptor((_, _) -> {});

        takeSnapshot(Map.of("a", List.of("3", "4"), "b", List.of("2")), KEEP_ONE);

        assertThat(uploadedNames).containsExactly("1", "2", "3", "4");
        assertThat(store.getKeys().stream().filter(key -> key.startsWith(BucketKeys.FILES)))
                .containsExactly("files/0000000001-2", "files/0000000002-3", "files/0000000003-4");
    }

    @Test
    void readsBackEachSharedFileOncePerPeriod() throws IOException {
        List<String> names = IntStream.range(0, 240).mapToObj(id -> id + ".sst").toList();
        takeSnapshot(Map.of("a", names), KEEP_ONE);
        verifiedNames.clear();

        for (int hour = 0; hour < VERIFY_PERIOD.toHours(); hour++) {
            int previousCount = verifiedNames.size();
            now = now.plus(Duration.ofHours(1));
            takeSnapshot(Map.of("a", names), KEEP_ONE);
            assertThat(verifiedNames.size() - previousCount).isLessThan(names.size() / 8);
        }

        assertThat(verifiedNames).containsExactlyInAnyOrderElementsOf(names);
    }

    @Test
    void keepsLatestDailyAndPinnedSnapshots() throws IOException {
        for (int number = 1; number <= 12; number++) {
            takeSnapshot(Map.of(), new SnapshotRetention(2, 3));
            now = now.plus(Duration.ofHours(8));
            if (number == 2) {
                repository.setPinned(number, true);
            }
        }

        assertThat(repository.readIndex().snapshots()).map(Listing::number).containsExactly(2L, 6L, 9L, 11L, 12L);
        assertThatThrownBy(() -> repository.setPinned(3, true)).hasMessageContaining("has no snapshot 3");
    }

    @Test
    void deletesNoFileOfASnapshotWhoseInventoryIsDamaged() throws IOException {
        takeSnapshot(Map.of("a", List.of("1")), SnapshotRetention.KEEP_ALL);
        takeSnapshot(Map.of("a", List.of("1")), SnapshotRetention.KEEP_ALL);
        store.write(
                BucketKeys.getInventoryKey(2),
                store.findContent(BucketKeys.getInventoryKey(1)).orElseThrow().bytes());

        takeSnapshot(Map.of("a", List.of("1")), new SnapshotRetention(2, 0));

        assertKeptSnapshotsAreWhole();
        assertThat(uploadedNames).containsExactly("1", "1");
    }

    @Test
    void leavesTheObjectsOfOthersAlone() throws IOException {
        List<String> foreignKeys = List.of("files/0000000001-x/index", "files/0000000001.txt", "notes");
        for (String key : foreignKeys) {
            store.write(key, new byte[1]);
        }

        takeSnapshot(Map.of(), KEEP_ONE);

        assertThat(store.getKeys()).containsAll(foreignKeys);
    }

    @Test
    void refusesAnotherClusterOrSelectionOrALostIndex() throws IOException {
        takeSnapshot(Map.of(), KEEP_ONE);

        assertThatThrownBy(() -> repository.openIndex(new Subject("other", List.of(), true)))
                .hasMessageContaining("another cluster");
        assertThatThrownBy(() -> repository.openIndex(new Subject("cluster", List.of("music"), true)))
                .hasMessageContaining("without --keyspace");
        store.delete(List.of(BucketKeys.INDEX));
        assertThatThrownBy(() -> repository.openIndex(SUBJECT)).hasMessageContaining("index is missing");
        assertThat(repository.readManifest(1).parts()).isEmpty();
    }

    @Test
    void tellsAnEmptyPrefixFromALostIndex() throws IOException {
        takeSnapshot(Map.of(), KEEP_ONE);
        store.delete(List.of(BucketKeys.INDEX));
        assertThatThrownBy(repository::readIndex).hasMessageContaining("index is missing");

        store.delete(List.copyOf(store.getKeys()));
        assertThatThrownBy(repository::readIndex).hasMessageContaining("has no snapshots");
    }

    @Test
    void refusesTheManifestOfAnotherSnapshot() throws IOException {
        takeSnapshot(Map.of(), KEEP_ONE);
        store.write(
                BucketKeys.getManifestKey(2),
                store.findContent(BucketKeys.getManifestKey(1)).orElseThrow().bytes());

        assertThatThrownBy(() -> repository.readManifest(2)).hasMessageContaining("has the content of snapshot");
    }

    @Test
    void leaseIsNotTakenFromAnAttemptThatBeganAfterTheIndexWasRead() throws IOException {
        BucketIndex observed = repository.openIndex(SUBJECT);
        try (var _ = BucketLease.tryAcquire(repository, observed).orElseThrow()) {
            assertThat(BucketLease.tryAcquire(repository, observed)).isEmpty();
        }
    }

    /** Takes the lease even from an attempt that runs, as after its timeout. */
    private long takeSnapshot(Map<String, List<String>> filesByAddress, SnapshotRetention retention)
            throws IOException {
        Instant startTime = now;
        try (BucketLease lease = BucketLease.tryAcquire(repository, repository.openIndex(SUBJECT))
                .orElseThrow(() -> new SnapshotException("another attempt came first"))) {
            var target = new BucketTarget(
                    lease, new FakeNodes(), ADDRESSES, new BucketTarget.Policy(retention, VERIFY_PERIOD), startTime);
            var parts = new ArrayList<Part>();
            new TreeMap<>(filesByAddress)
                    .forEach((address, names) -> parts.add(
                            target.savePart(new Part("0-" + address, address, List.of(), names, 0), _ -> {})));
            var source = new Source(SUBJECT.clusterId(), 1, new Catalog(List.of(), List.of(), List.of()), false);
            target.completeSnapshot(
                    SnapshotManifest.createEmpty(startTime, List.of(), true, source)
                            .withParts(parts),
                    0);
            return lease.getNumber();
        }
    }

    private final class FakeNodes implements NodeCaller {
        @Override
        public <Q extends Record, R> R call(String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
            try {
                return endpoint.responseType().cast(uploadPart((UploadRequest) request));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private UploadProgress uploadPart(UploadRequest request) throws IOException {
            var entityTags = new ArrayList<String>();
            for (StoredFile file : request.files()) {
                String key = BucketKeys.FILES + file.name();
                if (store.findHead(key).isEmpty()) {
                    store.write(key, new byte[1]);
                    uploadedNames.add(BucketKeys.removeNumber(file.name()));
                }
                entityTags.add(store.findHead(key).orElseThrow(IOException::new).entityTag());
                if (!entityTags.getLast().equals(file.verifiedTag())) {
                    verifiedNames.add(BucketKeys.removeNumber(file.name()));
                }
            }
            store.write(BucketKeys.PARTS + BucketKeys.addNumber(request.number(), request.partName()), new byte[1]);
            return new UploadProgress(0, entityTags, true, request.position());
        }
    }
}
