package dev.tutti.server.backup;

import dev.tutti.replication.snapshot.SnapshotBatches.ExportRequest;
import dev.tutti.replication.snapshot.SnapshotBatches.ExportedPage;
import dev.tutti.replication.snapshot.SnapshotBatches.RetentionRequest;
import dev.tutti.replication.snapshot.SnapshotException;
import dev.tutti.replication.snapshot.SnapshotProtocol.Assignment;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.ConfirmedEpoch;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Plan;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.ReleaseRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a snapshot: has the nodes capture the ranges that no part covers, and then copy their parts. A part that
 * cannot be copied is dropped, and its ranges are captured again, by other replicas once its node has failed twice.
 */
public final class SnapshotRun {
    /** Hears of a run's progress. Thread-safe. */
    public interface Listener {
        /** The ranges of a node are captured again, because of error. */
        void reportNodeFailure(String error);

        default void reportCapture(List<Part> parts, Duration duration) {}

        default void beginCopy(long totalBytes) {}

        /** Further bytes are copied, or need no copy. */
        default void advanceCopy(long bytes) {}

        default void endCopy() {}
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotRun.class);
    private static final int MAX_FAILURES_PER_NODE = 2;
    private static final int MAX_COPY_ATTEMPT_COUNT = 3;
    private static final int MAX_CATALOG_CHANGE_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Exceeds the time for which a node waits for its peers. */
    public static final Duration CALL_TIMEOUT = Duration.ofSeconds(90);

    /** Is for a capture that rewrites files, and is below the expiry of its links. */
    private static final Duration FILTERED_CAPTURE_TIMEOUT = Duration.ofMinutes(45);

    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

    /** The other coordinators are asked in random order, so these are in several racks. */
    private static final int MAX_ASKED_COORDINATOR_COUNT = 8;

    /** The first one has answered last. */
    private final List<String> coordinators;

    /** The parts that this run has captured and not copied, whose nodes keep links to their files. */
    private final Set<Part> linkedParts = ConcurrentHashMap.newKeySet();

    private final NodeCaller nodes;
    private final SnapshotTarget target;
    private final Listener listener;
    private final Map<String, Integer> failureCountsByAddress = new ConcurrentHashMap<>();

    /** The latest error of each node that failed in the current step. */
    private final Map<String, String> errorsByAddress = new ConcurrentHashMap<>();

    private final Set<String> verifiedPartNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong copiedBytes = new AtomicLong();
    private SnapshotManifest manifest;
    private int catalogChangeCount;

    /** @param coordinators the nodes that can plan the snapshot, in order of preference */
    public SnapshotRun(
            List<String> coordinators,
            NodeCaller nodes,
            SnapshotTarget target,
            SnapshotManifest manifest,
            Listener listener) {
        this.coordinators = new ArrayList<>(coordinators);
        Collections.shuffle(this.coordinators.subList(1, coordinators.size()));
        this.nodes = nodes;
        this.target = target;
        this.manifest = manifest;
        this.listener = listener;
    }

    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    public SnapshotManifest execute() throws IOException {
        try {
            saveSnapshot();
        } catch (IOException | RuntimeException e) {
            if (!target.isResumable()) {
                releaseParts();
                releaseBatches();
            }
            throw e;
        }
        releaseParts();
        releaseBatches();
        return manifest;
    }

    private void saveSnapshot() throws IOException {
        do {
            captureRangesAndBatches();
            listener.beginCopy(manifest.getSizeBytes());
            try {
                recordParts(callAll(manifest.parts(), Part::address, part -> List.of(savePart(part))));
            } finally {
                listener.endCopy();
            }
        } while (!manifest.listMissingRanges().isEmpty());
        applyLatestSchema();
        target.completeSnapshot(manifest, copiedBytes.get());
    }

    private void captureRangesAndBatches() throws IOException {
        while (!manifest.listMissingRanges().isEmpty() || lacksBatchPages()) {
            retainBatches();
            while (!manifest.listMissingRanges().isEmpty()) {
                captureMissingRanges();
            }
            var otherTableIds = new HashSet<Integer>();
            List<SavedBatches.Page> pages = manifest.batches() == null ? List.of() : saveBatchPages(otherTableIds);
            if (!otherTableIds.isEmpty() && addNewTables(otherTableIds)) {
                continue;
            }
            retainBatches();
            SavedBatches batches = manifest.batches();
            if (batches != null && manifest.listMissingRanges().isEmpty()) {
                manifest = manifest.withBatches(new SavedBatches(batches.retentionEpoch(), pages));
                target.recordProgress(manifest);
            }
        }
    }

