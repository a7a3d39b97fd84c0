package dev.tutti.storage.engine;

import dev.tutti.core.bytes.MalformedDataException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.UnreadableSectorException;
import dev.tutti.storage.DamageReport;
import dev.tutti.storage.StorageSettings;
import dev.tutti.storage.catalog.DamageTracker;
import dev.tutti.storage.catalog.Manifest;
import dev.tutti.storage.catalog.Manifest.FileEntry;
import dev.tutti.storage.catalog.ManifestFile;
import dev.tutti.storage.compaction.QuarantinedFiles;
import dev.tutti.storage.file.FileStore;
import dev.tutti.storage.file.SortedFile;
import dev.tutti.storage.log.FramePayload;
import dev.tutti.storage.log.LogLayout;
import dev.tutti.storage.log.LogRecord;
import dev.tutti.storage.log.LogRecovery;
import dev.tutti.storage.memtable.Memtable;
import dev.tutti.storage.migration.Version1Migration;
import dev.tutti.storage.rows.KeySelection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens a shard's directory after any crash, in the steps {@link #read}, {@link #writeManifest} and {@link #repair}.
 * Unless it finds damage, an empty directory or format version 1, it needs no free space. Every step may itself be
 * interrupted by a crash. Methods block.
 */
final class ShardRecovery {
    /** @param endPosition the end of the node's log */
    record Result(
            int shard,
            ManifestFile manifestFile,
            Manifest manifest,
            FileStore store,
            List<SortedFile> files,
            Memtable memtable,
            SortedMap<String, byte[]> state,
            long endPosition) {}

    private final ManifestFile manifestFile;
    private final FileSystem fileSystem;
    private final Path directory;
    private final Path logDirectory;
    private final int shard;
    private final StorageSettings settings;
    private final Memtable memtable;
    private final SortedMap<String, byte[]> state = new TreeMap<>();
    private final List<SortedFile> files = new ArrayList<>();
    private final List<Path> corruptPaths = new ArrayList<>();

    /** In the order of their replay. */
    private final List<LogRecovery> logs = new ArrayList<>();

    private @Nullable Manifest storedManifest;
    private @Nullable Manifest manifest;
    private @Nullable FileStore store;

    ShardRecovery(ManifestFile manifestFile, Path logDirectory, int shard, StorageSettings settings) {
        this.manifestFile = manifestFile;
        this.logDirectory = logDirectory;
        this.shard = shard;
        this.settings = settings;
        fileSystem = manifestFile.fileSystem();
        directory = manifestFile.directory();
        memtable = new Memtable(settings);
    }

    /**
     * Opens the files and replays the log. It changes no content, so shards run it concurrently.
     *
     * @param randomId see {@link FileStore}
     */
    void read(long randomId) throws IOException {
        fileSystem.createDirectories(directory);
        // The last process may have been killed between renaming a file and syncing the directory.
        fileSystem.syncDirectory(directory);
        Manifest stored = manifestFile.read();
        storedManifest = stored;
        long lastFileId = stored == null
                ? 0
                : stored.files().stream().mapToLong(FileEntry::id).max().orElse(0);
        store = new FileStore(directory, fileSystem, settings, lastFileId, randomId);
        if (stored == null) {
            return;
        }
        if (stored.layout().rangeCount() != settings.rangeCount()) {
            throw new IOException(directory + " was created with rangeCount="
                    + stored.layout().rangeCount() + ", not " + settings.rangeCount());
        }
        manifest = openFiles(stored, store, files);
        Manifest.Checkpoint checkpoint = stored.checkpoint();
        state.putAll(checkpoint.state());
        Version1Migration.replayOwnLog(stored, manifestFile, this::applyRecord).ifPresent(logs::add);
        if (stored.layout().isLogShared()) {
            var log = new LogRecovery(fileSystem, stored.layout().locateLog(logDirectory));
            logs.add(log);
            log.replay(
                    checkpoint.logPosition(),
                    stored.layout().isLogCreated(),
                    payload -> FramePayload.readSections(payload, shard, this::applyRecord));
        }
    }

    private void applyRecord(LogRecord record) {
        switch (record) {
            case LogRecord.Write write -> memtable.apply(write.mutation());
            case LogRecord.PutState change -> change.applyTo(state);
        }
    }

    Optional<Manifest.Layout> findSharedLayout() {
        return Optional.ofNullable(storedManifest)
                .map(stored -> stored.layout().withLogCreated(false))
                .filter(Manifest.Layout::isLogShared);
    }

    long getEndPosition() {
        return logs.isEmpty() ? 0 : logs.getLast().getEndPosition();
    }

    boolean endsWithRecords() {
        return findSharedLayout().isPresent() && logs.getLast().endsWithRecords();
    }

