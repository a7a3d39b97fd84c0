package dev.tutti.server.monitoring;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the changes of the peers' states and of the clock's, so that an outage can be reconstructed. The changes of one
 * period share a line, so a rack that fails costs one. Confined to the control loop.
 */
final class ClusterEventLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterEventLog.class);
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_ADDRESSES_PER_LINE = 50;

    private final ClusterService cluster;
    private Map<String, String> stateByAddress = Map.of();
    private boolean wasClockTrusted = true;
    private boolean hasChanges = true;

    private ClusterEventLog(ClusterService cluster) {
        this.cluster = cluster;
    }

    static void start(EventLoop controlLoop, ClusterService cluster) {
        var log = new ClusterEventLog(cluster);
        cluster.getLiveness().addStatusListener((_, _) -> log.hasChanges = true);
        cluster.addMetadataListener(_ -> log.hasChanges = true);
        controlLoop.scheduleRepeatedly(PERIOD_NANOS, () -> {
            log.logPeerChanges();
            log.logClockChange();
        });
    }

    private void logPeerChanges() {
        if (!hasChanges) {
            return;
        }
        hasChanges = false;
        var states = new HashMap<String, String>();
        for (NodeInfo node : cluster.getMetadata().getNodes()) {
            if (node.id() != cluster.getLocalNodeId()) {
                NodeStatus status = cluster.getLiveness().getNodeStatus(node.id());
                states.put(node.address(), status + " (" + node.state() + ")");
            }
        }
        var changes = new TreeMap<String, List<String>>();
        var allStates = new TreeMap<String, String>();
        stateByAddress.keySet().forEach(address -> allStates.put(address, "no longer members"));
        allStates.putAll(states);
        allStates.forEach((address, state) -> {
            if (!state.equals(stateByAddress.get(address))) {
                changes.computeIfAbsent(state, _ -> new ArrayList<>()).add(address);
            }
        });
        changes.forEach((state, addresses) ->
                LOGGER.info("Peers now {}: {}", state, StatusSummarizer.abbreviate(addresses, MAX_ADDRESSES_PER_LINE)));
        stateByAddress = states;
    }

    private void logClockChange() {
        boolean isTrusted = cluster.getTimeService().isClockTrusted();
        if (isTrusted && !wasClockTrusted) {
            LOGGER.info("The clock agrees with the peers'");
        } else if (!isTrusted && wasClockTrusted) {
            LOGGER.warn(
                    "The clock disagrees with the peers' or cannot be compared, so some or all requests are refused");
        }
        wasClockTrusted = isTrusted;
    }
}
