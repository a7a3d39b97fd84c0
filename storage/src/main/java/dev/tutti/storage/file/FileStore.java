package dev.tutti.storage.file;

import dev.tutti.core.runtime.FileSystem;
import dev.tutti.storage.StorageSettings;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the sorted files of one engine share: their directory, their ids and the index cache. Thread-safe. */
public final class FileStore {
    private static final Pattern FILE_NAME = Pattern.compile("data-(\\d{1,18})\\.sst");

    private final Path directory;
    private final FileSystem fileSystem;
    private final StorageSettings settings;
    private final IndexCache indexCache;
    private final AtomicLong lastFileId;
    private final long randomId;
    private final LongFunction<Path> getPath;

    /** @param randomId drawn anew for each instance; with a file's id it forms that file's unique id */
    public FileStore(Path directory, FileSystem fileSystem, StorageSettings settings, long lastFileId, long randomId) {
        this(directory, fileSystem, settings, lastFileId, randomId, fileId -> locateFile(directory, fileId));
    }

    private FileStore(
            Path directory,
            FileSystem fileSystem,
            StorageSettings settings,
            long lastFileId,
            long randomId,
            LongFunction<Path> getPath) {
        this.getPath = getPath;
        this.randomId = randomId;
        this.directory = directory;
        this.fileSystem = fileSystem;
        this.settings = settings;
        this.lastFileId = new AtomicLong(lastFileId);
        indexCache = new IndexCache(settings.indexCacheBytes());
    }

    /** Returns a store of existing files that have other names than an engine gives them. */
    public static FileStore createReadOnly(
            Path directory, FileSystem fileSystem, StorageSettings settings, LongFunction<Path> getPath) {
        return new FileStore(directory, fileSystem, settings, 0, 0, getPath);
    }

    /** Returns the id of the sorted file with that name, if it names one. */
    public static OptionalLong parseFileId(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        return matcher.matches() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    }

    /** Does no I/O. */
    public SortedFileWriter createWriter(FileOptions options) {
        long fileId = lastFileId.incrementAndGet();
        return new SortedFileWriter(this, fileId, new UUID(randomId, fileId), options);
    }

    /** Does no I/O. */
    public IncomingFile createIncomingFile() {
        return new IncomingFile(this, lastFileId.incrementAndGet());
    }

    /** Files that are created later have greater ids. */
    public long getLastFileId() {
        return lastFileId.get();
    }

    public Path getPath(long fileId) {
        return getPath.apply(fileId);
    }

    public static Path locateFile(Path directory, long fileId) {
        return directory.resolve("data-" + fileId + ".sst");
    }

    /** Returns the heap of the cached segment indexes, and of the roots of all open files. */
    public long getCachedIndexBytes() {
        return indexCache.getSizeBytes();
    }

    Path getDirectory() {
        return directory;
    }

    FileSystem getFileSystem() {
        return fileSystem;
    }

    StorageSettings getSettings() {
        return settings;
    }

    IndexCache getIndexCache() {
        return indexCache;
    }
}
