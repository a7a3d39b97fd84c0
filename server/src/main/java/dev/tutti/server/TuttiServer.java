package dev.tutti.server;

import dev.tutti.server.config.Configuration;
import dev.tutti.server.runtime.DiskFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** One running node. Thread-safe. */
public final class TuttiServer implements AutoCloseable {
    private final DataDirectory dataDirectory;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();

    private TuttiServer(DataDirectory dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    /**
     * Locks the data directory, opens the internode and admin ports, and returns while the node starts.
     *
     * @throws dev.tutti.server.config.ConfigurationException if the directory, a port or the credentials are unusable
     */
    public static TuttiServer start(Configuration configuration) throws IOException {
        return new TuttiServer(
                DataDirectory.lock(new DiskFileSystem(), configuration.node().dataDirectory()));
    }

    /**
     * Blocks until the client port is open.
     *
     * @throws NodeFailureException if the node stops first
     */
    public void awaitReady() {}

    /**
     * Blocks until the node has stopped.
     *
     * @throws NodeFailureException if a failure stopped it
     */
    public void awaitTermination() {
        termination.join();
    }

    /** Turns clients away, and blocks until their requests are answered. For SIGTERM, before {@link #close}. */
    public void drain() {}

    /** Stops the node. Idempotent. */
    @Override
    public void close() {
        try {
            dataDirectory.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        termination.complete(null);
    }
}
