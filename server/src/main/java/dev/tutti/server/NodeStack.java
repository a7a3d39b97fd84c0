package dev.tutti.server;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.StartupListener;
import dev.tutti.cluster.marker.DiskMarker;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.FileSystem;
import dev.tutti.cql.CqlService;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.cql.write.ProgramEvaluator;
import dev.tutti.replication.DataNode;
import dev.tutti.replication.NodeEnvironment;
import dev.tutti.server.backup.S3ObjectStore;
import dev.tutti.server.client.ClientListener;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.internode.InternodeNetwork;
import dev.tutti.server.monitoring.RequestMonitor;
import dev.tutti.server.runtime.BlockLoaders;
import dev.tutti.server.runtime.DiskMarkerFiles;
import dev.tutti.server.runtime.Linux;
import dev.tutti.server.runtime.NettyEventLoop;
import dev.tutti.server.runtime.NodeThreads;
import dev.tutti.server.runtime.ProcessorAffinity;
import dev.tutti.server.runtime.ThreadPriorities;
import dev.tutti.server.security.PasswordAuthenticator;
import dev.tutti.server.security.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the modules that a request passes through, from the client's socket to the disk. */
public final class NodeStack implements AutoCloseable {
    /** The parts that exist once the node has joined its cluster. */
    public record Services(DataNode dataNode, RequestMonitor requestMonitor, CqlService cql) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeStack.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 3;

    private final CompletableFuture<Void> loopFailure = new CompletableFuture<>();
    private final Configuration configuration;
    private final Tls tls;
    private final PasswordAuthenticator authenticator;
    private final ProcessorAffinity affinity;
    private final NodeThreads threads;
    private final BlockLoaders blockLoaders;
    private final InternodeNetwork network;
    private DiskMarker marker = DiskMarker.createVolatile();
    private boolean isMarkerDisabled;

    /** @param failureListener told of an exception that stopped an event loop */
    public NodeStack(String threadNamePrefix, Configuration configuration, Consumer<Throwable> failureListener) {
        this.configuration = configuration;
        tls = new Tls(configuration.security());
        authenticator = new PasswordAuthenticator(configuration.security().credentialsDirectory());
        int shardCount = configuration.node().getEffectiveShardCount();
        affinity = configuration.node().dedicatedProcessors()
                ? ProcessorAffinity.reserveForLoops(shardCount)
                : ProcessorAffinity.NONE;
        threads = new NodeThreads(threadNamePrefix, shardCount, affinity, failure -> {
            loopFailure.completeExceptionally(failure);
            failureListener.accept(failure);
        });
        blockLoaders = new BlockLoaders(configuration.disk(), threads.getShardLoops());
        network = new InternodeNetwork(configuration.node().listenAddress(), configuration.internode(), tls, threads);
    }

    ProcessorAffinity getAffinity() {
        return affinity;
    }

    BlockLoaders getBlockLoaders() {
        return blockLoaders;
    }

    InternodeNetwork getNetwork() {
        return network;
    }

    Tls getTls() {
        return tls;
    }

    PasswordAuthenticator getAuthenticator() {
        return authenticator;
    }

    NettyEventLoop getControlLoop() {
        return threads.getControlLoop();
    }

    NodeThreads getThreads() {
        return threads;
    }

    /** See {@link NodeThreads#demoteLoops}. */
    public void demoteLoops() {
        threads.demoteLoops();
    }

    /** Makes {@link #startServices} leave marker_directory alone. */
    public void disableMarker() {
        isMarkerDisabled = true;
    }

    /** Opens the internode port, joins the cluster and recovers the data. */
    public CompletableFuture<Services> startServices(
            FileSystem fileSystem, Path dataDirectory, StartupListener startupListener) throws IOException {
        network.listen();
        marker = isMarkerDisabled
                ? DiskMarker.createVolatile()
                : DiskMarkerFiles.openMarker(
                        fileSystem,
                        configuration.node().markerDirectory(),
                        configuration.node().listenAddress(),
                        dataDirectory);
        List<NettyEventLoop> shardLoops = threads.getShardLoops();
        var environment = new NodeEnvironment(
                new NodeEnvironment.Loop(getControlLoop(), network.getTransport(Endpoint.CONTROL_SHARD)),
                threads.getLogLoop(),
                IntStream.range(0, shardLoops.size())
                        .mapToObj(shard -> new NodeEnvironment.Loop(shardLoops.get(shard), network.getTransport(shard)))
                        .toList(),
                fileSystem,
                threads.getSyncTimers()::getMaxPendingNanos,
                S3ObjectStore::new,
                dataDirectory,
                marker,
                network::setClusterId,
                ProgramEvaluator::new);
        return DataNode.start(environment, configuration.dataNode(), startupListener)
                .thenApplyAsync(this::createServices, getControlLoop());
    }

    /** Opens the client port and tells the cluster. */
    public ClientListener openClientPort(Services services, InetSocketAddress address) throws IOException {
        var listener = new ClientListener(address, configuration.client(), tls, threads, services.cql());
        services.dataNode().getCluster().setLocalStatus(NodeStatus.SERVING);
        return listener;
    }

    /** Keeps all other threads off the shards' processors. Call this once the warm-up no longer needs them. */
    void reserveProcessors() {
        ThreadPriorities.demoteJvmWorkers(affinity);
        // Status and metrics take milliseconds, and Linux would run them on the processor of the shard that answered.
        getControlLoop().execute(() -> affinity.restrictWorker(Linux.CURRENT_THREAD));
        if (affinity.hasSpareProcessors()) {
            threads.useSpareProcessors();
        }
    }

    private Services createServices(DataNode dataNode) {
        var requestMonitor = new RequestMonitor(
                getControlLoop(),
                threads.getShardLoops(),
                dataNode.getDataServices(),
                threads.getStalls(),
                configuration.client().slowRequestThresholdNanos());
        CqlService cql = CqlService.create(
                configuration.cql(),
                dataNode.getCluster(),
                threads.getShardLoops(),
                requestMonitor.getSamplingDataServices(),
                dataNode::estimateTableSizes,
                new TraceStore(dataNode.getCluster(), getControlLoop(), dataNode.getControlRpc()),
                authenticator,
                requestMonitor);
        return new Services(dataNode, requestMonitor, cql);
    }

    /** Blocks. The log holds every acknowledged write, so storage that does not close in order loses nothing. */
    public void closeStorage(Services services) {
        CompletableFuture.anyOf(services.dataNode().close(), loopFailure)
                .orTimeout(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOGGER.warn("Storage did not close in order; no acknowledged write is affected", failure);
                    return null;
                })
                .join();
    }

    /** Stops all threads, which closes all sockets. */
    @Override
    public void close() {
        threads.close();
        // After an interrupt the loops may still run, and use their rings.
        if (!Thread.currentThread().isInterrupted()) {
            blockLoaders.close();
        }
        try {
            marker.close();
        } catch (IOException e) {
            LOGGER.warn("Cannot close the disk marker: {}", e.toString());
        }
    }
}
