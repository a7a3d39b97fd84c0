package dev.tutti.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cluster.metadata.ReplicaSet;
import dev.tutti.cluster.time.TimeService;
import dev.tutti.core.data.Atoms;
import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.RowSlice;
import dev.tutti.core.data.Tokens;
import dev.tutti.core.runtime.MessageType;
import dev.tutti.cql.types.Values;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.request.ClockDependency;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.DataService;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import dev.tutti.replication.request.WriteAcknowledgement;
import dev.tutti.simulator.Layouts;
import dev.tutti.simulator.cluster.ClusterLayout;
import dev.tutti.simulator.cluster.ReplicaInspector;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import dev.tutti.simulator.model.Atom;
import dev.tutti.simulator.model.Cell;
import dev.tutti.simulator.model.History;
import dev.tutti.simulator.model.Operation.Outcome;
import dev.tutti.simulator.statement.CqlClient;
import dev.tutti.simulator.statement.CqlResponse;
import dev.tutti.simulator.statement.FrontEnds;
import dev.tutti.simulator.workload.Client;
import dev.tutti.simulator.workload.RandomWorkload;
import dev.tutti.storage.RetentionPolicy;
import dev.tutti.storage.StorageException;
import dev.tutti.testkit.simulation.SimulatedDisk;
import dev.tutti.testkit.simulation.SimulatedNetwork.Message;
import dev.tutti.testkit.simulation.Simulation;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Drives a simulated cluster step by step, with control over which replicas get which request. */
public final class Scenario {
    public static final Duration GRACE = Duration.ofSeconds(5);

    public final Simulation simulation;
    public final SimulatedCluster cluster;
    private List<SimulatedNode> reachableReplicas = List.of();
    private List<String> addressesWithoutPulls = List.of();
    private boolean isRepairPaused;
    private boolean areHintsPaused;

    /** Forms a cluster whose nodes are in three racks. Hints are held back until {@link #resumeHints}. */
    public Scenario(long seed, int nodeCount, int replicationFactor) {
        this(seed, Layouts.createFixedLayout(nodeCount, replicationFactor, (int) GRACE.toSeconds()));
    }

    public Scenario(long seed, ClusterLayout layout) {
        this(seed, layout, _ -> {});
    }