    /**
     * Durably records the damage, and makes the shard use the shared log.
     *
     * @param endPosition the greatest end of the log that any shard found
     * @param hasLog whether the shared log has files, which proves that every shard had a manifest
     */
    void writeManifest(Manifest.Layout layout, long endPosition, boolean hasLog) throws IOException {
        Manifest result = manifest == null ? createManifest(layout, endPosition, hasLog) : manifest;
        for (LogRecovery log : logs) {
            String damage = log.getDamage();
            if (damage != null) {
                result = addDamage(result, true, damage);
            }
        }
        if (findSharedLayout().isPresent() && getEndPosition() < endPosition) {
            result = addDamage(result, true, "log is corrupt from position " + getEndPosition() + " to " + endPosition);
        }
        result = Version1Migration.joinSharedLog(result, layout, endPosition);
        for (Path path : corruptPaths) {
            fileSystem.rename(path, QuarantinedFiles.findUnusedPath(fileSystem, path));
            fileSystem.syncDirectory(directory);
        }
        if (!result.equals(storedManifest)) {
            manifestFile.write(result);
        }
        manifest = result;
    }

    /** The manifest is the first file of a directory, so any other file proves that it was lost. */
    private Manifest createManifest(Manifest.Layout layout, long endPosition, boolean hasLog) throws IOException {
        Manifest empty = Manifest.createEmpty(layout, endPosition);
        quarantineFiles(fileSystem, directory);
        boolean isLost = hasLog
                || fileSystem.list(directory).stream()
                        .anyMatch(name ->
                                name.equals(ManifestFile.NAME) || name.startsWith(QuarantinedFiles.NAME_PREFIX));
        return isLost ? addDamage(empty, true, "the manifest of " + directory + " is missing or corrupt") : empty;
    }

    static void quarantineFiles(FileSystem fileSystem, Path directory) throws IOException {
        for (String name : fileSystem.list(directory)) {
            if (FileStore.parseFileId(name).isPresent()
                    || LogLayout.parseSegment(name).isPresent()) {
                Path file = directory.resolve(name);
                fileSystem.rename(file, QuarantinedFiles.findUnusedPath(fileSystem, file));
            }
        }
        fileSystem.syncDirectory(directory);
    }

    /**
     * Makes a missing log detectable before the first flush, when it would look like one that was never created. Call
     * this once every shard has written its manifest.
     */
    void recordLogCreation() throws IOException {
        Manifest current = Objects.requireNonNull(manifest, "the manifest is not written");
        Manifest.Layout layout = current.layout();
        if (!layout.isLogCreated() && current.checkpoint().logPosition() == layout.logStartPosition()) {
            layout.locateLog(logDirectory).createFirstSegment(fileSystem);
            manifest = current.withLayout(layout.withLogCreated(true));
            manifestFile.write(manifest);
        }
    }

    /** Call this once every shard has written its manifest. */
    Result repair(long endPosition) throws IOException {
        Manifest result = Objects.requireNonNull(manifest, "the manifest is not written");
        for (LogRecovery log : logs) {
            log.repairSegments();
            log.rewriteLastFrame();
        }
        deleteUnlistedFiles(result);
        if (!Version1Migration.needsOwnLog(result)) {
            Version1Migration.deleteOwnLog(manifestFile);
        }
        return new Result(
                shard, manifestFile, result, Objects.requireNonNull(store), files, memtable, state, endPosition);
    }

    /** Adds the intact files to files, and returns the manifest without the missing and the corrupt ones. */
    private Manifest openFiles(Manifest storedManifest, FileStore store, List<SortedFile> files) throws IOException {
        Manifest manifest = storedManifest;
        for (FileEntry entry : storedManifest.files()) {
            Path path = store.getPath(entry.id());
            String defect = "missing";
            try {
                if (fileSystem.exists(path)) {
                    files.add(entry.open(store));
                    continue;
                }
            } catch (UnreadableSectorException e) {
                checkFirstSectorIsReadable(path);
                manifest = addDamage(manifest.removeFromRun(entry.id()), false, String.valueOf(e.getMessage()));
                continue;
            } catch (MalformedDataException e) {
                corruptPaths.add(path);
                defect = "corrupt: " + e.getMessage();
            }
            manifest = addDamage(manifest.removeFiles(List.of(entry.id())), false, path + " is " + defect);
        }
        return manifest;
    }

    /** An I/O error at both ends of a file indicates an outage of the device, after which a start needs no rebuild. */
    private void checkFirstSectorIsReadable(Path path) throws IOException {
        try (FileHandle handle = fileSystem.open(path, FileSystem.Mode.READ)) {
            handle.read(0, new byte[1], 0, (int) Math.min(1, handle.getSize()));
        }
    }

    private Manifest addDamage(Manifest manifest, boolean isStateLost, String description) {
        DamageReport previous = manifest.damage();
        return manifest.withDamage(DamageTracker.extendReport(
                previous,
                previous == null ? 1 : previous.sequence() + 1,
                KeySelection.createAllRanges(settings.rangeCount()),
                isStateLost,
                description));
    }

    private void deleteUnlistedFiles(Manifest manifest) throws IOException {
        for (String name : fileSystem.list(directory)) {
            OptionalLong fileId = FileStore.parseFileId(name);
            if (fileId.isPresent() && manifest.files().stream().noneMatch(entry -> entry.id() == fileId.getAsLong())) {
                fileSystem.delete(directory.resolve(name));
            }
        }
    }
}
