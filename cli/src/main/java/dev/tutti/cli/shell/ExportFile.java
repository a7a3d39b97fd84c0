package dev.tutti.cli.shell;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tutti.server.runtime.DiskFileSystem;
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
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The destination of COPY TO. A regular file is replaced only by complete and durable content, and keeps its mode and access control list, its owner and
 * group as far as permitted, and the symbolic links to it. A device, pipe or open descriptor, such as /dev/stdout, is written in place.
 */
final class ExportFile {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc");
    private static final int MAX_LINK_COUNT = 40;
    private static final Pattern FLAGS = Pattern.compile("flags:\\s*([0-7]+)");
    private static final int O_ACCMODE = 3;
    private static final int O_RDONLY = 0;
    private static final int O_CLOEXEC = 1 << 19;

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
            String descriptor = String.valueOf(target.getFileName());
            if (!isInheritedForWriting(descriptor)) {
                throw new FileSystemException(
                        file.toString(), null, "descriptor " + descriptor + " was not passed to the shell for writing");
            } else if (Files.isRegularFile(target)) {
                return content.writeRows(new DescriptorOutputStream(Integer.parseInt(descriptor)));
            }
        }
        if (target.startsWith(PROCESS_DIRECTORY) || (Files.exists(target) && !Files.isRegularFile(target))) {
            try (OutputStream output = Files.newOutputStream(target, APPEND)) {
                return content.writeRows(output);
            }
        }
        return replaceFile(target, content);
    }

    /** Any other descriptor is an input or one of the JVM's own files, which its link would open for writing. */
    private static boolean isInheritedForWriting(String descriptor) throws IOException {
        Path description = PROCESS_DIRECTORY.resolve("self/fdinfo").resolve(descriptor);
        return Files.isRegularFile(description)
                && FLAGS.matcher(Files.readString(description))
                        .results()
                        .limit(1)
                        .map(match -> Integer.parseInt(match.group(1), 8))
                        .anyMatch(flags -> (flags & O_ACCMODE) != O_RDONLY && (flags & O_CLOEXEC) == 0);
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
                    copyAccessRights(target, partialFile);
                }
                rowCount = content.writeRows(Channels.newOutputStream(channel));
                channel.force(true);
                Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException | RuntimeException e) {
                Files.deleteIfExists(partialFile);
                throw e;
            }
            new DiskFileSystem().syncDirectory(getDirectory(target));
            return rowCount;
        }
    }

    /** The permissions of the group of source pass to target only if isGroupKept. */
    static void copyPermissions(Path source, Path target, boolean isGroupKept) throws IOException {
        var permissions = new HashSet<>(Files.getPosixFilePermissions(source));
        byte[] acl = PosixAcls.readAcl(source);
        // With an access control list, the group bits of the mode are its mask.
        if (!isGroupKept && acl.length > 0) {
            PosixAcls.clearGroupPermissions(acl);
        } else if (!isGroupKept) {
            permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
        }
        PosixAcls.writeAcl(target, acl);
        Files.setPosixFilePermissions(target, permissions);
    }

    /** Only root can set another owner, and only a member of a group can set that group. */
    private static void copyAccessRights(Path source, Path target) throws IOException {
        PosixFileAttributes original = Files.readAttributes(source, PosixFileAttributes.class);
        var view = Files.getFileAttributeView(target, PosixFileAttributeView.class);
        boolean isGroupKept = true;
        try {
            view.setGroup(original.group());
        } catch (FileSystemException _) {
            isGroupKept = false;
        }
        copyPermissions(source, target, isGroupKept);
        try {
            view.setOwner(original.owner());
        } catch (FileSystemException _) {
            // The exporting user owns the new file.
        }
    }
}
