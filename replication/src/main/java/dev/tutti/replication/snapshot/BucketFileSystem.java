package dev.tutti.replication.snapshot;

import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A read-only view of the objects of a {@link BucketLocation}, under the paths of its directory. It fetches whole pages and
 * keeps the latest ones, so an instance must not outlive a change of an object. A failure of the network or the server is a
 * {@link SnapshotException}, because readers take an {@link IOException} for damage.
 */
public final class BucketFileSystem implements FileSystem {
    private static final int PAGE_BYTES = 1 << 20;

    /** The end of a large file is a page of its own, since opening a sorted file reads only that. */
    private static final int TAIL_BYTES = 32 << 10;

    private static final int MAX_CACHED_BYTES = 16 * PAGE_BYTES;

    private record Page(String key, long offset, int length) {}

    private final ObjectStore store;
    private final Path root;
    private final LinkedHashMap<Page, byte[]> cachedPages = new LinkedHashMap<>(16, 0.75f, true);
    private long cachedBytes;

    public BucketFileSystem(ObjectStore store, BucketLocation location) {
        this.store = store;
        root = location.getDirectory().root();
    }

    @Override
    public FileHandle open(Path file, Mode mode) throws IOException {
        if (mode != Mode.READ) {
            throw new ReadOnlyFileSystemException();
        }
        long sizeBytes = findSizeBytes(file);
        if (sizeBytes < 0) {
            throw new NoSuchFileException(file.toString(), null, "the bucket has no such object");
        }
        return new ObjectHandle(getKey(file), sizeBytes);
    }

    @Override
    public boolean exists(Path file) {
        return findSizeBytes(file) >= 0;
    }

    /** Returns -1 if the object is missing. */
    private long findSizeBytes(Path file) {
        try {
            return store.findHead(getKey(file))
                    .map(ObjectStore.ObjectHead::sizeBytes)
                    .orElse(-1L);
        } catch (IOException e) {
            throw new SnapshotException(String.valueOf(e.getMessage()), e);
        }
    }

    private String getKey(Path file) {
        return root.relativize(file).toString();
    }

    private synchronized byte[] loadPage(Page page) throws EOFException {
        byte[] content = cachedPages.get(page);
        if (content == null) {
            try {
                content = store.readRange(page.key(), page.offset(), page.length());
            } catch (EOFException e) {
                throw e;
            } catch (IOException e) {
                throw new SnapshotException(String.valueOf(e.getMessage()), e);
            }
            cachedPages.put(page, content);
            for (cachedBytes += content.length; cachedBytes > MAX_CACHED_BYTES; ) {
                cachedBytes -= cachedPages.pollFirstEntry().getValue().length;
            }
        }
        return content;
    }

    private final class ObjectHandle implements FileHandle {
        private final String key;
        private final long sizeBytes;

        ObjectHandle(String key, long sizeBytes) {
            this.key = key;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            if (position < 0 || position + length > sizeBytes) {
                throw new EOFException(key + " has sizeBytes=" + sizeBytes + ", so it lacks " + length
                        + " bytes at position=" + position);
            }
            for (int copiedBytes = 0; copiedBytes < length; ) {
                Page page = locatePage(position + copiedBytes);
                int pageOffset = (int) (position + copiedBytes - page.offset());
                int count = Math.min(length - copiedBytes, page.length() - pageOffset);
                System.arraycopy(loadPage(page), pageOffset, target, offset + copiedBytes, count);
                copiedBytes += count;
            }
        }

        private Page locatePage(long position) {
            long tailOffset = sizeBytes <= PAGE_BYTES / 4 ? 0 : sizeBytes - TAIL_BYTES;
            long start = position >= tailOffset ? tailOffset : position - position % PAGE_BYTES;
            long end = position >= tailOffset ? sizeBytes : Math.min(start + PAGE_BYTES, tailOffset);
            return new Page(key, start, (int) (end - start));
        }

        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) {
            return false;
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {
            throw new ReadOnlyFileSystemException();
        }

        @Override
        public void sync() {
            throw new ReadOnlyFileSystemException();
        }

        @Override
        public long getSize() {
            return sizeBytes;
        }

        @Override
        public void close() {}
    }

    @Override
    public void createDirectories(Path directory) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void rename(Path source, Path target) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void createLink(Path link, Path file) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void delete(Path file) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public void syncDirectory(Path directory) {
        throw new ReadOnlyFileSystemException();
    }

    @Override
    public List<String> list(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int countLinks(Path file) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getUsableBytes(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getFileIdentity(Path file) {
        throw new UnsupportedOperationException();
    }
}
