package dev.tutti.simulator.cluster;

import dev.tutti.cluster.ClusterMember;
import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.ExclusionException;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.StartupListener;
import dev.tutti.cluster.admission.SeedClient;
import dev.tutti.cluster.change.RingChange;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.write.ProgramEvaluator;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.NodeEnvironment;
import dev.tutti.testkit.simulation.SimulatedMachine;
import dev.tutti.testkit.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A machine that runs a production {@link DataNode}, in the role that the server has in production. */
public final class SimulatedNode implements StartupListener {
    public static final Path DATA_DIRECTORY = Path.of("/data");

    private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedNode.class);

    private final SimulatedCluster cluster;
    private final SimulatedMachine machine;
    private final String rack;
    private int shardCount;
    private final List<CompletableFuture<?>> pendingCalls = new ArrayList<>();
    private List<SimulatedNode> seeds = List.of();
    private @Nullable String replacedAddress;
    private @Nullable SimulatedProcess process;
    private @Nullable DataNode dataNode;
    private @Nullable ClusterMember relocatingCluster;
    private @Nullable SeedClient seedClient;
    private boolean isRetired;
    private boolean isLeaving;
    private long memoryBudgetBytes = SimulatedProcess.DEFAULT_MEMORY_BUDGET_BYTES;

    SimulatedNode(SimulatedCluster cluster, SimulatedMachine machine, String rack, int shardCount) {
        this.cluster = cluster;
        this.machine = machine;
        this.rack = rack;
        this.shardCount = shardCount;
        // Neighbouring addresses get both kinds of device.
        if (machine.getAddress().hashCode() % 2 == 0) {
            machine.getDisk().setSectorBytes(FileSystem.MIN_SECTOR_BYTES);
        }
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    public String getAddress() {
        return machine.getAddress();
    }

    public String getRack() {
        return rack;
    }

    public int getShardCount() {
        return shardCount;
    }

    /** Kills the process. The next start has the new count. */
    public void changeShardCount(int newShardCount) {
        machine.killProcess();
        shardCount = newShardCount;
    }

    public boolean isRunning() {
        return machine.isRunning();
    }

    /** Returns whether the node has finished starting, and so takes requests, even before it announces that. */
    public boolean isServing() {
        return dataNode != null;
    }

    /**
     * Returns whether the node is not a member that the cluster would contact, and knows no address that could tell it
     * so: its seeds, and the members in its metadata, have all left.
     */
    public boolean hasLostAllContacts() {
        if (!isServing()) {
            return seeds.stream().anyMatch(SimulatedNode::isRetired)
                    && seeds.stream().allMatch(seed -> seed.isRetired || seed.equals(this));
        }
        return findMember() == null
                && getMetadata().getNodeByAddress(getAddress()) != null
                && Stream.concat(
                                seeds.stream().map(SimulatedNode::getAddress),
                                getMetadata().getNodes().stream().map(NodeInfo::address))
                        .allMatch(address -> cluster.getLatestMetadata().getNodeByAddress(address) == null);
    }

    /** Returns whether the node has seeds other than itself and retired nodes, and each {@link SimulatedProcess#isStalled}. */
    public boolean areAllSeedsStalled() {
        List<SimulatedNode> others = seeds.stream()
                .filter(seed -> !seed.equals(this) && !seed.isRetired)
                .toList();
        return !others.isEmpty()
                && others.stream().allMatch(seed -> seed.getProcess().isStalled());
    }

    /** Returns whether the node is out of service for good. */
    public boolean isRetired() {
        return isRetired;
    }

    /** Returns whether an operator has ever asked the node to leave. The request may have failed. */
    public boolean isLeaving() {
        return isLeaving;
    }

    /** Like {@link #retire}, but the process runs on. */
    public void markRetired() {
        isRetired = true;
    }

    public void markLeaving() {
        isLeaving = true;
    }

    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(process, "the node has never started");
    }

    public DataNode getDataNode() {
        return Objects.requireNonNull(dataNode, "the node is not serving");
    }

    public ClusterMetadata getMetadata() {
        return getDataNode().getCluster().getMetadata();
    }

    /** Returns the member at this address in the cluster's latest epoch. */
    public @Nullable NodeInfo findMember() {
        return cluster.getLatestMetadata().getNodeByAddress(getAddress());
    }

    public int getNodeId() {
        return Objects.requireNonNull(findMember(), "the node is not a member").id();
    }

    /** Makes later starts pass {@code --replace}. */
    public void setReplacedAddress(@Nullable String replacedAddress) {
        this.replacedAddress = replacedAddress;
    }

    /** Applies from the next start. */
    public void setMemoryBudgetBytes(long newMemoryBudgetBytes) {
        memoryBudgetBytes = newMemoryBudgetBytes;
    }

    public void start() {
        start(cluster.selectSeeds());
    }

    public void start(List<SimulatedNode> newSeeds) {
        LOGGER.info("starting {}", this);
        SimulatedProcess newProcess = machine.startProcess();
        process = newProcess;
        seeds = newSeeds;
        newProcess.setMaxDiskLatencyNanos(cluster.getLayout().maxDiskLatency().toNanos());
        newProcess.setMemoryBudgetBytes(memoryBudgetBytes);
        newProcess.addExitListener(this::handleExit);
        newProcess.setFailureHandler(failure -> cluster.handleNodeFailure(this, failure));
        var environment = new NodeEnvironment(
                createLoop(Endpoint.CONTROL_SHARD),
                newProcess.getLogLoop(),
                IntStream.range(0, shardCount).mapToObj(this::createLoop).toList(),
                newProcess.getFileSystem(),
                newProcess::getPendingSyncNanos,
                _ -> cluster.getObjectStore(),
                DATA_DIRECTORY,
                openMarker(),
                _ -> {},
                ProgramEvaluator::new);
        newProcess.runTask(() -> {
            var _ = DataNode.start(environment, cluster.createSettings(this, seeds, replacedAddress), this)
                    .thenCompose(this::serve)
                    .whenComplete(
                            (_, failure) -> environment.control().eventLoop().execute(() -> exit(failure)));
        });
    }

    @Override
    public void handleRelocation(ClusterMember member) {
        relocatingCluster = member;
    }

    @Override
    public void handleSeedWait(SeedClient newSeedClient) {
        seedClient = newSeedClient;
    }

    /** Has the effect of one request of tutti found, and ignores its outcome. */
    public void requestFounding() {
        if (seedClient != null) {
            var _ = callOnControlLoop(seedClient::requestFounding);
        }
    }

    /** Cuts the power, and marks the node as never to be started again by the supervisor. */
    public void retire() {
        isRetired = true;
        machine.losePower();
    }

    /** Runs an operator's call on the control loop. The result fails if the process ends first. */
    public <T> CompletableFuture<T> call(Function<DataNode, ? extends CompletableFuture<? extends T>> operation) {
        DataNode target = getDataNode();
        return callOnControlLoop(() -> operation.apply(target).thenApply(value -> value));
    }

    /** Returns whether the start has had to wait for an epoch and has not finished. Such a node accepts a removal. */
    public boolean isRelocating() {
        return relocatingCluster != null && !isServing();
    }

    /** Has the effect of trust-disk on a node whose start waits for an epoch. */
    public CompletableFuture<Void> trustVotesWhileRelocating() {
        return callOnControlLoop(() -> Objects.requireNonNull(relocatingCluster, "the node is not relocating")
                .trustVotes(false));
    }

    CompletableFuture<ClusterMetadata> proposeWhileRelocating(RingChange.RemoveNode removal) {
        ClusterService target = Objects.requireNonNull(relocatingCluster, "the node is not relocating");
        return callOnControlLoop(() -> target.propose(removal));
    }

    private <T> CompletableFuture<T> callOnControlLoop(Supplier<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = Futures.callOn(getProcess().getLoop(Endpoint.CONTROL_SHARD), operation);
        pendingCalls.removeIf(CompletableFuture::isDone);
        pendingCalls.add(result);
        return result;
    }

    private DiskMarker openMarker() {
        try {
            FileSystem memory = machine.getMemoryDisk().mount();
            memory.createDirectories(DATA_DIRECTORY);
            return DiskMarker.open(memory, DATA_DIRECTORY.resolve("marker"), machine.getKernelBootId());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private NodeEnvironment.Loop createLoop(int shard) {
        return new NodeEnvironment.Loop(
                getProcess().getLoop(shard), getProcess().getTransport(shard));
    }

    private CompletableFuture<Void> serve(DataNode startedNode) {
        LOGGER.info("serving");
        dataNode = startedNode;
        cluster.observeMetadata(getMetadata());
        startedNode.getCluster().addMetadataListener(cluster::observeMetadata);
        getProcess()
                .getLoop(Endpoint.CONTROL_SHARD)
                .requireSuccess(startedNode
                        .waitUntilReadable()
                        .thenRun(() -> startedNode.getCluster().setLocalStatus(NodeStatus.SERVING)));
        return startedNode.waitUntilTermination();
    }

    private void exit(@Nullable Throwable failure) {
        machine.killProcess();
        if (failure == null) {
            LOGGER.info("decommissioned");
            retire();
        } else if (Futures.unwrap(failure) instanceof ExclusionException) {
            start();
        } else {
            cluster.handleNodeFailure(this, Futures.unwrap(failure));
        }
    }

    private void handleExit() {
        for (int shard = 0;
                dataNode != null && shard < dataNode.getDataServices().size();
                shard++) {
            cluster.getHistory().recordConfirmations(dataNode.getRequestStatistics(shard));
        }
        dataNode = null;
        relocatingCluster = null;
        seedClient = null;
        List<CompletableFuture<?>> calls = List.copyOf(pendingCalls);
        pendingCalls.clear();
        calls.forEach(call -> call.cancel(false));
    }

    @Override
    public String toString() {
        return getAddress();
    }
}
