package dev.tutti.cli.admin;

import dev.tutti.cli.support.CommandException;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminEndpoint.FoundingResult;
import dev.tutti.server.api.AdminException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates a cluster from empty nodes. */
@Command(
        name = "found",
        description = {
            "Create a new cluster from empty nodes, once, through the seed at --host.",
            "All seeds must be running. If the cluster already exists, nothing changes."
        })
public final class FoundCommand extends AdminCommand {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for the seeds to start (default: ${DEFAULT-VALUE}).")
    int timeoutSeconds = 60;

    @Override
    protected void run(AdminClient client, PrintWriter output) throws InterruptedException {
        long deadlineNanos =
                System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
        FoundingResult result = requestFounding(client);
        boolean wasMember = result.isMember();
        while (!result.isMember()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new CommandException(getHost() + " is not a member after --timeout=" + timeoutSeconds + " s: "
                        + result.waitCause() + ". It is safe to repeat the command");
            }
            Thread.sleep(RETRY_INTERVAL);
            result = requestFounding(client);
        }
        output.println(
                result.isFounder() && !wasMember
                        ? getHost() + " founded the cluster. The other nodes now join; see `tutti status`."
                        : getHost() + " is a member of an existing cluster. Nothing was founded.");
    }

    /** A node that was started just before the command has not opened its admin port yet. */
    private static FoundingResult requestFounding(AdminClient client) {
        try {
            return client.call(AdminEndpoint.FOUND);
        } catch (AdminException e) {
            if (e.getCause() instanceof ConnectException) {
                return new FoundingResult(false, false, String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }
}
