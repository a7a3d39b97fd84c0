package dev.tutti.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tutti.core.runtime.FileSystem;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;

/** The Linux system calls that the JDK does not expose. Call them only if {@link #IS_AVAILABLE}. Thread-safe. */
public final class Linux {
    public static final boolean IS_AVAILABLE = System.getProperty("os.name").equals("Linux")
            && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();

    /** Bounds the time that a read takes on an event loop. */
    static final int MAX_CACHED_READ_BYTES = 256 << 10;

    public static final int CURRENT_THREAD = 0;

    /** The size of cpu_set_t. */
    private static final int AFFINITY_MASK_BYTES = 128;

    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_SHARED_POPULATE = 0x8001;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;
    private static final int O_WRONLY_DSYNC_CLOEXEC = 0x81001;

    /** Zero on an architecture whose value is not known here. */
    private static final int O_DIRECT = switch (System.getProperty("os.arch")) {
        case "amd64" -> 0x4000;
        case "aarch64" -> 0x10000;
        default -> 0;
    };

    private static final int POSIX_FADV_RANDOM = 1;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int O_WRONLY_CLOEXEC = 0x80001;
    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_WRLCK = 1;
    private static final int F_UNLCK = 2;
    private static final int SIGURG = 23;
    private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
    private static final int RWF_NOWAIT = 8;
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int MADV_COLLAPSE = 25;

    /** The number of cachestat, which is the same on all architectures. */
    private static final long SYS_CACHESTAT = 451;

    // Each thread's native memory: a struct iovec, a struct cachestat_range, a struct cachestat, and the buffer.
    private static final int CACHESTAT_RANGE = 16;
    private static final int CACHESTAT_RESULT = 32;
    private static final int BUFFER = 128;

    private static final ThreadLocal<MemorySegment> READ_VECTOR = ThreadLocal.withInitial(() -> {
        MemorySegment vector = Arena.ofAuto().allocate(BUFFER + MAX_CACHED_READ_BYTES, BUFFER);
        vector.set(JAVA_LONG, 0, vector.address() + BUFFER);
        return vector;
    });

