package dev.tutti.server.warmup;

import dev.tutti.cluster.NodeStatus;
import dev.tutti.cluster.metadata.NodeState;
import dev.tutti.replication.DataNode;
import dev.tutti.server.NodeStack;
import dev.tutti.server.config.Configuration;
import dev.tutti.server.config.SecuritySettings;
import dev.tutti.server.runtime.ScratchFileSystem;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.ClusterCredentials;
import dev.tutti.server.security.NodeCredentials.Account;
import dev.tutti.server.security.PemFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/**
 * Three throwaway nodes, and a fourth that may join them, in this process, on loopback addresses and ephemeral ports.
 * They share nothing with the real node but its code, and use logins and TLS if it does.
 */
final class ScratchCluster implements AutoCloseable {
    private static final List<String> ADDRESSES =
            List.of("127.255.255.1", "127.255.255.2", "127.255.255.3", "127.255.255.4");
    private static final int FOUNDING_NODE_COUNT = 3;
    private static final long CANCELLATION_CHECK_MILLIS = 20;

    /** The JVM compiles a method after 200 calls, and checks the count at every 128th. */
    private static final int STATUS_REQUEST_COUNT = 300;

    /** Flushes, compactions and cache misses occur within seconds. */
    private static final Map<String, String> SETTINGS = Map.ofEntries(
            Map.entry("seeds", ADDRESSES.getFirst()),
            Map.entry("cluster.auto_found", "true"),
            Map.entry("dedicated_processors", "false"),
            Map.entry("cluster.range_count", "64"),
            Map.entry("cluster.max_clock_offset", "300ms"),
            // Warm-up must go on while its threads are starved, or the wall clock is stepped.
            Map.entry("cql.max_timestamp_lead", "24h"),
            Map.entry("cql.max_timestamp_lag", "24h"),
            Map.entry("hints.max_size", "1MiB"),
            Map.entry("storage.memtable_size", "1MiB"),
            Map.entry("storage.partition_cache_size", "2MiB"),
            Map.entry("storage.index_cache_size", "1MiB"),
            Map.entry("storage.log_segment_size", "1MiB"));

    /** A catch-up occurs within seconds too. There are enough ranges for the code that runs per range to be compiled. */
    private static final Map<String, String> REHEARSAL_SETTINGS = Map.of(
            "cluster.range_count", "512",
            "anti_entropy.tick_interval", "50ms",
            "anti_entropy.seal_margin", "400ms",
            "anti_entropy.audit_period", "1m",
            "anti_entropy.transfer.min_ingest_size", "1KiB",
            "storage.memtable_size", "256KiB");

    private record Node(String address, NodeStack stack, CompletableFuture<NodeStack.Services> startup) {
        void closeStorage() {
            if (startup.state() == Future.State.SUCCESS) {
                stack.closeStorage(startup.resultNow());
            }
        }
    }

    private final Path directory;
    private final Configuration realConfiguration;
    private final WarmUpPlan plan;
    private final int internodePort = findFreePort();
    private final ClusterCredentials credentials;
    private final List<Node> nodes = new ArrayList<>();
    private final List<PipelinedClient> clients = new ArrayList<>();

    /** @param directory deleted now and on close */
    ScratchCluster(Path directory, Configuration realConfiguration, WarmUpPlan plan) throws IOException {
        this.plan = plan;
        this.directory = directory;
        this.realConfiguration = realConfiguration;
        credentials = new ClusterCredentials(directory.resolve("credentials"));
        deleteDirectory(directory);
    }

    /**
     * Starts the first three nodes, and returns a client of each.
     *
     * @throws TimeoutException once isOver holds
     */
    List<PipelinedClient> start(BooleanSupplier isOver)
            throws IOException, GeneralSecurityException, InterruptedException, ExecutionException, TimeoutException {
        if (hasCredentials()) {
            var _ = credentials.generate(ADDRESSES);
        }
        for (String address : ADDRESSES.subList(0, FOUNDING_NODE_COUNT)) {
            var _ = launchNode(address);
            // A node that asks the seed before it has founded the cluster would wait for a retry.
            var _ = awaitStartup(nodes.getFirst(), isOver);
        }
        for (Node node : nodes) {
            NodeStack.Services services = awaitStartup(node, isOver);
            clients.add(connect(node.stack()
                    .openClientPort(services, Sockets.createAddress(node.address(), 0))
                    .getAddress()));
        }
        return clients;
    }

