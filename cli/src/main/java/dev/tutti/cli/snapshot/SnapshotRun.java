package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.ProgressBars;
import dev.tutti.cli.support.Quantities;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.Assignment;
import dev.tutti.replication.snapshot.SnapshotProtocol.CaptureRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.ConfirmedEpoch;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.KeyspaceRanges;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.replication.snapshot.SnapshotProtocol.Plan;
import dev.tutti.replication.snapshot.SnapshotProtocol.PlanRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Table;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/**
 * Completes a snapshot: has the nodes capture the ranges that no part covers, and then copy their parts. A part that
 * cannot be copied is dropped, and its ranges are captured again, by other replicas once its node has failed twice.
 */
final class SnapshotRun {
    private static final int MAX_FAILURES_PER_NODE = 2;
    private static final int MAX_COPY_ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Exceeds the time for which a node waits for its peers. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(90);

    /** Is for a capture that rewrites files, and is below the expiry of its links. */
    private static final Duration FILTERED_CAPTURE_TIMEOUT = Duration.ofMinutes(45);

    private final List<String> coordinators;

    private final NodeClients nodes;
    private final SnapshotDirectory directory;
    private final @Nullable BaseSnapshot base;
    private final PrintWriter output;
    private final Map<String, Integer> failureCountsByAddress = new ConcurrentHashMap<>();

    /** The latest error of each node that failed in the current step. */
    private final Map<String, String> errorsByAddress = new ConcurrentHashMap<>();

    private final Set<String> verifiedPartNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong copiedBytes = new AtomicLong();
    private SnapshotManifest manifest;

    SnapshotRun(
            List<String> coordinators,
            NodeClients nodes,
            SnapshotDirectory directory,
            @Nullable BaseSnapshot base,
            SnapshotManifest manifest,
            PrintWriter output) {
        this.coordinators = coordinators;

        this.nodes = nodes;
        this.directory = directory;
        this.base = base;
        this.manifest = manifest;
        this.output = output;
    }

    long getCopiedBytes() {
        return copiedBytes.get();
    }

    SnapshotManifest execute() throws IOException {
        do {
            while (!manifest.listMissingRanges().isEmpty()) {
                captureMissingRanges();
            }
            try (ProgressBar progress = ProgressBars.createByteBuilder("Copying", manifest.getSizeBytes())
                    .build()) {
                recordParts(callAll(manifest.parts(), Part::address, part -> copyPart(part, progress)));
            }
        } while (!manifest.listMissingRanges().isEmpty());
        recordLatestSchema();
        deleteUnusedFiles();

        requireAllFiles();
        Files.move(directory.getIncompleteManifest(), directory.getManifest(), StandardCopyOption.ATOMIC_MOVE);
        new DiskFileSystem().syncDirectory(directory.root());
        return manifest;
    }

    private void captureMissingRanges() throws IOException {
        long startNanos = System.nanoTime();
        Plan plan = createPlan(manifest.listMissingRanges());
        List<Part> captured =
                callAll(plan.assignments(), Assignment::address, assignment -> captureRanges(assignment, plan.epoch()));
        recordParts(Stream.concat(manifest.parts().stream(), captured.stream()).toList());
        if (!captured.isEmpty()) {
            output.printf(
                    "Captured %s on %s in %s.%n",
                    Quantities.formatBytes(
                            captured.stream().mapToLong(Part::sizeBytes).sum()),
                    Quantities.formatCount(
                            captured.stream().map(Part::address).distinct().count(), "node"),
                    Quantities.formatSeconds((System.nanoTime() - startNanos) / 1e9));
            output.flush();
        }
    }

    private List<Part> captureRanges(Assignment assignment, ConfirmedEpoch epoch) {
        boolean excludesOtherTables = !manifest.keyspaceNames().isEmpty();
        var request = new CaptureRequest(
                directory.root().toString(),
                epoch,
                manifest.source().catalog().tables(),
                assignment.ranges(),
                excludesOtherTables);
        return nodes.call(
                        assignment.address(),
                        AdminEndpoint.CAPTURE_SNAPSHOT,
                        request,
                        excludesOtherTables ? FILTERED_CAPTURE_TIMEOUT : CALL_TIMEOUT)
                .parts();
    }

