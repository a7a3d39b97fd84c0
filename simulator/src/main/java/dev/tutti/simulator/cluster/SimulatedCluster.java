package dev.tutti.simulator.cluster;

import dev.tutti.cluster.absence.RebootTolerance;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.change.SchemaChange.ColumnDefinition;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.ColumnKind;
import dev.tutti.cluster.metadata.KeyspaceMetadata;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.metadata.TableMetadata;
import dev.tutti.cluster.metadata.TableOptions;
import dev.tutti.core.data.Shards;
import dev.tutti.replication.NodeSettings;
import dev.tutti.replication.ShardContext;
import dev.tutti.replication.convergence.ConvergenceStatus;
import dev.tutti.simulator.model.History;
import dev.tutti.testkit.simulation.SimulatedClock;
import dev.tutti.testkit.simulation.SimulatedObjectStore;
import dev.tutti.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes of one simulation, with an observer's view of their metadata and progress. */
public final class SimulatedCluster {
    public static final String KEYSPACE = "music";
    public static final List<String> TABLES = List.of("likes", "playlists");

    /** Their ids match the columns of {@link dev.tutti.simulator.model.Cell}; the key columns follow them. */
    private static final List<ColumnDefinition> COLUMNS = List.of(
            new ColumnDefinition("first", ColumnKind.REGULAR, "blob", false),
            new ColumnDefinition("second", ColumnKind.REGULAR, "blob", false),
            new ColumnDefinition("collection", ColumnKind.REGULAR, "map<tinyint, blob>", false),
            new ColumnDefinition("partition", ColumnKind.PARTITION_KEY, "blob", false),
            new ColumnDefinition("row", ColumnKind.CLUSTERING, "tinyint", false));

    private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedCluster.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int SEED_COUNT = 3;

    private final Simulation simulation;
    private ClusterLayout layout;
    private final RandomGenerator random;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final MetadataAgreement agreement = new MetadataAgreement();
    private final List<Consumer<ClusterMetadata>> metadataObservers = new ArrayList<>();
    private final History history;
    private final SimulatedObjectStore objectStore = new SimulatedObjectStore();
    private final UnnoticedOldDisk unnoticedOldDisk = new UnnoticedOldDisk(this);
    private @Nullable ClusterMetadata latestMetadata;
    private BiConsumer<SimulatedNode, Throwable> failureHandler = (node, failure) -> {
        throw new AssertionError("node " + node + " stopped: " + failure, failure);
    };

    public SimulatedCluster(Simulation simulation, ClusterLayout layout, History history) {
        this.history = history;
        this.simulation = simulation;
        this.layout = layout;
        random = simulation.createRandom();
        for (int index = 0; index < layout.nodeCount(); index++) {
            addNode("rack" + index % layout.rackCount());
        }
    }

    public UnnoticedOldDisk getUnnoticedOldDisk() {
        return unnoticedOldDisk;
    }

