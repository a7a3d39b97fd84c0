package dev.tutti.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the memory that this process can take from the machine and from each of its cgroups, whoever else uses them.
 * The page cache counts as free. Methods block. Thread-safe.
 *
 * @param root the directory that holds proc and sys
 */
record FreeMemory(Path root) {
    private static final Logger LOGGER = LoggerFactory.getLogger(FreeMemory.class);

    /** This part of each limit is left for the page cache of new files, and for growth between two measurements. */
    private static final int RESERVE_DIVISOR = 8;

    private static final long MIN_RESERVE_BYTES = 192 << 20;

    /** The names of a cgroup version's files. */
    private record Version(String mountPath, List<String> limitFiles, String usageFile, String statisticPrefix) {}

    private static final Version VERSION_1 =
            new Version("sys/fs/cgroup/memory", List.of("memory.limit_in_bytes"), "memory.usage_in_bytes", "total_");
    private static final Version VERSION_2 =
            new Version("sys/fs/cgroup", List.of("memory.max", "memory.high"), "memory.current", "");

    /**
     * Returns the free memory above the reserve and above what the heap may still grow by. It is negative if memory is
     * short, and zero if that cannot be determined.
     */
    long measureSpareBytes() {
        Runtime runtime = Runtime.getRuntime();
        try {
            return measureUnreservedBytes() - (runtime.maxMemory() - runtime.totalMemory());
        } catch (IOException | NumberFormatException e) {
            LOGGER.debug("Cannot measure the free memory: {}", e.toString());
            return 0;
        }
    }

    /** Returns the free memory above the reserve, under the tightest limit. */
    long measureUnreservedBytes() throws IOException {
        Map<String, Long> machine = readStatistics(root.resolve("proc/meminfo"));
        long totalBytes = machine.getOrDefault("MemTotal:", 0L) << 10;
        long unreservedBytes = (machine.getOrDefault("MemAvailable:", 0L) << 10) - computeReserveBytes(totalBytes);
        for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
            String[] fields = line.split(":", 3);
            if (fields[1].isEmpty() || List.of(fields[1].split(",")).contains("memory")) {
                Version version = fields[1].isEmpty() ? VERSION_2 : VERSION_1;
                Path mount = root.resolve(version.mountPath());
                // A container may see its own cgroup at the mount point, and its path as on the host.
                for (Path group = mount.resolve(fields[2].substring(1));
                        group != null && group.startsWith(mount);
                        group = group.getParent()) {
                    unreservedBytes = Math.min(unreservedBytes, measureGroup(group, version, totalBytes));
                }
            }
        }
        return unreservedBytes;
    }

    private static long measureGroup(Path group, Version version, long machineBytes) throws IOException {
        long limitBytes = machineBytes;
        for (String name : version.limitFiles()) {
            limitBytes = Files.exists(group.resolve(name))
                    ? Math.min(limitBytes, readByteCount(group.resolve(name)))
                    : limitBytes;
        }
        if (limitBytes == machineBytes) {
            return Long.MAX_VALUE;
        }
        Map<String, Long> statistics = readStatistics(group.resolve("memory.stat"));
        long pageCacheBytes = Stream.of("active_file", "inactive_file")
                .mapToLong(name -> statistics.getOrDefault(version.statisticPrefix() + name, 0L))
                .sum();
        long usedBytes = readByteCount(group.resolve(version.usageFile())) - pageCacheBytes;
        return limitBytes - usedBytes - computeReserveBytes(limitBytes);
    }

    private static long computeReserveBytes(long limitBytes) {
        return Math.max(MIN_RESERVE_BYTES, limitBytes / RESERVE_DIVISOR);
    }

    private static long readByteCount(Path file) throws IOException {
        String text = Files.readString(file).strip();
        return text.equals("max") ? Long.MAX_VALUE : Long.parseLong(text);
    }

    /** Reads lines that start with a name and a number. */
    private static Map<String, Long> readStatistics(Path file) throws IOException {
        var statistics = new HashMap<String, Long>();
        for (String line : Files.readAllLines(file)) {
            // A regular expression would be compiled for each of 4,000 lines a second.
            var fields = new StringTokenizer(line);
            statistics.put(fields.nextToken(), Long.parseUnsignedLong(fields.nextToken()));
        }
        return statistics;
    }
}
