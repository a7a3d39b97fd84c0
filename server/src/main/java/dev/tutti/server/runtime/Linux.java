package dev.tutti.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The Linux system calls that the JDK does not expose. Call them only if {@link #IS_AVAILABLE}. Thread-safe. */
final class Linux {
    static final boolean IS_AVAILABLE = System.getProperty("os.name").equals("Linux")
            && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();

    /** Bounds the time that a read takes on an event loop. */
    static final int MAX_CACHED_READ_BYTES = 256 << 10;

    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_RANDOM = 1;
    private static final int RWF_NOWAIT = 8;

    /** A {@code struct iovec}, followed by the buffer that it points to. */
    private static final int IOVEC_BYTES = 64;

    private static final ThreadLocal<MemorySegment> READ_VECTOR = ThreadLocal.withInitial(() -> {
        MemorySegment vector = Arena.ofAuto().allocate(IOVEC_BYTES + MAX_CACHED_READ_BYTES, IOVEC_BYTES);
        vector.set(JAVA_LONG, 0, vector.address() + IOVEC_BYTES);
        return vector;
    });

    /** Linked on first use, so that other systems never look the symbols up. */
    private static final class Functions {
        static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
        static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
        static final MethodHandle FADVISE = link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle PREADV2 =
                link("preadv2", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);

        private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
        }
    }

    private Linux() {}

    /** Returns a read-only descriptor without readahead, or a negative value on failure. */
    static int openForPointReads(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY_CLOEXEC);
            if (descriptor >= 0) {
                var _ = (int) Functions.FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
            }
            return descriptor;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call open", e);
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
            if ((long) Functions.PREADV2.invokeExact(descriptor, vector.address(), 1, position, RWF_NOWAIT) != length) {
                return false;
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call preadv2", e);
        }
        MemorySegment.copy(vector, JAVA_BYTE, IOVEC_BYTES, target, offset, length);
        return true;
    }
}