    /** Returns the bucket that all nodes see, whatever location they name. */
    public SimulatedObjectStore getObjectStore() {
        return objectStore;
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public History getHistory() {
        return history;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    public long getTrueWallMicros() {
        return SimulatedClock.getTrueWallMicros(simulation);
    }

    /** Starts all nodes together, waits until they serve, and creates {@link #KEYSPACE} and {@link #TABLES}. */
    public void form() {
        nodes.forEach(SimulatedNode::start);
        foundCluster();
        waitUntilSettled(Long.MIN_VALUE);
        apply(new SchemaChange.CreateKeyspace(KEYSPACE, createReplication(layout.replicationFactor())));
        TABLES.forEach(table -> apply(createTableChange(table)));
    }

    /** Runs tutti found on the first node. */
    private void foundCluster() {
        waitUntilNone(() -> {
            nodes.getFirst().requestFounding();
            return latestMetadata == null ? Optional.of("the cluster is not founded") : Optional.empty();
        });
    }

    public static Replication createReplication(int factor) {
        return new Replication(Replication.Strategy.NETWORK_TOPOLOGY, factor);
    }

    public SchemaChange createTableChange(String table) {
        return new SchemaChange.CreateTable(KEYSPACE, table, COLUMNS, new TableOptions(layout.graceSeconds(), 0, ""));
    }

    /** Adds a machine at a new address, without starting it. */
    public SimulatedNode addNode(String rack) {
        int number = nodes.size() + 1;
        var machine = simulation.addMachine("10.0." + number / 256 + "." + number % 256);
        var node = new SimulatedNode(this, machine, rack, 1 + random.nextInt(layout.maxShardCount()));
        nodes.add(node);
        return node;
    }

    /** Returns the nodes that are not retired, in the order in which they were added. */
    public List<SimulatedNode> getNodes() {
        return listNodes(_ -> true);
    }

    public List<SimulatedNode> listNodes(Predicate<SimulatedNode> filter) {
        return nodes.stream()
                .filter(node -> !node.isRetired() && filter.test(node))
                .toList();
    }

    public Optional<SimulatedNode> drawNode(Predicate<SimulatedNode> filter) {
        List<SimulatedNode> candidates = listNodes(filter);
        return candidates.isEmpty() ? Optional.empty() : Optional.of(candidates.get(random.nextInt(candidates.size())));
    }

    /** Returns the addresses of a random subset of the nodes, which includes each with the given probability. */
    public List<String> drawAddresses(double probability) {
        return listNodes(_ -> random.nextDouble() < probability).stream()
                .map(SimulatedNode::getAddress)
                .toList();
    }

    /** Returns the highest epoch that any serving node has published. */
    public ClusterMetadata getLatestMetadata() {
        return Objects.requireNonNull(latestMetadata, "the cluster has not been founded");
    }

    public KeyspaceMetadata getKeyspace() {
        return Objects.requireNonNull(getLatestMetadata().getKeyspace(KEYSPACE), KEYSPACE);
    }

    public TableMetadata getTable(String name) {
        return Objects.requireNonNull(getLatestMetadata().getTable(KEYSPACE, name), name);
    }

    /**
     * Proposes a change through a random serving node, or else a removal through a relocating one, as the admin port
     * allows. The result fails if there is no such node, or if its process ends.
     */
    public CompletableFuture<ClusterMetadata> propose(MetadataChange change) {
        LOGGER.info("proposing {}", change);
        return drawNode(SimulatedNode::isServing)
                .map(node -> node.call(dataNode -> dataNode.getCluster().propose(change)))
                .or(() -> change instanceof RingChange.RemoveNode removal
                        ? drawNode(SimulatedNode::isRelocating).map(node -> node.proposeWhileRelocating(removal))
                        : Optional.empty())
                .orElseGet(() -> CompletableFuture.failedFuture(new IllegalStateException("no node is serving")));
    }

    /** Proposes a change that must succeed, and runs the simulation until it has. */
    public void apply(MetadataChange change) {
        observeMetadata(simulation.await(propose(change)));
    }

    /** Adds an observer of each epoch that a serving node publishes from now on, in no particular order. */
    public void addMetadataObserver(Consumer<ClusterMetadata> observer) {
        metadataObservers.add(observer);
    }

    /** Sets what happens when a node stops itself or fails to start. By default the simulation fails. */
    public void setFailureHandler(BiConsumer<SimulatedNode, Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    /** Runs the simulation until findObstacle returns none, and fails with the last one after three minutes. */
    public void waitUntilNone(Supplier<Optional<String>> findObstacle) {
        long deadlineNanos = simulation.getNowNanos() + ProgressDeadline.TIMEOUT.toNanos();
        waitUntilNone(findObstacle, () -> simulation.getNowNanos() > deadlineNanos);
    }

    /** Like {@link #waitUntilNone(Supplier)}, for obstacles that pulls remove. It fails at the {@link ProgressDeadline}. */
    public void waitUntilPulled(Supplier<Optional<String>> findObstacle) {
        waitUntilNone(findObstacle, new ProgressDeadline(this)::hasPassed);
    }

    private void waitUntilNone(Supplier<Optional<String>> findObstacle, BooleanSupplier hasDeadlinePassed) {
        for (Optional<String> obstacle = findObstacle.get(); obstacle.isPresent(); obstacle = findObstacle.get()) {
            if (hasDeadlinePassed.getAsBoolean()) {
                throw new AssertionError("no progress: " + obstacle.get());
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    public void waitUntilSettled(long minWatermarkMicros) {
        waitUntilPulled(() -> findUnsettledState(minWatermarkMicros));
    }

    /**
     * Describes why the cluster is not settled. It is once every node serves all its ranges at the latest epoch, no
     * range moves, and every range watermark has reached minWatermarkMicros.
     */
    public Optional<String> findUnsettledState(long minWatermarkMicros) {
        List<SimulatedNode> activeNodes = getNodes();
        List<SimulatedNode> stoppedNodes = listNodes(node -> !node.isServing());
        if (!stoppedNodes.isEmpty()) {
            return Optional.of("nodes are not serving: " + stoppedNodes);
        }
        ClusterMetadata metadata = getLatestMetadata();
        if (metadata.countRanges(ReplicaSet::isMoving) > 0
                || metadata.getNodes().size() != activeNodes.size()
                || metadata.getNodes().stream().anyMatch(member -> member.state() != NodeState.NORMAL)) {
            return Optional.of("the ring is changing: nodes " + activeNodes + ", members " + metadata.getNodes());
        }
        if (metadata.countRanges(ReplicaSet::hasExclusion) > 0) {
            return Optional.of("a replica is excluded");
        }
        return activeNodes.stream()
                .flatMap(node -> findUnsettledState(node, minWatermarkMicros).stream())
                .findFirst();
    }

    private Optional<String> findUnsettledState(SimulatedNode node, long minWatermarkMicros) {
        if (node.getMetadata().getEpoch() < getLatestMetadata().getEpoch()) {
            return Optional.of("metadata is stale at " + node);
        }
        for (int shard = 0; shard < node.getShardCount(); shard++) {
            // A shard applies its node's epoch in a later task, and ReplicaInspector skips the node until then.
            long shardEpoch =
                    node.getDataNode().getShard(shard).metadata().get().getEpoch();
            if (shardEpoch < getLatestMetadata().getEpoch()) {
                return Optional.of("metadata is stale at " + node + "#" + shard);
            }
            ConvergenceStatus status =
                    node.getDataNode().getShard(shard).convergence().getStatus();
            if (!status.unreadyRanges().isEmpty() || status.minWatermarkMicros() < minWatermarkMicros) {
                return Optional.of("convergence lags at " + node + "#" + shard + ": " + status);
            }
        }
        return Optional.empty();
    }

    /** Describes why the ranges of the absent nodes would not yet survive the loss of another replica. */
    public Optional<String> findUncoveredState(List<SimulatedNode> absentNodes) {
        ClusterMetadata metadata = getLatestMetadata();
        for (SimulatedNode node : absentNodes) {
            int nodeId = node.getNodeId();
            if (metadata.countRanges(replicas -> replicas.isMember(nodeId) && !replicas.isExcluded(nodeId)) > 0) {
                return Optional.of(node + " is not excluded");
            }
        }
        return listNodes(node -> !absentNodes.contains(node) && !isCovered(node)).stream()
                .findFirst()
                .map(node -> node + " is not covered");
    }

    /** Returns what tutti status would say of reboots while absentNodes do not report. */
    public RebootTolerance predictReboots(List<SimulatedNode> absentNodes) {
        List<Integer> votingIds = listNodes(node -> !absentNodes.contains(node) && node.isServing()).stream()
                .filter(node -> !isAcceptorFenced(node))
                .map(SimulatedNode::getNodeId)
                .toList();
        return new RebootTolerance(getLatestMetadata(), votingIds::contains);
    }

    public boolean isAcceptorFenced(SimulatedNode node) {
        return simulation
                .await(node.call(dataNode -> dataNode.getCluster().getStatus()))
                .isAcceptorFenced();
    }

    private boolean isCovered(SimulatedNode node) {
        return node.isServing()
                && IntStream.range(0, node.getShardCount())
                        .mapToObj(node.getDataNode()::getShard)
                        .allMatch(shard -> shard.metadata().get().getEpoch()
                                        >= getLatestMetadata().getEpoch()
                                && shard.convergence().getStatus().uncoveredRangeCount() == 0);
    }

    /** Returns a range in which the node is a member and no learner, but has no vote. */
    public Optional<String> findRangeWithoutVote(SimulatedNode node) {
        if (!node.isServing()) {
            return Optional.of(node + " is not serving");
        }
        ClusterMetadata metadata = getLatestMetadata();
        for (int range = 0; range < metadata.getRangeCount(); range++) {
            ShardContext shard = node.getDataNode().getShard(Shards.getShard(range, node.getShardCount()));
            for (KeyspaceMetadata keyspace : metadata.getKeyspaces()) {
                ReplicaSet replicas = keyspace.replicaSets().get(range);
                int nodeId = shard.cluster().getLocalNodeId();
                if (replicas.isMember(nodeId)
                        && !replicas.isLearner(nodeId)
                        && !shard.eligibility().canVote(keyspace.id(), range)) {
                    return Optional.of(
                            "a replica cannot vote: range=" + range + " of " + keyspace.name() + " at " + node);
                }
            }
        }
        return Optional.empty();
    }

    /** Once the cluster exists, an operator lists current members as seeds. */
    List<SimulatedNode> selectSeeds() {
        return listNodes(seed -> latestMetadata == null || seed.findMember() != null).stream()
                .limit(SEED_COUNT)
                .toList();
    }

    /** Applies to each node from its next start. */
    public void setMaxProtocolVersion(int version) {
        layout = layout.withMaxProtocolVersion(version);
    }

    NodeSettings createSettings(SimulatedNode node, List<SimulatedNode> seedNodes, @Nullable String replacedAddress) {
        List<String> seeds = seedNodes.stream().map(SimulatedNode::getAddress).toList();
        NodeSettings settings = layout.settings();
        return new NodeSettings(
                settings.cluster()
                        .withNode(
                                node.getRack(),
                                seeds,
                                replacedAddress,
                                settings.cluster().trustsTimedDiskProofs(),
                                settings.cluster().confirmations()),
                settings.storageByRangeCount(),
                settings.convergence(),
                settings.request());
    }

    /** Lets the epochs after metadata be decided again, because an operator has accepted their loss. */
    public void acceptLossOfEpochsAfter(ClusterMetadata metadata) {
        agreement.forgetEpochsAfter(metadata.getEpoch());
        latestMetadata = metadata;
    }

    void observeMetadata(ClusterMetadata metadata) {
        if (latestMetadata != null && !latestMetadata.getIdentity().equals(metadata.getIdentity())) {
            throw new AssertionError("a second cluster was founded: " + metadata.getIdentity());
        }
        if (latestMetadata == null || metadata.getEpoch() > latestMetadata.getEpoch()) {
            latestMetadata = metadata;
            history.recordDrops(metadata);
        }
        agreement.checkEpoch(metadata);
        metadataObservers.forEach(observer -> observer.accept(metadata));
    }

    void handleNodeFailure(SimulatedNode node, Throwable failure) {
        LOGGER.info("node {} stopped: {}", node, failure.toString());
        failureHandler.accept(node, failure);
    }
}
