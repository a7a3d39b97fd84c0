package dev.tutti.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Authentication and encryption.
 *
 * @param credentialsDirectory this node's directory from {@code tutti init}, which turns on logins and TLS. Null, and
 *     so off, because only the operator can generate it; set it for any address beyond loopback. See
 *     journal/design/server-security.md
 * @param clientTls whether the CQL and admin ports use TLS, given credentials
 * @param internodeTls whether nodes authenticate each other with mutual TLS, given credentials
 */
public record SecuritySettings(@Nullable Path credentialsDirectory, boolean clientTls, boolean internodeTls) {
    public static final SecuritySettings DEFAULTS = new SecuritySettings(null, true, true);

    /** Returns whether every port authenticates its peers and encrypts its traffic. */
    public boolean protectsAllPorts() {
        return credentialsDirectory != null && clientTls && internodeTls;
    }
}
