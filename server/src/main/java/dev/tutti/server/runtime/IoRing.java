package dev.tutti.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * An io_uring for file reads, with one buffer for each read in flight. A read is named by the index of its buffer, its
 * slot. It needs Linux 5.6. Not thread-safe, but threads may take turns.
 */
final class IoRing implements AutoCloseable {
    interface CompletionHandler {
        /** @param result the byte count, or a negated errno */
        void handleCompletion(int slot, int result);
    }

    // These numbers are the same on all architectures.
    private static final long SYS_IO_URING_SETUP = 425;
    private static final long SYS_IO_URING_ENTER = 426;

    /** Completions interrupt no running thread, but wait for its next system call. From Linux 5.19 on. */
    private static final int IORING_SETUP_COOP_TASKRUN = 1 << 8;

    /** It came with IORING_OP_READ, and after IORING_FEAT_SINGLE_MMAP. */
    private static final int IORING_FEAT_RW_CUR_POS = 1 << 3;

    private static final int IORING_ENTER_GETEVENTS = 1;
    private static final byte IORING_OP_READ = 22;
    private static final long IORING_OFF_SQES = 0x10000000L;

    // The layout of struct io_uring_params.
    private static final int PARAMETERS_BYTES = 120;
    private static final int SUBMISSION_COUNT = 0;
    private static final int COMPLETION_COUNT = 4;
    private static final int FLAGS = 8;
    private static final int FEATURES = 20;
    private static final int SUBMISSION_TAIL = 44;
    private static final int SUBMISSION_INDEXES = 64;
    private static final int COMPLETION_HEAD = 80;
    private static final int COMPLETION_TAIL = 84;
    private static final int COMPLETIONS = 100;

    // The layout of struct io_uring_sqe.
    private static final int SUBMISSION_BYTES = 64;
    private static final int SUBMISSION_DESCRIPTOR = 4;
    private static final int SUBMISSION_POSITION = 8;
    private static final int SUBMISSION_ADDRESS = 16;
    private static final int SUBMISSION_LENGTH = 24;
    private static final int SUBMISSION_USER_DATA = 32;

    // The layout of struct io_uring_cqe, which starts with the user data.
    private static final int COMPLETION_BYTES = 16;
    private static final int COMPLETION_RESULT = 8;

    private static final VarHandle INT = JAVA_INT.varHandle();

    private final int descriptor;
    private final int bufferBytes;
    private final MemorySegment queues;
    private final MemorySegment submissions;
    private final MemorySegment buffers;
    private final long submissionTailOffset;
    private final long completionHeadOffset;
    private final long completionTailOffset;
    private final long completionsOffset;
    private final int submissionMask;
    private final int completionMask;
    private int submissionTail;
    private int completionHead;
    private int preparedCount;
    private int submittedCount;

