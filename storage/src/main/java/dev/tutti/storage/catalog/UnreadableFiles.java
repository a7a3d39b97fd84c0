package dev.tutti.storage.catalog;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.catalog.Manifest.FileEntry;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.task.StorageTasks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the files that a read error kept the start from opening; see {@link FileCatalog#listUnreadableFiles}.
 * Confined to the loop.
 */
public final class UnreadableFiles {
    /** Keeps a file under another name. Blocks. */
    public interface Quarantine {
        void addFile(Path file) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(UnreadableFiles.class);

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final FileStore store;
    private final Quarantine quarantine;
    private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(null);

    public UnreadableFiles(StorageTasks tasks, FileCatalog catalog, FileStore store, Quarantine quarantine) {
        this.tasks = tasks;
        this.catalog = catalog;
        this.store = store;
        this.quarantine = quarantine;
    }

    /**
     * Adds the files that can now be opened to the view.
     *
     * @param invalidateCaches runs with the ranges whose content changes, in the task that changes it
     */
    public CompletableFuture<?> reopenFiles(Consumer<BitSet> invalidateCaches) {
        return enqueueOperation(() -> Futures.collect(catalog.listUnreadableFiles().stream()
                .map(entry -> tasks.runNow(WorkClass.READ, () -> tryOpen(entry))
                        .thenAccept(opened -> opened.ifPresent(file -> {
                            LOGGER.info("{} is readable again", store.getPath(file.getId()));
                            catalog.addReopenedFile(file);
                            invalidateCaches.accept(file.getRanges());
                        })))
                .toList()));
    }

    private Optional<SortedFile> tryOpen(FileEntry entry) {
        try {
            return Optional.of(entry.open(store));
        } catch (IOException | MalformedDataException e) {
            LOGGER.error("{} is still unreadable: {}", store.getPath(entry.id()), e.getMessage());
            return Optional.empty();
        }
    }

    /** Moves the files from the manifest to the quarantine, unless an operation is running. A failure leaves them. */
    public void quarantineFiles() {
        if (!lastOperation.isDone() || catalog.listUnreadableFiles().isEmpty()) {
            return;
        }
        List<Long> fileIds =
                catalog.listUnreadableFiles().stream().map(FileEntry::id).toList();
        var _ = enqueueOperation(() -> tasks.runNow(WorkClass.BACKGROUND, () -> {
                    for (long fileId : fileIds) {
                        quarantine.addFile(store.getPath(fileId));
                    }
                    return null;
                })
                .thenCompose(_ -> catalog.edit(List.of(), manifest -> manifest.removeFiles(fileIds), () -> {}))
                .whenComplete((_, failure) -> {
                    if (failure != null && !tasks.isStopped()) {
                        LOGGER.warn("Cannot quarantine the unreadable files {}: {}", fileIds, failure.toString());
                    }
                }));
    }

    private CompletableFuture<?> enqueueOperation(Supplier<CompletableFuture<?>> operation) {
        lastOperation = lastOperation.handle((_, _) -> true).thenCompose(_ -> operation.get());
        return lastOperation;
    }
}
