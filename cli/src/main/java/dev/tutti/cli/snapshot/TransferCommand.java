package dev.tutti.cli.snapshot;

import dev.tutti.cli.admin.AdminCommand;
import dev.tutti.cli.admin.Statuses;
import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.Errors;
import dev.tutti.replication.snapshot.SnapshotProtocol.Catalog;
import dev.tutti.replication.snapshot.SnapshotProtocol.Keyspace;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminException;
import dev.tutti.server.api.MemberStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Option;

/** A command that moves pages between a snapshot directory and a cluster, through several nodes at once. */
abstract class TransferCommand extends AdminCommand {
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The snapshot, on this machine.")
    Path directory = Path.of("");

    @Option(names = "--keyspace", split = ",", paramLabel = "NAME", description = "Only these keyspaces.")
    List<String> keyspaceNames = List.of();

    @Option(
            names = "--concurrency",
            paramLabel = "COUNT",
            description = "Pages in flight; lower it to spare live traffic (default: ${DEFAULT-VALUE}).")
    int concurrency = 4;

    private final List<AdminClient> coordinators = new ArrayList<>();
    private final AtomicInteger callCount = new AtomicInteger();

    interface Task<T, R> {
        R run(T input) throws IOException;
    }

    final Catalog selectKeyspaces(Catalog catalog) {
        List<String> knownNames =
                catalog.keyspaces().stream().map(Keyspace::name).toList();
        if (!knownNames.containsAll(keyspaceNames)) {
            throw new CommandException("--keyspace=" + keyspaceNames + " must be among " + knownNames);
        }
        List<String> names = keyspaceNames.isEmpty() ? knownNames : keyspaceNames;
        return new Catalog(
                catalog.tables().stream()
                        .filter(table -> names.contains(table.keyspace()))
                        .toList(),
                catalog.keyspaces().stream()
                        .filter(keyspace -> names.contains(keyspace.name()))
                        .toList(),
                catalog.roles());
    }

    /** Runs {@code task}, which may use {@link #callAnyNode}, on all inputs; the first failure cancels the rest. */
    final <T, R> List<R> runTasks(AdminClient client, List<T> inputs, Task<T, R> task)
            throws IOException, InterruptedException {
        if (concurrency < 1) {
            throw new CommandException("--concurrency=" + concurrency + " must be positive");
        }
        connectCoordinators(client);
        ExecutorService executor = Executors.newFixedThreadPool(concurrency);
        try {
            var completions = new ExecutorCompletionService<R>(executor);
            for (T input : inputs) {
                var _ = completions.submit(() -> task.run(input));
            }
            var results = new ArrayList<R>();
            while (results.size() < inputs.size()) {
                results.add(completions.take().get());
            }
            return results;
        } catch (ExecutionException e) {
            throw new CommandException(Errors.describeError(e), e);
        } finally {
            executor.shutdownNow();
            executor.close();
            coordinators.forEach(AdminClient::close);
        }
    }

    /** Takes the nodes in turn, and retries on the next one, at once at first and then with growing delays. */
    final <Q extends Record, R> R callAnyNode(AdminEndpoint<Q, R> endpoint, Q request) {
        int firstIndex = callCount.getAndIncrement();
        for (int attempt = 0; ; attempt++) {
            try {
                return coordinators
                        .get(Math.floorMod(firstIndex + attempt, coordinators.size()))
                        .call(endpoint, request);
            } catch (AdminException e) {
                if (attempt + 1 == MAX_ATTEMPT_COUNT || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos() * attempt * attempt);
            }
        }
    }

    private void connectCoordinators(AdminClient client) throws IOException {
        var hosts = new ArrayList<>(client.call(AdminEndpoint.STATUS).nodes().stream()
                .filter(Statuses::isHealthy)
                .map(MemberStatus::address)
                .toList());
        if (hosts.isEmpty()) {
            hosts.add(getHost());
        }
        Collections.shuffle(hosts);
        for (String host : hosts.subList(0, Math.min(hosts.size(), concurrency + MAX_ATTEMPT_COUNT))) {
            coordinators.add(createClient(host));
        }
    }
}
