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

    /** Less than the distance between two shares. */
    private static final double EVICTION_MARGIN = 0.02;

    private final double share;

    DescriptorShare(double share) {
        this.share = share;
    }

    /** The kernel assigns the lowest free number, so a new socket's number counts the descriptors in use below it. */
    boolean isExceededBy(Channel acceptedChannel) {
        return isAboveShare(acceptedChannel, share);
    }

    /** Like {@link #isExceededBy}, for a channel that replaces others. */
    boolean isMarginExceededBy(Channel acceptedChannel) {
        return isAboveShare(acceptedChannel, share + EVICTION_MARGIN);
    }

    private static boolean isAboveShare(Channel channel, double maxShare) {
        return channel instanceof UnixChannel socket && socket.fd().intValue() >= maxShare * DESCRIPTOR_LIMIT;
    }
}
