package dev.tutti.server.runtime;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine's file system. */
public sealed class DiskFileSystem implements FileSystem permits ScratchFileSystem {
    /** A file takes three descriptors, so read-only files get 10% of the limit; see {@link DescriptorShare}. */
    private static final int DESCRIPTOR_LIMIT_PER_READ_ONLY_FILE = 30;

    private final DescriptorCache descriptors;
    private final FileReclaimer reclaimer = new FileReclaimer();
    private volatile @Nullable StandbyFiles standbyFiles;

    public DiskFileSystem() {
        this(DescriptorShare.DESCRIPTOR_LIMIT / DESCRIPTOR_LIMIT_PER_READ_ONLY_FILE);
    }

    DiskFileSystem(long maxReadOnlyFileCount) {
        descriptors = new DescriptorCache(maxReadOnlyFileCount, file -> openDescriptors(file, Mode.READ));
    }

    /**
     * Lets {@link #replaceAtomically} work without free space within directory, which the caller has locked.
     * Its content there must be in {@link dev.tutti.core.bytes.MirroredFormat}, and may be padded.
     */
    public void createStandbyFiles(Path directory, int shardCount) throws IOException {
        var files = new StandbyFiles(this, directory, shardCount);
        files.allocateFiles();
        standbyFiles = files;
    }

    @Override
    public void replaceAtomically(Path file, byte[] content) throws IOException {
        StandbyFiles files = standbyFiles;
        try {
            if (files == null || !files.isOccupiedBy(file) || !files.tryReplace(file, content)) {
                FileSystem.super.replaceAtomically(file, content);
            }
        } catch (DiskFullException e) {
            if (files == null || !files.tryReplace(file, content)) {
                throw e;
            }
        }
        if (files != null) {
            files.recordReplacement(file, content.length);
            files.allocateFiles();
        }
    }

    @Override
    public FileHandle open(Path file, Mode mode) throws IOException {
        return mode == Mode.READ
                ? descriptors.openFile(file)
                : descriptors.openWithRetry(file, path -> openDescriptors(path, mode));
    }

    private static DiskFileHandle openDescriptors(Path file, Mode mode) throws IOException {
        FileChannel channel = switch (mode) {
            case READ -> FileChannel.open(file, READ);
            case WRITE -> openOrCreate(file);
            case SYNCHRONOUS -> FileChannel.open(file, WRITE, DSYNC);
        };
        if (!Linux.IS_AVAILABLE) {
            return new DiskFileHandle(file, channel, DiskFileHandle.NO_DESCRIPTOR, false, DiskFileHandle.NO_DESCRIPTOR);
        }
        boolean isDirect = mode == Mode.SYNCHRONOUS;
        return new DiskFileHandle(
                file,
                channel,
                isDirect ? Linux.openForDirectWrites(file) : Linux.openForPointReads(file),
                isDirect,
                mode == Mode.READ ? Linux.openForDirectReads(file) : DiskFileHandle.NO_DESCRIPTOR);
    }

    private static FileChannel openOrCreate(Path file) throws IOException {
        try {
            return FileChannel.open(file, READ, WRITE, CREATE);
        } catch (IOException e) {
            throw DiskFileHandle.classifyFailure(file, e);
        }
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) {
            return;
        }
        createDirectories(parent);
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw DiskFileHandle.classifyFailure(directory, e);
        }
        syncDirectory(parent);
    }

    @Override
    public List<String> list(Path directory) throws IOException {
        try (Stream<Path> entries = descriptors.openWithRetry(directory, Files::list)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public boolean exists(Path file) throws IOException {
        try {
            file.getFileSystem().provider().checkAccess(file);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        descriptors.pinFiles(source);
        descriptors.pinFiles(target);
        try {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw DiskFileHandle.classifyFailure(target, e);
        }
    }

    @Override
    public void createLink(Path link, Path file) throws IOException {
        try {
            Files.createLink(link, file);
        } catch (IOException e) {
            throw DiskFileHandle.classifyFailure(link, e);
        }
    }

    @Override
    public int countLinks(Path file) throws IOException {
        try {
            return (Integer) Files.getAttribute(file, "unix:nlink");
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    @Override
    public void delete(Path file) throws IOException {
        descriptors.pinFiles(file);
        Files.deleteIfExists(file);
    }

    @Override
    public void deleteGradually(Path file) throws IOException {
        descriptors.pinFiles(file);
        reclaimer.deleteFile(file);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = descriptors.openWithRetry(directory, path -> FileChannel.open(path, READ))) {
            channel.force(true);
        }
    }

    @Override
    public long getFileIdentity(Path file) throws IOException {
        // The device number is left out, since it may change at a reboot.
        String identity = Files.getAttribute(file, "unix:ino") + "/" + Files.getAttribute(file, "creationTime");
        return Bytes.computeHash(identity.getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public long getUsableBytes(Path directory) {
        return directory.toFile().getUsableSpace();
    }

    /** A device that Linux does not describe, such as an overlay or a network file system, gets the largest size. */
    @Override
    public int getSectorBytes(Path directory) {
        try {
            long id = (Long) Files.getAttribute(directory, "unix:dev");
            Path device = Path.of("/sys/dev/block", ((id >> 8) & 0xFFF) + ":" + ((id & 0xFF) | ((id >> 12) & 0xFFF00)));
            Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
            String size =
                    Files.readString(disk.resolve("queue/physical_block_size")).strip();
            return size.equals(Integer.toString(MIN_SECTOR_BYTES)) ? MIN_SECTOR_BYTES : MAX_SECTOR_BYTES;
        } catch (IOException | UnsupportedOperationException _) {
            return MAX_SECTOR_BYTES;
        }
    }
}
