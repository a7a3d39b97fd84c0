package dev.tutti.cql;

/** A node's CQL front end: the state that all client connections share. Thread-safe. */
public interface CqlService {
    /**
     * Opens a connection whose requests are coordinated by the shard at shardIndex. Must be called on that shard's
     * loop, which then owns the connection.
     */
    CqlConnection openConnection(int shardIndex, ClientChannel channel);

    /**
     * Answers every later statement with IsBootstrapping before anything is sent, which makes drivers retry it on
     * another node. Requests in flight complete normally.
     */
    void startDraining();

    /** Returns the number of requests that were admitted and not yet answered, over all connections. */
    int getInFlightCount();
}
