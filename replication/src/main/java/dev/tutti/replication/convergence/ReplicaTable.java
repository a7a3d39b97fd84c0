package dev.tutti.replication.convergence;

import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.RangeReplica.Phase;
import dev.tutti.replication.convergence.RangeReplica.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's replicas and peers, kept in step with the metadata. Confined to the shard's event loop. */
final class ReplicaTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaTable.class);

    private final ConvergenceContext context;
    private final int nodeId;
    private final int shardCount;
    private final long bootNanos;
    private final long bootWallMicros;
    private final Map<Endpoint, Peer> peers = new LinkedHashMap<>();
    private @Nullable KeyspaceReplicas[] keyspacesById = new KeyspaceReplicas[0];
    private List<KeyspaceReplicas> keyspaces = List.of();
    private List<RangeReplica> replicas = List.of();
    private long incarnation;
    private boolean isEpochUnconfirmed;

    ReplicaTable(ConvergenceContext context) {
        this.context = context;
        nodeId = context.cluster().getLocalNodeId();
        NodeInfo node = context.getMetadata().getNode(nodeId);
        shardCount = node == null ? 1 : node.shardCount();
        incarnation = context.getRandom().nextLong();
        bootNanos = context.getNowNanos();
        bootWallMicros = context.loop().getClock().getWallMicros();
    }

    /**
     * Returns a random id that changes whenever this shard may have lost rows: at every start and every rebuild. Rounds
     * and pulls carry it, so that no peer imports a lost row after this shard has asked that peer for its rows.
     */
    long getIncarnation() {
        return incarnation;
    }

    /** Returns whether the disk may have lost an epoch that this shard had adopted; see {@link RollbackDetector}. */
    boolean isEpochUnconfirmed() {
        return isEpochUnconfirmed;
    }

    void setEpochUnconfirmed(boolean isEpochUnconfirmed) {
        this.isEpochUnconfirmed = isEpochUnconfirmed;
    }

    /**
     * Returns whether the replica must neither become whole nor derive its completeStamp from its links, because they
     * may omit a member of a later replica set.
     */
    boolean isAwaitingEpochConfirmation(RangeReplica replica) {
        return isEpochUnconfirmed && replica.phase != Phase.WHOLE;
    }

    long getBootNanos() {
        return bootNanos;
    }

    @Nullable
    KeyspaceReplicas getKeyspace(int keyspaceId) {
        return keyspaceId >= 0 && keyspaceId < keyspacesById.length ? keyspacesById[keyspaceId] : null;
    }

    @Nullable
    RangeReplica getReplica(int keyspaceId, int range) {
        KeyspaceReplicas keyspace = getKeyspace(keyspaceId);
        return keyspace == null ? null : keyspace.getReplica(range);
    }

    /** Returns the link to a peer for a range named by {@link RangeReplica#getId}. */
    @Nullable
    Link getLink(long replicaId, Endpoint endpoint) {
        RangeReplica replica = getReplica((int) (replicaId >> Integer.SIZE), (int) replicaId);
        for (Link link : replica == null ? List.<Link>of() : replica.links) {
            if (link.peer.endpoint.equals(endpoint)) {
                return link;
            }
        }
        return null;
    }

    List<KeyspaceReplicas> getKeyspaces() {
        return keyspaces;
    }

    /** Returns all replicas, ascending by id. The list is never modified. */
    List<RangeReplica> getReplicas() {
        return replicas;
    }

    Collection<Peer> getPeers() {
        return peers.values();
    }

    @Nullable
    Peer getPeer(Endpoint endpoint) {
        return peers.get(endpoint);
    }

    /**
     * Adopts the current metadata.
     *
     * @param restorer applies persisted state to the replicas of a keyspace that is new to this table
     * @return whether a replica was added, removed or changed its version
     */
    boolean update(long durableSeal, Consumer<KeyspaceReplicas> restorer) {
        ClusterMetadata metadata = context.getMetadata();
        boolean hasChanged = false;
        for (KeyspaceReplicas keyspace : keyspaces) {
            if (metadata.getKeyspace(keyspace.keyspaceId) == null) {
                keyspace.getReplicas().forEach(this::retire);
                keyspacesById[keyspace.keyspaceId] = null;
                hasChanged = true;
            }
        }
        var updatedKeyspaces = new ArrayList<KeyspaceReplicas>();
        for (KeyspaceMetadata definition : metadata.getKeyspaces()) {
            KeyspaceReplicas keyspace = getKeyspace(definition.id());
            boolean isNew = keyspace == null;
            if (keyspace == null) {
                keyspace = addKeyspace(definition.id(), durableSeal);
            }
            hasChanged |= updateKeyspace(keyspace, definition);
            if (isNew) {
                restorer.accept(keyspace);
                keyspace.getReplicas().stream()
                        .filter(RangeReplica::isSettled)
                        .forEach(RangeReplica::markEmptySinceCreation);
            }
            updatedKeyspaces.add(keyspace);
        }
        keyspaces = updatedKeyspaces;
        if (hasChanged) {
            replicas = keyspaces.stream()
                    .flatMap(keyspace -> keyspace.getReplicas().stream())
                    .toList();
            indexLinks();
        }
        for (Peer peer : peers.values()) {
            peer.isDeclaredDead = metadata.requireNode(peer.nodeId).state() == NodeState.REMOVING;
        }
        return hasChanged;
    }

    /** Starts a rebuild of the selected replicas, and returns how many there were. */
    int startRebuild(Predicate<RangeReplica> selector, String cause) {
        List<RangeReplica> selected = replicas.stream().filter(selector).toList();
        for (RangeReplica replica : selected) {
            replica.startRebuild(cause, context.getNowNanos());
            resetLinks(replica);
        }
        if (!selected.isEmpty()) {
            incarnation = context.getRandom().nextLong();
            LOGGER.warn(
                    "Shard {} rebuilds {} ranges, because {}",
                    context.rpc().getLocalEndpoint(),
                    selected.size(),
                    cause);
            indexLinks();
        }
        return selected.size();
    }

    private KeyspaceReplicas addKeyspace(int keyspaceId, long durableSeal) {
        var keyspace = new KeyspaceReplicas(
                keyspaceId,
                context.transfer().rangeCount(),
                shardCount,
                context.settings().getTickMicros(),
                durableSeal);
        keyspacesById = Arrays.copyOf(keyspacesById, Math.max(keyspacesById.length, keyspaceId + 1));
        keyspacesById[keyspaceId] = keyspace;
        return keyspace;
    }

    private boolean updateKeyspace(KeyspaceReplicas keyspace, KeyspaceMetadata definition) {
        boolean hasChanged = false;
        boolean mayHaveAcknowledged = mayHaveAcknowledgedBeforeBoot(definition);
        NodeInfo node = context.getMetadata().getNode(nodeId);
        var updated = new ArrayList<RangeReplica>();
        int firstRange = context.rpc().getLocalEndpoint().shard();
        for (int range = firstRange; range < context.transfer().rangeCount(); range += shardCount) {
            ReplicaSet replicaSet = definition.replicaSets().get(range);
            long admissionEpoch = node == null ? -1 : replicaSet.getAdmissionEpoch(nodeId);
            RangeReplica replica = keyspace.getReplica(range);
            if (replica != null && replica.admissionEpoch != admissionEpoch) {
                retire(replica);
                keyspace.obsoleteRanges.set(range);
                keyspace.discardingRanges.clear(range);
                replica = null;
                hasChanged = true;
            }
            if (admissionEpoch < 0) {
                continue;
            }
            boolean needsLinks = replica == null || replica.replicaSet.version() != replicaSet.version();
            if (replica == null) {
                replica = new RangeReplica(keyspace, range, replicaSet, admissionEpoch);
                initializeReplica(replica, definition, mayHaveAcknowledged);
            }
            replica.replicaSet = replicaSet;
            if (needsLinks) {
                resetLinks(replica);
                hasChanged = true;
            }
            updated.add(replica);
        }
        keyspace.setReplicas(updated);
        return hasChanged;
    }

    private void initializeReplica(RangeReplica replica, KeyspaceMetadata definition, boolean mayHaveAcknowledged) {
        replica.suspicionNanos = bootNanos;
        if (replica.admissionEpoch == definition.creationEpoch()) {
            replica.confirmation = mayHaveAcknowledged ? ReadReadiness.NOT_READY : ReadReadiness.READY;
            return;
        }
        replica.isNewMember = true;
        replica.step = Step.DISCARD;
        // A replacement that is new in a move has lost what its predecessor acknowledged, but the fill restores it.
        boolean isPending = replica.replicaSet.isUnfilled(nodeId) && !replica.replicaSet.isCurrent(nodeId);
        replica.phase = isPending ? Phase.FILLING : Phase.REBUILDING;
        replica.rebuildCause = "the disk has no data for the range";
        if (replica.keyspace.obsoleteRanges.get(replica.range)) {
            replica.keyspace.obsoleteRanges.clear(replica.range);
            replica.mayHoldAtoms = true;
        }
    }

    private boolean mayHaveAcknowledgedBeforeBoot(KeyspaceMetadata definition) {
        return context.cluster().getStartKind() == StartKind.RESTARTED
                && context.getMetadata().getTables(definition.id()).stream()
                        .anyMatch(table -> table.gracePolicy().creationMicros() <= bootWallMicros);
    }

    private void retire(RangeReplica replica) {
        replica.resetLinks(List.of(), context.getRandom());
    }

    private void resetLinks(RangeReplica replica) {
        List<Peer> rangePeers = Arrays.stream(replica.replicaSet.members())
                .filter(memberId -> memberId != nodeId)
                .mapToObj(memberId -> getOrAddPeer(memberId, replica.range))
                .toList();
        replica.resetLinks(rangePeers, context.getRandom());
        for (Peer peer : rangePeers) {
            peer.isRoundRequested = true;
            // The peer's last round may have found this shard at the earlier version.
            peer.needsReturnRound = true;
        }
    }

    private Peer getOrAddPeer(int memberId, int range) {
        Endpoint endpoint = context.getMetadata().getEndpoint(memberId, range);
        long diskId = context.getMetadata().requireNode(memberId).diskId();
        Peer peer = peers.get(endpoint);
        if (peer == null || peer.diskId != diskId) {
            peer = new Peer(endpoint, memberId, diskId, context.getNowNanos());
            peers.put(endpoint, peer);
        }
        return peer;
    }

    private void indexLinks() {
        peers.values().forEach(peer -> peer.links.clear());
        replicas.forEach(replica -> replica.links.forEach(link -> link.peer.links.add(link)));
        peers.values().removeIf(peer -> peer.links.isEmpty());
    }
}
