package dev.tutti.core.runtime;

import java.io.Closeable;
import java.io.IOException;

/** An open file. Reads may be concurrent. Every method but {@link #tryRead} blocks. */
public interface FileHandle extends Closeable {
    /**
     * Reads exactly length bytes.
     *
     * @throws java.io.EOFException if the file ends first
     */
    void read(long position, byte[] target, int offset, int length) throws IOException;

    /**
     * Reads exactly length bytes if that needs no disk access; otherwise returns false. It may also return false without
     * looking, if little of the file has been in memory recently. Safe on an event loop.
     */
    boolean tryRead(long position, byte[] target, int offset, int length) throws IOException;

    /** @throws DiskFullException if space ran out, possibly after a partial write */
    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Like {@link #write}, but need not wait for the device. A later {@link #sync} then delays its other users for longer. */
    default void writeBuffered(long position, byte[] source, int offset, int length) throws IOException {
        write(position, source, offset, length);
    }

    /** Makes content and size durable. After a failure the unsynced writes are lost, whatever later calls return. */
    void sync() throws IOException;

    long getSize() throws IOException;
}
