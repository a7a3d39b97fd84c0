package dev.tutti.server.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The CQL sockets.
 *
 * @param maxConnections further connections are closed at once
 * @param maxConnectionsPerAddress the same bound for one client address
 * @param loginTimeoutNanos a connection that is not ready after this time is closed
 * @param maxOutputBytes a connection is not read while this much waits to be sent on it
 * @param stallTimeoutNanos a connection that stays above maxOutputBytes for this time is closed
 * @param slowRequestThresholdNanos requests that take longer appear in the slow-request report
 * @param drainTimeoutNanos the longest time that draining waits for requests in flight
 */
public record ClientSettings(
        int maxConnections,
        int maxConnectionsPerAddress,
        long loginTimeoutNanos,
        int maxOutputBytes,
        long stallTimeoutNanos,
        long slowRequestThresholdNanos,
        long drainTimeoutNanos) {
    public static final ClientSettings DEFAULTS = new ClientSettings(
            16_384,
            4_096,
            SECONDS.toNanos(10),
            1 << 20,
            SECONDS.toNanos(30),
            MILLISECONDS.toNanos(50),
            SECONDS.toNanos(10));

    public ClientSettings {
        Checks.requirePositive("max_connections", maxConnections);
        Checks.requirePositive("max_connections_per_address", maxConnectionsPerAddress);
        Checks.requirePositive("login_timeout", loginTimeoutNanos);
        Checks.requirePositive("max_output_size", maxOutputBytes);
        Checks.requirePositive("stall_timeout", stallTimeoutNanos);
    }
}
