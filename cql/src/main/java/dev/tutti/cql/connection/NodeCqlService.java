package dev.tutti.cql.connection;

import dev.tutti.cluster.ClusterService;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.Authenticator;
import dev.tutti.cql.ClientChannel;
import dev.tutti.cql.CqlConnection;
import dev.tutti.cql.CqlService;
import dev.tutti.cql.CqlSettings;
import dev.tutti.cql.RequestObserver;
import dev.tutti.cql.TableSizeSource;
import dev.tutti.cql.driver.EventBroadcaster;
import dev.tutti.cql.execution.CqlShard;
import dev.tutti.cql.statement.StatementCache;
import dev.tutti.cql.statement.StatementCompiler;
import dev.tutti.cql.system.SystemTables;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.replication.request.DataService;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Wires the parts of the CQL front end. Thread-safe. */
public final class NodeCqlService implements CqlService {
    private final Authenticator authenticator;
    private final List<CqlShard> shards;
    private final StatementCache statements;
    private final EventBroadcaster events;
    private final Set<CqlConnection> aliasedConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isRefusingRequests;

    /** See {@link CqlService#create}. */
    public NodeCqlService(
            CqlSettings settings,
            ClusterService cluster,
            List<? extends EventLoop> shardLoops,
            List<? extends DataService> dataServices,
            TableSizeSource tableSizes,
            TraceStore traces,
            Authenticator authenticator,
            RequestObserver observer) {
        this.authenticator = authenticator;
        shards = IntStream.range(0, shardLoops.size())
                .mapToObj(index -> new CqlShard(
                        index,
                        shardLoops.size(),
                        shardLoops.get(index),
                        dataServices.get(index),
                        cluster,
                        settings,
                        traces,
                        observer))
                .toList();
        var compiler =
                new StatementCompiler(new SystemTables(cluster, settings.clientPort(), tableSizes), authenticator);
        statements = new StatementCache(compiler, settings.statementCacheBytes());
        events = new EventBroadcaster(cluster, shardLoops.getFirst().getClock());
    }

    @Override
    public CqlConnection openConnection(int shardIndex, ClientChannel channel) {
        return new ClientConnection(this, shards.get(shardIndex), channel);
    }

    @Override
    public void refuseRequests() {
        isRefusingRequests = true;
    }

    @Override
    public int getInFlightCount() {
        return shards.stream().mapToInt(CqlShard::getInFlightCount).sum();
    }

    @Override
    public boolean expectsConnectionsWhileDraining() {
        return !aliasedConnections.isEmpty() && events.hasServingPeer();
    }

    void addAliasedConnection(CqlConnection connection) {
        aliasedConnections.add(connection);
    }

    void removeAliasedConnection(CqlConnection connection) {
        aliasedConnections.remove(connection);
    }

    boolean isRefusingRequests() {
        return isRefusingRequests;
    }

    Authenticator getAuthenticator() {
        return authenticator;
    }

    StatementCache getStatements() {
        return statements;
    }

    EventBroadcaster getEvents() {
        return events;
    }
}
