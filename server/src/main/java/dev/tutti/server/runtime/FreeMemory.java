package dev.tutti.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
public record FreeMemory(Path root) {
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
        for (Group group : listLimitedGroups(totalBytes)) {
            unreservedBytes = Math.min(unreservedBytes, measureGroup(group));
        }
        return unreservedBytes;
    }

    /** Returns the machine's memory or the lowest limit of a cgroup, or Long.MAX_VALUE if that cannot be determined. */
    public long measureLimitBytes() {
        try {
            long totalBytes = readStatistics(root.resolve("proc/meminfo")).getOrDefault("MemTotal:", 0L) << 10;
            return listLimitedGroups(totalBytes).stream()
                    .mapToLong(Group::limitBytes)
                    .min()
                    .orElse(totalBytes);
        } catch (IOException | NumberFormatException e) {
            LOGGER.debug("Cannot read the memory limit: {}", e.toString());
            return Long.MAX_VALUE;
        }
    }

    private record Group(Path directory, Version version, long limitBytes) {}

    private List<Group> listLimitedGroups(long machineBytes) throws IOException {
        var groups = new ArrayList<Group>();
        for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
            String[] fields = line.split(":", 3);
            if (fields[1].isEmpty() || List.of(fields[1].split(",")).contains("memory")) {
                Version version = fields[1].isEmpty() ? VERSION_2 : VERSION_1;
                Path mount = root.resolve(version.mountPath());
                // A container may see its own cgroup at the mount point, and its path as on the host.
                for (Path group = mount.resolve(fields[2].substring(1));
                        group != null && group.startsWith(mount);
                        group = group.getParent()) {
                    long limitBytes = readLimitBytes(group, version);
                    if (limitBytes < machineBytes) {
                        groups.add(new Group(group, version, limitBytes));
                    }
                }
            }
        }
        return groups;
    }

    private static long readLimitBytes(Path group, Version version) throws IOException {
        long limitBytes = Long.MAX_VALUE;
        for (String name : version.limitFiles()) {
            limitBytes = Files.exists(group.resolve(name))
                    ? Math.min(limitBytes, readByteCount(group.resolve(name)))
                    : limitBytes;
        }
        return limitBytes;
    }

    private static long measureGroup(Group group) throws IOException {
        Version version = group.version();
        Map<String, Long> statistics = readStatistics(group.directory().resolve("memory.stat"));
        long pageCacheBytes = Stream.of("active_file", "inactive_file")
                .mapToLong(name -> statistics.getOrDefault(version.statisticPrefix() + name, 0L))
                .sum();
        long usedBytes = readByteCount(group.directory().resolve(version.usageFile())) - pageCacheBytes;
        return group.limitBytes() - usedBytes - computeReserveBytes(group.limitBytes());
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
