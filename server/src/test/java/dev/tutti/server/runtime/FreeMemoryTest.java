package dev.tutti.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The machine has 32 GiB, of which 22 are available. */
class FreeMemoryTest {
    private static final long MIB = 1 << 20;

    @TempDir
    private Path root;

    @BeforeEach
    void describeMachine() throws IOException {
        writeFile("proc/meminfo", "MemTotal:       33554432 kB\nMemAvailable:   23068672 kB\nHugePages_Total:  0\n");
    }

    @Test
    void leavesOneEighthOfMachineWithoutLimit() throws IOException {
        writeFile("proc/self/cgroup", "0::/system.slice/tutti.service\n");
        writeFile("sys/fs/cgroup/system.slice/tutti.service/memory.max", "max\n");

        assertThat(new FreeMemory(root).measureUnreservedBytes()).isEqualTo((22 - 4) * 1024 * MIB);
    }

    @Test
    void countsPageCacheAsFreeAndTheHeapAsUsedUnderLimitOfParentGroup() throws IOException {
        writeFile("proc/self/cgroup", "0::/pod/node\n");
        writeFile("sys/fs/cgroup/pod/node/memory.max", "max\n");
        writeFile("sys/fs/cgroup/pod/memory.max", 1400 * MIB + "\n");
        writeFile("sys/fs/cgroup/pod/memory.current", 1390 * MIB + "\n");
        writeFile(
                "sys/fs/cgroup/pod/memory.stat",
                "file %d\nshmem %d\ninactive_file %d\nactive_file %d\n"
                        .formatted(1100 * MIB, 400 * MIB, 500 * MIB, 200 * MIB));

        assertThat(new FreeMemory(root).measureUnreservedBytes()).isEqualTo((1400 - 690 - 192) * MIB);
        assertThat(new FreeMemory(root).measureLimitBytes()).isEqualTo(1400 * MIB);
    }

    @Test
    void isNegativeInFullContainerOfVersion1() throws IOException {
        writeFile("proc/self/cgroup", "5:cpu,cpuacct:/docker/a1\n4:memory:/docker/a1\n0::/\n");
        writeFile("sys/fs/cgroup/memory/memory.limit_in_bytes", 4096 * MIB + "\n");
        writeFile("sys/fs/cgroup/memory/memory.usage_in_bytes", 4090 * MIB + "\n");
        writeFile("sys/fs/cgroup/memory/memory.stat", "inactive_file 0\ntotal_inactive_file " + 100 * MIB + "\n");

        assertThat(new FreeMemory(root).measureUnreservedBytes()).isEqualTo((106 - 512) * MIB);
    }

    @Test
    void offersNothingWithoutProcFileSystem() {
        assertThat(new FreeMemory(root.resolve("absent")).measureSpareBytes()).isZero();
    }

    private void writeFile(String name, String content) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), content);
    }
}
