package dev.tutti.cli.local;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line form of {@link LocalClusterLayout}. Null means that an option was not given. */
final class LayoutOptions {
    static final LocalClusterLayout DEFAULT_LAYOUT = LocalClusterLayout.create(3, "127.0.0", Map.of());

    @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of nodes (default: 3).")
    @Nullable
    Integer nodeCount;

    @Option(names = "--racks", paramLabel = "COUNT", description = "The number of racks (default: 3).")
    @Nullable
    Integer rackCount;

    @Option(names = "--subnet", paramLabel = "A.B.C", description = "Node i listens on A.B.C.i (default: 127.0.0).")
    @Nullable
    String subnet;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "Set a configuration key on every node. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--cpus",
            split = ":",
            paramLabel = "CPUS",
            description = "Pin the nodes to these CPU lists in turn, such as 0-1:2-3:4-5.")
    @Nullable
    List<String> cpuLists;

    @Option(
            names = "--heap-size",
            paramLabel = "SIZE",
            description = "Each node's heap, committed at start (default: a share of the memory, growing up to 2g).")
    @Nullable
    String heapSize;

    @Option(
            names = "--memory-limit",
            paramLabel = "SIZE",
            description = "Limit each node's memory, page cache included, with a control group.")
    @Nullable
    String memoryLimit;

    @Option(names = "--secure", description = "Generate credentials, and require TLS and logins.")
    boolean secure;

    LocalClusterLayout override(LocalClusterLayout base) {
        var allSettings = new TreeMap<>(base.settings());
        allSettings.putAll(settings);
        return new LocalClusterLayout(
                Objects.requireNonNullElse(nodeCount, base.nodeCount()),
                Objects.requireNonNullElse(rackCount, base.rackCount()),
                Objects.requireNonNullElse(subnet, base.subnet()),
                allSettings,
                Objects.requireNonNullElse(cpuLists, base.cpuLists()),
                Objects.requireNonNullElse(heapSize, base.heapSize()),
                memoryLimit == null ? base.memoryLimit() : memoryLimit,
                secure || base.isSecure());
    }
}
