package dev.tutti.replication.relay;

import dev.tutti.cluster.metadata.NodeInfo;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relay of each peer to which this node's shards do not send directly. {@link LinkMonitor} writes it. Thread-safe. */
public final class RelayTable {
    /** Null while there is none, so that a message then costs one volatile read. */
    private volatile @Nullable Map<String, NodeInfo> relaysByAddress;

    @Nullable
    NodeInfo findRelay(String address) {
        Map<String, NodeInfo> relays = relaysByAddress;
        return relays == null ? null : relays.get(address);
    }

    void setRelays(Map<String, NodeInfo> relays) {
        relaysByAddress = relays.isEmpty() ? null : Map.copyOf(relays);
    }
}