    /** @param preparation runs before any node starts */
    public Scenario(long seed, ClusterLayout layout, Consumer<SimulatedCluster> preparation) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation, layout, new History(simulation));
        preparation.accept(cluster);
        cluster.form();
        converge();
        areHintsPaused = true;
        simulation.getNetwork().setDropFilter(this::shouldDrop);
    }

    /** Forms such a cluster with trust_timed_disk_proofs set to isTrusted. */
    public static Scenario createWithTimedProofs(boolean isTrusted, long seed, int nodeCount, int replicationFactor) {
        ClusterLayout layout = Layouts.createFixedLayout(nodeCount, replicationFactor, (int) GRACE.toSeconds());
        return new Scenario(seed, isTrusted ? layout.withTimedDiskProofs() : layout);
    }

    public SimulatedNode getNode(int index) {
        return cluster.getNodes().get(index);
    }

    /** Returns a key of the first table. */
    public PartitionKey createKey(int keyIndex) {
        return createKey(0, keyIndex);
    }

    public PartitionKey createKey(int tableIndex, int keyIndex) {
        return RandomWorkload.createKey(
                cluster.getTable(SimulatedCluster.TABLES.get(tableIndex)).id(), keyIndex);
    }

    /** Returns the true wall time as a timestamp, which increases with every request. */
    public long getTimestamp() {
        return cluster.getTrueWallMicros();
    }

    public Atom createValue(int row, int value) {
        return Atom.ofValue(new Cell(row, Cell.FIRST_COLUMN, Cell.NO_PATH), getTimestamp(), Atoms.NO_EXPIRY, value);
    }

    public Atom createDelete(int row) {
        return Atom.ofRowTombstone(row, row, getTimestamp());
    }

    /** Stops repair rounds and moves. Read repair goes on. */
    public void pauseRepair() {
        isRepairPaused = true;
        simulation.runFor(Duration.ofMillis(100));
    }

    public void resumeRepair() {
        isRepairPaused = false;
    }

    /** Replaces any partition by one between the node and all others. */
    public void isolateNode(SimulatedNode isolated) {
        List<String> otherAddresses = cluster.listNodes(node -> !node.equals(isolated)).stream()
                .map(SimulatedNode::getAddress)
                .toList();
        simulation.getNetwork().heal();
        simulation.getNetwork().partition(List.of(isolated.getAddress()), otherAddresses);
    }

    /** Runs until an epoch promotes learners. A drop filter that is set then keeps their move joint. */
    public void runUntilPromotion() {
        simulation.runUntil(() -> cluster.getLatestMetadata().countRanges(ReplicaSet::isPromoted) > 0);
    }

    public void resumeHints() {
        areHintsPaused = false;
    }

    public Outcome write(SimulatedNode coordinator, ConsistencyLevel consistency, PartitionKey key, Atom... atoms) {
        return simulation.await(new Client(cluster, coordinator, 0).write(key, consistency, _ -> List.of(atoms)));
    }

    /** Requires an acknowledgement at ALL. */
    public void writeToAll(PartitionKey key, Atom... atoms) {
        assertThat(write(getNode(0), ConsistencyLevel.ALL, key, atoms)).isEqualTo(Outcome.ACKNOWLEDGED);
    }

    /** Requires an acknowledgement from each of the replicas. The first coordinates, and no other gets the write. */
    public void writeOnlyTo(List<SimulatedNode> replicas, PartitionKey key, Atom... atoms) {
        ConsistencyLevel consistency = replicas.size() == 1 ? ConsistencyLevel.ONE : ConsistencyLevel.QUORUM;
        assertThat(restrictTo(replicas, () -> write(replicas.getFirst(), consistency, key, atoms)))
                .isEqualTo(Outcome.ACKNOWLEDGED);
    }

    /** Reads at QUORUM from these replicas only, and returns the live values in the order of the pages. */
    public List<Integer> readFrom(
            List<SimulatedNode> replicas, PartitionKey key, RowSlice slice, boolean isReversed, int pageSize) {
        return getValues(restrictTo(
                replicas,
                () -> request(
                        replicas.getFirst(),
                        client -> client.read(key, ConsistencyLevel.QUORUM, List.of(slice), isReversed, pageSize))));
    }

    public List<Integer> readFrom(List<SimulatedNode> replicas, PartitionKey key) {
        return readFrom(replicas, key, RowSlice.ALL, false, Integer.MAX_VALUE);
    }

    public List<Integer> readAtAll(PartitionKey key) {
        return getValues(request(getNode(0), client -> client.read(key, ConsistencyLevel.ALL)));
    }

    public <T> T request(SimulatedNode coordinator, Function<Client, CompletableFuture<T>> request) {
        T response = simulation.await(request.apply(new Client(cluster, coordinator, 0)));
        assertThat(response).as("the response of a successful request").isNotNull();
        cluster.getHistory().check();
        return response;
    }

    /** Returns the live values in one node's storage. */
    public List<Integer> getCopy(SimulatedNode node, PartitionKey key) {
        return getValues(inspectReplicas().getLiveAtoms(key, node.getNodeId()));
    }

    public void requireAllReplicas(PartitionKey key, Integer... expectedValues) {
        for (SimulatedNode node : cluster.getNodes()) {
            assertThat(getCopy(node, key)).as("the copy at %s", node).containsExactly(expectedValues);
        }
    }

    public ReplicaInspector inspectReplicas() {
        try {
            return new ReplicaInspector(cluster);
        } catch (StorageException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long countRebuiltRanges(SimulatedNode node) {
        return node.getDataNode()
                .getShard(0)
                .convergence()
                .getStatus()
                .counters()
                .rebuiltRangeCount();
    }

    public void flush(SimulatedNode node) {
        simulation.await(node.call(DataNode::flush));
    }

    public void compact(SimulatedNode node) {
        simulation.await(node.call(DataNode::compact));
    }

    /**
     * Damages the first block of each of the node's files, which holds all rows of a small test, and has the node find
     * that.
     */
    public void damageAllRows(SimulatedNode node) {
        flush(node);
        SimulatedDisk disk = node.getMachine().getDisk();
        disk.listFiles().stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .forEach(file -> disk.flipBit(file, 0));
        CompletableFuture<?> compaction = node.call(DataNode::compact);
        simulation.runUntil(compaction::isDone);
    }

    /** Resumes repair, and waits until every range watermark has passed the present. */
    public void converge() {
        resumeRepair();
        cluster.waitUntilSettled(getTimestamp());
    }

    /** Converges, and waits until every tombstone so far may be purged. */
    public void passGrace() {
        long startMicros = advanceWatermarksByGrace();
        cluster.waitUntilNone(() -> cluster.getTable(SimulatedCluster.TABLES.getFirst())
                                        .gracePolicy()
                                        .graceMicros()
                                > GRACE.toNanos() / 1_000
                        || (cluster.listNodes(SimulatedNode::isServing).stream()
                                        .allMatch(node -> hasRelease(node, startMicros))
                                && cluster.getNodes().stream().anyMatch(node -> mayPurge(node, startMicros)))
                ? Optional.empty()
                : Optional.of("purging waits for the survey of logged batches"));
        converge();
    }

    /** Returns a timestamp above all earlier writes, which the watermarks have passed by the grace period. */
    private long advanceWatermarksByGrace() {
        converge();
        long startMicros = getTimestamp();
        cluster.waitUntilSettled(startMicros + GRACE.toNanos() / 1_000);
        return startMicros;
    }

    /** A node with the release may still keep a tombstone, as for a running transfer. */
    private boolean hasRelease(SimulatedNode node, long timestamp) {
        int tableId = cluster.getTable(SimulatedCluster.TABLES.getFirst()).id();
        return node.getDataNode().getShard(0).convergence().getPurgeRules().getReplayFloor(tableId) >= timestamp;
    }

    private boolean mayPurge(SimulatedNode node, long timestamp) {
        RetentionPolicy policy =
                node.getDataNode().getShard(0).convergence().getPurgeRules().createRetentionPolicy();
        int tableId = cluster.getTable(SimulatedCluster.TABLES.getFirst()).id();
        return IntStream.range(0, node.getMetadata().getRangeCount())
                .anyMatch(range -> policy.getPurgeHorizon(tableId, range) >= timestamp);
    }

    /** Passes the grace period, and compacts until no tombstone and no moved data is left. */
    public void purge() {
        passGrace();
        compactGarbage();
    }

    /** As {@link #purge}, if only ballot tables have garbage. They do not wait for the survey of logged batches. */
    public void purgeBallots() {
        advanceWatermarksByGrace();
        converge();
        compactGarbage();
    }

    private void compactGarbage() {
        cluster.waitUntilNone(() -> {
            cluster.getNodes().forEach(this::compact);
            return inspectReplicas().findGarbage();
        });
    }

    public void restart(SimulatedNode node) {
        node.getMachine().losePower();
        node.start();
        simulation.runUntil(node::isServing);
    }

    /** Reboots nodes whose pulls all fail from then on, as on a full disk, until {@link #resumePulls}. */
    public void rebootWithoutPulls(List<SimulatedNode> nodes) {
        addressesWithoutPulls = nodes.stream().map(SimulatedNode::getAddress).toList();
        nodes.forEach(node -> node.getMachine().losePower());
        resumeRepair();
        nodes.forEach(SimulatedNode::start);
        simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isServing));
    }

    public void resumePulls() {
        addressesWithoutPulls = List.of();
    }

    /** Runs step repeatedly until the ring is stable, so that it falls into every phase of a move. */
    public void repeatUntilSettled(Runnable step) {
        long startMicros = getTimestamp();
        for (Optional<String> obstacle = Optional.of(""); obstacle.isPresent(); ) {
            step.run();
            simulation.runFor(Duration.ofMillis(5));
            obstacle = cluster.findUnsettledState(startMicros);
            assertThat(getTimestamp() - startMicros).as("%s", obstacle).isLessThan(60_000_000);
        }
    }

    /** Returns the acknowledgement or the failure of a write that the history does not record. */
    public Object writeMutation(SimulatedNode node, Mutation mutation, ConsistencyLevel consistency) {
        TimeService timeService = node.getDataNode().getCluster().getTimeService();
        return this.<WriteAcknowledgement>callDataService(
                node,
                (service, callback) -> service.write(
                        mutation,
                        Objects.requireNonNull(timeService.readRequestTime()),
                        ClockDependency.NONE,
                        consistency,
                        callback));
    }

    /** Sends a request that no checker records, and returns its result or its {@link RequestFailure}. */
    public <T> Object callDataService(SimulatedNode coordinator, BiConsumer<DataService, RequestCallback<T>> request) {
        var outcome = new CompletableFuture<Object>();
        var callback = new RequestCallback<T>() {
            @Override
            public void onSuccess(T result) {
                outcome.complete(result);
            }

            @Override
            public void onFailure(RequestFailure failure) {
                outcome.complete(failure);
            }
        };
        DataService service = coordinator.getDataNode().getDataServices().getFirst();
        coordinator.getProcess().getLoop(0).execute(() -> request.accept(service, callback));
        return simulation.await(outcome);
    }

    private <T> T restrictTo(List<SimulatedNode> replicas, Supplier<T> request) {
        reachableReplicas = replicas;
        T response = request.get();
        reachableReplicas = List.of();
        return response;
    }

    private boolean shouldDrop(Message message) {
        if (message.type() == MessageType.WRITE_REQUEST || message.type() == MessageType.READ_REQUEST) {
            return !reachableReplicas.isEmpty()
                    && reachableReplicas.stream()
                            .noneMatch(node ->
                                    node.getAddress().equals(message.target().address()));
        }
        String method = message.getRpcMethod();
        return (areHintsPaused && method.startsWith("hints."))
                || (method.equals("pull.open")
                        && addressesWithoutPulls.contains(message.sender().address()))
                || (isRepairPaused && method.startsWith("round"));
    }

    private static List<Integer> getValues(List<Atom> atoms) {
        return atoms.stream().map(Atom::value).toList();
    }

    /** Returns whether node holds the partition with an int key in the tables of the cluster's keyspace. */
    public boolean isReplica(SimulatedNode node, int key) {
        int range = Tokens.getRange(
                PartitionKey.of(0, Values.ofInt(key)).token(),
                cluster.getLatestMetadata().getRangeCount());
        return cluster.getKeyspace().replicaSets().get(range).isCurrent(node.getNodeId());
    }

    public CqlClient connectClient(int nodeIndex) {
        return new FrontEnds(cluster).connect(getNode(nodeIndex), 0, FrontEnds.ADMINISTRATOR);
    }

    public List<Integer> executeStatement(CqlClient client, String statement) {
        CqlResponse response = simulation.await(client.execute(ConsistencyLevel.QUORUM, statement));
        assertThat(response.message()).as(statement).isEmpty();
        return response.values();
    }
}
