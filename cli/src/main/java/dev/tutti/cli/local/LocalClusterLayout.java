package dev.tutti.cli.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a cluster of processes on this machine. Nodes are numbered from 1 and go to the racks in turn.
 *
 * @param subnet the first three octets of the nodes' addresses
 * @param settings configuration keys for every node
 * @param cpuLists one {@code taskset} list per node, reused in turn; empty for no pinning
 * @param heapSize a fixed heap such as {@code 2g}; empty for a limit that follows the memory and nodeCount
 * @param memoryLimit each node's memory with its page cache, such as {@code 2g}; null for no limit
 * @param isSecure whether the nodes use generated credentials and TLS
 */
public record LocalClusterLayout(
        int nodeCount,
        int rackCount,
        String subnet,
        Map<String, String> settings,
        List<String> cpuLists,
        String heapSize,
        @JsonProperty(required = false) @Nullable String memoryLimit,
        boolean isSecure) {
    static final int MAX_NODE_COUNT = 254;
    private static final int MAX_SEED_COUNT = 3;

    public LocalClusterLayout {
        if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT || rackCount < 1) {
            throw new IllegalArgumentException("--nodes=%d must be from 1 to %d, and --racks=%d must be positive"
                    .formatted(nodeCount, MAX_NODE_COUNT, rackCount));
        }
        if (!subnet.matches("127(\\.(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)){2}")) {
            throw new IllegalArgumentException(
                    "--subnet=" + subnet + " must be the first three octets of a loopback address, such as 127.0.5");
        }
        if (!heapSize.matches("(\\d+[mMgG])?")) {
            throw new IllegalArgumentException("--heap-size=" + heapSize + " must be like 512m or 2g");
        }
        if (memoryLimit != null && !memoryLimit.matches("\\d+[mMgG]")) {
            throw new IllegalArgumentException("--memory-limit=" + memoryLimit + " must be like 1400m or 6g");
        }
        if (!cpuLists.stream().allMatch(cpus -> cpus.matches("\\d+([-,]\\d+)*"))) {
            throw new IllegalArgumentException("--cpus=" + String.join(":", cpuLists) + " must be like 0-1:2-3:4,6");
        }
    }

    /** Returns an unpinned layout in three racks, without credentials. */
    public static LocalClusterLayout create(int nodeCount, String subnet, Map<String, String> settings) {
        return new LocalClusterLayout(nodeCount, 3, subnet, settings, List.of(), "", null, false);
    }

    public String getAddress(int nodeNumber) {
        return subnet + "." + nodeNumber;
    }

    public String getRack(int nodeNumber) {
        return "rack" + ((nodeNumber - 1) % rackCount + 1);
    }

    boolean hasDedicatedProcessors() {
        return cpuLists.stream().distinct().count() >= nodeCount;
    }

    String getSeeds() {
        return IntStream.rangeClosed(1, Math.min(nodeCount, MAX_SEED_COUNT))
                .mapToObj(this::getAddress)
                .collect(Collectors.joining(","));
    }
}