    /**
     * @param bufferBytes a multiple of the page size
     * @throws IOException if the kernel lacks or forbids io_uring
     */
    IoRing(int slotCount, int bufferBytes) throws IOException {
        this.bufferBytes = bufferBytes;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment parameters = arena.allocate(PARAMETERS_BYTES, Long.BYTES);
            descriptor = createRing(slotCount, parameters);
            int submissionCount = parameters.get(JAVA_INT, SUBMISSION_COUNT);
            int completionCount = parameters.get(JAVA_INT, COMPLETION_COUNT);
            submissionMask = submissionCount - 1;
            completionMask = completionCount - 1;
            submissionTailOffset = parameters.get(JAVA_INT, SUBMISSION_TAIL);
            completionHeadOffset = parameters.get(JAVA_INT, COMPLETION_HEAD);
            completionTailOffset = parameters.get(JAVA_INT, COMPLETION_TAIL);
            completionsOffset = parameters.get(JAVA_INT, COMPLETIONS);
            long indexesOffset = parameters.get(JAVA_INT, SUBMISSION_INDEXES);
            try {
                long queuesBytes = Math.max(
                        indexesOffset + (long) submissionCount * Integer.BYTES,
                        completionsOffset + (long) completionCount * COMPLETION_BYTES);
                queues = Linux.mapShared(descriptor, 0, queuesBytes);
                submissions = Linux.mapShared(descriptor, IORING_OFF_SQES, (long) submissionCount * SUBMISSION_BYTES);
                buffers = Linux.mapAnonymous((long) slotCount * bufferBytes);
            } catch (IOException e) {
                Linux.closeDescriptor(descriptor);
                throw e;
            }
            for (int index = 0; index < submissionCount; index++) {
                queues.set(JAVA_INT, indexesOffset + (long) index * Integer.BYTES, index);
            }
        }
    }

    private static int createRing(int entryCount, MemorySegment parameters) throws IOException {
        for (int flags : new int[] {IORING_SETUP_COOP_TASKRUN, 0}) {
            parameters.fill((byte) 0).set(JAVA_INT, FLAGS, flags);
            int ring = (int) Linux.callSystem(SYS_IO_URING_SETUP, entryCount, parameters.address(), 0, 0);
            if (ring >= 0 && (parameters.get(JAVA_INT, FEATURES) & IORING_FEAT_RW_CUR_POS) != 0) {
                return ring;
            }
            if (ring >= 0) {
                Linux.closeDescriptor(ring);
            }
        }
        throw new IOException("the kernel is older than Linux 5.6, or forbids io_uring_setup, as most containers do");
    }

    /** Returns a descriptor that epoll reports as readable while completions wait. */
    int getDescriptor() {
        return descriptor;
    }

    /** @param file must stay open until the read has completed */
    void prepareRead(int slot, int file, long position, int length) {
        long entry = (long) (submissionTail++ & submissionMask) * SUBMISSION_BYTES;
        submissions.set(JAVA_BYTE, entry, IORING_OP_READ);
        submissions.set(JAVA_INT, entry + SUBMISSION_DESCRIPTOR, file);
        submissions.set(JAVA_LONG, entry + SUBMISSION_POSITION, position);
        submissions.set(JAVA_LONG, entry + SUBMISSION_ADDRESS, buffers.address() + (long) slot * bufferBytes);
        submissions.set(JAVA_INT, entry + SUBMISSION_LENGTH, length);
        submissions.set(JAVA_LONG, entry + SUBMISSION_USER_DATA, slot);
        preparedCount++;
    }

    /** Starts the prepared reads with one system call. Those for which the kernel has no memory stay prepared. */
    void submitReads() {
        INT.setRelease(queues, submissionTailOffset, submissionTail);
        int startedCount = (int) Math.max(0, Linux.callSystem(SYS_IO_URING_ENTER, descriptor, preparedCount, 0, 0));
        preparedCount -= startedCount;
        submittedCount += startedCount;
    }

    int getPreparedCount() {
        return preparedCount;
    }

    /** Returns the number of reads that have been started and not reaped. */
    int getSubmittedCount() {
        return submittedCount;
    }

    /** Returns the number of prepared or started reads that have no completion yet. Makes no system call. */
    int getPendingCount() {
        return preparedCount + submittedCount - ((int) INT.getAcquire(queues, completionTailOffset) - completionHead);
    }

    /** Passes the waiting completions to handler, which may prepare reads. Makes no system call. */
    void reapCompletions(CompletionHandler handler) {
        for (int tail = (int) INT.getAcquire(queues, completionTailOffset); completionHead != tail; ) {
            long entry = completionsOffset + (long) (completionHead++ & completionMask) * COMPLETION_BYTES;
            int slot = (int) queues.get(JAVA_LONG, entry);
            int result = queues.get(JAVA_INT, entry + COMPLETION_RESULT);
            INT.setRelease(queues, completionHeadOffset, completionHead);
            submittedCount--;
            handler.handleCompletion(slot, result);
        }
    }

    /** Blocks until all submitted reads have completed, and passes them to handler. */
    void awaitCompletions(CompletionHandler handler) {
        while (submittedCount > 0) {
            var _ = Linux.callSystem(SYS_IO_URING_ENTER, descriptor, 0, 1, IORING_ENTER_GETEVENTS);
            reapCompletions(handler);
        }
    }

    /** Fills target from the slot's buffer, starting at bufferOffset. */
    void copyBytes(int slot, int bufferOffset, byte[] target, int length) {
        MemorySegment.copy(buffers, JAVA_BYTE, (long) slot * bufferBytes + bufferOffset, target, 0, length);
    }

    /** Blocks, since the kernel writes to the buffers until the reads have completed. */
    @Override
    public void close() {
        awaitCompletions((_, _) -> {});
        Linux.unmap(buffers);
        Linux.unmap(submissions);
        Linux.unmap(queues);
        Linux.closeDescriptor(descriptor);
    }
}
