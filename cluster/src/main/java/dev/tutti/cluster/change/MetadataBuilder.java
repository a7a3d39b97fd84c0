package dev.tutti.cluster.change;

import dev.tutti.cluster.metadata.BatchRetention;
import dev.tutti.cluster.metadata.ChangeIntent;
import dev.tutti.cluster.metadata.ClusterIdentity;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.MemberHistory;
import dev.tutti.cluster.metadata.MetadataCheckpoint;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.cluster.metadata.PendingChange;
import dev.tutti.cluster.metadata.RangeTable;
import dev.tutti.cluster.metadata.Role;
import dev.tutti.cluster.metadata.Schema;
import dev.tutti.cluster.metadata.StatementRecord;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.Topology;
import dev.tutti.cluster.metadata.Truncation;
import dev.tutti.cluster.metadata.TypeMetadata;
import dev.tutti.cluster.version.ClusterFeature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The mutable content of the epoch being built. An editor validates a change before it modifies anything. */
final class MetadataBuilder {
    private static final int MAX_PENDING_CHANGE_COUNT = 1024;

    final MetadataCheckpoint base;
    final ClusterIdentity identity;
    final long epoch;
    final long wallMicros;

    /** The earlier of the wall time and the cluster clock, for what must not outlast a wrong wall clock. */
    final long confirmedMicros;

    /** The later of the two, for what must not follow a wall clock that is behind. */
    final long latestMicros;

    private final List<Integer> downNodeIds;

    final SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
    final SortedMap<Integer, KeyspaceMetadata> keyspaces = new TreeMap<>();
    final SortedMap<Integer, TableMetadata> tables = new TreeMap<>();
    final List<TypeMetadata> types;
    final SortedMap<String, Role> roles = new TreeMap<>();
    final List<PendingChange> pendingChanges;
    final List<Truncation> recentTruncations;
    final List<ChangeIntent> intents;
    final List<BatchRetention> batchRetentions;
    MemberHistory history;
    List<StatementRecord> statementRecords;
    List<Integer> acceptorIds;
    RangeTable<int[]> targetRing;
    RangeTable<int[]> settledRing;
    int nextNodeId;
    int nextKeyspaceId;
    int nextTableId;
    long schemaEpoch;

    MetadataBuilder(
            MetadataCheckpoint base, long epoch, long wallMicros, long clusterMicros, List<Integer> downNodeIds) {
        confirmedMicros = clusterMicros == 0 ? wallMicros : Math.min(wallMicros, clusterMicros);
        latestMicros = Math.max(wallMicros, clusterMicros);
        this.base = base;
        this.epoch = epoch;
        this.wallMicros = wallMicros;
        this.downNodeIds = downNodeIds;
        identity = base.identity();
        base.topology().nodes().forEach(node -> nodes.put(node.id(), node));
        base.schema().keyspaces().forEach(keyspace -> keyspaces.put(keyspace.id(), keyspace));
        base.schema().tables().forEach(table -> tables.put(table.id(), table));
        types = new ArrayList<>(base.schema().types());
        base.roles().forEach(role -> roles.put(role.name(), role));
        pendingChanges = new ArrayList<>(base.schema().pendingChanges());
        recentTruncations = new ArrayList<>(base.schema().recentTruncations());
        intents = new ArrayList<>(base.schema().intents());
        batchRetentions = new ArrayList<>(base.schema().batchRetentions());
        history = Objects.requireNonNullElse(base.history(), MemberHistory.EMPTY);
        statementRecords = base.schema().statementRecords();
        acceptorIds = base.topology().acceptorIds();
        targetRing = base.topology().targetRing();
        settledRing = base.topology().settledRing();
        nextNodeId = base.topology().nextNodeId();
        nextKeyspaceId = base.schema().nextKeyspaceId();
        nextTableId = base.schema().nextTableId();
        schemaEpoch = base.schema().modificationEpoch();
    }

    /** @throws ChangeFailedException if the node is not a member; those named in a replica set always are */
    NodeInfo requireNode(int nodeId) {
        NodeInfo node = nodes.get(nodeId);
        if (node == null) {
            throw new ChangeFailedException(
                    ChangeFailedException.Reason.NOT_FOUND, "nodeId=" + nodeId + " is not a member");
        }
        return node;
    }

    /** A disk admitted in this epoch is alive, whatever the proposer saw of its predecessor. */
    boolean isDown(NodeInfo node) {
        return node.incarnationEpoch() < epoch && Collections.binarySearch(downNodeIds, node.id()) >= 0;
    }

    /** Returns whether all members at the start of this epoch know feature, and so apply an entry that uses it alike. */
    boolean isEnabled(ClusterFeature feature) {
        return feature.isEnabledAt(
                NodeInfo.findCommonProtocolVersion(base.topology().nodes()));
    }

    /** Records that change, which has been validated, invalidates writes or removes a permission. */
    void addPendingChange(MetadataChange change) {
        ChangeScope.of(change).paths().forEach(path -> addPendingChange(path, List.of()));
    }

    void addPendingChange(List<String> path, List<List<Integer>> replicaGroups) {

        PendingChange added = pendingChanges.stream()
                .filter(pending -> pending.path().equals(path))
                .reduce(new PendingChange(path, epoch, replicaGroups), PendingChange::mergeWith);
        pendingChanges.removeIf(pending -> pending.path().equals(path));
        pendingChanges.add(added);
        if (pendingChanges.size() > MAX_PENDING_CHANGE_COUNT) {
            PendingChange oldest = pendingChanges.removeFirst();
            pendingChanges.set(0, oldest.mergeWith(pendingChanges.getFirst()));
        }
    }

    /**
     * Shards bootstrap their interleaved ranges at different rates, so a move splits a run into up to one per range.
     */
    private List<KeyspaceMetadata> listKeyspaces() {
        return keyspaces.values().stream()
                .map(keyspace -> keyspace.withReplicaSets(keyspace.replicaSets().withEncodedRepeats()))
                .toList();
    }

    private long computeListPathUpgradeMicros() {
        ClusterFeature feature = ClusterFeature.REQUEST_INDEPENDENT_LIST_PATHS;
        boolean isUpgrade = !base.topology().nodes().isEmpty()
                && !isEnabled(feature)
                && feature.isEnabledAt(NodeInfo.findCommonProtocolVersion(nodes.values()));
        return isUpgrade ? latestMicros : base.topology().listPathUpgradeMicros();
    }

    MetadataCheckpoint toSnapshot() {
        return new MetadataCheckpoint(
                identity,
                epoch,
                new Topology(
                        List.copyOf(nodes.values()),
                        nextNodeId,
                        acceptorIds,
                        targetRing,
                        settledRing,
                        computeListPathUpgradeMicros()),
                new Schema(
                        listKeyspaces(),
                        List.copyOf(tables.values()),
                        List.copyOf(types),
                        nextKeyspaceId,
                        nextTableId,
                        schemaEpoch,
                        List.copyOf(pendingChanges),
                        List.copyOf(recentTruncations),
                        List.copyOf(intents),
                        statementRecords,
                        List.copyOf(batchRetentions)),
                List.copyOf(roles.values()),
                history.equals(MemberHistory.EMPTY) ? null : history);
    }

    static void require(boolean condition, ChangeFailedException.Reason reason, String message) {
        if (!condition) {
            throw new ChangeFailedException(reason, message);
        }
    }
}
