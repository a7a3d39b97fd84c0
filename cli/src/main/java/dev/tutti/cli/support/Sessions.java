package dev.tutti.cli.support;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.metadata.EndPoint;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import dev.tutti.server.runtime.Sockets;
import dev.tutti.server.security.PemFiles;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Opens driver sessions for short-lived commands. Their default consistency level is QUORUM. */
public final class Sessions {
    /** The execution profile that also sends an idempotent request to further nodes while it has no response. */
    public static final String SPECULATIVE_PROFILE = "speculative";

    private static final Duration SPECULATIVE_DELAY = Duration.ofSeconds(5);
    private static final int MAX_EXECUTION_COUNT = 4;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);
    /** The default of one second would delay every schema statement of a script. */
    private static final Duration SCHEMA_REFRESH_WINDOW = Duration.ofMillis(10);

    private Sessions() {}

    /**
     * Connects through contactPoint or any of knownNodes.
     *
     * @throws CommandException if no connection can be established
     */
    public static CqlSession connect(InetSocketAddress contactPoint, List<EndPoint> knownNodes, Login login) {
        if (contactPoint.isUnresolved()) {
            throw new CommandException("--host=" + contactPoint.getHostString() + " is not a known host");
        }
        // A certificate always names the IP address, so TLS checks that, and neither the given name nor a reverse
        // lookup.
        var builder = new OrderedShutdownSessionBuilder()
                .addContactPoint(
                        Sockets.createAddress(contactPoint.getAddress().getHostAddress(), contactPoint.getPort()))
                .addContactEndPoints(knownNodes)
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                        .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "QUORUM")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, REQUEST_TIMEOUT)
                        .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, SCHEMA_REFRESH_WINDOW)
                        .withBoolean(DefaultDriverOption.METADATA_TOKEN_MAP_ENABLED, false)
                        .withBoolean(DefaultDriverOption.REQUEST_WARN_IF_SET_KEYSPACE, false)
                        .withBoolean(DefaultDriverOption.REQUEST_LOG_WARNINGS, false)
                        .withBoolean(DefaultDriverOption.CONNECTION_WARN_INIT_ERROR, false)
                        // The kernel would otherwise retransmit abandoned writes after the connection is closed.
                        .withInt(DefaultDriverOption.SOCKET_LINGER_INTERVAL, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        // A second admin thread could stop while the first still sends it events.
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SIZE, 1)
                        .startProfile(SPECULATIVE_PROFILE)
                        .withString(
                                DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS,
                                "ConstantSpeculativeExecutionPolicy")
                        .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, MAX_EXECUTION_COUNT)
                        .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, SPECULATIVE_DELAY)
                        .endProfile()
                        .build());
        Path caFile = login.caFile();
        if (caFile != null) {
            builder.withSslEngineFactory(
                    new ProgrammaticSslEngineFactory(PemFiles.createClientContext(caFile), null, true, false));
        }
        String password = login.password();
        if (password != null) {
            builder.withAuthCredentials(login.userName(), password);
        }
        try {
            return builder.build();
        } catch (AllNodesFailedException e) {
            throw new CommandException(
                    "cannot connect to " + contactPoint.getHostString() + ":" + contactPoint.getPort() + " ("
                            + Errors.describeError(e)
                            + "). Check that the node runs, and whether it needs --credentials",
                    e);
        }
    }
}
