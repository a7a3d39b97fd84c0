package dev.tutti.cql;

import dev.tutti.cluster.ClusterService;
import dev.tutti.core.runtime.EventLoop;
import dev.tutti.cql.connection.NodeCqlService;
import dev.tutti.cql.trace.TraceStore;
import dev.tutti.replication.request.DataService;
import java.util.List;

/** A node's CQL front end: the state that all client connections share. Thread-safe. */
public interface CqlService {
    /** Creates the front end of a node; shardLoops and dataServices are indexed by shard. */
    static CqlService create(
            CqlSettings settings,
            ClusterService cluster,
            List<? extends EventLoop> shardLoops,
            List<? extends DataService> dataServices,
            TableSizeSource tableSizes,
            TraceStore traces,
            Authenticator authenticator,
            RequestObserver observer) {
        return new NodeCqlService(
                settings,
                cluster.getPlanningView(),
                shardLoops,
                dataServices,
                tableSizes,
                traces,
                authenticator,
                observer);
    }

    /**
     * Opens a connection whose requests are coordinated by the shard at shardIndex. Must be called on that shard's
     * loop, which then owns the connection.
     */
    CqlConnection openConnection(int shardIndex, ClientChannel channel);

    /**
     * Answers every later read and write with IsBootstrapping before anything is sent, which makes some drivers retry it
     * on another node. Requests in flight complete normally.
     */
    void refuseRequests();

    /** Returns whether a client may have to open connections to this node in order to leave it, as gocql does. */
    boolean expectsConnectionsWhileDraining();

    /** Returns the number of requests that were admitted and not yet answered, over all connections. */
    int getInFlightCount();
}
