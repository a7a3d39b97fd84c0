package dev.tutti.bench.command;

import dev.tutti.bench.client.ConnectionSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line form of {@link ConnectionSettings}. */
final class BenchConnectionOptions {
    private static final String PASSWORD_VARIABLE = "TUTTI_PASSWORD";

    @Option(names = "--hosts", split = ",", paramLabel = "ADDRESS", description = "Contact points.")
    List<String> hosts = List.of("127.0.0.1");

    /**
     * Fixes the coordinators of all requests. Off, because the client then has no other node to fail over to. Turn it
     * on to observe one side of a network partition. See journal/design/load-generator.md.
     */
    @Option(names = "--only-hosts", description = "Send requests to no other node.")
    boolean usesOnlyHosts;

    @Option(names = "--port", description = "CQL port.")
    int port = 9042;

    @Option(
            names = "--username",
            description = "Login; the password comes from --password-file or " + PASSWORD_VARIABLE + ".")
    @Nullable
    String username;

    @Option(names = "--password-file", paramLabel = "FILE", description = "File that holds the password.")
    @Nullable
    Path passwordFile;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "PEM file of trusted certificates; enables TLS.")
    @Nullable
    Path trustedCertificates;

    @Option(names = "--keyspace", description = "Keyspace; created if missing.")
    String keyspace = "zolt";

    @Option(names = "--replication-factor", description = "Replicas in a new keyspace.")
    int replicationFactor = 3;

    @Option(names = "--table-options", paramLabel = "CQL", description = "Options for new tables, joined by AND.")
    String tableOptions = "";

    @Option(names = "--sessions", description = "Driver sessions; each uses up to two cores.")
    int sessionCount = ConnectionSettings.getDefaultSessionCount();

    @Option(names = "--connections", description = "Each session's connections to each node.")
    int connectionCount = 1;

    /**
     * Loads all coordinators equally, and exercises those that are not replicas. Off, because stock drivers are
     * token-aware. Turn it on to compare nodes with each other, or to measure a client that is not. See
     * journal/design/load-generator.md.
     */
    @Option(names = "--no-token-aware", description = "Send requests round-robin instead of to a replica.")
    boolean roundRobin;

    @Option(names = "--request-timeout", defaultValue = "12s", description = "Driver timeout.")
    Duration requestTimeout = Duration.ZERO;

    ConnectionSettings createSettings(boolean createsSchema) throws IOException {
        var contactPoints =
                hosts.stream().map(host -> new InetSocketAddress(host, port)).toList();
        return new ConnectionSettings(
                contactPoints,
                usesOnlyHosts,
                sessionCount,
                connectionCount,
                !roundRobin,
                requestTimeout,
                readCredentials(),
                trustedCertificates,
                keyspace,
                replicationFactor,
                tableOptions,
                createsSchema);
    }

    private ConnectionSettings.@Nullable Credentials readCredentials() throws IOException {
        if (username == null) {
            return null;
        }
        String password = passwordFile != null
                ? Files.readString(passwordFile).lines().findFirst().orElse("")
                : System.getenv(PASSWORD_VARIABLE);
        if (password == null) {
            throw new IllegalArgumentException("--username needs --password-file or " + PASSWORD_VARIABLE);
        }
        return new ConnectionSettings.Credentials(username, password);
    }
}
