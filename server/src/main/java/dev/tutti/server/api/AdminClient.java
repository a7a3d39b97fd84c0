package dev.tutti.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tutti.server.security.PemFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A blocking client of one node's admin API. Thread-safe. Calls fail with {@link AdminException}. */
public final class AdminClient implements AutoCloseable {
    public static final String READINESS_PATH = "/health/ready";

    public static final String METRICS_PATH = "/metrics";

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    /** Commands have no timeout, because their duration depends on the size of the data. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

    /**
     * @param caFile the cluster's CA certificate in PEM form; null for plain HTTP
     * @param password null if the node has no credentials
     */
    public record Options(
            String host,
            int port,
            @Nullable Path caFile,
            String userName,
            @Nullable String password) {

        @Override
        public String toString() {
            return NetUtil.toSocketAddressString(host, port);
        }
    }

    private final Options options;
    private final HttpClient httpClient;

    public AdminClient(Options options) {
        this.options = options;
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT);
        Path caFile = options.caFile();
        if (caFile != null) {
            builder.sslContext(PemFiles.createClientContext(caFile));
        }
        httpClient = builder.build();
    }

    public String getHost() {
        return options.host();
    }

    /** Returns whether the node accepts CQL clients; false if it cannot be reached. */
    public boolean isReady() {
        return fetchReadinessBody().isPresent();
    }

    /** Returns empty unless {@link #isReady} holds. Needs no login. */
    public Optional<AdminEndpoint.Readiness> fetchReadiness() {
        return fetchReadinessBody().map(body -> AdminJson.decode(body, AdminEndpoint.Readiness.class));
    }

    private Optional<byte[]> fetchReadinessBody() {
        try {
            return Optional.of(send(createRequest(READINESS_PATH).timeout(QUERY_TIMEOUT)))
                    .filter(response -> response.statusCode() == HttpURLConnection.HTTP_OK)
                    .map(HttpResponse::body);
        } catch (AdminException _) {
            return Optional.empty();
        }
    }

    /** Returns the node's metrics in the Prometheus text format. */
    public String fetchMetrics() {
        return new String(sendChecked(createRequest(METRICS_PATH).timeout(QUERY_TIMEOUT)), UTF_8);
    }

    public <R> R call(AdminEndpoint<AdminEndpoint.Empty, R> endpoint) {
        return call(endpoint, new AdminEndpoint.Empty());
    }

    public <Q extends Record, R> R call(AdminEndpoint<Q, R> endpoint, Q body) {
        return call(endpoint, body, createRequest(endpoint.path()));
    }

    /** Calls a command whose duration is bounded. */
    public <Q extends Record, R> R call(AdminEndpoint<Q, R> endpoint, Q body, Duration timeout) {
        return call(endpoint, body, createRequest(endpoint.path()).timeout(timeout));
    }

    private <Q extends Record, R> R call(AdminEndpoint<Q, R> endpoint, Q body, HttpRequest.Builder request) {
        if (endpoint.isCommand()) {
            request.header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofByteArray(AdminJson.encode(body)));
        } else {
            request.timeout(QUERY_TIMEOUT);
        }
        byte[] response = sendChecked(request);
        try {
            return AdminJson.decode(response, endpoint.responseType());
        } catch (AdminException e) {
            throw new AdminException(
                    options.host() + " probably runs another release; use that release's command (" + e.getMessage()
                            + ")",
                    e);
        }
    }

    /** Sends the request with the credentials, and returns the body of a successful response. */
    private byte[] sendChecked(HttpRequest.Builder request) {
        String password = options.password();
        if (password != null) {
            byte[] credentials = (options.userName() + ":" + password).getBytes(UTF_8);
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
        }
        HttpResponse<byte[]> response = send(request);
        if (response.statusCode() == HttpURLConnection.HTTP_NOT_FOUND) {
            throw new AdminException(
                    options.host() + " has no path " + response.uri().getPath()
                            + ", so nothing changed. It probably runs another release; use that release's command");
        }
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
            throw new AdminException(options.host() + ": "
                    + AdminJson.decode(response.body(), AdminEndpoint.Failure.class)
                            .error());
        }
        return response.body();
    }

    private HttpRequest.Builder createRequest(String path) {
        // The node accepts only listed DNS names as Host, and its certificate names its IP address.
        try {
            String authority = NetUtil.toSocketAddressString(
                    InetAddress.getByName(options.host()).getHostAddress(), options.port());
            return HttpRequest.newBuilder(
                    URI.create((options.caFile() == null ? "http://" : "https://") + authority + path));
        } catch (UnknownHostException e) {
            throw new AdminException("cannot resolve host=" + options.host(), e);
        }
    }

    private HttpResponse<byte[]> send(HttpRequest.Builder request) {
        try {
            return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException e) {
            throw new AdminException(
                    "no answer from the admin port at " + options + " (" + e
                            + "); check that the node runs, and whether it uses TLS, which needs --credentials",
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new AdminException("interrupted while waiting for " + options, e);
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
