package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tutti.core.runtime.DiskFullException;
import dev.tutti.core.runtime.FileHandle;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.FileSystem.Mode;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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
            int sectorBytes = fileSystem.getSectorBytes(directory);
            handle.write(0, content, 0, sectorBytes);
            // No device takes this directly, as with a log from a device with smaller sectors.
            handle.write(sectorBytes, content, sectorBytes, 100);
            handle.write(sectorBytes + 100, content, sectorBytes + 100, sectorBytes - 100);
            handle.write(2L * sectorBytes, content, 2 * sectorBytes, content.length - 2 * sectorBytes);
        }

        assertThat(fileSystem.readAllBytes(file)).isEqualTo(content);
        assertThat(fileSystem.list(file.getParent())).containsExactly("log");
    }

    /** Without O_DSYNC, a direct write may stay in the device's cache, which no emulated power loss empties. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void opensSynchronousFileWithDataSync() throws IOException {
        int dataSyncFlag = 0x1000;
        Path file = Files.createFile(directory.resolve("log")).toRealPath();

        try (FileHandle _ = fileSystem.open(file, Mode.SYNCHRONOUS)) {
            assertThat(listDescriptorFlags(file)).isNotEmpty().allMatch(flags -> (flags & dataSyncFlag) != 0);
        }
    }

    private static List<Integer> listDescriptorFlags(Path file) throws IOException {
        var flags = new ArrayList<Integer>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                if (descriptor.toFile().getCanonicalFile().toPath().equals(file)) {
                    String info = Files.readString(Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName()));
                    flags.add(Integer.parseInt(info.replaceFirst("(?s).*?flags:\\s+(\\d+).*", "$1"), 8));
                }
            }
        }
        return flags;
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void boundsDescriptorsOfReadOnlyFiles() throws IOException {
        int maxOpenCount = 2;
        var limited = new DiskFileSystem(maxOpenCount);
        var files = new ArrayList<Path>();
        var handles = new ArrayList<FileHandle>();
        for (byte index = 0; index < 20; index++) {
            files.add(Files.write(directory.resolve("data" + index), new byte[] {index})
                    .toRealPath());
            handles.add(limited.open(files.getLast(), Mode.READ));
        }
        int descriptorCount = 0;
        for (Path file : files) {
            descriptorCount += listDescriptorFlags(file).size();
        }
        assertThat(descriptorCount).isLessThanOrEqualTo(3 * maxOpenCount);

        limited.delete(files.get(0));
        limited.rename(files.get(1), files.get(2));

        var content = new byte[1];
        for (byte index = 0; index < 20; index++) {
            try (FileHandle handle = handles.get(index)) {
                handle.read(0, content, 0, 1);
                assertThat(content).containsExactly(index);
            }
        }
        assertThatThrownBy(handles.getFirst()::getSize).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    void retriesOpenWhileNoDescriptorIsFree() throws IOException {
        Path file = Files.createFile(directory.resolve("data"));
        var attemptCount = new AtomicInteger();
        var cache = new DescriptorCache(1, path -> {
            if (attemptCount.incrementAndGet() < 3) {
                throw new FileSystemException(path.toString(), null, "Too many open files");
            }
            return (DirectReadable) fileSystem.open(path, Mode.READ);
        });

        try (FileHandle handle = cache.openFile(file)) {
            assertThat(handle.getSize()).isZero();
        }
    }

    @Test
    void countsHardLinks() throws IOException {
        Path file = Files.createFile(directory.resolve("data"));
        Path link = directory.resolve("link");
        fileSystem.createLink(link, file);
        assertThat(fileSystem.countLinks(file)).isEqualTo(2);

        fileSystem.delete(file);

        assertThat(fileSystem.countLinks(link)).isEqualTo(1);
        assertThat(fileSystem.countLinks(file)).isZero();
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
