package dev.tutti.cql;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Slow password hashing, off the event loops. Thread-safe; futures may complete on any thread, and fail if too many
 * hashes are queued.
 */
public interface Authenticator {
    /** The account in the node's configuration. No role can log in under this name. */
    String ADMINISTRATOR_NAME = "admin";

    /** The result of a login attempt. */
    enum LoginResult {
        REJECTED,
        /** The password matches the role's stored hash. */
        ACCEPTED,
        /** The credentials are those of the administrator in the node's configuration, who has every right. */
        ACCEPTED_AS_ADMINISTRATOR
    }

    /** Returns whether clients must log in. If not, every client has every right. */
    boolean isLoginRequired();

    /**
     * Checks a password, in the same time whether or not the role exists.
     *
     * @param passwordHash the role's hash in cluster metadata, or null if no such role may log in
     * @param clientAddress its checks wait behind those of addresses that have sent fewer wrong passwords
     */
    CompletableFuture<LoginResult> checkPassword(
            String roleName, String password, @Nullable String passwordHash, String clientAddress);

    /** Returns the hash of the administrator's current password, or null if no login is required. */
    @Nullable
    String getAdministratorHash();

    /**
     * Returns a salted hash to store in cluster metadata: currentHash if password matches it, since another would end connections.
     *
     * @param clientRoleName the role that asks, whose hashes cannot displace those of other roles
     */
    CompletableFuture<String> hashPassword(String clientRoleName, String password, @Nullable String currentHash);
}
