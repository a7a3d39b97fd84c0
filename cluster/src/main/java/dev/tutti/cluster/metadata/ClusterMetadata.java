package dev.tutti.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.cluster.version.ClusterFeature;
import dev.tutti.core.data.Shards;
import dev.tutti.core.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One epoch of membership, placement, schema and roles. Immutable. Lookups by id are array reads. */
public final class ClusterMetadata {
    /** A range has at least 2^48 tokens, so hardly any key falls between those that its nodes advertise. */
    private static final long TOKENS_PER_SLOT = 1 << 16;

    private final MetadataCheckpoint snapshot;
    private final int protocolVersion;
    private final @Nullable NodeInfo[] nodesById;
    private final @Nullable KeyspaceMetadata[] keyspacesById;
    private final @Nullable TableMetadata[] tablesById;
    private final List<TableMetadata> storedTables;
    private final Int2ObjectHashMap<TableMetadata> internalTablesById = new Int2ObjectHashMap<>();
    private final @Nullable Endpoint[][] endpointsByNodeId;

    public ClusterMetadata(MetadataCheckpoint snapshot) {
        this.snapshot = snapshot;
        protocolVersion = NodeInfo.findCommonProtocolVersion(getNodes());
        Schema schema = snapshot.schema();
        nodesById = indexById(
                getNodes(), NodeInfo::id, new NodeInfo[snapshot.topology().nextNodeId()]);
        keyspacesById = indexById(getKeyspaces(), KeyspaceMetadata::id, new KeyspaceMetadata[schema.nextKeyspaceId()]);
        tablesById = indexById(getTables(), TableMetadata::id, new TableMetadata[schema.nextTableId()]);
        List<TableMetadata> internalTables = InternalTable.deriveTables(snapshot.identity(), schema);
        internalTables.forEach(table -> internalTablesById.put(table.id(), table));
        storedTables =
                Stream.concat(getTables().stream(), internalTables.stream()).toList();
        endpointsByNodeId = new Endpoint[nodesById.length][];
        for (NodeInfo node : getNodes()) {
            endpointsByNodeId[node.id()] = new Endpoint[node.shardCount()];
        }
    }

    public MetadataCheckpoint getCheckpoint() {
        return snapshot;
    }

    public long getEpoch() {
        return snapshot.epoch();
    }

    public ClusterIdentity getIdentity() {
        return snapshot.identity();
    }

    public int getRangeCount() {
        return snapshot.identity().rangeCount();
    }

    /** Returns the members, ascending by id. */
    public List<NodeInfo> getNodes() {
        return snapshot.topology().nodes();
    }

    public @Nullable NodeInfo getNode(int nodeId) {
        return getById(nodesById, nodeId);
    }

    /** Returns true for a former member, and false for a present one or one of a later epoch. */
    public boolean isNodeRemoved(int nodeId) {
        return nodeId < nodesById.length && getNode(nodeId) == null;
    }

    public @Nullable NodeInfo getNodeByAddress(String address) {
        return findFirst(getNodes(), node -> node.address().equals(address));
    }

    public @Nullable NodeInfo getNodeByDiskId(long diskId) {
        return findFirst(getNodes(), node -> node.diskId() == diskId);
    }

    /** @throws IllegalArgumentException if the node is not a member; those named in a replica set always are */
    public NodeInfo requireNode(int nodeId) {
        NodeInfo node = getNode(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not a member at epoch=" + getEpoch());
        }
        return node;
    }

    /** Returns the shard of a member that owns the range. */
    public Endpoint getEndpoint(int nodeId, int range) {
        NodeInfo node = requireNode(nodeId);
        int shard = Shards.getShard(range, node.shardCount());
        // Threads may race to fill the cache, which is harmless because Endpoint is immutable.
        Endpoint endpoint = endpointsByNodeId[nodeId][shard];
        if (endpoint == null) {
            endpoint = new Endpoint(node.address(), shard);
            endpointsByNodeId[nodeId][shard] = endpoint;
        }
        return endpoint;
    }

    /**
     * Returns whether a member has the endpoint. A replacement keeps the node id, but not always address and shards.
     */
    public boolean hasEndpoint(Endpoint endpoint) {
        NodeInfo node = getNodeByAddress(endpoint.address());
        return node != null && endpoint.shard() < node.shardCount();
    }

    public Endpoint getControlEndpoint(int nodeId) {
        return Endpoint.ofControl(requireNode(nodeId).address());
    }

    /**
     * Returns the version whose messages and file formats may be used: the newest that all members know. It never
     * decreases, because no node with a lower one is admitted.
     */
    public int getProtocolVersion() {
        return protocolVersion;
    }

    public boolean isEnabled(ClusterFeature feature) {
        return feature.isEnabledAt(protocolVersion);
    }

    public List<Integer> getAcceptorIds() {
        return snapshot.topology().acceptorIds();
    }

    public List<KeyspaceMetadata> getKeyspaces() {
        return snapshot.schema().keyspaces();
    }

    public @Nullable KeyspaceMetadata getKeyspace(int keyspaceId) {
        return getById(keyspacesById, keyspaceId);
    }

