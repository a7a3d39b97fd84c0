package dev.tutti.storage.catalog;

import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.WorkClass;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.rows.KeySelection;
import dev.tutti.storage.rows.KeySpan;
import dev.tutti.storage.task.StorageTasks;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the indexes of each file once, after a start and after the file is written, so that a read needs only its data block
 * from the disk. It has one disk read in flight, and evicts nothing. Reads do not wait for it. Confined to the loop.
 */
public final class IndexLoader {
    /** A few milliseconds of disk reads. */
    private static final int SEGMENTS_PER_SLICE = 32;

    private final StorageTasks tasks;
    private final FileCatalog catalog;
    private final Set<Long> visitedFileIds = new HashSet<>();
    private boolean isLoading;

    public IndexLoader(StorageTasks tasks, FileCatalog catalog) {
        this.tasks = tasks;
        this.catalog = catalog;
    }

    /** Starts on the files that have been added since the previous call. */
    public void loadNewFiles() {
        if (!isLoading) {
            isLoading = true;
            visitedFileIds.retainAll(
                    LiveFile.collectIds(catalog.getView().files().listAll()));
            tasks.requireSuccess(
                    Futures.repeatWhile(tasks.getLoop(), this::loadNextFile).thenRun(() -> isLoading = false));
        }
    }

    /** Newer runs come first, since their filters spare reads. Completes with whether there was a file. */
    private CompletableFuture<Boolean> loadNextFile() {
        LiveFile source = catalog.getView().files().listAll().stream()
                .filter(file -> !visitedFileIds.contains(file.file().getId()))
                .min(Comparator.comparing(file -> file.getRunId() == LiveFile.BASE_RUN))
                .orElse(null);
        if (source == null) {
            return CompletableFuture.completedFuture(false);
        }
        visitedFileIds.add(source.file().getId());
        return source.getSpans().isEmpty() ? CompletableFuture.completedFuture(true) : loadFile(source);
    }

    private CompletableFuture<Boolean> loadFile(LiveFile source) {
        var span = new KeySpan(
                source.getSpans().getFirst().start(),
                source.getSpans().getLast().end());
        KeySelection selection =
                KeySelection.selectTables(null, source.file().getRangeCount()).restrict(span, source.getRanges());
        List<LiveFile> pinned = catalog.pin(List.of(source));
        return loadSegments(source, selection, 0).whenComplete((_, _) -> catalog.unpin(pinned));
    }

    private CompletableFuture<Boolean> loadSegments(LiveFile source, KeySelection selection, int startSegment) {
        return tasks.runNow(
                        WorkClass.BACKGROUND,
                        () -> source.file().preloadSegments(selection, startSegment, SEGMENTS_PER_SLICE))
                .thenCompose(next ->
                        next < 0 ? CompletableFuture.completedFuture(true) : loadSegments(source, selection, next));
    }
}
