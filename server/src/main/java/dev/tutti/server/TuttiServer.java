package dev.tutti.server;

import static dev.tutti.cluster.metadata.NodeState.ADMITTED;

import dev.tutti.cluster.ClusterMember;
import dev.tutti.cluster.ClusterService;
import dev.tutti.cluster.MembershipException;
import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.OverrideReport;
import dev.tutti.cluster.StartKind;
import dev.tutti.cluster.StartupListener;
import dev.tutti.cluster.admission.SeedClient;
import dev.tutti.cluster.metadata.NodeInfo;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.core.runtime.Futures;
import dev.tutti.cql.CqlSettings;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.DiskOverride;
import dev.tutti.server.NodeStack.Services;
import dev.tutti.server.admin.AdminServer;
import dev.tutti.server.admin.AdminTarget;
import dev.tutti.server.api.AdminEndpoint.FoundingResult;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.ProcessState;
import dev.tutti.server.backup.BackupSchedule;
import dev.tutti.server.client.ClientListener;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.config.ConfigurationException;
import dev.tutti.server.config.NativeMemory;
import dev.tutti.server.monitoring.NodeMonitor;
import dev.tutti.server.monitoring.StatusCollector;
import dev.tutti.server.runtime.CollectorAffinity;
import dev.tutti.server.runtime.DiskFileSystem;
import dev.tutti.server.runtime.FreeMemory;
import dev.tutti.server.runtime.Linux;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.runtime.ThreadPriorities;
import dev.tutti.server.tuning.HeapPageCollapser;
import dev.tutti.server.tuning.HeapTuner;
import dev.tutti.server.warmup.ClassPreloader;
import dev.tutti.server.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node, through the states of {@link ProcessState}. A life-cycle thread starts it, does its periodic
 * blocking work, and shuts it down. Thread-safe.
 */