    public @Nullable KeyspaceMetadata getKeyspace(String name) {
        return findFirst(getKeyspaces(), keyspace -> keyspace.name().equals(name));
    }

    public List<TypeMetadata> getTypes(int keyspaceId) {
        return snapshot.schema().types().stream()
                .filter(type -> type.keyspaceId() == keyspaceId)
                .toList();
    }

    public List<TableMetadata> getTables() {
        return snapshot.schema().tables();
    }

    public List<TableMetadata> getTables(int keyspaceId) {
        return getTables().stream()
                .filter(table -> table.keyspaceId() == keyspaceId)
                .toList();
    }

    /** Returns the users' tables and the {@link InternalTable}s, ascending by id. */
    public List<TableMetadata> getStoredTables() {
        return storedTables;
    }

    public List<TableMetadata> getStoredTables(int keyspaceId) {
        return storedTables.stream()
                .filter(table -> table.keyspaceId() == keyspaceId)
                .toList();
    }

    /** Returns the names, as keyspace.table, of the tables in import mode. */
    public List<String> listTablesInImportMode() {
        return getKeyspaces().stream()
                .flatMap(keyspace -> getTables(keyspace.id()).stream()
                        .filter(table -> table.options().isInImportMode())
                        .map(table -> keyspace.name() + "." + table.name()))
                .toList();
    }

    /** Also finds an {@link InternalTable}. */
    public @Nullable TableMetadata getTable(int tableId) {
        return tableId < tablesById.length ? getById(tablesById, tableId) : internalTablesById.get(tableId);
    }

    public @Nullable TableMetadata getTable(String keyspaceName, String name) {
        KeyspaceMetadata keyspace = getKeyspace(keyspaceName);
        return keyspace == null
                ? null
                : findFirst(
                        getTables(),
                        table -> table.keyspaceId() == keyspace.id()
                                && table.name().equals(name));
    }

    /** Returns true for a dropped or truncated id, and false for a live one or one of a later epoch. */
    public boolean isTableDropped(int tableId) {
        InternalTable kind = InternalTable.findKind(tableId);
        int ownerId = InternalTable.getOwnerId(tableId);
        if (kind != null && kind.isOwnedByKeyspace()) {
            return ownerId < keyspacesById.length && getKeyspace(ownerId) == null;
        }
        return ownerId < tablesById.length && getTable(ownerId) == null;
    }

    /** Returns a value that changes with every schema statement. */
    public UUID getSchemaVersion() {
        return UUID.nameUUIDFromBytes(
                (getIdentity().id() + "/schema/" + snapshot.schema().modificationEpoch()).getBytes(UTF_8));
    }

    /** Returns whether statements are compiled, authorized and delayed alike at both epochs. */
    public boolean hasSameSchemaAndRoles(ClusterMetadata other) {
        return snapshot.schema().modificationEpoch() == other.snapshot.schema().modificationEpoch()
                && getIntents().equals(other.getIntents())
                && getRoles().equals(other.getRoles());
    }

    /** Returns whether requests are planned, routed and fenced alike at both epochs, but for batch retentions. */
    public boolean hasSameRequestRules(ClusterMetadata other) {
        return hasSameSchemaAndRoles(other)
                && snapshot.schema().tables().equals(other.snapshot.schema().tables())
                && getKeyspaces().stream().allMatch(keyspace -> other.getKeyspace(keyspace.id()) != null)
                && hasSameRoutes(other);
    }

    /** Returns whether both epochs have the same members, and the same replica sets in the keyspaces that both have. */
    public boolean hasSameRoutes(ClusterMetadata other) {
        return getIdentity().equals(other.getIdentity())
                && getNodes().equals(other.getNodes())
                && getKeyspaces().stream().allMatch(keyspace -> hasSameReplicaSets(keyspace, other));
    }

    private boolean hasSameReplicaSets(KeyspaceMetadata keyspace, ClusterMetadata other) {
        KeyspaceMetadata counterpart = other.getKeyspace(keyspace.id());
        return counterpart == null
                || (keyspace.replicaSets().equals(counterpart.replicaSets())
                        || IntStream.range(0, getRangeCount())
                                .allMatch(range -> keyspace.replicaSets()
                                        .get(range)
                                        .equals(counterpart.replicaSets().get(range))));
    }

    /** Returns them ascending by epoch. */
    public List<BatchRetention> getBatchRetentions() {
        return snapshot.schema().batchRetentions();
    }

    /** Returns the epoch of the latest {@link BatchRetention}, or 0. */
    public long getBatchRetentionEpoch() {
        return getBatchRetentions().isEmpty()
                ? 0
                : getBatchRetentions().getLast().epoch();
    }

    public List<ChangeIntent> getIntents() {
        return snapshot.schema().intents();
    }

    public List<StatementRecord> getStatementRecords() {
        return getCheckpoint().schema().statementRecords();
    }

    public Optional<ChangeIntent> findIntent(long intentId) {
        return getIntents().stream().filter(intent -> intent.id() == intentId).findAny();
    }

