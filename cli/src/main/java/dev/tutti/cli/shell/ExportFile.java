package dev.tutti.cli.shell;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/**
 * The destination of COPY TO. A regular file is replaced only by complete and durable content, and keeps its mode and
 * the symbolic links to it. A device, pipe or open descriptor, such as /dev/stdout, is written in place.
 */
final class ExportFile {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc");
    private static final int MAX_LINK_COUNT = 40;

    interface Content {
        /** Writes and flushes the content, without closing {@code output}, and returns its row count. */
        long writeRows(OutputStream output) throws IOException;
    }

    private ExportFile() {}

    /** Returns the row count of {@code content}. */
    static long writeFile(Path file, Content content) throws IOException {
        Path target = resolveLinks(file);
        Path descriptors = PROCESS_DIRECTORY.resolve("self/fd");
        if (target.startsWith(PROCESS_DIRECTORY) && Files.isSameFile(getDirectory(target), descriptors)) {
            // A second descriptor of a redirected stream would have its own offset, and the two would overwrite each
            // other.
            if (target.endsWith("1")) {
                return content.writeRows(new FileOutputStream(FileDescriptor.out));
            } else if (target.endsWith("2")) {
                return content.writeRows(new FileOutputStream(FileDescriptor.err));
            }
        }
        if (target.startsWith(PROCESS_DIRECTORY) || (Files.exists(target) && !Files.isRegularFile(target))) {
            try (OutputStream output = Files.newOutputStream(target, APPEND)) {
                return content.writeRows(output);
            }
        }
        return replaceFile(target, content);
    }

    /** Also follows a link whose target does not exist yet, but not a descriptor's link to its open file. */
    private static Path resolveLinks(Path file) throws IOException {
        Path path = file.toAbsolutePath();
        for (int linkCount = 0; linkCount < MAX_LINK_COUNT; linkCount++) {
            path = getDirectory(path).toRealPath().resolve(path.getFileName() == null ? path : path.getFileName());
            if (path.startsWith(PROCESS_DIRECTORY) || !Files.isSymbolicLink(path)) {
                return path;
            }
            path = path.resolveSibling(Files.readSymbolicLink(path));
        }
        throw new FileSystemException(file.toString(), null, "too many levels of symbolic links");
    }

    private static Path getDirectory(Path absolutePath) {
        return Objects.requireNonNullElse(absolutePath.getParent(), absolutePath);
    }

    private static long replaceFile(Path target, Content content) throws IOException {
        Path partialFile = Path.of(target + ".partial");
        try (FileChannel channel = FileChannel.open(partialFile, CREATE, WRITE, LinkOption.NOFOLLOW_LINKS)) {
            // The lock's previous owner may have renamed the file since it was opened.
            if (channel.tryLock() == null || !Files.exists(partialFile)) {
                throw new FileSystemException(target.toString(), null, "another export is writing this file");
            }
            long rowCount;
            try {
                channel.truncate(0);
                if (Files.exists(target)) {
                    Files.setPosixFilePermissions(partialFile, Files.getPosixFilePermissions(target));
                }
                rowCount = content.writeRows(Channels.newOutputStream(channel));
                channel.force(true);
                Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException | RuntimeException e) {
                Files.deleteIfExists(partialFile);
                throw e;
            }
            try (FileChannel directory = FileChannel.open(getDirectory(target))) {
                directory.force(true);
            }
            return rowCount;
        }
    }
}