    /** The parts may have fields that were added, and lack tombstones that were purged, after the snapshot began. */
    private void recordLatestSchema() throws IOException {
        Catalog latest = callAnyNode(AdminEndpoint.SNAPSHOT_SOURCE, new AdminEndpoint.Empty())
                .catalog();
        manifest = manifest.withCatalog(LatestTypes.apply(manifest.source().catalog(), latest)
                .raiseTimestampFloors(
                        latest.tables().stream().collect(Collectors.toMap(Table::id, Table::timestampFloorMicros))));
        manifest.writeDurably(directory.getIncompleteManifest());
    }

    /** The nodes have verified each part, but something may have deleted files since, or they may write to other disks. */
    private void requireAllFiles() {
        for (Part part : manifest.parts()) {
            Stream<Path> files = part.fileNames().stream().map(directory.getFileDirectory()::resolve);
            Stream.concat(Stream.of(directory.getPart(part.name())), files)
                    .filter(file -> !Files.exists(file))
                    .findFirst()
                    .ifPresent(file -> {
                        throw new CommandException(file + " is missing, although " + part.address()
                                + " has saved it. Repeat the command to continue");
                    });
        }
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

    /** Asks a second coordinator too, since the first may be the node that failed. */
    private <Q extends Record, R> R callAnyNode(AdminEndpoint<Q, R> endpoint, Q request) {
        try {
            return nodes.call(coordinators.getFirst(), endpoint, request, CALL_TIMEOUT);
        } catch (AdminException e) {
            String address = coordinators.stream()
                    .skip(1)
                    .filter(candidate -> !failureCountsByAddress.containsKey(candidate))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(e.getMessage() + ". Repeat the command to continue", e));
            return nodes.call(address, endpoint, request, CALL_TIMEOUT);
        }
    }

    private List<Part> copyPart(Part part, ProgressBar progress) {
        boolean isComplete = verifiedPartNames.contains(part.name());
        if (base != null && !isComplete) {
            base.linkFiles(part.fileNames(), directory);
        }
        boolean wasSaved = Files.exists(directory.getPart(part.name()));
        CopyPosition position = CopyPosition.START;
        String address = part.address();
        long partBytes = 0;
        for (int failureCount = 0; !isComplete; ) {
            try {
                var request = new CopyRequest(directory.root().toString(), part.name(), position);
                CopyProgress step = nodes.call(address, AdminEndpoint.COPY_SNAPSHOT, request, CALL_TIMEOUT);
                position = step.position();
                copiedBytes.addAndGet(step.copiedBytes());
                partBytes += step.copiedBytes();
                progress.stepBy(step.copiedBytes());
                failureCount = 0;
                isComplete = step.isComplete();
            } catch (AdminException e) {
                if (++failureCount == MAX_COPY_ATTEMPT_COUNT) {
                    throw e;
                }
                // A part that an earlier command saved needs only verification, which any node can do.
                address = wasSaved ? coordinators.getFirst() : address;
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
        verifiedPartNames.add(part.name());
        progress.stepBy(Math.max(0, part.sizeBytes() - partBytes));
        return List.of(part);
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
            output.printf("Capturing the ranges of a node again, because of %s%n", error);
        });
        errorsByAddress.clear();
        output.flush();
        return calls.stream().flatMap(result -> result.join().stream()).toList();
    }

    private void recordParts(List<Part> parts) throws IOException {
        manifest = manifest.withParts(parts);
        manifest.writeDurably(directory.getIncompleteManifest());
    }

    /** Deletes what dropped parts have left. */
    private void deleteUnusedFiles() throws IOException {
        deleteOthers(
                directory.getFileDirectory(), manifest.parts().stream().flatMap(part -> part.fileNames().stream()));
        deleteOthers(directory.getPartDirectory(), manifest.parts().stream().map(Part::name));
    }

    private static void deleteOthers(Path parent, Stream<String> keptNames) throws IOException {
        Set<String> kept = keptNames.collect(Collectors.toSet());
        try (Stream<Path> entries = Files.list(parent)) {
            for (Path entry : entries.toList()) {
                if (!kept.contains(entry.getFileName().toString())) {
                    Files.deleteIfExists(entry);
                }
            }
        }
    }
}
