package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.BucketLocation;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyPosition;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyProgress;
import dev.tutti.replication.snapshot.SnapshotProtocol.CopyRequest;
import dev.tutti.replication.snapshot.SnapshotProtocol.Part;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.backup.NodeCaller;
import dev.tutti.server.backup.SavedBatches;
import dev.tutti.server.backup.SnapshotManifest;
import dev.tutti.server.backup.SnapshotRun;
import dev.tutti.server.backup.SnapshotTarget;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot in a directory that the command has locked.
 *
 * @param verifierAddress a node that is up
 */
record DirectoryTarget(
        SnapshotDirectory directory, @Nullable BaseSnapshot base, NodeCaller nodes, String verifierAddress)
        implements SnapshotTarget {
    @Override
    public SnapshotDirectory getDirectory() {
        return directory;
    }

    @Override
    public @Nullable BucketLocation getBucket() {
        return null;
    }

    @Override
    public Part savePart(Part part, LongConsumer copyListener) {
        if (base != null) {
            base.linkFiles(part.fileNames(), directory);
        }
        // A part that an earlier command saved needs only verification, which any node can do.
        boolean wasSaved = Files.exists(directory.getPart(part.name()));
        var hasFailed = new AtomicBoolean();
        var step = new CopyProgress(0, false, CopyPosition.START);
        while (!step.isComplete()) {
            var request = new CopyRequest(directory.root().toString(), part.name(), step.position());
            step = SnapshotRun.callWithRetries(attempt -> {
                hasFailed.compareAndSet(false, attempt > 0);
                String address = wasSaved && hasFailed.get() ? verifierAddress : part.address();
                return nodes.call(address, AdminEndpoint.COPY_SNAPSHOT, request, SnapshotRun.CALL_TIMEOUT);
            });
            copyListener.accept(step.copiedBytes());
        }
        return part;
    }

    @Override
    public String saveBatchPage(String name, byte[] content) throws IOException {
        new DiskFileSystem().replaceAtomically(directory.getPart(name), content);
        return name;
    }

    @Override
    public boolean isResumable() {
        return true;
    }

    @Override
    public void recordProgress(SnapshotManifest manifest) throws IOException {
        manifest.writeDurably(directory.getIncompleteManifest());
    }

    @Override
    public void completeSnapshot(SnapshotManifest manifest, long copiedBytes) throws IOException {
        recordProgress(manifest);
        // Dropped parts have left these.
        deleteOthers(
                directory.getFileDirectory(), manifest.parts().stream().flatMap(part -> part.fileNames().stream()));
        deleteOthers(directory.getPartDirectory(), manifest.listPartNames().stream());
        requireAllFiles(manifest);
        for (SavedBatches.Page page : manifest.listBatchPages()) {
            var _ = page.readMutations(new DiskFileSystem(), directory);
        }
        Files.move(directory.getIncompleteManifest(), directory.getManifest(), StandardCopyOption.ATOMIC_MOVE);
        new DiskFileSystem().syncDirectory(directory.root());
    }

    /** The nodes have verified each part, but something may have deleted files since, or they may write to other disks. */
    private void requireAllFiles(SnapshotManifest manifest) {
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
