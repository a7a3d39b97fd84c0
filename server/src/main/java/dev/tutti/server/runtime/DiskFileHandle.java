package dev.tutti.server.runtime;

import dev.tutti.core.runtime.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A file on a real disk. */
final class DiskFileHandle implements DirectReadable {
    static final int NO_DESCRIPTOR = -1;

    /** The JDK copies each transfer through a native buffer of its size, which it then keeps for the thread. */
    private static final int MAX_READ_TRANSFER_BYTES = 128 << 10;

    private static final int MAX_PREFETCH_BYTES = 1 << 20;

    /** Copying this much from the page cache holds an event loop about as long as sending it does. */
    private static final int MAX_NON_BLOCKING_READ_BYTES = 2 << 20;

    /** A large write goes to the device in pieces, between which the log's writes pass. One takes 2 ms at 125 MB/s. */
    private static final int WRITE_BACK_BYTES = 256 << 10;

    /** A read of this size is probably followed by one of the next bytes. */
    private static final int MIN_SCAN_READ_BYTES = 32 << 10;

    private static final int READ_AHEAD_BYTES = 128 << 10;

    /** A hit in the page cache saves about as much CPU as this many misses cost. */
    private static final int PROBE_CREDIT_PER_HIT = 16;

    private static final int MAX_PROBE_CREDIT = 256;

    /** A file without credit is looked up in the page cache by one read in this many. */
    private static final int PROBE_SAMPLING_INTERVAL = 32;

    private final Path path;
    private final FileChannel channel;
    private final boolean isDirect;

    /** Keeps a concurrent close from letting a call use a descriptor number that another file has reused. */
    private final StampedLock descriptorLock = new StampedLock();

    private int descriptor;
    private volatile @Nullable SharedDescriptor directReadDescriptor;

    /** Counts down, to -PROBE_SAMPLING_INTERVAL. It is only a hint, so races are harmless. */
    private int probeCredit = MAX_PROBE_CREDIT;

    /**
     * @param descriptor for writes if isDirect, and otherwise for {@link #tryRead}; negative if there is none
     * @param directReadDescriptor for {@link #acquireDirectDescriptor}; negative if there is none
     */
    DiskFileHandle(Path path, FileChannel channel, int descriptor, boolean isDirect, int directReadDescriptor) {
        this.directReadDescriptor = directReadDescriptor < 0 ? null : new SharedDescriptor(directReadDescriptor);
        this.path = path;
        this.channel = channel;
        this.descriptor = descriptor;
        this.isDirect = isDirect;
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) throws IOException {
        for (int readBytes = 0, prefetchedBytes = 0; readBytes < length; ) {
            if (readBytes >= prefetchedBytes) {
                int pieceLength = Math.min(length - readBytes, MAX_PREFETCH_BYTES);
                prefetchBytes(
                        position + readBytes, pieceLength + (pieceLength < MIN_SCAN_READ_BYTES ? 0 : READ_AHEAD_BYTES));
                prefetchedBytes = readBytes + pieceLength;
            }
            int byteCount = readOnce(
                    ByteBuffer.wrap(target, offset + readBytes, Math.min(length - readBytes, MAX_READ_TRANSFER_BYTES)),
                    position + readBytes);
            if (byteCount < 0) {
                throw new EOFException(path + " ends before position=" + position + " plus length=" + length);
            }
            readBytes += byteCount;
        }
    }

    /** Replaces the kernel's readahead, whose requests of several MiB hold the disk for milliseconds. */
    private void prefetchBytes(long position, int length) {
        useDescriptor(number -> Linux.prefetchBytes(number, position, length));
    }

    private void useDescriptor(IntConsumer operation) {
        long stamp = descriptorLock.readLock();
        try {
            if (descriptor >= 0) {
                operation.accept(descriptor);
            }
        } finally {
            descriptorLock.unlockRead(stamp);
        }
    }

    private int readOnce(ByteBuffer target, long position) throws IOException {
        try {
            return channel.read(target, position);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException("cannot read " + path + " at position=" + position + ": " + e.getMessage(), e);
        }
    }

