package dev.tutti.server.runtime;

import dev.tutti.core.runtime.BlockLoader;
import dev.tutti.core.runtime.CacheMemory;
import dev.tutti.core.runtime.FileSystem;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Loads one shard's blocks past the page cache, through an {@link IoRing} that the shard's loop polls with its sockets.
 * The ring therefore moves between threads with the shard. A read that the ring cannot do goes to a fallback loader. See
 * journal/design/direct-reads.md. Confined to the loop.
 */
final class RingBlockLoader implements BlockLoader {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int EINVAL = 22;
    private static final long SUBMIT_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A buffer of the ring, and the read that uses it. */
    private static final class Slot {
        final int index;

        @Nullable
        Read read;

        @Nullable
        SharedDescriptor descriptor;

        int paddingBytes;
        long startNanos;

        Slot(int index) {
            this.index = index;
        }
    }

    private final NettyEventLoop loop;
    private final IoRing ring;
    private final BlockLoader fallback;
    private final CacheMemory cacheMemory;
    private final DiskReadTally tally;
    private final ReadWindow window;
    private final Slot[] slots;
    private final ArrayDeque<Slot> freeSlots = new ArrayDeque<>();

    /** Bounded by the number of reads that the storage engine lets wait. */
    private final ArrayDeque<Read> queuedReads = new ArrayDeque<>();

    private final Runnable submitTask = this::submitReads;
    private final IoRing.CompletionHandler completionHandler = this::completeRead;
    private boolean isSubmitScheduled;
    private long reapNanos;
    private long previousReapNanos = System.nanoTime();

    /** Grows at the first read that a device with larger sectors refuses. */
    private int alignmentBytes = FileSystem.MIN_SECTOR_BYTES;

    /**
     * May be called on any thread.
     *
     * @param maxInFlightCount the greatest size of the {@link ReadWindow}
     * @throws IOException if the kernel lacks or forbids io_uring
     */
    RingBlockLoader(
            NettyEventLoop loop,
            int maxInFlightCount,
            BlockLoader fallback,
            CacheMemory cacheMemory,
            DiskReadTally tally)
            throws IOException {
        this.loop = loop;
        this.fallback = fallback;
        this.cacheMemory = cacheMemory;
        this.tally = tally;
        window = new ReadWindow(maxInFlightCount);
        ring = new IoRing(maxInFlightCount, BUFFER_BYTES);
        // A read of no file links the native accessors, which would hold the loop for milliseconds.
        ring.prepareRead(0, DiskFileHandle.NO_DESCRIPTOR, 0, 0);
        ring.submitReads();
        ring.awaitCompletions((slot, _) -> ring.copyBytes(slot, 0, new byte[1], 1));
        if (ring.getPreparedCount() > 0) {
            ring.close();
            throw new IOException("the kernel forbids io_uring_enter");
        }
        slots = new Slot[maxInFlightCount];
        for (int index = 0; index < slots.length; index++) {
            slots[index] = new Slot(index);
            freeSlots.add(slots[index]);
        }
        loop.execute(() -> loop.getIoLoop().register(new RingHandle()).getNow().submit(EpollIoOps.EPOLLIN));
    }

    private final class RingHandle implements EpollIoHandle {
        private final FileDescriptor descriptor = new FileDescriptor(ring.getDescriptor());
        private final Runnable reapTask = RingBlockLoader.this::reapCompletions;

        @Override
        public FileDescriptor fd() {
            return descriptor;
        }

        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            loop.runGuarded(reapTask);
        }

        /** The ring outlives each poller. */
        @Override
        public void close() {}
    }

    @Override
    public CacheMemory getCacheMemory() {
        return cacheMemory;
    }

    @Override
    public void loadBlocks(List<? extends Read> reads) {
        for (int index = 0; index < reads.size(); index++) {
            queuedReads.add(reads.get(index));
        }
        scheduleSubmit();
    }

    private void scheduleSubmit() {
        if (!isSubmitScheduled && !queuedReads.isEmpty() && !freeSlots.isEmpty()) {
            isSubmitScheduled = true;
            loop.runFlush(submitTask);
        }
    }

    private void submitReads() {
        long nowNanos = System.nanoTime();
        while (!queuedReads.isEmpty() && !freeSlots.isEmpty() && ring.getPendingCount() < window.getSize()) {
            prepareRead(queuedReads.remove(), nowNanos);
        }
        if (!queuedReads.isEmpty()) {
            window.recordLimitedRead();
        }
        if (ring.getPreparedCount() > 0) {
            ring.submitReads();
            tally.recordSubmission();
        }
        isSubmitScheduled = ring.getPreparedCount() > 0;
        if (isSubmitScheduled) {
            loop.schedule(SUBMIT_RETRY_DELAY_NANOS, submitTask);
        }
    }

    private void prepareRead(Read read, long nowNanos) {
        int paddingBytes = (int) read.getPosition() & (alignmentBytes - 1);
        int length = (paddingBytes + read.getLength() + alignmentBytes - 1) & -alignmentBytes;
        SharedDescriptor descriptor = length <= BUFFER_BYTES && read.getFile() instanceof DirectReadable file
                ? file.acquireDirectDescriptor()
                : null;
        if (descriptor == null) {
            fallback.loadBlocks(List.of(read));
            return;
        }
        // The buffer that was used last is the likeliest to be in the processor's cache.
        Slot slot = freeSlots.removeLast();
        slot.read = read;
        slot.descriptor = descriptor;
        slot.paddingBytes = paddingBytes;
        slot.startNanos = nowNanos;
        ring.prepareRead(slot.index, descriptor.getNumber(), read.getPosition() - paddingBytes, length);
    }

    private void reapCompletions() {
        reapNanos = System.nanoTime();
        ring.reapCompletions(completionHandler);
        previousReapNanos = reapNanos;
        scheduleSubmit();
    }

    private void completeRead(int slotIndex, int result) {
        Slot slot = slots[slotIndex];
        Read read = Objects.requireNonNull(slot.read);
        releaseSlot(slot);
        if (result >= slot.paddingBytes + read.getLength()) {
            ring.copyBytes(slotIndex, slot.paddingBytes, read.getTarget(), read.getLength());
            tally.recordRead(result, reapNanos - slot.startNanos);
            window.recordCompletion(previousReapNanos - slot.startNanos, reapNanos - slot.startNanos);
            read.complete(null);
            return;
        }
        if (result == -EINVAL) {
            alignmentBytes = FileSystem.MAX_SECTOR_BYTES;
        }
        // A blocking read tells a bad sector from a short read, and from a file system that refuses direct I/O.
        fallback.loadBlocks(List.of(read));
    }

    private void releaseSlot(Slot slot) {
        Objects.requireNonNull(slot.descriptor).release();
        slot.descriptor = null;
        slot.read = null;
        freeSlots.add(slot);
    }

    /** Waits for the reads in flight, and completes none of them. The loop must have stopped. */
    void close() {
        ring.close();
        for (Slot slot : slots) {
            if (slot.read != null) {
                releaseSlot(slot);
            }
        }
    }
}
