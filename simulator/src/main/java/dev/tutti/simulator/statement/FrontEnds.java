package dev.tutti.simulator.statement;

import dev.tutti.cluster.metadata.ClusterMetadata;
import dev.tutti.core.runtime.Endpoint;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.CqlService;
import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.replication.request.DataService;
import dev.tutti.simulator.cluster.SimulatedCluster;
import dev.tutti.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives each serving process a CQL front end at its first connection. Every role's password is its name. */
public final class FrontEnds {
    public static final String ADMINISTRATOR = "admin";

    private final SimulatedCluster cluster;
    private final CqlSettings settings;
    private final Map<SimulatedNode, CqlService> services = new HashMap<>();
    private BiFunction<EventLoop, DataService, DataService> decorator = (_, service) -> service;

    public FrontEnds(SimulatedCluster cluster) {
        this(cluster, false);
    }

    public FrontEnds(SimulatedCluster cluster, boolean allowChangesWithSilentNodes) {
        this(cluster, allowChangesWithSilentNodes, CqlSettings.DEFAULTS.statementOrderTolerance());
    }

    public FrontEnds(SimulatedCluster cluster, boolean allowChangesWithSilentNodes, Duration statementOrderTolerance) {
        this.cluster = cluster;
        CqlSettings defaults = CqlSettings.DEFAULTS;
        settings = new CqlSettings(
                defaults.clientPort(),
                defaults.maxRequestBytes(),
                defaults.maxUnauthenticatedBytes(),
                defaults.maxInFlightRequestsPerShard(),
                defaults.maxPageBytes(),
                defaults.statementCacheBytes(),
                defaults.maxTimestampLead(),
                defaults.maxTimestampLag(),
                statementOrderTolerance,
                allowChangesWithSilentNodes,
                defaults.allowPartialWritesInLargeResults());
    }

    /** Sets what replaces the data service of each shard's loop, and returns this. Call it before the first connection. */
    public FrontEnds decorateDataServices(BiFunction<EventLoop, DataService, DataService> newDecorator) {
        decorator = newDecorator;
        return this;
    }

    /** Returns the metadata by which node plans statements. It is ahead of the stored one while the disk hangs. */
    public static ClusterMetadata getMetadata(SimulatedNode node) {
        return node.getDataNode().getCluster().getPlanningView().getMetadata();
    }

    /** Opens a connection to a shard of a serving node, which logs in before its first statement. */
    public CqlClient connect(SimulatedNode node, int shard, String roleName) {
        return connect(node, shard, roleName, "");
    }

    /** The same for a client that sends driverName at STARTUP. */
    public CqlClient connect(SimulatedNode node, int shard, String roleName, String driverName) {
        return new CqlClient(
                cluster.getSimulation(),
                node.getProcess(),
                services.computeIfAbsent(node, this::createService),
                shard,
                roleName,
                driverName);
    }

    private CqlService createService(SimulatedNode node) {
        node.getProcess().addExitListener(() -> services.remove(node));
        List<DataService> dataServices = node.getDataNode().getDataServices();
        return CqlService.create(
                settings,
                node.getDataNode().getCluster(),
                IntStream.range(0, node.getShardCount())
                        .mapToObj(node.getProcess()::getLoop)
                        .toList(),
                IntStream.range(0, node.getShardCount())
                        .mapToObj(shard -> decorator.apply(node.getProcess().getLoop(shard), dataServices.get(shard)))
                        .toList(),
                node.getDataNode()::estimateTableSizes,
                new TraceStore(
                        node.getDataNode().getCluster(),
                        node.getProcess().getLoop(Endpoint.CONTROL_SHARD),
                        node.getDataNode().getControlRpc()),
                new PlainAuthenticator(),
                (_, _, _, _, _, _) -> {});
    }

    /** Stores passwords without hashing them. */
    private static final class PlainAuthenticator implements Authenticator {
        @Override
        public boolean isLoginRequired() {
            return true;
        }

        @Override
        public CompletableFuture<LoginResult> checkPassword(
                String roleName, String password, @Nullable String passwordHash, String clientAddress) {
            LoginResult roleResult = password.equals(passwordHash) ? LoginResult.ACCEPTED : LoginResult.REJECTED;
            return CompletableFuture.completedFuture(
                    roleName.equals(ADMINISTRATOR) ? LoginResult.ACCEPTED_AS_ADMINISTRATOR : roleResult);
        }

        @Override
        public String getAdministratorHash() {
            return ADMINISTRATOR;
        }

        @Override
        public CompletableFuture<String> hashPassword(
                String clientRoleName, String password, @Nullable String currentHash) {
            return CompletableFuture.completedFuture(password);
        }
    }
}