    @Override
    public @Nullable SharedDescriptor acquireDirectDescriptor() {
        SharedDescriptor shared = directReadDescriptor;
        return shared != null && shared.tryAcquire() ? shared : null;
    }

    @Override
    public boolean tryRead(long position, byte[] target, int offset, int length) {
        int credit = probeCredit - 1;
        if (credit < 0 && credit > -PROBE_SAMPLING_INTERVAL) {
            probeCredit = credit;
            return false;
        }
        boolean isRead = readCached(position, target, offset, length);
        probeCredit = Math.min(MAX_PROBE_CREDIT, Math.max(0, credit) + (isRead ? PROBE_CREDIT_PER_HIT : 0));
        return isRead;
    }

    private boolean readCached(long position, byte[] target, int offset, int length) {
        long stamp = descriptorLock.tryReadLock();
        if (stamp == 0) {
            return false;
        }
        try {
            boolean isRead = descriptor >= 0 && length <= MAX_NON_BLOCKING_READ_BYTES;
            for (int readBytes = 0; isRead && readBytes < length; readBytes += Linux.MAX_CACHED_READ_BYTES) {
                int pieceLength = Math.min(length - readBytes, Linux.MAX_CACHED_READ_BYTES);
                isRead = Linux.readCached(descriptor, position + readBytes, target, offset + readBytes, pieceLength);
            }
            return isRead;
        } finally {
            descriptorLock.unlockRead(stamp);
        }
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
        writePieces(position, source, offset, length, true);
    }

    @Override
    public void writeBuffered(long position, byte[] source, int offset, int length) throws IOException {
        writePieces(position, source, offset, length, false);
    }

    private void writePieces(long position, byte[] source, int offset, int length, boolean writesBack)
            throws IOException {
        if (isDirect && tryWriteDirectly(position, source, offset, length)) {
            return;
        }
        try {
            for (int writtenBytes = 0; writtenBytes < length; ) {
                long piecePosition = position + writtenBytes;
                int pieceLength = channel.write(
                        ByteBuffer.wrap(
                                source, offset + writtenBytes, Math.min(length - writtenBytes, WRITE_BACK_BYTES)),
                        piecePosition);
                if (writesBack && pieceLength == WRITE_BACK_BYTES) {
                    useDescriptor(number -> Linux.writeBack(number, piecePosition, pieceLength));
                }
                writtenBytes += pieceLength;
            }
        } catch (IOException e) {
            throw classifyFailure(path, e);
        }
    }

    /**
     * O_DIRECT only saves CPU time. After any failure the channel, which has O_DSYNC too, writes all bytes again, and
     * reports the cause if it also fails.
     */
    private boolean tryWriteDirectly(long position, byte[] source, int offset, int length) {
        long stamp = descriptorLock.readLock();
        try {
            return descriptor >= 0 && Linux.writeDirectly(descriptor, position, source, offset, length);
        } finally {
            descriptorLock.unlockRead(stamp);
        }
    }

    @Override
    public void sync() throws IOException {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw classifyFailure(path, e);
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void close() throws IOException {
        long stamp = descriptorLock.writeLock();
        try {
            if (descriptor >= 0) {
                Linux.closeDescriptor(descriptor);
                descriptor = NO_DESCRIPTOR;
            }
            SharedDescriptor shared = directReadDescriptor;
            directReadDescriptor = null;
            if (shared != null) {
                shared.release();
            }
        } finally {
            descriptorLock.unlockWrite(stamp);
        }
        channel.close();
    }

    /** The JDK reports errno only as text, which the locale may translate, so the free space is a second criterion. */
    static IOException classifyFailure(Path path, IOException failure) {
        String message = String.valueOf(failure.getMessage());
        var directory = path.toAbsolutePath().resolveSibling("").toFile();
        boolean isDiskFull = message.contains("No space left")
                || message.contains("quota exceeded")
                || (directory.getTotalSpace() > 0 && directory.getUsableSpace() == 0);
        return isDiskFull ? new DiskFullException(path + ": " + message) : failure;
    }
}