    private static NodeStack.Services awaitStartup(Node node, BooleanSupplier isOver)
            throws InterruptedException, ExecutionException, TimeoutException {
        while (!isOver.getAsBoolean()) {
            try {
                return node.startup().get(CANCELLATION_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException _) {
                // isOver decides when the wait ends.
            }
        }
        throw new TimeoutException();
    }

    /** Stops the third node without notice to the others, as in a crash, and returns its client. */
    PipelinedClient failNode() {
        Node node = nodes.remove(FOUNDING_NODE_COUNT - 1);
        node.closeStorage();
        node.stack().close();
        return clients.getLast();
    }

    /** Makes the first node's shards report their status until that code is compiled. Does not wait for them. */
    void requestStatusRepeatedly() {
        DataNode node = nodes.getFirst().startup().resultNow().dataNode();
        for (int count = 0; count < STATUS_REQUEST_COUNT; count++) {
            var _ = node.getStatus();
        }
    }

    /** Starts the failed node again. The result completes when it has caught up. */
    Future<?> restartNode() throws IOException {
        return launchNode(ADDRESSES.get(FOUNDING_NODE_COUNT - 1)).thenCompose(node -> {
            node.getCluster().setLocalStatus(NodeStatus.SERVING);
            return node.waitUntilReadable();
        });
    }

    /** Starts the fourth node. The result completes when it has its ranges. */
    Future<?> addNode() throws IOException {
        return launchNode(ADDRESSES.getLast()).thenCompose(node -> {
            var completion = new CompletableFuture<Void>();
            node.getCluster().addMetadataListener(metadata -> {
                if (metadata.getNodes().stream().allMatch(member -> member.state() == NodeState.NORMAL)) {
                    completion.complete(null);
                }
            });
            node.getCluster().setLocalStatus(NodeStatus.SERVING);
            return completion;
        });
    }

    private CompletableFuture<DataNode> launchNode(String address) throws IOException {
        var startup = new CompletableFuture<NodeStack.Services>();
        var stack = new NodeStack("warm-up", configureNode(address), startup::completeExceptionally);
        nodes.add(new Node(address, stack, startup));
        stack.disableMarker();
        if (plan == WarmUpPlan.LOW_PRIORITY) {
            stack.demoteLoops();
        }
        var _ = stack.startServices(new ScratchFileSystem(), directory.resolve(address), _ -> {})
                .handle((services, failure) ->
                        failure == null ? startup.complete(services) : startup.completeExceptionally(failure));
        return startup.thenApply(NodeStack.Services::dataNode);
    }

    private Configuration configureNode(String address) {
        SecuritySettings security = realConfiguration.security();
        var values = new HashMap<>(SETTINGS);
        if (plan.hasRehearsals()) {
            values.putAll(REHEARSAL_SETTINGS);
        }
        values.put("listen_address", address);
        values.put("rack", address);
        // A short interval speeds up the start, but loops that wait for a busy CPU would miss it.
        values.put(
                "cluster.probe_interval",
                plan == WarmUpPlan.LOW_PRIORITY && Runtime.getRuntime().availableProcessors() < 4 ? "1s" : "300ms");
        values.put(
                "shards", Integer.toString(Math.min(2, realConfiguration.node().getEffectiveShardCount())));
        values.put("internode.port", Integer.toString(internodePort));
        values.put("security.client_tls", Boolean.toString(security.clientTls()));
        values.put("security.internode_tls", Boolean.toString(security.internodeTls()));
        if (hasCredentials()) {
            values.put(
                    "security.credentials_directory",
                    credentials.getNode(address).directory().toString());
        }
        return Configuration.load(null, values);
    }

    private PipelinedClient connect(InetSocketAddress address) throws IOException {
        SocketFactory sockets = hasCredentials() && realConfiguration.security().clientTls()
                ? PemFiles.createClientContext(credentials.getCaFile()).getSocketFactory()
                : SocketFactory.getDefault();
        String password = hasCredentials() ? Files.readString(credentials.getPasswordFile(Account.ADMIN)) : null;
        return new PipelinedClient(
                sockets.createSocket(address.getAddress(), address.getPort()), Account.ADMIN.getUserName(), password);
    }

    private boolean hasCredentials() {
        return realConfiguration.security().credentialsDirectory() != null;
    }

    private static int findFreePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(ADDRESSES.getFirst()))) {
            return socket.getLocalPort();
        }
    }

    @Override
    public void close() throws IOException {
        for (PipelinedClient client : clients) {
            client.close();
        }
        nodes.forEach(Node::closeStorage);
        nodes.forEach(node -> node.stack().close());
        deleteDirectory(directory);
    }

    static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}
