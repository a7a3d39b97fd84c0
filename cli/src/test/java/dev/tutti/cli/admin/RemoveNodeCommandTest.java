package dev.tutti.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tutti.cli.TuttiCommand;
import dev.tutti.server.api.AdminClient;
import dev.tutti.server.api.AdminEndpoint;
import dev.tutti.server.api.AdminJson;
import dev.tutti.server.api.ClusterStatus;
import dev.tutti.server.api.MemberStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Removes a node against one mock of the admin API, which answers both for --host and for the node that is down. */
@Timeout(30)
class RemoveNodeCommandTest {
    private static final String ADDRESS = "127.0.0.1";
    private static final String LOGIN_ERROR = "log in as admin or monitor";

    private final StringWriter output = new StringWriter();
    private final List<String> requestedPaths = new CopyOnWriteArrayList<>();
    private boolean isUpInStatus;
    private boolean isAddressReused;
    private boolean hasNodeOtherPassword;
    private boolean isNodeStopped = true;

    @Test
    void removesNodeWhoseAddressBelongsToAnotherCluster() throws IOException {
        isAddressReused = true;

        assertThat(runCommand(HttpURLConnection.HTTP_OK)).isZero();
        assertThat(requestedPaths).contains(AdminEndpoint.REMOVE_NODE.path());
    }

    /** The mock accepts the removal, as a member does once it has marked the node as down. */
    @Test
    void refusesServingNodeThatBecomesDownAfterTheStatus() throws IOException {
        isUpInStatus = true;

        assertThat(runCommand(HttpURLConnection.HTTP_OK)).isOne();
        assertThat(output.toString()).contains(ADDRESS, "is not down");
        assertThat(requestedPaths).doesNotContain(AdminEndpoint.REMOVE_NODE.path());
    }

    @Test
    void refusesNodeThatIsCutOffButServesClients() throws IOException {
        assertThat(runCommand(HttpURLConnection.HTTP_OK)).isOne();
        assertThat(output.toString()).contains(ADDRESS, "still serves clients");
        assertThat(requestedPaths).doesNotContain(AdminEndpoint.REMOVE_NODE.path());
    }

    @Test
    void removesNodeThatServesNoClients() throws IOException {
        assertThat(runCommand(HttpURLConnection.HTTP_UNAVAILABLE)).isZero();
        assertThat(requestedPaths).contains(AdminEndpoint.REMOVE_NODE.path());
    }

    @Test
    void removesNodeWhoseAddressBelongsToClusterWithAnotherPassword() throws IOException {
        isAddressReused = true;
        hasNodeOtherPassword = true;

        int exitCode = runCommand(HttpURLConnection.HTTP_OK);

        assertThat(exitCode).as("exit code with output: %s", output).isZero();
        assertThat(requestedPaths).contains(AdminEndpoint.REMOVE_NODE.path());
    }

    @Test
    void refusesWithoutConfirmationThatNodeIsStopped() throws IOException {
        isNodeStopped = false;

        assertThat(runCommand(HttpURLConnection.HTTP_UNAVAILABLE)).isOne();
        assertThat(output.toString()).contains(ADDRESS, "--node-is-stopped");
        assertThat(requestedPaths).doesNotContain(AdminEndpoint.REMOVE_NODE.path());
    }

    private Map<String, Object> createReadiness() {
        return Map.of("state", "SERVING", "hostId", new UUID(0, isAddressReused ? 2 : 1));
    }

    private int runCommand(int readinessCode) throws IOException {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(ADDRESS), 0), 0, "/", exchange -> {
                    String path = exchange.getRequestURI().getPath();
                    requestedPaths.add(path);
                    byte[] body = AdminJson.encode(
                            path.equals(AdminEndpoint.STATUS.path()) ? createStatus() : createReadiness());
                    int statusCode =
                            path.equals(AdminClient.READINESS_PATH) ? readinessCode : HttpURLConnection.HTTP_OK;
                    if (hasNodeOtherPassword && path.equals(AdminEndpoint.STATUS.path()) && isRequestForNode()) {
                        statusCode = HttpURLConnection.HTTP_UNAUTHORIZED;
                        body = AdminJson.encode(new AdminEndpoint.Failure(LOGIN_ERROR));
                    }
                    exchange.sendResponseHeaders(statusCode, body.length);
                    exchange.getResponseBody().write(body);
                    exchange.close();
                });
        server.start();
        try {
            String[] arguments = {
                "remove-node",
                "--node-is-stopped=" + isNodeStopped,
                "--no-wait",
                "--host=" + ADDRESS,
                "--port=" + server.getAddress().getPort(),
                ADDRESS
            };
            var writer = new PrintWriter(output, true);
            return TuttiCommand.createCommandLine(arguments)
                    .setOut(writer)
                    .setErr(writer)
                    .execute(arguments);
        } finally {
            server.stop(0);
        }
    }

    /** Returns whether the command has checked the node's readiness, and has yet to request the removal at --host. */
    private boolean isRequestForNode() {
        return requestedPaths.contains(AdminClient.READINESS_PATH)
                && !requestedPaths.contains(AdminEndpoint.REMOVE_NODE.path());
    }

    private ClusterStatus createStatus() {
        boolean isFromNode = requestedPaths.contains(AdminClient.READINESS_PATH);
        var hostId = new UUID(0, (isAddressReused && isFromNode) ? 2 : 1);
        var summary = new ClusterStatus.Summary("rack1", 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
        return new ClusterStatus(
                ADDRESS,
                1,
                4,
                new ClusterStatus.Verdict(ClusterStatus.Severity.OUTAGE, "", null),
                List.of(),
                summary,
                List.of(summary),
                List.of(new MemberStatus(ADDRESS, hostId, "rack1", "NORMAL", isUpInStatus, false, 1, null)),
                List.of(),
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }
}
