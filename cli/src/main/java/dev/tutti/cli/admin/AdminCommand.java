package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.cli.support.ConnectionOptions;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.Subcommand;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.config.AdminSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that calls the admin API of the node at {@code --host}. */
public abstract class AdminCommand extends Subcommand {
    private static final int MAX_CONCURRENT_CALLS = 256;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--port", paramLabel = "PORT", description = "The admin port (default: ${DEFAULT-VALUE}).")
    int port = AdminSettings.DEFAULTS.port();

    protected abstract void run(AdminClient client, PrintWriter output) throws IOException, InterruptedException;

    @Override
    protected final void run(PrintWriter output) throws IOException, InterruptedException {
        // Overlaps the start of the JSON library with that of the HTTP client and with the call.
        Thread.ofPlatform().daemon().start(() -> AdminJson.prepareDecoder(ClusterStatus.class));
        try (AdminClient client = createClient(getHost())) {
            run(client, output);
        }
    }

    protected String getHost() {
        return connection.getHost();
    }

    protected final AdminClient createClient(String host) throws IOException {
        return connection.readLogin().createAdminClient(host, port);
    }

    /**
     * Calls the nodes in parallel and returns their results in the order of {@code hosts}.
     *
     * @throws CommandException once all calls have ended, if any failed
     */
    protected final <R> List<R> callNodes(List<String> hosts, Function<AdminClient, R> call)
            throws InterruptedException {
        var results = new ArrayList<R>();
        var failures = new ArrayList<String>();
        try (var executor = Executors.newFixedThreadPool(MAX_CONCURRENT_CALLS)) {
            List<Future<R>> calls = hosts.stream()
                    .map(host -> executor.submit(() -> {
                        try (AdminClient client = createClient(host)) {
                            return call.apply(client);
                        }
                    }))
                    .toList();
            for (Future<R> result : calls) {
                try {
                    results.add(result.get());
                } catch (ExecutionException e) {
                    failures.add(Errors.describeError(e));
                }
            }
        }
        if (!failures.isEmpty()) {
            String summary = hosts.size() == 1 ? "" : failures.size() + " of " + hosts.size() + " nodes failed:\n";
            throw new CommandException(summary + String.join("\n", failures));
        }
        return results;
    }
}
