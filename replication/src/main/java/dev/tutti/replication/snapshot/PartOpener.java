package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.ObjectStore;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.replication.snapshot.SnapshotProtocol.PartImportRequest;
import dev.tutti.storage.snapshot.SavedViewReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A node's access to the parts that it restores, which ends the requests whose mount or bucket hangs. Thread-safe. */
public final class PartOpener {
    /** A part can have thousands of files. */
    private static final int OPEN_TIMEOUT_SECONDS = 300;

    private final FileSystem fileSystem;
    private final Function<BucketLocation, ObjectStore> objectStores;
    private final AtomicInteger timeoutCount = new AtomicInteger();

    public PartOpener(FileSystem fileSystem, Function<BucketLocation, ObjectStore> objectStores) {
        this.fileSystem = fileSystem;
        this.objectStores = objectStores;
    }

    /** Runs operation on loop with the files that the request needs of its part, which are closed afterwards. */
    <T> CompletableFuture<T> callWithPart(
            EventLoop loop, PartImportRequest request, Function<SavedViewReader, CompletableFuture<T>> operation) {
        var opening = loop.submitBlocking(WorkClass.BACKUP, () -> openPart(request));
        CompletableFuture<T> result =
                applyTimeout(loop, opening, OPEN_TIMEOUT_SECONDS, () -> 0).thenCompose(operation);
        // The result does not wait for the close, which blocks if the mount hangs.
        return result.whenComplete((_, _) -> {
            var _ = opening.thenCompose(reader -> loop.submitBlocking(WorkClass.BACKUP, () -> {
                reader.close();
                return reader;
            }));
        });
    }

    private SavedViewReader openPart(PartImportRequest request) throws IOException {
        BucketLocation bucket = request.bucket();
        var directory = bucket == null ? new SnapshotDirectory(Path.of(request.directory())) : bucket.getDirectory();
        FileSystem source = bucket == null ? fileSystem : new BucketFileSystem(objectStores.apply(bucket), bucket);
        Path partFile = directory.getPart(request.partName());
        if (bucket == null && !source.exists(partFile)) {
            throw directory.createNotMountedError(partFile);
        }
        return new SavedViewReader(
                source,
                directory.getFileDirectory(),
                directory.readPart(source, request.partName()).selectFiles(PartImport.createScan(request)));
    }

    /** Fails if readBytes stands still for timeoutSeconds. */
    <T> CompletableFuture<T> applyTimeout(
            EventLoop loop, CompletableFuture<T> read, int timeoutSeconds, LongSupplier readBytes) {
        return ProgressTimeout.applyTo(read, loop, TimeUnit.SECONDS.toNanos(timeoutSeconds), readBytes, () -> {
            timeoutCount.incrementAndGet();
            return createTimeoutError();
        });
    }

    /** Returns how many of the node's reads have timed out. */
    int getTimeoutCount() {
        return timeoutCount.get();
    }

    static SnapshotException createTimeoutError() {
        return new SnapshotException(
                "a read of a snapshot's files has timed out; check this node's mount or its connection to the bucket");
    }
}
