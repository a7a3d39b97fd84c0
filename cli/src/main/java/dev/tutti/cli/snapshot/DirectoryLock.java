package dev.tutti.cli.snapshot;

import dev.tutti.cli.support.CommandException;
import dev.tutti.replication.snapshot.SnapshotDirectory;
import dev.tutti.server.backup.SnapshotManifest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;

/** One command's exclusive right to write a snapshot's directory. It ends with the process. */
final class DirectoryLock implements Closeable {
    private final SnapshotDirectory directory;
    private final FileChannel channel;

    private DirectoryLock(SnapshotDirectory directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    /** @throws CommandException if another command has the directory, or it holds anything but an incomplete snapshot */
    static DirectoryLock acquireLock(SnapshotDirectory directory) throws IOException {
        // The files hold all data and the roles' password hashes.
        Files.createDirectories(
                directory.root(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        requireUnused(directory);
        var lock = new DirectoryLock(
                directory,
                FileChannel.open(directory.getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            if (!lock.tryLock()) {
                throw new CommandException("another tutti snapshot is writing to --directory=" + directory.root());
            }
            // The previous holder may have completed the snapshot since the first check.
            requireUnused(directory);
            for (Path entry : listEntries(directory)) {
                if (SnapshotManifest.isPartialFile(entry)) {
                    Files.delete(entry);
                }
            }
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static void requireUnused(SnapshotDirectory directory) throws IOException {
        List<Path> entries = listEntries(directory);
        if (entries.contains(directory.getManifest())
                || !(entries.contains(directory.getIncompleteManifest())
                        || entries.stream()
                                .allMatch(entry -> entry.equals(directory.getLockFile())
                                        || SnapshotManifest.isPartialFile(entry)))) {
            throw new CommandException("--directory=" + directory.root() + " must be new or empty");
        }
    }

    private static List<Path> listEntries(SnapshotDirectory directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory.root())) {
            return entries.toList();
        }
    }

    /** Keeps the lock file of an incomplete snapshot, or two commands could lock different files of that name. */
    @Override
    public void close() throws IOException {
        channel.close();
        if (Files.exists(directory.getManifest())) {
            Files.deleteIfExists(directory.getLockFile());
        }
    }
}
