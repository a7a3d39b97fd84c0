package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.FileSystem.Mode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFileSystemTest {
    private final FileSystem fileSystem = new DiskFileSystem();

    @TempDir
    private Path directory;

    @Test
    void writesLargeAlignedBlocksSynchronously() throws IOException {
        byte[] content = generateBytes(3 << 20);
        Path file = directory.resolve("a/b/log");
        fileSystem.createDirectories(file.getParent());
        fileSystem.replaceAtomically(file, new byte[content.length]);

        try (FileHandle handle = fileSystem.open(file, Mode.SYNCHRONOUS)) {
            handle.write(0, content, 0, FileSystem.SYNCHRONOUS_ALIGNMENT);
            handle.write(4096, content, 4096, content.length - 4096);
        }

        assertThat(fileSystem.readAllBytes(file)).isEqualTo(content);
        assertThat(fileSystem.list(file.getParent())).containsExactly("log");
    }

    @Test
    void readsDeletedFileButNotPastItsEnd() throws IOException {
        byte[] content = generateBytes(10_000);
        Path file = directory.resolve("data");
        fileSystem.replaceAtomically(file, content);
        FileHandle handle = fileSystem.open(file, Mode.READ);
        fileSystem.delete(file);
        var target = new byte[5_001];

        // Whether tryRead succeeds depends on the kernel and the file system; what it returns does not.
        if (!handle.tryRead(3_000, target, 1, 5_000)) {
            handle.read(3_000, target, 1, 5_000);
        }

        assertThat(Arrays.copyOfRange(target, 1, 5_001)).isEqualTo(Arrays.copyOfRange(content, 3_000, 8_000));
        assertThat(handle.tryRead(9_000, target, 0, 2_000)).isFalse();
        assertThatThrownBy(() -> handle.read(9_000, target, 0, 2_000)).isInstanceOf(EOFException.class);
        handle.close();
        assertThat(handle.tryRead(0, target, 0, 1)).isFalse();
    }

    @Test
    void distinguishesAFullDiskFromOtherFailures() {
        Path file = directory.resolve("data");
        var other = new IOException("Input/output error");

        assertThat(DiskFileHandle.classifyFailure(file, new IOException("No space left on device")))
                .isInstanceOf(DiskFullException.class);
        assertThat(DiskFileHandle.classifyFailure(file, other)).isSameAs(other);
    }

    private static byte[] generateBytes(int length) {
        var bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