    public List<Role> getRoles() {
        return snapshot.roles();
    }

    public @Nullable Role getRole(String name) {
        return findFirst(getRoles(), role -> role.name().equals(name));
    }

    /** @throws IllegalArgumentException if the keyspace does not exist; that of a live table always does */
    public ReplicaSet getReplicaSet(int keyspaceId, int range) {
        KeyspaceMetadata keyspace = getKeyspace(keyspaceId);
        if (keyspace == null) {
            throw new IllegalArgumentException("keyspaceId=" + keyspaceId + " does not exist at epoch=" + getEpoch());
        }
        return keyspace.replicaSets().get(range);
    }

    /** Returns the number of (keyspace, range) pairs whose replica set satisfies the predicate. */
    public int countRanges(Predicate<ReplicaSet> predicate) {
        return getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().getRuns().stream())
                .filter(run -> predicate.test(run.value()))
                .mapToInt(RangeTable.Run::length)
                .sum();
    }

    /** Returns the ids of the members that are excluded from the majorities of any range. It visits every run. */
    public BitSet collectExcludedNodeIds() {
        var nodeIds = new BitSet();
        getKeyspaces().stream()
                .flatMap(keyspace -> keyspace.replicaSets().streamValues())
                .flatMapToInt(replicas -> Arrays.stream(replicas.excluded()))
                .forEach(nodeIds::set);
        return nodeIds;
    }

    /** Returns what the node must pull before it reports the range bootstrapped. */
    public BootstrapTask createBootstrapTask(int nodeId, int keyspaceId, int range) {
        ReplicaSet replicas = getReplicaSet(keyspaceId, range);
        int[] sources = Arrays.stream(replicas.current())
                .filter(id -> id != nodeId && requireNode(id).state() != NodeState.REMOVING)
                .toArray();
        int[] departing =
                Arrays.stream(sources).filter(id -> !replicas.isTarget(id)).toArray();
        boolean isRetained = replicas.isCurrent(nodeId);
        int requiredCount = replicas.getIntersectionCount() - (isRetained ? 1 : 0);
        return new BootstrapTask(keyspaceId, range, replicas.version(), sources, departing, requiredCount, isRetained);
    }

    /**
     * Computes the tokens that drivers are told, ascending per node id. Each run of equal preference lists puts its
     * nodes on its last tokens, so a driver's walk finds them in order. A joining node may have none yet. The result
     * is final once no range is moving.
     *
     * <p>A token also encodes its node's id. Drivers combine rows that they read at different epochs, and the Java
     * driver refuses a ring in which two nodes have the same token.
     */
    public SortedMap<Integer, List<Long>> computeAdvertisedTokens() {
        return computeTokens(snapshot.topology().settledRing().getRuns(), nodeId -> nodeId % TOKENS_PER_SLOT);
    }

    /**
     * Like {@link #computeAdvertisedTokens}, for a driver that reads only the tokens of new nodes. Every range has its
     * own tokens, and a newer node's precedes that of the node whose slot it took, so the walk still finds it first.
     */
    public SortedMap<Integer, List<Long>> computeTokensPerRange() {
        List<RangeTable.Run<int[]>> ranges = IntStream.range(0, getRangeCount())
                .mapToObj(range -> new RangeTable.Run<>(
                        1, snapshot.topology().settledRing().get(range)))
                .toList();
        return computeTokens(ranges, nodeId -> TOKENS_PER_SLOT - 1 - nodeId % TOKENS_PER_SLOT);
    }

    private SortedMap<Integer, List<Long>> computeTokens(
            List<RangeTable.Run<int[]>> runs, IntToLongFunction getOffsetInSlot) {
        var tokens = new TreeMap<Integer, List<Long>>();
        getNodes().forEach(node -> tokens.put(node.id(), new ArrayList<>()));
        long tokensPerRange = Long.divideUnsigned(-1, getRangeCount()) + 1;
        long endToken = Long.MIN_VALUE;
        for (RangeTable.Run<int[]> run : runs) {
            endToken += run.length() * tokensPerRange;
            int[] nodeIds = run.value();
            for (int slot = 0; slot < nodeIds.length; slot++) {
                List<Long> nodeTokens = tokens.get(nodeIds[slot]);
                if (nodeTokens != null) {
                    nodeTokens.add(endToken
                            - (nodeIds.length - slot) * TOKENS_PER_SLOT
                            + getOffsetInSlot.applyAsLong(nodeIds[slot]));
                }
            }
        }
        return tokens;
    }

    private static <T> @Nullable T[] indexById(List<T> items, ToIntFunction<T> getId, @Nullable T[] index) {
        items.forEach(item -> index[getId.applyAsInt(item)] = item);
        return index;
    }

    private static <T> @Nullable T getById(@Nullable T[] index, int id) {
        return id >= 0 && id < index.length ? index[id] : null;
    }

    private static <T> @Nullable T findFirst(List<T> items, Predicate<T> predicate) {
        for (T item : items) {
            if (predicate.test(item)) {
                return item;
            }
        }
        return null;
    }
}
