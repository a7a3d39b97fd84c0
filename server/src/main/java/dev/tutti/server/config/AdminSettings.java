package dev.tutti.server.config;

import java.util.List;

/**
 * The admin HTTP listener.
 *
 * @param allowedHosts the DNS names that a request's Host header may carry, besides IP literals and localhost
 */
public record AdminSettings(int port, List<String> allowedHosts, int maxConnections) {
    public static final AdminSettings DEFAULTS = new AdminSettings(7080, List.of(), 256);

    public AdminSettings {
        Checks.requirePort("port", port);
        Checks.requirePositive("max_connections", maxConnections);
    }
}
