package dev.tutti.cli.shell;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** The POSIX access control lists of files, in the kernel's encoding. The JDK has no view of them. */
final class PosixAcls {
    private static final String ATTRIBUTE_NAME = "system.posix_acl_access";
    private static final long MAX_ATTRIBUTE_BYTES = 1 << 16;
    private static final Charset PATH_CHARSET = Charset.forName(System.getProperty("native.encoding"));

    private static final int HEADER_BYTES = 4;
    private static final int ENTRY_BYTES = 8;
    private static final int PERMISSIONS_OFFSET = 2;
    private static final byte OWNING_GROUP_TAG = 4;

    private PosixAcls() {}

    /** Clears the permissions of the owning group in acl, and keeps its mask. Its fields are little-endian. */
    static void clearGroupPermissions(byte[] acl) {
        for (int offset = HEADER_BYTES; offset < acl.length; offset += ENTRY_BYTES) {
            if (acl[offset] == OWNING_GROUP_TAG) {
                acl[offset + PERMISSIONS_OFFSET] = 0;
            }
        }
    }

    /** Returns no bytes if file has no list, or its file system returns none. */
    static byte[] readAcl(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = arena.allocate(MAX_ATTRIBUTE_BYTES);
            long byteCount = callFunction(
                    "getxattr",
                    FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG),
                    encodePath(arena, file),
                    arena.allocateFrom(ATTRIBUTE_NAME),
                    value,
                    value.byteSize());
            return value.asSlice(0, Math.max(0, byteCount)).toArray(JAVA_BYTE);
        }
    }

    /** An empty acl removes the list, which a new file may have inherited from its directory. */
    static void writeAcl(Path file, byte[] acl) throws IOException {
        if (acl.length == 0 && readAcl(file).length == 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            long status = callFunction(
                    "lsetxattr",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT),
                    encodePath(arena, file),
                    arena.allocateFrom(ATTRIBUTE_NAME),
                    arena.allocateFrom(JAVA_BYTE, acl),
                    (long) acl.length,
                    0);
            if (status < 0) {
                throw new FileSystemException(file.toString(), null, "cannot set the access control list");
            }
        }
    }

    private static MemorySegment encodePath(Arena arena, Path file) {
        return arena.allocateFrom(JAVA_BYTE, (file + "\0").getBytes(PATH_CHARSET));
    }

    @SuppressWarnings("restricted")
    private static long callFunction(String name, FunctionDescriptor descriptor, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return ((Number) linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                            .invokeWithArguments(arguments))
                    .longValue();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
    }
}
