package dev.tutti.cli.local;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A control group that limits one node's memory, page cache included. It outlives a killed node, because the pages that
 * the node cached must still count after its restart.
 */
record MemoryCgroup(Path directory, Version version) {
    private static final Path ROOT = Path.of("/sys/fs/cgroup");
    private static final Pattern VERSION_1_LINE = Pattern.compile("(?m)^\\d+:memory:/(.*)$");
    private static final Pattern VERSION_2_LINE = Pattern.compile("(?m)^0::/(.*)$");

    enum Version {
        V1("memory.limit_in_bytes", "memory.force_empty"),
        V2("memory.max", "memory.max");

        private final String limitFile;
        /** Writing 0 to it drops the group's page cache. */
        private final String reclaimFile;

        Version(String limitFile, String reclaimFile) {
            this.limitFile = limitFile;
            this.reclaimFile = reclaimFile;
        }
    }

    /** Returns the group of the node at {@code address}, which need not exist. */
    static MemoryCgroup locateGroup(String address) throws IOException {
        return locateGroup(Files.readString(Path.of("/proc/self/cgroup")), address);
    }

    /** @param membership the content of /proc/self/cgroup */
    static MemoryCgroup locateGroup(String membership, String address) {
        String name = "tutti-" + address;
        Matcher version1 = VERSION_1_LINE.matcher(membership);
        if (version1.find()) {
            return new MemoryCgroup(
                    ROOT.resolve("memory").resolve(version1.group(1)).resolve(name), Version.V1);
        }
        Matcher version2 = VERSION_2_LINE.matcher(membership);
        if (!version2.find()) {
            throw new CommandException("--memory-limit needs the kernel's memory controller, which is not mounted");
        }
        // In version 2, only the root can have both processes and children with limits.
        return new MemoryCgroup(ROOT.resolve(Path.of(version2.group(1)).resolveSibling(name)), Version.V2);
    }

    /** Creates the group if it is missing, and returns a prefix that makes a command run in it. */
    List<String> createCommandPrefix(String memoryLimit) {
        try {
            Files.writeString(Files.createDirectories(directory).resolve(version.limitFile), memoryLimit);
        } catch (IOException e) {
            throw new CommandException(
                    "--memory-limit=%s needs write access to the control group %s: %s. Run as root, or under 'systemd-run --user --scope'"
                            .formatted(memoryLimit, directory, Errors.describeError(e)),
                    e);
        }
        return List.of(
                "sh",
                "-c",
                "echo $$ >\"$0\" && exec \"$@\"",
                directory.resolve("cgroup.procs").toString());
    }

    /** Deletes the group, which must have no process. Its page cache would otherwise serve the next run for free. */
    void deleteIfExists() throws IOException {
        if (Files.exists(directory)) {
            Files.writeString(directory.resolve(version.reclaimFile), "0");
            Files.delete(directory);
        }
    }
}
