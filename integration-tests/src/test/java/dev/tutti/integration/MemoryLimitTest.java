package dev.tutti.integration;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher refuses a heap for which the kernel would kill the JVM before it could report that. */
class MemoryLimitTest {
    @TempDir
    private Path root;

    @Test
    void refusesHeapAboveMemoryOfMachine() throws Exception {
        var builder = new ProcessBuilder(CommandResult.LAUNCHER, "node", "--help");
        builder.environment().put("TUTTI_HEAP_SIZE", "100000g");

        CommandResult.runProcess(builder).assertFailure("TUTTI_HEAP_SIZE=100000g does not fit the memory limit");
    }

    @ParameterizedTest
    @CsvSource({
        "0::/pod/node, pod/memory.max",
        "0::/, memory.max",
        "4:memory:/docker/a1, memory/memory.limit_in_bytes",
    })
    void comparesHeapWithLimitOfAnyEnclosingCgroup(String membership, String limitFile) throws Exception {
        writeFile("proc/meminfo", "MemTotal:       33554432 kB");
        writeFile("proc/self/cgroup", membership);
        writeFile("sys/fs/cgroup/pod/node/memory.max", "max");
        writeFile("sys/fs/cgroup/memory/docker/a1/memory.limit_in_bytes", "9223372036854771712");
        writeFile("sys/fs/cgroup/" + limitFile, Long.toString(2L << 30));

        checkHeap("1400m").assertSuccess();
        checkHeap("2g").assertFailure("the memory limit of 2048 MiB");
    }

    private CommandResult checkHeap(String heapSize) throws Exception {
        Path script = Path.of(CommandResult.LAUNCHER).resolveSibling("check-memory.bash");
        return CommandResult.runProcess(new ProcessBuilder(
                "bash",
                "-euc",
                "source \"$0\"; require_memory_for_heap \"$@\"",
                script.toString(),
                heapSize,
                root.toString()));
    }

    private void writeFile(String name, String line) throws Exception {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), line + "\n");
    }
}
