package dev.tutti.server.runtime;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** Bounds a listener's connections, in total, per remote address and by free descriptors. Thread-safe. */
public final class ConnectionLimiter {
    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(ConnectionLimiter.class));
    private final String portName;
    private final DescriptorShare descriptors;
    private final int maxCount;
    private final int maxCountPerAddress;
    private final Map<Channel, String> addressByChannel = new HashMap<>();
    private final Map<String, Integer> countByAddress = new HashMap<>();

    /** The channels that give way to a new one when the port is full, oldest first. */
    private final SequencedSet<Channel> evictableChannels = new LinkedHashSet<>();

    public ConnectionLimiter(String portName, DescriptorShare descriptors, int maxCount, int maxCountPerAddress) {
        this.descriptors = descriptors;
        this.portName = portName;
        this.maxCount = maxCount;
        this.maxCountPerAddress = maxCountPerAddress;
    }

    /** Counts channel until it closes or is released. If a limit is reached, closes it and returns false. */
    public synchronized boolean tryAdmit(Channel channel) {
        String address = Sockets.getRemoteHost(channel);
        boolean lacksDescriptors = descriptors.isExceededBy(channel);
        if (lacksDescriptors && !evictableChannels.isEmpty()) {
            // The next channels take the freed numbers, so that few ever hold one of the margin.
            evictOldest(
                    Math.ceilDiv(evictableChannels.size(), 2),
                    _ -> true,
                    "most of the limit of open files is in use; raise it (ulimit -n)");
            lacksDescriptors = descriptors.isMarginExceededBy(channel);
        }
        if (!lacksDescriptors && countByAddress.getOrDefault(address, 0) >= maxCountPerAddress) {
            evictOldest(1, other -> address.equals(addressByChannel.get(other)), "that address is at its limit");
        } else if (!lacksDescriptors && addressByChannel.size() >= maxCount) {
            evictOldest(1, _ -> true, "the " + portName + " port is full");
        }
        int addressCount = countByAddress.getOrDefault(address, 0);
        if (addressByChannel.size() >= maxCount || addressCount >= maxCountPerAddress) {
            log.warn("Refused a connection to the %s port from %s: %d of %d are open, %d of %d from that address"
                    .formatted(portName, address, addressByChannel.size(), maxCount, addressCount, maxCountPerAddress));
            Sockets.close(channel);
            return false;
        }
        if (lacksDescriptors) {
            log.warn(
                    "Refused a connection to the %s port from %s: most of the limit of %d open files is in use; raise it (ulimit -n)"
                            .formatted(portName, address, DescriptorShare.DESCRIPTOR_LIMIT));
            Sockets.close(channel);
            return false;
        }
        addressByChannel.put(channel, address);
        countByAddress.merge(address, 1, Integer::sum);
        var _ = channel.closeFuture().addListener(_ -> release(channel));
        return true;
    }

    private void evictOldest(int count, Predicate<Channel> filter, String reason) {
        for (Channel channel :
                evictableChannels.stream().filter(filter).limit(count).toList()) {
            log.warn("Closed a connection from %s that had not logged in, because %s"
                    .formatted(addressByChannel.get(channel), reason));
            release(channel);
            Sockets.close(channel);
        }
    }

    /** Sets whether an admitted channel may be closed to make room for a new one. */
    public synchronized void setEvictable(Channel channel, boolean isEvictable) {
        if (isEvictable && isAdmitted(channel)) {
            evictableChannels.add(channel);
        } else {
            evictableChannels.remove(channel);
        }
    }

    /** Returns false as soon as channel is evicted, although it closes only later, on its own loop. */
    public synchronized boolean isAdmitted(Channel channel) {
        return addressByChannel.containsKey(channel);
    }

    /** Stops counting channel. Idempotent. */
    public synchronized void release(Channel channel) {
        evictableChannels.remove(channel);
        String address = addressByChannel.remove(channel);
        if (address != null) {
            countByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    public synchronized int getConnectionCount() {
        return addressByChannel.size();
    }
}
