package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import dev.tutti.cluster.change.MetadataChange;
import dev.tutti.cluster.change.SchemaChange;
import dev.tutti.cluster.metadata.Replication;
import dev.tutti.cluster.version.ProtocolVersions;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.core.runtime.Rpc;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.testkit.simulation.SimulatedProcess;
import dev.tutti.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The CQL front end of one simulated node with one shard, and the keyspace {@code ks}. */
final class TestNode implements Authenticator {
    static final String ADMINISTRATOR = ADMINISTRATOR_NAME;
    static final String ADMINISTRATOR_PASSWORD = "admin-password";

    final SimulatedProcess process;
    final Simulation simulation = new Simulation(1);
    final InMemoryCluster cluster;
    final InMemoryDataService data;
    final CqlService service;

    /** What the observer was told, as "kind error description". */
    final List<String> observations = new ArrayList<>();

    /** The role names of all calls of checkPassword. */
    final List<String> checkedRoleNames = new ArrayList<>();

    final EventLoop loop;
    final TraceStore traces;
    private boolean isLoginRequired;
    private String administratorPassword = ADMINISTRATOR_PASSWORD;
    private int saltCount;
    private CompletableFuture<Void> nextHashGate = CompletableFuture.completedFuture(null);

    TestNode() {
        this(CqlSettings.DEFAULTS);
    }

    TestNode(CqlSettings settings) {
        this(settings, SimulatedProcess.DEFAULT_MEMORY_BUDGET_BYTES);
    }

    TestNode(CqlSettings settings, long memoryBudgetBytes) {
        this(settings, memoryBudgetBytes, ProtocolVersions.SUPPORTED.newest());
    }

    TestNode(CqlSettings settings, long memoryBudgetBytes, int protocolVersion) {
        process = simulation.addMachine("10.0.0.1").startProcess();
        process.setMemoryBudgetBytes(memoryBudgetBytes);
        loop = process.getLoop(0);
        cluster = new InMemoryCluster("10.0.0.1", protocolVersion, loop.getClock());
        data = new InMemoryDataService(loop, cluster);
        traces = new TraceStore(cluster, loop, new Rpc(loop, process.getTransport(0)));
        service = createService(settings);
        applyChange(new SchemaChange.CreateKeyspace("ks", new Replication(Replication.Strategy.NETWORK_TOPOLOGY, 3)));
    }

    /** Returns the default settings with other limits on sizes and counts. */
    static CqlSettings createSettings(
            int maxRequestBytes,
            int maxUnauthenticatedBytes,
            int maxInFlightCount,
            int maxPageBytes,
            long statementCacheBytes) {
        CqlSettings defaults = CqlSettings.DEFAULTS;
        return new CqlSettings(
                defaults.clientPort(),
                maxRequestBytes,
                maxUnauthenticatedBytes,
                maxInFlightCount,
                maxPageBytes,
                statementCacheBytes,
                defaults.maxTimestampLead(),
                defaults.maxTimestampLag(),
                defaults.statementOrderTolerance(),
                false,
                false);
    }

    /** Returns another front end on the same data, as after a restart. */
    CqlService createService(CqlSettings settings) {
        return CqlService.create(
                settings,
                cluster,
                List.of(loop),
                List.of(data),
                () -> CompletableFuture.completedFuture(List.of()),
                traces,
                this,
                (_, kind, error, _, description, _) -> observations.add(kind + " " + error + " " + description));
    }

    void applyChange(MetadataChange change) {
        assertThat(cluster.propose(change)).isCompleted();
    }

    void requireLogin() {
        isLoginRequired = true;
    }

    /** Delays the next hash or check of a password until the returned future is completed. */
    CompletableFuture<Void> suspendNextHash() {
        nextHashGate = new CompletableFuture<>();
        return nextHashGate;
    }

    /** Returns a connection that has sent nothing. */
    TestClient open() {
        return new TestClient(simulation, loop, service);
    }

    /** Returns a ready connection that uses {@code ks}. */
    TestClient connect() {
        return connect(service, "test");
    }

    TestClient connect(CqlService target, String driverName) {
        var client = new TestClient(simulation, loop, target);
        assertThat(client.call(new Startup(Map.of("CQL_VERSION", "3.0.0", "DRIVER_NAME", driverName))))
                .isInstanceOf(Ready.class);
        client.run("USE ks");
        return client;
    }

    @Override
    public boolean isLoginRequired() {
        return isLoginRequired;
    }

    @Override
    public CompletableFuture<LoginResult> checkPassword(
            String roleName, String password, String passwordHash, String clientAddress) {
        checkedRoleNames.add(roleName);
        if (roleName.equals(ADMINISTRATOR) && password.equals(administratorPassword)) {
            return CompletableFuture.completedFuture(LoginResult.ACCEPTED_AS_ADMINISTRATOR);
        }
        return hashPassword(roleName, password, passwordHash)
                .thenApply(hash -> hash.equals(passwordHash) ? LoginResult.ACCEPTED : LoginResult.REJECTED);
    }

    @Override
    public String getAdministratorHash() {
        return administratorPassword;
    }

    @Override
    public CompletableFuture<String> hashPassword(String clientRoleName, String password, String currentHash) {
        CompletableFuture<String> hash =
                nextHashGate.thenApply(_ -> currentHash != null && currentHash.endsWith("$" + password.hashCode())
                        ? currentHash
                        : saltCount++ + "$" + password.hashCode());
        nextHashGate = CompletableFuture.completedFuture(null);
        return hash;
    }

    void setAdministratorPassword(String password) {
        administratorPassword = password;
    }
}
