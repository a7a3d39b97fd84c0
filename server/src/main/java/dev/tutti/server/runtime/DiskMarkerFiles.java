package dev.tutti.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a node's {@link DiskMarker} on this machine. */
public final class DiskMarkerFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMarkerFiles.class);
    private static final Path KERNEL_BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** A marker on any other type could be restored with an image of its volume. */
    private static final Set<String> MEMORY_FILE_SYSTEM_TYPES = Set.of("tmpfs", "ramfs", "devtmpfs");

    private DiskMarkerFiles() {}

    /**
     * Opens the marker of the node at listenAddress and dataDirectory, in this user's subdirectory of markerDirectory.
     * The node runs without one if that is not memory-backed, or if none exists and none can be created.
     *
     * @throws IOException if a marker exists but cannot be updated, since it would then attest to an earlier state
     */
    public static DiskMarker openMarker(
            FileSystem fileSystem, Path markerDirectory, String listenAddress, Path dataDirectory) throws IOException {
        Path directory = markerDirectory.resolve("tutti-" + System.getProperty("user.name"));
        long pathHash =
                Bytes.computeHash(dataDirectory.toAbsolutePath().toString().getBytes(UTF_8));
        Path file = directory.resolve(listenAddress + "-" + Long.toHexString(pathHash));
        boolean hasMarker = Files.exists(file);
        try {
            String kernelBootId = Files.readString(KERNEL_BOOT_ID_FILE);
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            String type = Files.getFileStore(directory).type();
            if (!MEMORY_FILE_SYSTEM_TYPES.contains(type)) {
                return runWithoutMarker(
                        markerDirectory, "its file system has type=" + type + ", but must be tmpfs or ramfs");
            }
            requirePrivateDirectory(directory);
            DiskMarker marker = DiskMarker.open(fileSystem, file, kernelBootId);
            mapMarker(marker, file);
            return marker;
        } catch (IOException e) {
            if (hasMarker) {
                throw new IOException("cannot update the disk marker " + file + "; fix that, or delete it: " + e, e);
            }
            return runWithoutMarker(markerDirectory, e.toString());
        }
    }

    private static void mapMarker(DiskMarker marker, Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            marker.setMapping(channel.map(FileChannel.MapMode.READ_WRITE, 0, DiskMarker.INITIAL_FILE_BYTES));
        } catch (IOException e) {
            LOGGER.debug("Cannot map the disk marker {}, so each update is a system call: {}", file, e.toString());
        }
    }

    private static DiskMarker runWithoutMarker(Path markerDirectory, String cause) {
        LOGGER.warn(
                "No marker in marker_directory={}, so every restart waits for all other replicas: {}",
                markerDirectory,
                cause);
        return DiskMarker.createVolatile();
    }

    /** Whoever can write a marker can make the node trust an old disk. */
    private static void requirePrivateDirectory(Path directory) throws IOException {
        var attributes = Files.readAttributes(directory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))
                || attributes.permissions().contains(PosixFilePermission.GROUP_WRITE)
                || attributes.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
            throw new IOException(directory + " must be writable by the node's user alone");
        }
    }
}
