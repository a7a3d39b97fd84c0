package dev.tutti.server.runtime;

import dev.tutti.core.runtime.FileHandle;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The disk without syncs, for files that are deleted before anything relies on them. The syncs of the warm-up's nodes
 * would delay those of the real log; see journal/design/warm-up.md. Thread-safe.
 */
public final class ScratchFileSystem extends DiskFileSystem {
    @Override
    public FileHandle open(Path file, Mode mode) throws IOException {
        return mode == Mode.READ ? super.open(file, mode) : new UnsyncedHandle(super.open(file, Mode.WRITE));
    }

    @Override
    public void syncDirectory(Path directory) {}

    private record UnsyncedHandle(FileHandle delegate) implements FileHandle {
        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            delegate.read(position, target, offset, length);
        }

        @Override
        public boolean tryRead(long position, byte[] target, int offset, int length) throws IOException {
            return delegate.tryRead(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            delegate.write(position, source, offset, length);
        }

        @Override
        public void sync() {}

        @Override
        public long getSize() throws IOException {
            return delegate.getSize();
        }

        @Override
        public void close() throws IOException {
            delegate.close();
        }
    }
}
