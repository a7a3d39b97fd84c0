package dev.tutti.storage.catalog;

import dev.tutti.core.runtime.BackgroundScheduler.JobKind;
import dev.tutti.core.runtime.Futures;
import dev.tutti.storage.catalog.Manifest.FileEntry;
import dev.tutti.storage.file.FileSet;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.task.StorageTasks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Owns the current {@link View} and the open files, and changes the manifest. Confined to the
 * loop.
 */
public final class FileCatalog {
    /** An open file. Its users are the current view and each pin; see {@link SortedFile#addUsers}. */
    private static final class FileUse {
        final SortedFile file;

        /** The result of {@link #describe}, and the arguments for which it holds. */
        private @Nullable LiveFile description;

        private @Nullable FileEntry describedEntry;
        private long describedDiscardSequence;

        FileUse(SortedFile file) {
            this.file = file;
        }

        /** An edit changes few entries, so most calls return the previous result. */
        LiveFile describe(FileEntry entry, Manifest manifest) {
            if (description == null
                    || !entry.equals(describedEntry)
                    || manifest.discardSequence() != describedDiscardSequence) {
                description = manifest.describeFile(entry, file);
                describedEntry = entry;
                describedDiscardSequence = manifest.discardSequence();
            }
            return description;
        }
    }

    private record Edit(
            List<FileUse> addedUses,
            UnaryOperator<Manifest> change,
            Runnable onCommit,
            CompletableFuture<Void> result) {}

    private final StorageTasks tasks;
    private final ManifestFile manifestFile;
    private final FileStore store;
    private final Map<Long, FileUse> usesByFileId = new HashMap<>();
    private final List<Memtable> memtables = new ArrayList<>();
    private final List<Long> retainedDiscardSequences = new ArrayList<>();
    private final List<Edit> pendingEdits = new ArrayList<>();
    private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
    private boolean isClosed;
    private Runnable generationListener = () -> {};
    private Manifest manifest;
    private View view = new View(0, List.of(), new FileSet(List.of()), 0);

    public FileCatalog(
            StorageTasks tasks,
            ManifestFile manifestFile,
            FileStore store,
            Manifest manifest,
            List<SortedFile> files,
            Memtable memtable) {
        this.tasks = tasks;
        this.manifestFile = manifestFile;
        this.store = store;
        this.manifest = manifest;
        files.forEach(file -> usesByFileId.put(file.getId(), new FileUse(file)));
        memtables.add(memtable);
        replaceFiles();
    }

    /** Returns a view that is valid until the current task ends.  */
    public View getView() {
        return view;
    }

    /** Returns whether the sources have not changed since other was current. */
    public boolean isCurrent(View other) {
        return other.sequence() == view.sequence();
    }

    /** Keeps files of the current view open until {@link #unpin}, and returns them. */
    public List<LiveFile> pin(List<LiveFile> files) {
        files.forEach(this::pin);
        return files;
    }

    public void pin(LiveFile source) {
        if (source.file().addUsers(1) == 1
                && !usesByFileId.containsKey(source.file().getId())) {
            throw new IllegalStateException("fileId=" + source.file().getId() + " is not open");
        }
    }

    public void unpin(List<LiveFile> pinnedFiles) {
        pinnedFiles.forEach(this::unpin);
    }

    public void unpin(LiveFile source) {
        removeUsers(source.file(), 1);
    }

    /** Closes file if no user remains. */
    private void removeUsers(SortedFile file, int userCount) {
        if (file.addUsers(-userCount) <= 0) {
            Objects.requireNonNull(usesByFileId.remove(file.getId()), "file is not open");
            tasks.runCleanup(file::close);
        }
    }

    /** Keeps the discards after the current view's until future completes, for files that are being derived from it. */
    public void retainDiscards(CompletableFuture<?> future) {
        Long sequence = view.discardSequence();
        retainedDiscardSequences.add(sequence);
        var _ = future.whenComplete((_, _) -> retainedDiscardSequences.remove(sequence));
    }

    private FileUse getUse(long fileId) {
        return Objects.requireNonNull(usesByFileId.get(fileId), "file is not open");
    }

    public void addMemtable(Memtable memtable) {
        memtables.add(memtable);
        replaceView(view.files());
    }

    public void removeMemtable(Memtable memtable) {
        memtables.remove(memtable);
        replaceView(view.files());
    }

    /** Returns the manifest of the current view. */
    public Manifest getManifest() {
        return manifest;
    }

    /** Returns the open files as they would be visible after change, which must add none. */
    public List<LiveFile> previewFiles(UnaryOperator<Manifest> change) {
        Manifest changed = change.apply(manifest);
        return changed.equals(manifest)
                ? view.files().listAll()
                : changed.files().stream()
                        .filter(this::isOpen)
                        .map(entry -> changed.describeFile(entry, getUse(entry.id()).file))
                        .toList();
    }

    public long getGeneration() {
        return manifest.generation();
    }

    /** Sets what runs when an edit is durable, before it takes effect. */
    public void setGenerationListener(Runnable listener) {
        generationListener = listener;
    }

    /**
     * Returns the entries whose files the start could not open. They are in no view, but discards keep applying to them.
     * No tombstone may be purged while there is one.
     */
    public List<FileEntry> listUnreadableFiles() {
        return manifest.files().stream().filter(entry -> !isOpen(entry)).toList();
    }

    private boolean isOpen(FileEntry entry) {
        return usesByFileId.containsKey(entry.id());
    }

