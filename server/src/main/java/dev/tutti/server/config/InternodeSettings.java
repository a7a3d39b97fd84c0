package dev.tutti.server.config;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The connections between nodes.
 *
 * @param port shared by all nodes
 * @param failureTimeoutNanos an attempt to connect, or a connection that has unacknowledged data, fails after this time
 * @param idleTimeoutNanos a connection that carried no message for this time is closed
 * @param maxOutputBytes messages to an endpoint are refused while this much waits to be sent to it
 */
public record InternodeSettings(int port, long failureTimeoutNanos, long idleTimeoutNanos, int maxOutputBytes) {
    public static final InternodeSettings DEFAULTS =
            new InternodeSettings(7000, SECONDS.toNanos(5), SECONDS.toNanos(60), 8 << 20);

    public InternodeSettings {
        Checks.requirePort("port", port);
        Checks.requirePositive("failure_timeout", failureTimeoutNanos);
        Checks.requirePositive("idle_timeout", idleTimeoutNanos);
        Checks.requireRange("max_output_size", maxOutputBytes, 1, 1 << 30);
    }
}
