package dev.tutti.server.runtime;

import dev.tutti.core.runtime.FileHandle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the descriptors of read-only files, whose number grows with the data. It closes files that were not read
 * recently, and their handles reopen them by path. Thread-safe.
 */
final class DescriptorCache {
    private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    interface IoFunction<A, R> {
        R apply(A argument) throws IOException;
    }

    private final long maxOpenCount;
    private final IoFunction<Path, DirectReadable> opener;
    private final Set<CachedHandle> handles = ConcurrentHashMap.newKeySet();

    /** The handles with an open file, next to be evicted first. Guarded by this. */
    private final SequencedSet<CachedHandle> evictionQueue = new LinkedHashSet<>();

    DescriptorCache(long maxOpenCount, IoFunction<Path, DirectReadable> opener) {
        this.maxOpenCount = maxOpenCount;
        this.opener = opener;
    }

    FileHandle openFile(Path file) throws IOException {
        var handle = new CachedHandle(file.toAbsolutePath());
        var _ = handle.getSize();
        handles.add(handle);
        return handle;
    }

    /** Keeps the files at or below path open until their handles close. Call it before path is deleted or renamed. */
    void pinFiles(Path path) throws IOException {
        Path absolutePath = path.toAbsolutePath();
        for (CachedHandle handle : handles) {
            if (handle.path.startsWith(absolutePath)) {
                handle.pinFile();
            }
        }
    }

    /**
     * Applies operation, which opens path, and repeats it while the process has no free descriptor.
     *
     * @throws UncheckedIOException after OPEN_TIMEOUT, since callers take an IOException for a damaged file
     */
    <R> R openWithRetry(Path path, IoFunction<Path, R> operation) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return operation.apply(path);
            } catch (FileSystemException e) {
                if (!String.valueOf(e.getReason()).contains("Too many open files")) {
                    throw e;
                }
                if (System.nanoTime() - startNanos > OPEN_TIMEOUT.toNanos()) {
                    throw new UncheckedIOException("no descriptor is free to open " + path + "; raise ulimit -n", e);
                }
                evictFiles(0);
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Skips files that are being read, and gives those that were read since the last visit a second chance. */
    private synchronized void evictFiles(long targetCount) throws IOException {
        for (int visitCount = 2 * evictionQueue.size();
                visitCount > 0 && evictionQueue.size() > targetCount;
                visitCount--) {
            CachedHandle handle = evictionQueue.removeFirst();
            if (!handle.isPinned && !handle.tryEvict()) {
                evictionQueue.add(handle);
            }
        }
    }

    private synchronized void enqueueHandle(CachedHandle handle) {
        evictionQueue.add(handle);
    }

    private synchronized void dequeueHandle(CachedHandle handle) {
        evictionQueue.remove(handle);
    }

    private final class CachedHandle implements DirectReadable {
        private final Path path;

        /** Opening and using the file take the read lock, and closing it the write lock. */
        private final StampedLock lock = new StampedLock();

        private volatile @Nullable DirectReadable delegate;
        private volatile boolean isRecentlyUsed;
        private volatile boolean isPinned;
        private boolean isClosed;

        CachedHandle(Path path) {
            this.path = path;
        }

        private <R> R useFile(IoFunction<FileHandle, R> operation) throws IOException {
            long stamp = lock.readLock();
            try {
                markUsed();
                FileHandle file = delegate;
                return operation.apply(file != null ? file : reopenFile());
            } finally {
                lock.unlockRead(stamp);
            }
        }

        private synchronized FileHandle reopenFile() throws IOException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
            DirectReadable file = delegate;
            if (file == null) {
                evictFiles(maxOpenCount - 1);
                file = openWithRetry(path, opener);
                delegate = file;
                enqueueHandle(this);
            }
            return file;
        }

        private void markUsed() {
            if (!isRecentlyUsed) {
                isRecentlyUsed = true;
            }
        }

        void pinFile() throws IOException {
            isPinned = true;
            try {
                var _ = getSize();
            } catch (ClosedChannelException | NoSuchFileException _) {
                // There is no reader, or no file, to keep.
            }
        }

        boolean tryEvict() throws IOException {
            long stamp = isRecentlyUsed ? 0 : lock.tryWriteLock();
            isRecentlyUsed = false;
            if (stamp == 0) {
                return false;
            }
            try {
                if (!isPinned) {
                    closeDelegate();
                }
                return true;
            } finally {
                lock.unlockWrite(stamp);
            }
        }

        private void closeDelegate() throws IOException {
            FileHandle file = delegate;
            delegate = null;
            if (file != null) {
                file.close();
            }
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            var _ = useFile(file -> {
                file.read(position, target, offset, length);
                return target;
            });
        }

        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) throws IOException {
            markUsed();
            // This needs no lock: DiskFileHandle returns false once it is closed.
            FileHandle file = delegate;
            return file != null && file.tryRead(position, target, offset, length);
        }

        @Override
        public @Nullable SharedDescriptor acquireDirectDescriptor() {
            DirectReadable file = delegate;
            return file == null ? null : file.acquireDirectDescriptor();
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) {
            throw new NonWritableChannelException();
        }

        @Override
        public void sync() throws IOException {
            var _ = useFile(file -> {
                file.sync();
                return file;
            });
        }

        @Override
        public long getSize() throws IOException {
            return useFile(FileHandle::getSize);
        }

        @Override
        public void close() throws IOException {
            long stamp = lock.writeLock();
            try {
                isClosed = true;
                handles.remove(this);
                dequeueHandle(this);
                closeDelegate();
            } finally {
                lock.unlockWrite(stamp);
            }
        }
    }
}
