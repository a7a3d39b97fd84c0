package dev.tutti.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.core.bytes.FormatVersion;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.config.NodeOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory, locked against every other node until it is closed or the process ends. */
public final class DataDirectory implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final FormatVersion FORMAT = FormatVersion.DATA_DIRECTORY;
    private static final Pattern LAYOUT = Pattern.compile("format_version=([1-9]\\d{0,2})\nshards=([1-9]\\d{0,2})\n");

    /** Closing any descriptor of a file releases a process's POSIX lock, so the process must not open it twice. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final FileSystem fileSystem;
    private final Path path;
    private final FileChannel lockFile;

    private DataDirectory(FileSystem fileSystem, Path path, FileChannel lockFile) {
        this.fileSystem = fileSystem;
        this.path = path;
        this.lockFile = lockFile;
    }

    /** Creates the directory if it is absent, and locks it. */
    public static DataDirectory lock(FileSystem fileSystem, Path directory) throws IOException {
        if (!fileSystem.exists(directory)) {
            fileSystem.createDirectories(directory.toAbsolutePath());
            restrictPermissions(directory, "rwx------");
        }
        Path path = directory.toRealPath();
        // The operator chooses the mode of an existing directory, but this one holds the roles' password hashes.
        Path metadataDirectory = path.resolve("cluster");
        fileSystem.createDirectories(metadataDirectory);
        restrictPermissions(metadataDirectory, "rwxrwx---");
        if (LOCKED_DIRECTORIES.add(path)) {
            FileChannel lockFile =
                    FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            var dataDirectory = new DataDirectory(fileSystem, path, lockFile);
            if (lockFile.tryLock() != null) {
                return dataDirectory;
            }
            dataDirectory.close();
        }
        throw new ConfigurationException("data_directory=" + path + " is in use by another node");
    }

    private static void restrictPermissions(Path directory, String maxPermissions) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
        if (permissions.retainAll(PosixFilePermissions.fromString(maxPermissions))) {
            try {
                Files.setPosixFilePermissions(directory, permissions);
            } catch (FileSystemException e) {
                // Only the owner may change the mode, and a node may have access through its group.
                LOGGER.warn(
                        "Cannot close {} to other users, who may read the roles' password hashes: {}. Run chmod o= on it as its owner",
                        directory,
                        e.getReason());
            }
        }
    }

    Path getPath() {
        return path;
    }

    /** Returns the configured shard count, or else that of the last start, and records it. */
    int resolveShardCount(NodeOptions options) throws IOException {
        int configuredCount = options.shards();
        Path file = path.resolve("layout");
        if (!fileSystem.exists(file)) {
            writeLayout(file, options.getEffectiveShardCount());
        }
        Matcher layout = LAYOUT.matcher(new String(fileSystem.readAllBytes(file), UTF_8));
        if (!layout.matches() || !FORMAT.isReadable(Integer.parseInt(layout.group(1)))) {
            throw new ConfigurationException(file + " is damaged or was written by another release; this one reads only"
                    + " format_version=" + FORMAT.getOldest() + " to " + FORMAT.getCurrent());
        }
        int recordedCount = Integer.parseInt(layout.group(2));
        int shardCount = configuredCount > 0 ? configuredCount : recordedCount;
        // Storage changes the rest as it opens. From here on, an earlier release refuses the directory.
        if (shardCount != recordedCount || Integer.parseInt(layout.group(1)) < FORMAT.getCurrent()) {
            writeLayout(file, shardCount);
        }
        return shardCount;
    }

    private void writeLayout(Path file, int shardCount) throws IOException {
        String layout = "format_version=" + FORMAT.getCurrent() + "\nshards=" + shardCount + "\n";
        fileSystem.replaceAtomically(file, layout.getBytes(UTF_8));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
        LOCKED_DIRECTORIES.remove(path);
    }
}