public final class TuttiServer implements AutoCloseable, AdminTarget, StartupListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(TuttiServer.class);

    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);
    private static final Duration CLOCK_CHECK_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration DRAIN_CHECK_INTERVAL = Duration.ofMillis(50);

    /** After this share of the drain timeout, requests are refused so that busy connections become idle. */
    private static final double DRAIN_REFUSAL_SHARE = 0.8;

    /** The time for the peers to hear that this node stops, and to stop sending it requests. */
    private static final Duration DEPARTURE_DELAY = Duration.ofMillis(200);

    private record Member(Services services, NodeMonitor monitor, BackupSchedule backups) {}

    private record Relocation(ClusterMember cluster, StatusCollector statusCollector) {}

    private final Configuration configuration;
    private final FileSystem fileSystem;
    private final DataDirectory dataDirectory;
    private final NodeStack stack;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Void> readiness = new CompletableFuture<>();

    private final StopSignal stopSignal = new StopSignal();

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile ProcessState state = ProcessState.STARTING;
    private volatile @Nullable Member member;
    private volatile @Nullable Relocation relocation;
    private volatile @Nullable SeedClient seedClient;
    private volatile @Nullable ClientListener clientListener;
    private volatile long usableDiskBytes;

    private TuttiServer(Configuration configuration, FileSystem fileSystem, DataDirectory dataDirectory) {
        this.configuration = configuration;
        this.fileSystem = fileSystem;
        this.dataDirectory = dataDirectory;
        stack = new NodeStack("tutti", configuration, stopSignal::reportFailure);
    }

    /**
     * Locks the data directory, opens the internode and admin ports, and returns while the node starts.
     *
     * @throws ConfigurationException if the directory or the credentials are unusable
     * @throws IOException if a port or the disk is unusable
     */
    public static TuttiServer start(Configuration configuration) throws IOException {
        var fileSystem = new DiskFileSystem();
        var dataDirectory = DataDirectory.lock(fileSystem, configuration.node().dataDirectory());
        try {
            int shardCount = dataDirectory.resolveShardCount(configuration.node());
            new NativeMemory(Runtime.getRuntime().maxMemory(), shardCount)
                    .describeShortage(new FreeMemory(Path.of("/")).measureLimitBytes())
                    .ifPresent(LOGGER::warn);
            fileSystem.createStandbyFiles(dataDirectory.getPath(), shardCount);
            var server = new TuttiServer(
                    configuration.withOverrides(Map.of("shards", Integer.toString(shardCount))),
                    fileSystem,
                    dataDirectory);
            server.launch();
            return server;
        } catch (IOException | RuntimeException e) {
            dataDirectory.close();
            throw e;
        }
    }

    /**
     * Runs a node and blocks until it has stopped. It starts again if an epoch that one of its earlier starts proposed
     * is decided late, since the shards cannot run while the metadata has another count. A node that learns of its
     * removal or replacement also starts again, to hand over its writes.
     *
     * @param startListener gets each server as it starts
     * @throws NodeFailureException if any other failure stopped it
     */
    public static void runUntilStopped(Configuration configuration, Consumer<TuttiServer> startListener)
            throws IOException {
        while (true) {
            try (TuttiServer server = start(configuration)) {
                startListener.accept(server);
                server.awaitTermination();
                return;
            } catch (NodeFailureException e) {
                if (!(e.getCause() instanceof MembershipException cause && cause.isResolvedByRestart())) {
                    throw e;
                }
                LOGGER.warn("Starting again, because {}", e.getMessage());
            }
        }
    }

    @Override
    public void handleSeedWait(SeedClient newSeedClient) {
        seedClient = newSeedClient;
    }

    @Override
    public void handleRelocation(ClusterMember cluster) {
        List<String> warnings =
                List.of("waits for the metadata acceptors to record its address or shard count; see its log");
        relocation = new Relocation(
                cluster, new StatusCollector(stack.getControlLoop(), cluster.getControlRpc(), cluster, warnings));
    }

    private void launch() throws IOException {
        Thread.ofPlatform().daemon().name("tutti-preloader").start(ClassPreloader::preloadModules);
        if (HeapPageCollapser.isEnabled()) {
            Thread.ofPlatform().daemon().name("tutti-huge-pages").start(this::collapseHeapPagesUntilStopped);
        }
        try {
            WarmUp.deleteScratchFiles(getScratchDirectory());
            usableDiskBytes = fileSystem.getUsableBytes(dataDirectory.getPath());
            new AdminServer(configuration.admin(), stack.getTls(), stack.getAuthenticator(), this)
                    .listen(stack.getControlLoop(), configuration.node().listenAddress());
            CompletableFuture<Services> services = stack.startServices(fileSystem, dataDirectory.getPath(), this);
            Thread.ofPlatform().name("tutti-life-cycle").start(() -> runLifeCycle(services));
            Thread.ofPlatform().daemon().name("tutti-credentials").start(this::reloadCredentialsUntilStopped);
        } catch (IOException | RuntimeException e) {
            stack.close();
            throw e;
        }
    }

    /** The thread keeps its priority, because a loop that touches a page waits until its copy has ended. */
    private void collapseHeapPagesUntilStopped() {
        stack.getAffinity().restrictWorker(Linux.CURRENT_THREAD);
        var collapser = new HeapPageCollapser();
        do {
            collapser.collapseNewPages();
        } while (stopSignal.sleep(RELOAD_INTERVAL));
    }

    /**
     * Blocks until the client port is open.
     *
     * @throws NodeFailureException if a failure stops the node first
     */
    public void awaitReady() {
        awaitOutcome(CompletableFuture.anyOf(readiness, termination));
    }

    /**
     * Blocks until the node has stopped.
     *
     * @throws NodeFailureException if a failure stopped it
     */
    public void awaitTermination() {
        awaitOutcome(termination);
    }

    /** For SIGTERM, before {@link #close}. Does nothing to a node that has stopped. */
    @Override
    public synchronized void drain() {
        ClientListener listener = clientListener;
        if (listener == null || state != ProcessState.SERVING) {
            state = state == ProcessState.STOPPED ? state : ProcessState.DRAINED;
            return;
        }
        state = ProcessState.DRAINING;
        Services services = requireMember().services();
        boolean isAccepting = services.cql().expectsConnectionsWhileDraining();
        if (!isAccepting) {
            listener.stopAccepting();
        }
        services.dataNode().getCluster().setLocalStatus(NodeStatus.DRAINING);
        long timeoutNanos = configuration.client().drainTimeoutNanos();
        long drainStartNanos = System.nanoTime();
        boolean isComplete;
        do {
            if (System.nanoTime() - drainStartNanos >= DRAIN_REFUSAL_SHARE * timeoutNanos) {
                services.cql().refuseRequests();
            }
            if (isAccepting && System.nanoTime() - drainStartNanos >= ClientListener.DRAIN_ACCEPT_PERIOD_NANOS) {
                listener.stopAccepting();
                isAccepting = false;
            }
            listener.continueDraining();
            isComplete = stopSignal.waitUntil(DRAIN_CHECK_INTERVAL, () -> listener.getConnectionCount() == 0);
        } while (!isComplete && !stopSignal.isRaised() && System.nanoTime() - drainStartNanos < timeoutNanos);
        listener.stopAccepting();
        services.cql().refuseRequests();
        state = ProcessState.DRAINED;
        LOGGER.info(isComplete ? "Drained" : "Drained, but some clients are still connected");
    }

    /** Stops the node, and blocks until its files and ports are released. Idempotent. */
    @Override
    public void close() {
        stopSignal.requestStop();
        termination.exceptionally(_ -> null).join();
    }

    @Override
    public ProcessState getState() {
        return state;
    }

    @Override
    public DataNode getDataNode() {
        return requireMember().services().dataNode();
    }

    @Override
    public ClusterService getClusterForRemoval() {
        Relocation current = relocation;
        return current == null ? getDataNode().getCluster() : current.cluster();
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        Relocation current = relocation;
        return current != null && member == null
                ? current.statusCollector().getClusterStatus()
                : getMonitor().getClusterStatus();
    }

    @Override
    public CompletableFuture<OverrideReport> trustDisk(DiskOverride.Mode mode) {
        Relocation current = relocation;
        return current != null && member == null
                ? new DiskOverride(current.cluster(), List.of(), mode).run()
                : getDataNode().trustDisk(mode);
    }

    @Override
    public CompletableFuture<FoundingResult> foundCluster() {
        if (member != null || relocation != null) {
            return CompletableFuture.completedFuture(
                    new FoundingResult(true, getClusterForRemoval().getStartKind() == StartKind.FOUNDED, ""));
        }
        SeedClient current = seedClient;
        return (current == null ? CompletableFuture.completedFuture(false) : current.requestFounding())
                .thenApply(_ -> new FoundingResult(false, false, describeStartup()));
    }

    @Override
    public NodeMonitor getMonitor() {
        return requireMember().monitor();
    }

    private NodeMonitor.ServerFacts collectFacts() {
        ClientListener listener = clientListener;
        return new NodeMonitor.ServerFacts(
                state,
                usableDiskBytes,
                stack.getThreads().getSyncTimers().getMaxPendingDuration(),
                stack.getBlockLoaders(),
                listener == null ? 0 : listener.getConnectionCount(),
                stack.getTls().getCertificateExpiry(),
                stack.getNetwork().findRecentIncompatibility(),
                Optional.ofNullable(member).flatMap(current -> current.backups().findStatus()));
    }

    private Member requireMember() {
        Member current = member;
        if (current == null) {
            throw new AdminException(describeStartup());
        }
        return current;
    }

    private String describeStartup() {
        return Optional.ofNullable(seedClient)
                .flatMap(SeedClient::findWaitCause)
                .orElse("the node is still joining its cluster or recovering its data; see its log");
    }

    private void runLifeCycle(CompletableFuture<Services> services) {
        try {
            if (stopSignal.awaitCompletion(services)) {
                serve(services.join());
            }
            stopSignal.awaitReason();
            leaveCluster();
            releaseResources();
            termination.complete(null);
        } catch (IOException | RuntimeException | Error e) {
            stopSignal.requestStop();
            NodeFailureException failure = describeFailure(Futures.unwrap(e));
            releaseResources();
            termination.completeExceptionally(failure);
        }
    }

    /** Also runs while the node waits for its peers, which an expired certificate may be the cause of. */
    private void reloadCredentialsUntilStopped() {
        while (stopSignal.sleep(RELOAD_INTERVAL)) {
            stack.getTls().reloadCertificates(configuration.node().listenAddress());
            stack.getAuthenticator().reloadAccounts();
        }
    }

    /** Returns when the node is to stop. */
    private void serve(Services services) throws IOException {
        long memberStartNanos = System.nanoTime();
        var cluster = services.dataNode().getCluster();
        LOGGER.info(
                "{} as node {} at epoch {}",
                cluster.getStartKind(),
                cluster.getLocalNodeId(),
                cluster.getMetadata().getEpoch());
        var monitor =
                new NodeMonitor(stack.getThreads(), services.dataNode(), services.requestMonitor(), this::collectFacts);
        monitor.start();
        var heapTuner = new HeapTuner(configuration.node().shards());
        heapTuner.tuneHeap();
        var backups = new BackupSchedule(configuration.backup(), stack.getControlLoop(), services.dataNode());
        member = new Member(services, monitor, backups);
        var _ = services.dataNode().waitUntilTermination().whenComplete((_, failure) -> {
            if (failure == null) {
                Thread.startVirtualThread(this::stopAfterDecommission);
            } else {
                stopSignal.reportFailure(Futures.unwrap(failure));
            }
        });
        CompletableFuture<?> readability = services.dataNode().waitUntilReadable();
        boolean hasWarmedUp = WarmUp.isEnabled(configuration, usableDiskBytes) && warmUp(monitor, cluster, readability);
        var _ = stopSignal.awaitCompletion(readability);
        // A node with an unchecked clock refuses requests. If no peer is up to check it, clients get that refusal.
        var _ = stopSignal.waitUntil(
                CLOCK_CHECK_TIMEOUT,
                () -> cluster.getTimeService().isClockTrusted()
                        && cluster.getTimeService().getClusterClock().isSet());
        if (cluster.getStartKind() == StartKind.RESTARTED
                && !cluster.getMetadata().getTables().isEmpty()) {
            // Until then a TRUNCATE or DROP is refused, because the timestamps of the last process's writes may be this
            // far ahead.
            var _ = stopSignal.sleep(
                    CqlSettings.DEFAULTS.maxTimestampLead().minusNanos(System.nanoTime() - memberStartNanos));
        }
        boolean defersWarmUp = WarmUp.isEnabled(configuration, usableDiskBytes)
                && !hasWarmedUp
                && stack.getAffinity().hasSpareProcessors();
        if (!defersWarmUp) {
            reserveProcessors();
        }
        openClientPort(services);
        backups.start();
        if (defersWarmUp) {
            WarmUp.runWhileIdle(
                    configuration,
                    getScratchDirectory(),
                    fileSystem.getUsableBytes(dataDirectory.getPath()),
                    services.requestMonitor()::getOfferedRequestsPerSecond,
                    () -> stopSignal.isRaised() || state != ProcessState.SERVING);
            reserveProcessors();
        }
        while (stopSignal.sleep(RELOAD_INTERVAL)) {
            heapTuner.tuneHeap();
            usableDiskBytes = fileSystem.getUsableBytes(dataDirectory.getPath());
        }
    }

    private void reserveProcessors() {
        stack.reserveProcessors();
        if (stack.getAffinity().isActive()) {
            Thread.ofPlatform().daemon().name("tutti-heap-watch").start(this::updateCollectorAffinityUntilStopped);
        }
    }

    private void updateCollectorAffinityUntilStopped() {
        stack.getAffinity().restrictWorker(Linux.CURRENT_THREAD);
        ThreadPriorities.setCurrentThreadPriority(false);
        var collectorAffinity = new CollectorAffinity(stack.getAffinity());
        while (!stopSignal.isRaised()) {
            collectorAffinity.updateAffinity();
            // StopSignal.sleep allocates, and would stall with the loops.
            LockSupport.parkNanos(CollectorAffinity.CHECK_INTERVAL.toNanos());
        }
    }

    /** Returns whether a warm-up has run. */
    private boolean warmUp(NodeMonitor monitor, ClusterService cluster, CompletableFuture<?> readability) {
        CompletableFuture<Long> requestRate = monitor.estimateRequestRate();
        if (!stopSignal.awaitCompletion(requestRate)) {
            return false;
        }
        NodeInfo localNode = cluster.getMetadata().getNode(cluster.getLocalNodeId());
        var demand = new WarmUp.Demand(requestRate.join(), localNode != null && localNode.state() == ADMITTED);
        // After a stop of all nodes, clients have no other node to use meanwhile.
        boolean endsOutage = cluster.getStartKind() == StartKind.RESTARTED
                && cluster.getMetadata().getNodes().stream()
                        .noneMatch(node -> cluster.getLiveness().getNodeStatus(node.id()) == NodeStatus.SERVING);
        // With few processors, catching up comes first, because the warm-up would take the CPU time of its threads.
        if (demand.needsCompiledCode()
                ? stack.getAffinity().hasSpareProcessors() || stopSignal.awaitCompletion(readability)
                : stack.getAffinity().isActive() && !endsOutage) {
            var _ = WarmUp.run(
                    configuration,
                    demand,
                    WarmUp.computeDeadlineNanos(configuration, demand, startNanos, System.nanoTime()),
                    getScratchDirectory(),
                    () -> stopSignal.isRaised() || state != ProcessState.STARTING);
            return true;
        }
        return false;
    }

    private Path getScratchDirectory() {
        return dataDirectory.getPath().resolve("warm-up");
    }

    private synchronized void openClientPort(Services services) throws IOException {
        if (state != ProcessState.STARTING || stopSignal.isRaised()) {
            return;
        }
        clientListener = stack.openClientPort(
                services,
                Sockets.createAddress(
                        configuration.node().listenAddress(),
                        configuration.cql().clientPort()));
        state = ProcessState.SERVING;
        LOGGER.info(
                "Serving CQL on {} port {} after {} ms; shards={}, admin port {}",
                configuration.node().listenAddress(),
                configuration.cql().clientPort(),
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                configuration.node().shards(),
                configuration.admin().port());
        readiness.complete(null);
    }

    private void stopAfterDecommission() {
        LOGGER.info("The node is decommissioned and stops");
        drain();
        stopSignal.requestStop();
    }

    private void leaveCluster() {
        Member current = member;
        if (current != null) {
            current.services().dataNode().getCluster().setLocalStatus(NodeStatus.DOWN);
            LockSupport.parkNanos(DEPARTURE_DELAY.toNanos());
            stack.closeStorage(current.services());
        }
    }

    private void releaseResources() {
        synchronized (this) {
            state = ProcessState.STOPPED;
        }
        Optional.ofNullable(member).ifPresent(current -> current.backups().close());
        stack.close();
        try {
            dataDirectory.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot unlock the data directory: {}", e.toString());
        }
    }

    private static NodeFailureException describeFailure(Throwable cause) {
        if (cause instanceof MembershipException || cause instanceof IOException) {
            return new NodeFailureException(String.valueOf(cause.getMessage()), cause);
        }
        LOGGER.error("The node stops, because its state can no longer be trusted", cause);
        return new NodeFailureException("the node stopped after " + cause, cause);
    }

    private static void awaitOutcome(CompletableFuture<?> outcome) {
        try {
            outcome.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof NodeFailureException failure ? failure : e;
        }
    }
}
