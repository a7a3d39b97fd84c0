package dev.tutti.server.config;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The top-level keys, which have command-line options of the same names. Host names are resolved on construction.
 *
 * @param listenAddress the address of all three ports, and the node's name in the cluster
 * @param seeds the nodes to contact first; none means listenAddress
 * @param markerDirectory memory-backed storage for the record that confirms a restart without a reboot
 * @param trustTimedDiskProofs see {@link dev.tutti.cluster.ClusterSettings#trustsTimedDiskProofs}
 * @param replace whether to take over the identity last seen at listenAddress, with an empty disk. Off, because that
 *     gives up the former disk's data; turn it on once that disk is lost. See journal/design/declaring-a-node-dead.md
 * @param replaceAddress the same for the identity last seen at another address
 * @param nodeIsStopped see {@link dev.tutti.cluster.OperatorConfirmations}, also for acceptDataLoss
 * @param insecure whether the node may listen beyond loopback without credentials, which saves their setup. Off,
 *     because anyone who reaches a port then has full access; turn it on only on a trusted network. See
 *     journal/design/server-security.md
 * @param shards the number of event loops that own data; 0 means the count of the last start, or three quarters of the processors as far as the heap suffices
 * @param dedicatedProcessors whether no other node shares the processors on which this one may run
 * @param warmUpTimeoutNanos the longest time that a restarted node spends on compiling its code; 0 skips that
 */
public record NodeOptions(
        String listenAddress,
        List<String> seeds,
        String rack,
        Path dataDirectory,
        Path markerDirectory,
        boolean trustTimedDiskProofs,
        boolean replace,
        @Nullable String replaceAddress,
        boolean nodeIsStopped,
        boolean acceptDataLoss,
        boolean insecure,
        int shards,
        boolean dedicatedProcessors,
        long warmUpTimeoutNanos) {
    public static final NodeOptions DEFAULTS = new NodeOptions(
            "127.0.0.1",
            List.of(),
            "rack1",
            Path.of("tutti-data"),
            Path.of("/dev/shm"),
            false,
            false,
            null,
            false,
            false,
            false,
            0,
            true,
            25_000_000_000L);

    private static final int MAX_SHARDS = 256;

    public NodeOptions {
        listenAddress = resolveAddress("listen_address", listenAddress);
        seeds = seeds.stream()
                .map(seed -> resolveAddress("seeds", seed))
                .distinct()
                .toList();
        replaceAddress = replaceAddress == null ? null : resolveAddress("replace_address", replaceAddress);
        requireRackName(rack);
        Checks.requireRange("shards", shards, 0, MAX_SHARDS);
    }

    public int getEffectiveShardCount() {
        Runtime runtime = Runtime.getRuntime();
        return shards > 0
                ? shards
                : HeapDivision.computeDefaultShardCount(runtime.availableProcessors(), runtime.maxMemory(), MAX_SHARDS);
    }

    @Nullable
    String findReplacedAddress() {
        return replaceAddress == null && replace ? listenAddress : replaceAddress;
    }

    public boolean isLoopback() {
        return InetAddress.ofLiteral(listenAddress).isLoopbackAddress();
    }

    /** Returns rack, unless it is empty or has characters that would make two names look alike. */
    public static String requireRackName(@Nullable String rack) {
        if (rack == null || !rack.matches("[^\\p{C}\\p{Z}]+( [^\\p{C}\\p{Z}]+)*")) {
            throw new IllegalArgumentException("rack='" + rack
                    + "' must not be empty, and must have no invisible character but single spaces between words");
        }
        return rack;
    }

    /**
     * Returns the canonical IP literal of host; key names the value in the exception. The first line of a host list may
     * bring a byte-order mark along.
     */
    public static String resolveAddress(String key, String host) {
        if (host.isBlank()) {
            throw new IllegalArgumentException(key + " has an empty address");
        }
        try {
            InetAddress address = InetAddress.getByName(host.replace("\uFEFF", ""));
            if (address.isAnyLocalAddress()) {
                throw new IllegalArgumentException(key + "=" + host + " must be one address that peers can reach");
            }
            return NetUtil.toAddressString(address);
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException(key + "=" + host + " is neither an IP address nor a known host", e);
        }
    }
}
