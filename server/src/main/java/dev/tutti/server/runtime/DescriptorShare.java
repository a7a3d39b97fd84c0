package dev.tutti.server.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import java.lang.management.ManagementFactory;

/**
 * The share of the process's file descriptors up to which a port accepts connections. The rest is left to files, which
 * {@link DescriptorCache} bounds, and to the ports with a larger share.
 */
public enum DescriptorShare {
    CLIENTS(0.70),
    OPERATORS(0.76),
    PEERS(0.84);

    static final long DESCRIPTOR_LIMIT =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? system.getMaxFileDescriptorCount()
                    : Long.MAX_VALUE;

    private final double share;

    DescriptorShare(double share) {
        this.share = share;
    }

    /** The kernel assigns the lowest free number, so a new socket's number counts the descriptors in use below it. */
    boolean isExceededBy(Channel acceptedChannel) {
        return acceptedChannel instanceof UnixChannel socket && socket.fd().intValue() >= share * DESCRIPTOR_LIMIT;
    }
}
