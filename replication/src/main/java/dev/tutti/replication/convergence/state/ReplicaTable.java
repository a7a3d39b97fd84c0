package dev.tutti.replication.convergence.state;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.core.data.Shards;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.replication.convergence.recovery.RollbackDetector;
import dev.tutti.replication.convergence.state.ReplicaState.Phase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's replicas and peers, kept in step with the metadata. Confined to the shard's event loop. */
public final class ReplicaTable {

    private record DiskShard(long diskId, int shard) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaTable.class);

    private final ConvergenceContext context;
    private final int nodeId;
    private final long diskId;
    private final int shardCount;
    private final int[] ranges;
    private final long bootNanos;
    private final Map<Endpoint, PeerShard> peers = new LinkedHashMap<>();

    /** The same peers by their identity, which outlasts a change of address. */
    private final Map<DiskShard, PeerShard> peersByDisk = new HashMap<>();

    private @Nullable KeyspaceReplicas[] keyspacesById = new KeyspaceReplicas[0];
    private List<KeyspaceReplicas> keyspaces = List.of();
    private List<RangeReplica> replicas = List.of();
    private final ReplicaQueue changedReplicas = new ReplicaQueue();
    private final RestartTracker restarts;
    private final ExclusionState exclusions;

    /** The replicas that {@link #update} has found bootstrapping although the metadata has them bootstrapped. */
    private final Set<RangeReplica> lostBootstraps = new HashSet<>();

    private long changeCount;
    private long incarnation;
    private boolean isEpochUnconfirmed;
    private Supplier<ReplicaState> founderStateSource = () -> ReplicaState.READY;
    private BiConsumer<Integer, Map<Integer, Long>> unpulledRetirementListener = (_, _) -> {};

    /** @param shardCount that of the storage. A proposal of an earlier start can put another one in the metadata. */
    public ReplicaTable(ConvergenceContext context, int shardCount) {
        this.context = context;
        nodeId = context.cluster().getLocalNodeId();
        NodeInfo localNode = context.getMetadata().getNode(nodeId);
        // A node that has left has no replicas, so it sends no round.
        diskId = localNode == null ? 0 : localNode.diskId();
        this.shardCount = shardCount;
        ranges =
                Shards.selectRanges(
                                context.rpc().getLocalEndpoint().shard(),
                                shardCount,
                                context.transfer().rangeCount())
                        .stream()
                        .toArray();
        incarnation = context.getRandom().nextLong();
        restarts = new RestartTracker(incarnation);
        exclusions = new ExclusionState(context.getMetadata().getEpoch());
        bootNanos = context.getNowNanos();
    }

    /**
     * Returns a random id that changes whenever this shard may have lost rows: at every start and every rebuild. Rounds
     * and pulls carry it, so that no peer imports a lost row after this shard has asked that peer for its rows.
     */
    public long getIncarnation() {
        return incarnation;
    }

    public int getNodeId() {
        return nodeId;
    }

    public long getDiskId() {
        return diskId;
    }

    /** Returns whether a message for receiverDiskId has reached this disk, and not another one at the same address. */
    public boolean isReceiver(long receiverDiskId) {
        return receiverDiskId == diskId;
    }

    public ExclusionState getExclusions() {
        return exclusions;
    }

    public RestartTracker getRestarts() {
        return restarts;
    }

    /** Returns whether the disk may have lost an epoch that this shard had applied; see {@link RollbackDetector}. */
    public boolean isEpochUnconfirmed() {
        return isEpochUnconfirmed;
    }

    public void setEpochUnconfirmed(boolean isEpochUnconfirmed) {
        this.isEpochUnconfirmed = isEpochUnconfirmed;
    }

    /** listener gets a keyspace id, and by range the watermarks of its whole replicas that have left without a pull. */
    public void setUnpulledRetirementListener(BiConsumer<Integer, Map<Integer, Long>> listener) {
        unpulledRetirementListener = listener;
    }

    /** Call it before the replicas are logged, which forgets the retired ones. */
    void reportUnpulledRetirements() {
        for (KeyspaceReplicas keyspace : keyspaces) {
            if (!keyspace.unpulledWatermarksByRange.isEmpty()) {
                unpulledRetirementListener.accept(keyspace.keyspaceId, keyspace.unpulledWatermarksByRange);
                keyspace.unpulledWatermarksByRange.clear();
            }
        }
    }

    /** source returns the best state in which a replica that has been a member since its keyspace's creation may begin. */
    public void setFounderStateSource(Supplier<ReplicaState> source) {
        founderStateSource = source;
    }

    /**
     * Returns whether the replica must neither become whole nor derive its completeHlcTime from its links, because they
     * may omit a member of a later replica set.
     */
    public boolean isAwaitingEpochConfirmation(RangeReplica replica) {
        return isEpochUnconfirmed && replica.getPhase() != Phase.WHOLE;
    }

    public ReplicaQueue getChangedReplicas() {
        return changedReplicas;
    }

    /** Returns a number that rises whenever a link is replaced or a durable HLC time is raised. */
    public long getChangeCount() {
        return changeCount;
    }

    void recordChange() {
        changeCount++;
    }

    public int countReplicas(Predicate<ReplicaState> filter) {
        int count = 0;
        for (KeyspaceReplicas keyspace : keyspaces) {
            count += keyspace.countReplicas(filter);
        }
        return count;
    }

    /** Returns whether any replica holds requests back until a round has started its bootstrap. */
    public boolean hasUnstartedBootstrap() {
        return countReplicas(state -> state == ReplicaState.BOOTSTRAP_DISCARDING) > 0;
    }

    /** Returns the most ranges in one page of a round or one step of bookkeeping. */
    public int getStepRangeCount() {
        return hasUnstartedBootstrap()
                ? context.settings().getBootstrapStartRangeCount()
                : context.settings().getStepRangeCount(replicas.size());
    }

    /** Returns {@link Long#MAX_VALUE} if there is no replica. */
    public long getMinDurableWatermark() {
        return keyspaces.stream()
                .mapToLong(KeyspaceReplicas::getMinDurableWatermark)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public long getBootNanos() {
        return bootNanos;
    }

    @Nullable
    public KeyspaceReplicas getKeyspace(int keyspaceId) {
        return keyspaceId >= 0 && keyspaceId < keyspacesById.length ? keyspacesById[keyspaceId] : null;
    }

    @Nullable
    public RangeReplica getReplica(int keyspaceId, int range) {
        KeyspaceReplicas keyspace = getKeyspace(keyspaceId);
        return keyspace == null ? null : keyspace.getReplica(range);
    }

    /** Returns the replica that {@link RangeReplica#getId} names. */
    @Nullable
    RangeReplica getReplica(long replicaId) {
        return getReplica((int) (replicaId >> Integer.SIZE), (int) replicaId);
    }

    /** Returns the link to a peer for a range named by {@link RangeReplica#getId}. */
    @Nullable
    public ReplicaLink getLink(long replicaId, Endpoint endpoint) {
        RangeReplica replica = getReplica(replicaId);
        for (ReplicaLink link : replica == null ? List.<ReplicaLink>of() : replica.getLinks()) {
            if (link.peer.endpoint.equals(endpoint)) {
                return link;
            }
        }
        return null;
    }

    public List<KeyspaceReplicas> getKeyspaces() {
        return keyspaces;
    }

    /** Returns all replicas, ascending by id. The list is never modified. */
    public List<RangeReplica> getReplicas() {
        return replicas;
    }

    public Collection<PeerShard> getPeers() {
        return peers.values();
    }

    @Nullable
    public PeerShard getPeer(Endpoint endpoint) {
        return peers.get(endpoint);
    }

    /** Returns the peer at whichever address this shard's epoch has it. */
    @Nullable
    public PeerShard getPeerByDisk(long peerDiskId, int shard) {
        return peersByDisk.get(new DiskShard(peerDiskId, shard));
    }

    /**
     * Applies the current metadata.
     *
     * @param restorer applies persisted state to the replicas of a keyspace that is new to this table
     * @return whether a replica was added, removed or changed its version
     */
    public boolean update(long durableClosedTimestamp, Consumer<KeyspaceReplicas> restorer) {
        ClusterMetadata metadata = context.getMetadata();
        boolean hasChanged = false;
        for (KeyspaceReplicas keyspace : keyspaces) {
            if (metadata.getKeyspace(keyspace.keyspaceId) == null) {
                keyspace.getReplicas().forEach(replica -> replica.retire(context.getRandom()));
                keyspacesById[keyspace.keyspaceId] = null;
                hasChanged = true;
            }
        }
        var updatedKeyspaces = new ArrayList<KeyspaceReplicas>();
        for (KeyspaceMetadata definition : metadata.getKeyspaces()) {
            KeyspaceReplicas keyspace = getKeyspace(definition.id());
            boolean isNew = keyspace == null;
            if (keyspace == null) {
                keyspace = addKeyspace(definition.id(), durableClosedTimestamp);
            }
            hasChanged |= updateKeyspace(keyspace, definition);
            if (isNew) {
                restorer.accept(keyspace);
                keyspace.getReplicas().forEach(this::checkBootstrap);
                keyspace.getReplicas().stream()
                        .filter(RangeReplica::isReady)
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
        if (!lostBootstraps.isEmpty()) {
            startRebuild(lostBootstraps::contains, "the disk was rolled back: it lacks a fill that it had reported");
            lostBootstraps.clear();
            hasChanged = true;
        }
        for (PeerShard peer : peers.values()) {
            peer.setDeclaredDead(metadata.requireNode(peer.nodeId).state() == NodeState.REMOVING);
        }
        return hasChanged;
    }

    /** Starts a rebuild of the selected replicas, and returns how many there were. */
    public int startRebuild(Predicate<RangeReplica> selector, String cause) {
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

    private KeyspaceReplicas addKeyspace(int keyspaceId, long durableClosedTimestamp) {
        var keyspace = new KeyspaceReplicas(
                keyspaceId,
                context.transfer().rangeCount(),
                shardCount,
                context.settings().getTickMicros(),
                durableClosedTimestamp);
        keyspacesById = Arrays.copyOf(keyspacesById, Math.max(keyspacesById.length, keyspaceId + 1));
        keyspacesById[keyspaceId] = keyspace;
        return keyspace;
    }

    /**
     * Visits only the replicas whose replica sets differ from those of the last epoch. This method runs too rarely to
     * be compiled, so the work per range is in methods of its own; see journal/design/epoch-adoption.md.
     */
    private boolean updateKeyspace(KeyspaceReplicas keyspace, KeyspaceMetadata definition) {
        var update = new KeyspaceUpdate(keyspace, definition);
        keyspace.replicaSets = definition.replicaSets();
        Arrays.stream(ranges).forEach(update::updateRange);
        if (!update.hasRetirement && update.admissions.isEmpty()) {
            return update.hasNewVersion;
        }
        keyspace.setReplicas(update.admissions);
        keyspace.reclaimObsoleteRanges();
        update.admissions.forEach(
                admission -> resetLinks(Objects.requireNonNull(keyspace.getReplica(admission.range()))));
        return true;
    }

    /** Applies one epoch to the existing replicas of a keyspace, and collects the new ones. */
    private final class KeyspaceUpdate {
        private final KeyspaceReplicas keyspace;
        private final KeyspaceMetadata definition;
        private final @Nullable RangeTable<ReplicaSet> previousSets;
        private final boolean isMember = context.getMetadata().getNode(nodeId) != null;
        private final List<RangeReplica.Admission> admissions = new ArrayList<>();
        private boolean hasNewVersion;
        private boolean hasRetirement;

        KeyspaceUpdate(KeyspaceReplicas keyspace, KeyspaceMetadata definition) {
            this.keyspace = keyspace;
            this.definition = definition;
            previousSets = keyspace.replicaSets;
        }

        void updateRange(int range) {
            ReplicaSet replicaSet = definition.replicaSets().get(range);
            // Most epochs keep the instance, and comparing its arrays would miss the processor's cache.
            if (isMember && previousSets != null && Objects.equals(replicaSet, previousSets.get(range))) {
                return;
            }
            long admissionEpoch = isMember ? replicaSet.getAdmissionEpoch(nodeId) : -1;
            RangeReplica replica = keyspace.getReplica(range);
            if (replica != null && replica.getAdmissionEpoch() == admissionEpoch) {
                hasNewVersion |= applyReplicaSet(replica, replicaSet);
                return;
            }
            if (replica != null) {
                if (replica.getPhase() == Phase.WHOLE && !replica.wasPulledDuringMove()) {
                    keyspace.unpulledWatermarksByRange.put(range, replica.getDurableWatermark());
                }
                replica.retire(context.getRandom());
                keyspace.obsoleteRanges.set(range);
                keyspace.discardingRanges.clear(range);
                hasRetirement = true;
            }
            if (admissionEpoch >= 0) {
                ReplicaState state = admissionEpoch == definition.creationEpoch()
                        ? founderStateSource.get()
                        : chooseNewMemberState(replicaSet);
                admissions.add(new RangeReplica.Admission(range, replicaSet, admissionEpoch, state, bootNanos));
            }
        }
    }

    /** Returns whether the version has changed. */
    private boolean applyReplicaSet(RangeReplica replica, ReplicaSet replicaSet) {
        ReplicaSet previous = replica.getReplicaSet();
        boolean isNewVersion = previous.version() != replicaSet.version();
        replica.setReplicaSet(replicaSet);
        checkBootstrap(replica);
        changedReplicas.add(replica);
        if (isNewVersion) {
            replica.replaceLinks(
                    listPeers(replica),
                    link -> previous.getAdmissionEpoch(link.peer.nodeId)
                            == replicaSet.getAdmissionEpoch(link.peer.nodeId),
                    context.getRandom());
        }
        return isNewVersion;
    }

    /** A replica logs the end of its bootstrap before it reports it. Quorums rely on it from then on. */
    private void checkBootstrap(RangeReplica replica) {
        if (replica.getPhase() == Phase.BOOTSTRAPPING && !isAwaitingBootstrap(replica.getReplicaSet())) {
            lostBootstraps.add(replica);
        }
    }

    private boolean isAwaitingBootstrap(ReplicaSet replicaSet) {
        return replicaSet.isLearner(nodeId) || (replicaSet.needsBootstrap(nodeId) && !replicaSet.isCurrent(nodeId));
    }

    /**
     * A replacement that is new in a move has lost what its predecessor acknowledged, but the bootstrap restores it.
     */
    private ReplicaState chooseNewMemberState(ReplicaSet replicaSet) {
        return isAwaitingBootstrap(replicaSet) ? ReplicaState.BOOTSTRAP_DISCARDING : ReplicaState.REBUILD_DISCARDING;
    }

    private void resetLinks(RangeReplica replica) {
        replica.resetLinks(listPeers(replica), context.getRandom());
        changedReplicas.add(replica);
    }

    /** Returns the other members, and requests a round with each. */
    private List<PeerShard> listPeers(RangeReplica replica) {
        var rangePeers = new ArrayList<PeerShard>();
        for (int memberId : replica.getReplicaSet().members()) {
            if (memberId != nodeId) {
                PeerShard peer = getOrAddPeer(memberId, replica.range);
                // The peer's last round may have found this shard at the earlier version.
                peer.requestRoundInBothDirections();
                rangePeers.add(peer);
            }
        }
        return rangePeers;
    }

    private PeerShard getOrAddPeer(int memberId, int range) {
        Endpoint endpoint = context.getMetadata().getEndpoint(memberId, range);
        long peerDiskId = context.getMetadata().requireNode(memberId).diskId();
        PeerShard peer = peers.get(endpoint);
        if (peer == null || peer.diskId != peerDiskId) {
            peer = new PeerShard(endpoint, memberId, peerDiskId, restarts, context.getNowNanos());
            peers.put(endpoint, peer);
            PeerShard atFormerAddress = peersByDisk.put(new DiskShard(peerDiskId, endpoint.shard()), peer);
            ObservedLogPosition observedPosition =
                    atFormerAddress == null ? null : atFormerAddress.getObservedPosition();
            if (observedPosition != null) {
                peer.replaceObservedPosition(observedPosition);
            }
        }
        return peer;
    }

    private void indexLinks() {
        recordChange();
        peers.values().forEach(peer -> peer.links.clear());
        replicas.forEach(replica -> replica.getLinks().forEach(link -> link.peer.links.add(link)));
        peers.values().removeIf(peer -> peer.links.isEmpty());
        peersByDisk.values().removeIf(peer -> !peer.equals(peers.get(peer.endpoint)));
    }
}
