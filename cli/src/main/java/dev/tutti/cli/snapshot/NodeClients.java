package dev.tutti.cli.snapshot;

import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.backup.NodeCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Admin clients by node address, each opened on first use. Thread-safe. */
final class NodeClients implements NodeCaller, AutoCloseable {
    interface Factory {
        AdminClient createClient(String address) throws IOException;
    }

    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);

    private final Factory factory;
    private final Map<String, AdminClient> clientsByAddress = new ConcurrentHashMap<>();

    NodeClients(Factory factory) {
        this.factory = factory;
    }

    /** Fails as soon as the node does not answer a probe, since a node that has lost power never closes its connections. */
    @Override
    public <Q extends Record, R> R call(String address, AdminEndpoint<Q, R> endpoint, Q request, Duration timeout) {
        AdminClient client = clientsByAddress.computeIfAbsent(address, this::openClient);
        var result = new FutureTask<>(() -> client.call(endpoint, request, timeout));
        Thread.startVirtualThread(result);
        try {
            while (true) {
                try {
                    return result.get(PROBE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException _) {
                    var _ = client.call(AdminEndpoint.NODE);
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AdminException("interrupted while waiting for " + address, e);
        } finally {
            result.cancel(true);
        }
    }

    private AdminClient openClient(String address) {
        try {
            return factory.createClient(address);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        clientsByAddress.values().forEach(AdminClient::close);
    }
}
