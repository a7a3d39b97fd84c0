package dev.tutti.cli.shell;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Writes to an inherited descriptor of a regular file, and leaves it open. The JDK can do that only for 1 and 2. */
final class DescriptorOutputStream extends OutputStream {
    /** The offset of errno in the captured call state on Linux. */
    private static final long ERRNO_OFFSET = 0;

    @SuppressWarnings("restricted")
    private static final MethodHandle WRITE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("write"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));

    private final int descriptor;

    DescriptorOutputStream(int descriptor) {
        this.descriptor = descriptor;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
            MemorySegment remaining =
                    arena.allocateFrom(JAVA_BYTE, MemorySegment.ofArray(bytes), JAVA_BYTE, offset, length);
            while (remaining.byteSize() > 0) {
                long writtenBytes = callWrite(callState, remaining);
                if (writtenBytes < 0) {
                    throw new IOException("cannot write to descriptor " + descriptor + ": errno="
                            + callState.get(JAVA_INT, ERRNO_OFFSET));
                }
                remaining = remaining.asSlice(writtenBytes);
            }
        }
    }

    private long callWrite(MemorySegment callState, MemorySegment buffer) {
        try {
            return (long) WRITE.invokeExact(callState, descriptor, buffer, buffer.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call write", e);
        }
    }
}
