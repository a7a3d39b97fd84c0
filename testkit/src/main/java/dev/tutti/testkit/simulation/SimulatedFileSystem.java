package dev.tutti.testkit.simulation;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimulatedDisk}. */
final class SimulatedFileSystem implements FileSystem {
    private final SimulatedDisk disk;
    private final Namespace namespace;

    SimulatedFileSystem(SimulatedDisk disk, Namespace namespace) {
        this.disk = disk;
        this.namespace = namespace;
    }

    @Override
    public FileHandle open(Path file, Mode mode) throws IOException {
        disk.requireMounted(this);
        if (mode == Mode.WRITE && !namespace.files.containsKey(file)) {
            requireDirectory(file.getParent());
            disk.beginModification(this);
            namespace.changeEntry(null, file, new Inode(Bytes.EMPTY));
        }
        return new Handle(file, getInode(file), mode);
    }

    @Override
    public void createDirectories(Path directory) {
        disk.beginModification(this);
        for (Path path = directory; path != null; path = path.getParent()) {
            namespace.directories.add(path);
        }
    }

    @Override
    public List<String> list(Path directory) throws IOException {
        disk.requireMounted(this);
        requireDirectory(directory);
        return namespace.list(directory);
    }

    @Override
    public boolean exists(Path file) {
        disk.requireMounted(this);
        return namespace.files.containsKey(file) || namespace.directories.contains(file);
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        disk.beginModification(this);
        requireDirectory(target.getParent());
        namespace.changeEntry(source, target, getInode(source));
    }

    @Override
    public void createLink(Path link, Path file) throws IOException {
        disk.beginModification(this);
        requireDirectory(link.getParent());
        if (namespace.files.containsKey(link)) {
            throw new FileAlreadyExistsException(link.toString());
        }
        namespace.changeEntry(null, link, getInode(file));
    }

    @Override
    public int countLinks(Path file) {
        disk.requireMounted(this);
        Inode inode = namespace.files.get(file);
        return inode == null ? 0 : inode.getLinkCount();
    }

    @Override
    public void delete(Path file) throws IOException {
        disk.beginModification(this);
        Inode inode = namespace.files.get(file);
        if (inode != null) {
            namespace.changeEntry(file, null, inode);
        } else if (namespace.directories.contains(file)) {
            if (!namespace.list(file).isEmpty()) {
                throw new DirectoryNotEmptyException(file.toString());
            }
            namespace.syncDirectory(file);
            namespace.directories.remove(file);
        }
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        disk.beginModification(this);
        requireDirectory(directory);
        namespace.syncDirectory(directory);
    }

    @Override
    public long getFileIdentity(Path file) throws IOException {
        disk.requireMounted(this);
        var _ = getInode(file);
        return disk.getCopyId();
    }

    @Override
    public long getUsableBytes(Path directory) {
        disk.requireMounted(this);
        return disk.getUsableBytes();
    }

    @Override
    public int getSectorBytes(Path directory) {
        return disk.getSectorBytes();
    }

    private void requireDirectory(@Nullable Path directory) throws NoSuchFileException {
        if (directory != null && !namespace.directories.contains(directory)) {
            throw new NoSuchFileException(directory.toString());
        }
    }

    private Inode getInode(Path file) throws NoSuchFileException {
        Inode inode = namespace.files.get(file);
        if (inode == null) {
            throw new NoSuchFileException(file.toString());
        }
        return inode;
    }

    private final class Handle implements FileHandle {
        private final Path file;
        private final Inode inode;
        private final Mode mode;
        private boolean isClosed;

        Handle(Path file, Inode inode, Mode mode) {
            this.file = file;
            this.inode = inode;
            this.mode = mode;
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > getSize()) {
                throw new EOFException(length + " bytes at " + position + " exceed the size of " + file);
            }
            if (disk.consumeReadFailure(file, position, length)) {
                throw new IOException("cannot read " + file + " at position=" + position + ": Input/output error");
            }
            inode.read((int) position, target, offset, length);
        }

        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) throws IOException {
            if (position + length > getSize() || disk.drawCacheMiss()) {
                return false;
            }
            read(position, target, offset, length);
            return true;
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            boolean isAligned = position % MIN_SECTOR_BYTES == 0 && length % MIN_SECTOR_BYTES == 0;
            if (mode == Mode.READ || (mode == Mode.SYNCHRONOUS && !isAligned)) {
                throw new IllegalArgumentException(
                        "mode " + mode + " forbids a write of " + length + " bytes at " + position + " to " + file);
            }
            long maxSize = getSize() + disk.getUsableBytes();
            disk.beginModification(SimulatedFileSystem.this);
            int start = Math.toIntExact(position);
            int writtenLength = Math.clamp(maxSize - position, 0, length);
            inode.write(start, source, offset, writtenLength);
            disk.traceWrite(source, offset, writtenLength);
            if (writtenLength < length) {
                throw new DiskFullException("no space left for " + file);
            }
            if (mode == Mode.SYNCHRONOUS) {
                syncRegion(start, start + length);
            }
        }

        @Override
        public void sync() throws IOException {
            syncRegion(0, (int) getSize());
        }

        private void syncRegion(int start, int end) throws IOException {
            disk.beginModification(SimulatedFileSystem.this);
            if (disk.consumeSyncFailure()) {
                inode.failSync();
                throw new IOException("injected sync failure of " + file);
            }
            inode.sync(start, end);
        }

        @Override
        public long getSize() throws IOException {
            disk.requireMounted(SimulatedFileSystem.this);
            if (isClosed) {
                throw new ClosedChannelException();
            }
            return inode.getSize();
        }

        @Override
        public void close() {
            isClosed = true;
        }
    }
}