    /** The JDK's own direct I/O takes only multiples of the file system's block, which is larger than a sector. */
    private static final ThreadLocal<MemorySegment> WRITE_BUFFER =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(2 << 20, FileSystem.MAX_SECTOR_BYTES));

    /** Linked on first use, so that other systems never look the symbols up. */
    private static final class Functions {
        static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
        static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
        static final MethodHandle GET_TIME = link("clock_gettime", JAVA_INT, JAVA_INT, ADDRESS);
        static final MethodHandle FADVISE = link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle GET_AFFINITY = link("sched_getaffinity", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        static final MethodHandle SET_AFFINITY = link("sched_setaffinity", JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        static final MethodHandle PWRITE = link("pwrite", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
        static final MethodHandle PREADV2 =
                link("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);

        static final MethodHandle MMAP =
                link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
        static final MethodHandle MADVISE = link("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle MUNMAP = link("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);

        static final MethodHandle FTRUNCATE = link("ftruncate", JAVA_INT, JAVA_INT, JAVA_LONG);
        static final MethodHandle SYNC_RANGE =
                link("sync_file_range", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle FSYNC = link("fsync", JAVA_INT, JAVA_INT);

        static final MethodHandle FCNTL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("fcntl"),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                        Linker.Option.firstVariadicArg(2));

        static final MethodHandle SYSCALL = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                        FunctionDescriptor.of(
                                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                        Linker.Option.firstVariadicArg(1));

        static final int PAGE_BYTES = getPageBytes();

        private static int getPageBytes() {
            try {
                return (int) link("getpagesize", JAVA_INT).invokeExact();
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call getpagesize", e);
            }
        }

        private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
        }
    }

    private Linux() {}

    /** Returns the time of a monotonic clock whose rate no time daemon changes. */
    static long getRawMonotonicNanos() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment time = arena.allocate(JAVA_LONG, 2);
            var _ = (int) Functions.GET_TIME.invokeExact(CLOCK_MONOTONIC_RAW, time);
            return time.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + time.getAtIndex(JAVA_LONG, 1);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call clock_gettime", e);
        }
    }

    /** Returns the processors on which the current thread may run; none on failure. */
    public static BitSet getAffinity() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(AFFINITY_MASK_BYTES, Long.BYTES);
            var _ = (int) Functions.GET_AFFINITY.invokeExact(CURRENT_THREAD, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_getaffinity", e);
        }
    }

    /** A refusal, as after the process has been moved to other processors, leaves the affinity unchanged. */
    public static void setAffinity(int threadId, BitSet processors) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, processors.toLongArray());
            var _ = (int) Functions.SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setaffinity", e);
        }
    }

    /** Returns a read-only descriptor without readahead, or a negative value on failure. */
    static int openForPointReads(Path file) {
        int descriptor = openDescriptor(file, O_RDONLY_CLOEXEC);
        if (descriptor >= 0) {
            adviseAccess(descriptor, 0, 0, POSIX_FADV_RANDOM);
        }
        return descriptor;
    }

    /** Removes the clean pages of file from the page cache, whichever control group they are charged to. */
    public static void evictFile(Path file) {
        int descriptor = openDescriptor(file, O_RDONLY_CLOEXEC);
        if (descriptor >= 0) {
            adviseAccess(descriptor, 0, 0, POSIX_FADV_DONTNEED);
            closeDescriptor(descriptor);
        }
    }

    /** Returns a descriptor whose writes bypass the page cache and are durable, or a negative value on failure. */
    static int openForDirectWrites(Path file) {
        return O_DIRECT == 0 ? -1 : openDescriptor(file, O_WRONLY_DSYNC_CLOEXEC | O_DIRECT);
    }

    /** Returns a descriptor whose reads bypass the page cache, or a negative value on failure. */
    static int openForDirectReads(Path file) {
        return O_DIRECT == 0 ? -1 : openDescriptor(file, O_RDONLY_CLOEXEC | O_DIRECT);
    }

    /** Returns a descriptor of an existing file, or a negative value on failure. */
    static int openForWrites(Path file) {
        return openDescriptor(file, O_WRONLY_CLOEXEC);
    }

    /** Starts to read exactly these bytes into the page cache. A read that finds them there starts no readahead. */
    static void prefetchBytes(int descriptor, long position, long length) {
        adviseAccess(descriptor, position, length, POSIX_FADV_WILLNEED);
    }

    /** @param length 0 for the rest of the file */
    private static void adviseAccess(int descriptor, long position, long length, int advice) {
        try {
            var _ = (int) Functions.FADVISE.invokeExact(descriptor, position, length, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call posix_fadvise", e);
        }
    }

    /**
     * Waits until the device has these bytes, which are not durable yet. A failure is left to the next sync of each other
     * descriptor that is open now.
     */
    static void writeBack(int descriptor, long position, long length) {
        try {
            var _ = (int)
                    Functions.SYNC_RANGE.invokeExact(descriptor, position, length, SYNC_FILE_RANGE_WRITE_AND_WAIT);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sync_file_range", e);
        }
    }

    /** Returns false on failure. */
    static boolean truncateDurably(int descriptor, long sizeBytes) {
        try {
            return (int) Functions.FTRUNCATE.invokeExact(descriptor, sizeBytes) == 0
                    && (int) Functions.FSYNC.invokeExact(descriptor) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ftruncate or fsync", e);
        }
    }

    /** Returns whether the kernel confirms that the file is open nowhere else, by granting a write lease. */
    static boolean isOnlyDescriptor(int descriptor) {
        try {
            // An open during the lease raises a signal. The default one would end the process, and this one is ignored.
            return (int) Functions.FCNTL.invokeExact(descriptor, F_SETSIG, SIGURG) == 0
                    && (int) Functions.FCNTL.invokeExact(descriptor, F_SETLEASE, F_WRLCK) == 0
                    && (int) Functions.FCNTL.invokeExact(descriptor, F_SETLEASE, F_UNLCK) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call fcntl", e);
        }
    }

    /** Makes a system call whose further arguments are zero, and returns its result, which is -1 on failure. */
    static long callSystem(long number, long first, long second, long third, long fourth) {
        try {
            return (long) Functions.SYSCALL.invokeExact(number, first, second, third, fourth, 0L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make system call number=" + number, e);
        }
    }

    /** Returns zeroed pages, which take memory once they are written, until {@link #unmap}. */
    static MemorySegment mapAnonymous(long byteCount) throws IOException {
        return mapMemory(byteCount, MAP_PRIVATE_ANONYMOUS, -1, 0);
    }

    static MemorySegment mapShared(int descriptor, long offset, long byteCount) throws IOException {
        return mapMemory(byteCount, MAP_SHARED_POPULATE, descriptor, offset);
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static MemorySegment mapMemory(long byteCount, int flags, int descriptor, long offset) throws IOException {
        long address;
        try {
            address = (long) Functions.MMAP.invokeExact(0L, byteCount, PROT_READ_WRITE, flags, descriptor, offset);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call mmap", e);
        }
        if (address == MAP_FAILED) {
            throw new IOException("cannot map byteCount=" + byteCount + " of memory");
        }
        return MemorySegment.ofAddress(address).reinterpret(byteCount);
    }

    /** Has the kernel copy the range to huge pages. If it declines, the range stays as it is. */
    public static void collapsePages(long address, long byteCount) {
        try {
            var _ = (int) Functions.MADVISE.invokeExact(address, byteCount, MADV_COLLAPSE);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
    }

    /** Any later access to memory crashes the process. */
    static void unmap(MemorySegment memory) {
        try {
            var _ = (int) Functions.MUNMAP.invokeExact(memory.address(), memory.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call munmap", e);
        }
    }

    private static int openDescriptor(Path file, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            return (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), flags);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call open", e);
        }
    }

    /** Returns whether all length bytes were written. */
    static boolean writeDirectly(int descriptor, long position, byte[] source, int offset, int length) {
        MemorySegment buffer = WRITE_BUFFER.get();
        try {
            for (int writtenBytes = 0; writtenBytes < length; ) {
                int pieceLength = (int) Math.min(length - writtenBytes, buffer.byteSize());
                MemorySegment.copy(source, offset + writtenBytes, buffer, JAVA_BYTE, 0, pieceLength);
                if ((long) Functions.PWRITE.invokeExact(descriptor, buffer, (long) pieceLength, position + writtenBytes)
                        != pieceLength) {
                    return false;
                }
                writtenBytes += pieceLength;
            }
            return true;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call pwrite", e);
        }
    }

    static void closeDescriptor(int descriptor) {
        try {
            var _ = (int) Functions.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call close", e);
        }
    }

    /** Reads length bytes, at most {@link #MAX_CACHED_READ_BYTES}, if all are in the page cache. */
    static boolean readCached(int descriptor, long position, byte[] target, int offset, int length) {
        MemorySegment vector = READ_VECTOR.get();
        vector.set(JAVA_LONG, Long.BYTES, length);
        try {
            if (isKnownUncached(descriptor, position, length, vector)
                    || (long) Functions.PREADV2.invokeExact(descriptor, vector.address(), 1, position, RWF_NOWAIT)
                            != length) {
                return false;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call cachestat or preadv2", e);
        }
        MemorySegment.copy(vector, JAVA_BYTE, BUFFER, target, offset, length);
        return true;
    }

    /**
     * A read with RWF_NOWAIT does not wait for missing pages, but may submit their I/O, which blocks while the device's
     * queue is full. Returns false before Linux 6.5, which lacks cachestat.
     */
    private static boolean isKnownUncached(int descriptor, long position, int length, MemorySegment memory) {
        memory.set(JAVA_LONG, CACHESTAT_RANGE, position);
        memory.set(JAVA_LONG, CACHESTAT_RANGE + Long.BYTES, length);
        long status = callSystem(
                SYS_CACHESTAT, descriptor, memory.address() + CACHESTAT_RANGE, memory.address() + CACHESTAT_RESULT, 0);
        long pageCount = (position + length - 1) / Functions.PAGE_BYTES - position / Functions.PAGE_BYTES + 1;
        return status == 0 && memory.get(JAVA_LONG, CACHESTAT_RESULT) < pageCount;
    }
}