    private boolean lacksBatchPages() {
        return manifest.batches() != null && manifest.batches().pages() == null;
    }

    /** Drops the saved pages. Drops the parts too, unless batches have been retained ever since the first capture. */
    private void retainBatches() {

        long epoch = callAnyNode(AdminEndpoint.RETAIN_BATCHES, new RetentionRequest(manifest.id()))
                .epoch();
        if (manifest.batches() == null || manifest.batches().retentionEpoch() != epoch) {
            manifest = manifest.withParts(List.of());
        }
        manifest = manifest.withBatches(new SavedBatches(epoch, null));
    }

    /**
     * A batch that also writes a table that was created after the snapshot began would be restored in part. If tableIds has
     * such a table, takes the latest catalog, drops the parts, and returns true.
     */
    private boolean addNewTables(Set<Integer> tableIds) {
        Catalog latest = fetchLatestCatalog();
        Predicate<String> isRequested = keyspace ->
                manifest.keyspaceNames().isEmpty() || manifest.keyspaceNames().contains(keyspace);
        List<Table> tables = latest.tables().stream()
                .filter(table -> isRequested.test(table.keyspace()))
                .toList();
        if (tables.stream().noneMatch(table -> tableIds.contains(table.id()))) {
            return false;
        }
        if (++catalogChangeCount > MAX_CATALOG_CHANGE_COUNT) {
            throw new SnapshotException("logged batches have written a new table during each of " + catalogChangeCount
                    + " captures; repeat the command while no table is being created");
        }
        List<Keyspace> keyspaces = latest.keyspaces().stream()
                .filter(keyspace -> isRequested.test(keyspace.name()))
                .toList();
        manifest = manifest.withParts(List.of())
                .withCatalog(new Catalog(
                        tables, keyspaces, manifest.source().catalog().roles()));
        return true;
    }

    private Catalog fetchLatestCatalog() {
        return callAnyNode(AdminEndpoint.SNAPSHOT_SOURCE, new AdminEndpoint.Empty())
                .catalog();
    }

    /** @param otherTableIds receives the tables outside the snapshot that the saved batches write */
    private List<SavedBatches.Page> saveBatchPages(Set<Integer> otherTableIds) throws IOException {
        var pages = new ArrayList<SavedBatches.Page>();
        for (Keyspace keyspace : manifest.source().catalog().keyspaces()) {
            byte[] position = null;
            do {
                var request = new ExportRequest(
                        manifest.id(),
                        keyspace.name(),
                        manifest.source().catalog().tables(),
                        position);
                ExportedPage page = callWithRetries(_ -> callAnyNode(AdminEndpoint.EXPORT_BATCHES, request));
                if (!page.tableIds().isEmpty()) {
                    String name = target.saveBatchPage("batches-" + UUID.randomUUID(), page.mutations());
                    pages.add(new SavedBatches.Page(
                            name, SavedBatches.computeChecksum(page.mutations()), page.tableIds()));
                }
                otherTableIds.addAll(Objects.requireNonNullElse(page.otherTableIds(), List.of()));
                position = page.nextPosition();
            } while (position != null);
        }
        return pages;
    }