    /** Adds one of {@link #listUnreadableFiles} to the view. The catalog then owns file. */
    void addReopenedFile(SortedFile file) {
        if (isClosed) {
            tasks.runCleanup(file::close);
            return;
        }
        usesByFileId.put(file.getId(), new FileUse(file));
        replaceFiles();
    }

    public boolean isLive(long fileId) {
        return manifest.files().stream().anyMatch(entry -> entry.id() == fileId);
    }

    /**
     * Durably applies change to the manifest, after all earlier edits, then replaces the view and deletes the files
     * of which nothing is visible any more. A failure stops the engine.
     *
     * @param addedFiles the files that change adds, which the catalog then owns
     * @param onCommit runs in the task that replaces the view, and may pin any of addedFiles
     */
    public CompletableFuture<Void> edit(
            List<SortedFile> addedFiles, UnaryOperator<Manifest> change, Runnable onCommit) {
        if (isClosed) {
            // A scanner outlives the engine, and may still report damage. The next start finds that again.
            addedFiles.forEach(file -> tasks.runCleanup(file::close));
            return CompletableFuture.failedFuture(StorageTasks.createClosedException());
        }
        var edit =
                new Edit(addedFiles.stream().map(FileUse::new).toList(), change, onCommit, new CompletableFuture<>());
        edit.addedUses().forEach(use -> usesByFileId.put(use.file.getId(), use));
        pendingEdits.add(edit);
        if (pendingEdits.size() == 1) {
            // Edits that wait for the same write share the next one, so compaction steps do not queue before a flush.
            lastWrite = lastWrite
                    .handle((_, failure) -> Optional.ofNullable(failure))
                    .thenCompose(this::writePendingEdits);
            tasks.requireSuccess(lastWrite);
        }
        return edit.result();
    }

    private CompletableFuture<Void> writePendingEdits(Optional<Throwable> earlierFailure) {
        List<Edit> edits = List.copyOf(pendingEdits);
        pendingEdits.clear();
        List<FileUse> addedUses =
                edits.stream().flatMap(edit -> edit.addedUses().stream()).toList();
        return (earlierFailure.isEmpty()
                        ? writeManifest(applyEdits(edits))
                        : CompletableFuture.<Manifest>failedFuture(earlierFailure.get()))
                .whenComplete((newManifest, failure) -> {
                    if (failure != null) {
                        // They are not deleted, since the new manifest may be on disk.
                        addedUses.forEach(use -> removeUsers(use.file, 0));
                        edits.forEach(edit -> edit.result().completeExceptionally(Futures.unwrap(failure)));
                        return;
                    }
                    // These stay open for onCommit, even if a discard in the same write has hidden them.
                    addedUses.forEach(use -> use.file.addUsers(1));
                    install(newManifest, addedUses);
                    edits.forEach(edit -> edit.onCommit().run());
                    addedUses.forEach(use -> removeUsers(use.file, 1));
                    edits.forEach(edit -> edit.result().complete(null));
                })
                .thenRun(() -> {});
    }

    private Manifest applyEdits(List<Edit> edits) {
        Manifest changed = manifest;
        for (Edit edit : edits) {
            changed = edit.change().apply(changed);
        }
        return removeObsoleteParts(changed).withNextGeneration();
    }

    private CompletableFuture<Manifest> writeManifest(Manifest newManifest) {
        return tasks.retryWhileDiskFull(() -> tasks.runPaced(JobKind.FLUSH, () -> {
            manifestFile.write(newManifest);
            return newManifest;
        }));
    }

    /** Removes the files of which nothing is visible, and the discards that affect no file. */
    private Manifest removeObsoleteParts(Manifest changed) {
        var entries = new ArrayList<FileEntry>();
        for (FileEntry entry : changed.files()) {
            if (!isOpen(entry)) {
                entries.add(entry);
                continue;
            }
            LiveFile source = getUse(entry.id()).describe(entry, changed);
            if (!source.getSpans().isEmpty()) {
                entries.add(
                        source.hasHiddenAtoms() || entry.discardSequence() == changed.discardSequence()
                                ? entry
                                : entry.withDiscardSequence(changed.discardSequence()));
            }
        }
        // A compaction that starts before this edit is installed derives its files from the current manifest.
        return changed.withFiles(entries)
                .pruneDiscards(retainedDiscardSequences.stream().reduce(manifest.discardSequence(), Math::min));
    }

    private void install(Manifest newManifest, List<FileUse> addedUses) {
        var obsoleteIds = new TreeSet<Long>();
        manifest.files().forEach(entry -> obsoleteIds.add(entry.id()));
        addedUses.forEach(use -> obsoleteIds.add(use.file.getId()));
        newManifest.files().forEach(entry -> obsoleteIds.remove(entry.id()));
        manifest = newManifest;
        generationListener.run();
        replaceFiles();
        obsoleteIds.forEach(
                fileId -> tasks.runCleanup(() -> manifestFile.fileSystem().deleteGradually(store.getPath(fileId))));
    }

    private void replaceFiles() {
        List<LiveFile> oldFiles = view.files().listAll();
        replaceView(new FileSet(pin(manifest.files().stream()
                .filter(this::isOpen)
                .map(entry -> getUse(entry.id()).describe(entry, manifest))
                .toList())));
        unpin(oldFiles);
    }

    private void replaceView(FileSet files) {
        view = new View(view.sequence() + 1, List.copyOf(memtables), files, manifest.discardSequence());
    }

    /** Closes the files, each as soon as it is not pinned. No edit may be running. */
    public void close() {
        isClosed = true;
        unpin(view.files().listAll());
        memtables.clear();
        replaceView(new FileSet(List.of()));
    }
}
