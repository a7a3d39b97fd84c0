package dev.tutti.cluster.metadata;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a role's stored password hash says. A role with a password but without LOGIN keeps its hash behind a prefix that
 * no hash starts with, so that the password survives until LOGIN is set.
 *
 * @param passwordHash null if the role has no password
 */
public record Credentials(@Nullable String passwordHash, boolean canLogIn) {
    public static final Credentials NONE = new Credentials(null, false);

    private static final String NO_LOGIN_PREFIX = "!";

    public static Credentials of(@Nullable Role role) {
        return decode(role == null ? null : role.passwordHash());
    }

    public static Credentials decode(@Nullable String stored) {
        if (stored == null) {
            return NONE;
        }
        boolean canLogIn = !stored.startsWith(NO_LOGIN_PREFIX);
        String hash = canLogIn ? stored : stored.substring(NO_LOGIN_PREFIX.length());
        return new Credentials(hash.isEmpty() ? null : hash, canLogIn);
    }

    /** Returns the hash that a login must match, or null if no login can succeed. */
    public @Nullable String findLoginHash() {
        return canLogIn ? passwordHash : null;
    }

    public String encode() {
        return (canLogIn ? "" : NO_LOGIN_PREFIX) + Objects.requireNonNullElse(passwordHash, "");
    }
}
