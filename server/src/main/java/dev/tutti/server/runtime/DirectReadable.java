package dev.tutti.server.runtime;

import dev.tutti.core.runtime.FileHandle;
import org.jspecify.annotations.Nullable;

/** A file on a real disk, which may allow reads past the page cache. */
interface DirectReadable extends FileHandle {
    /**
     * Returns a descriptor with O_DIRECT, which the caller must release. Returns null if the file system has no direct
     * I/O, or if the file is not open now. Safe on an event loop.
     */
    @Nullable
    SharedDescriptor acquireDirectDescriptor();
}
