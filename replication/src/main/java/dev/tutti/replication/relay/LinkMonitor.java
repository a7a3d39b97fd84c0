package dev.tutti.replication.relay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Futures;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.core.runtime.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a relay for each broken link that a quorum needs, which is the case if another replica of the peer's ranges is
 * unreachable too. It sends nothing while all nodes are reachable. Confined to the control loop.
 */
public final class LinkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkMonitor.class);
    private static final int MAX_RELAY_CANDIDATE_COUNT = 3;

    /** Lets the check of a silent link end within one interval. */
    private static final double PING_TIMEOUT_INTERVALS = 0.8;

    private static final double RELAY_LIFETIME_INTERVALS = 4;

    /**
     * Goes to targetId, directly or through one relay, and is answered with whether it has arrived.
     *
     * @param selectsRelay whether the target must send to originId through the same relay
     */
    record Ping(UUID clusterId, int originId, int targetId, boolean selectsRelay) {}

    private record Selection(NodeInfo relay, long expiryNanos) {}

    private static final RpcMethod<Ping, Boolean> PING = new RpcMethod<>("link.ping", Ping.class, Boolean.class);

    private final EventLoop loop;
    private final Rpc rpc;
    private final ClusterService cluster;
    private final RelayTable table;
    private final IntPredicate isSuspected;
    private final long intervalNanos;
    private final Map<String, Selection> selectionsByAddress = new HashMap<>();

    /** The peers whose last check succeeded only through a relay. */
    private final Set<Integer> brokenLinkIds = new HashSet<>();

    private final Set<Integer> pendingCheckIds = new HashSet<>();
    private Set<List<Integer>> replicaGroups = Set.of();
    private long replicaGroupsEpoch;

    /** @param isSuspected whether a shard's probe of a node id has failed */
    public LinkMonitor(
            EventLoop loop,
            Rpc rpc,
            ClusterService cluster,
            RelayTable table,
            IntPredicate isSuspected,
            Duration probeInterval) {
        this.loop = loop;
        this.rpc = rpc;
        this.cluster = cluster;
        this.table = table;
        this.isSuspected = isSuspected;
        intervalNanos = probeInterval.toNanos();
    }

    public void start() {
        rpc.register(PING, this::handlePing);
        loop.scheduleRepeatedly(intervalNanos, this::checkLinks);
    }

    private void checkLinks() {
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (selectionsByAddress.values().removeIf(selection -> nowNanos - selection.expiryNanos() >= 0)) {
            publishRelays();
        }
        ClusterMetadata metadata = cluster.getMetadata();
        Set<Integer> neededIds = findNeededPeers(metadata);
        brokenLinkIds.retainAll(neededIds);
        for (int nodeId : neededIds) {
            if (pendingCheckIds.add(nodeId)) {
                loop.requireSuccess(
                        checkLink(metadata.requireNode(nodeId)).thenRun(() -> pendingCheckIds.remove(nodeId)));
            }
        }
    }

    /** A replica checks these links before a request needs them. Any other coordinator waits for a failed probe. */
    private Set<Integer> findNeededPeers(ClusterMetadata metadata) {
        var neededIds = new TreeSet<Integer>();
        int localId = cluster.getLocalNodeId();
        if (!metadata.isEnabled(ClusterFeature.RELAYED_MESSAGES)
                || metadata.getNodes().stream().noneMatch(node -> isUnreachable(node.id()))) {
            return neededIds;
        }
        for (List<Integer> group : getReplicaGroups(metadata)) {
            List<Integer> unreachableIds =
                    group.stream().filter(this::isUnreachable).toList();
            for (int nodeId : group) {
                if (nodeId != localId
                        && cluster.getLiveness().isAlive(nodeId)
                        && (unreachableIds.contains(nodeId)
                                ? unreachableIds.size() > 1
                                : !unreachableIds.isEmpty() && group.contains(localId))) {
                    neededIds.add(nodeId);
                }
            }
        }
        return neededIds;
    }

    private boolean isUnreachable(int nodeId) {
        return !cluster.getLiveness().isAlive(nodeId) || isSuspected.test(nodeId) || brokenLinkIds.contains(nodeId);
    }

    private Set<List<Integer>> getReplicaGroups(ClusterMetadata metadata) {
        if (replicaGroupsEpoch != metadata.getEpoch()) {
            replicaGroupsEpoch = metadata.getEpoch();
            replicaGroups = metadata.getKeyspaces().stream()
                    .flatMap(keyspace -> keyspace.listReplicaGroups().stream())
                    .collect(Collectors.toSet());
        }
        return replicaGroups;
    }

    /** Only a second failure selects a relay, since the peer may have ended a pause between the two pings of the first. */
    private CompletableFuture<?> checkLink(NodeInfo peer) {
        return sendPing(peer, createPing(peer, false)).thenCompose(isAnswered -> {
            if (isAnswered) {
                brokenLinkIds.remove(peer.id());
                removeRelay(peer);
                return completedFuture(null);
            }
            boolean selectsRelay = brokenLinkIds.contains(peer.id());
            return findRelay(peer, createPing(peer, selectsRelay)).thenAccept(relay -> {
                if (relay.isEmpty()) {
                    brokenLinkIds.remove(peer.id());
                } else if (selectsRelay) {
                    selectRelay(peer, relay.get());
                } else {
                    brokenLinkIds.add(peer.id());
                }
            });
        });
    }

    private Ping createPing(NodeInfo peer, boolean selectsRelay) {
        return new Ping(cluster.getMetadata().getIdentity().id(), cluster.getLocalNodeId(), peer.id(), selectsRelay);
    }

    /** Keeps the present relay while it works, since a change reorders messages. */
    private CompletableFuture<Optional<NodeInfo>> findRelay(NodeInfo peer, Ping ping) {
        Selection selection = selectionsByAddress.get(peer.address());
        return findFirstRelay(selection == null ? List.of() : List.of(selection.relay()), ping)
                .thenCompose(relay ->
                        relay.isPresent() ? completedFuture(relay) : findFirstRelay(drawRelayCandidates(peer), ping));
    }

    private List<NodeInfo> drawRelayCandidates(NodeInfo peer) {
        var candidates = new ArrayList<>(cluster.getMetadata().getNodes());
        candidates.removeIf(
                node -> node.id() == cluster.getLocalNodeId() || node.id() == peer.id() || isUnreachable(node.id()));
        Collections.shuffle(candidates, loop.getRandom());
        return candidates.subList(0, Math.min(candidates.size(), MAX_RELAY_CANDIDATE_COUNT));
    }

    private CompletableFuture<Optional<NodeInfo>> findFirstRelay(List<NodeInfo> candidates, Ping ping) {
        var relay = new CompletableFuture<Optional<NodeInfo>>();
        var answers = candidates.stream()
                .map(node ->
                        sendPing(node, ping).thenApply(isAnswered -> isAnswered && relay.complete(Optional.of(node))))
                .toList();
        loop.requireSuccess(Futures.collect(answers).thenRun(() -> relay.complete(Optional.empty())));
        return relay;
    }

    private CompletableFuture<Boolean> sendPing(NodeInfo node, Ping ping) {
        return rpc.call(Endpoint.ofControl(node.address()), PING, ping, (long) (PING_TIMEOUT_INTERVALS * intervalNanos))
                .exceptionally(_ -> false);
    }

    private CompletableFuture<Boolean> handlePing(Endpoint sender, Ping ping) {
        ClusterMetadata metadata = cluster.getMetadata();
        NodeInfo caller = metadata.getNodeByAddress(sender.address());
        NodeInfo origin = metadata.getNode(ping.originId());
        NodeInfo target = metadata.getNode(ping.targetId());
        if (!metadata.getIdentity().id().equals(ping.clusterId())
                || caller == null
                || origin == null
                || target == null) {
            return completedFuture(false);
        }
        if (target.id() != cluster.getLocalNodeId()) {
            return caller.id() == origin.id() ? sendPing(target, ping) : completedFuture(false);
        }
        if (ping.selectsRelay()) {
            selectRelay(origin, caller);
        }
        return completedFuture(true);
    }

    private void selectRelay(NodeInfo peer, NodeInfo relay) {
        long expiryNanos = loop.getClock().getMonotonicNanos() + (long) (RELAY_LIFETIME_INTERVALS * intervalNanos);
        if (selectionsByAddress.put(peer.address(), new Selection(relay, expiryNanos)) == null) {
            LOGGER.warn("The link to {} is broken; sending its requests through {}", peer.address(), relay.address());
        }
        publishRelays();
    }

    private void removeRelay(NodeInfo peer) {
        if (selectionsByAddress.remove(peer.address()) != null) {
            LOGGER.info("The link to {} works again", peer.address());
            publishRelays();
        }
    }

    private void publishRelays() {
        table.setRelays(selectionsByAddress.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().relay())));
    }
}