    /** A node that does not answer, or runs an earlier release, deletes its links when they expire. */
    private void releaseParts() {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            linkedParts.stream()
                    .collect(Collectors.groupingBy(Part::address, Collectors.mapping(Part::name, Collectors.toList())))
                    .forEach((address, names) -> executor.execute(() -> {
                        try {
                            var _ = nodes.call(
                                    address, AdminEndpoint.RELEASE_PARTS, new ReleaseRequest(names), RELEASE_TIMEOUT);
                        } catch (AdminException e) {
                            LOGGER.info(
                                    "{} may keep the files of uncopied parts for an hour: {}", address, e.getMessage());
                        }
                    }));
        }
    }

    private void releaseBatches() {
        if (manifest.batches() == null) {
            return;
        }
        try {
            var _ = callAnyNode(AdminEndpoint.RELEASE_BATCHES, new RetentionRequest(manifest.id()));
        } catch (AdminException | SnapshotException e) {
            LOGGER.warn(
                    "The snapshot has ended, but the cluster retains finished batches for up to two hours: {}",
                    e.getMessage());
        }
    }

    private void captureMissingRanges() throws IOException {
        long startNanos = System.nanoTime();
        Plan plan = createPlan(manifest.listMissingRanges());
        List<Part> captured =
                callAll(plan.assignments(), Assignment::address, assignment -> captureRanges(assignment, plan.epoch()));
        linkedParts.addAll(captured);
        recordParts(Stream.concat(manifest.parts().stream(), captured.stream()).toList());
        if (!captured.isEmpty()) {
            listener.reportCapture(captured, Duration.ofNanos(System.nanoTime() - startNanos));
        }
    }

    private List<Part> captureRanges(Assignment assignment, ConfirmedEpoch epoch) {
        boolean excludesOtherTables = !manifest.keyspaceNames().isEmpty();
        var request = new CaptureRequest(
                target.getDirectory().root().toString(),
                epoch,
                manifest.source().catalog().tables(),
                assignment.ranges(),
                excludesOtherTables,
                target.getBucket());
        return nodes.call(
                        assignment.address(),
                        AdminEndpoint.CAPTURE_SNAPSHOT,
                        request,
                        excludesOtherTables ? FILTERED_CAPTURE_TIMEOUT : CALL_TIMEOUT)
                .parts();
    }

    /** The parts may have fields that were added, and lack tombstones that were purged, after the snapshot began. */
    private void applyLatestSchema() {
        Catalog latest = fetchLatestCatalog();
        manifest = manifest.withCatalog(LatestTypes.apply(manifest.source().catalog(), latest)
                .raiseTimestampFloors(
                        latest.tables().stream().collect(Collectors.toMap(Table::id, Table::timestampFloorMicros))));
    }

    private Plan createPlan(List<KeyspaceRanges> ranges) {
        var request = new PlanRequest(
                manifest.source().catalog().tables(),
                ranges,
                failureCountsByAddress.entrySet().stream()
                        .filter(entry -> entry.getValue() >= MAX_FAILURES_PER_NODE)
                        .map(Map.Entry::getKey)
                        .toList());
        return callAnyNode(AdminEndpoint.PLAN_SNAPSHOT, request);
    }

    /** Asks further coordinators, since the first may have failed together with its rack. */
    private <Q extends Record, R> R callAnyNode(AdminEndpoint<Q, R> endpoint, Q request) {
        List<String> addresses = Stream.concat(
                        Stream.of(coordinators.getFirst()),
                        coordinators.stream().skip(1).filter(address -> !failureCountsByAddress.containsKey(address)))
                .limit(MAX_ASKED_COORDINATOR_COUNT)
                .toList();
        long deadlineNanos = System.nanoTime() + 2 * CALL_TIMEOUT.toNanos();
        for (int index = 0; ; index++) {
            try {
                R response = nodes.call(addresses.get(index), endpoint, request, CALL_TIMEOUT);
                Collections.swap(coordinators, 0, coordinators.indexOf(addresses.get(index)));
                return response;
            } catch (AdminException e) {
                if (addresses.size() == 1) {
                    throw new SnapshotException(e.getMessage() + ". Repeat the command to continue", e);
                }
                if (index + 1 == addresses.size() || System.nanoTime() - deadlineNanos > 0) {
                    throw e;
                }
            }
        }
    }

    private Part savePart(Part part) {
        var partBytes = new AtomicLong();
        Part saved = verifiedPartNames.contains(part.name())
                ? part
                : target.savePart(part, bytes -> {
                    copiedBytes.addAndGet(bytes);
                    partBytes.addAndGet(bytes);
                    listener.advanceCopy(bytes);
                });
        verifiedPartNames.add(saved.name());
        linkedParts.remove(part);
        listener.advanceCopy(Math.max(0, part.sizeBytes() - partBytes.get()));
        return saved;
    }

    /** Repeats a step of a copy a few times. It gets the number of its earlier failures. */
    public static <T> T callWithRetries(IntFunction<T> step) {
        for (int failureCount = 0; ; ) {
            try {
                return step.apply(failureCount);
            } catch (AdminException e) {
                if (++failureCount == MAX_COPY_ATTEMPT_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Runs call on all inputs at once, and returns the parts of those that succeed. */
    private <T> List<Part> callAll(List<T> inputs, Function<T, String> getAddress, Function<T, List<Part>> call) {
        var calls = new ArrayList<CompletableFuture<List<Part>>>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (T input : inputs) {
                calls.add(CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                return call.apply(input);
                            } catch (AdminException e) {
                                errorsByAddress.put(getAddress.apply(input), String.valueOf(e.getMessage()));
                                return List.of();
                            }
                        },
                        executor));
            }
        }
        errorsByAddress.forEach((address, error) -> {
            failureCountsByAddress.merge(address, 1, Integer::sum);
            listener.reportNodeFailure(error);
        });
        errorsByAddress.clear();
        return calls.stream().flatMap(result -> result.join().stream()).toList();
    }

    private void recordParts(List<Part> parts) throws IOException {
        manifest = manifest.withParts(parts);
        target.recordProgress(manifest);
    }
}
