package dev.tutti.cql;

/** The protocol state of one client connection, without its socket. Confined to one shard's loop. */
public interface CqlConnection {
    /**
     * Consumes received bytes, which may end anywhere within a frame. The array is not retained. Invalid input produces
     * an error frame, and closes the channel if framing is lost; it never throws.
     */
    void receive(byte[] array, int offset, int length);

    /** Returns how many bytes of an incomplete request are buffered. */
    int getPartialRequestBytes();

    /** Returns whether the client has completed STARTUP and, where required, has logged in. */
    boolean isReady();

    /** Returns the number of this connection's requests that are not answered yet. */
    int getInFlightCount();

    /**
     * Returns whether the client will close this connection by itself, in order, now that the node is draining, or has to
     * read the node or schema tables on it before it is closed.
     */
    boolean isExpectedToLeave();

    /** Releases the connection's state after its socket has closed. Later responses are discarded. Idempotent. */
    void close();
}
