package dev.tutti.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.cql.Authenticator.LoginResult;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PasswordAuthenticatorTest {
    private static final String GUESSING_ADDRESS = "10.0.0.1";
    private static final String PASSWORD = "secret";

    private final PasswordAuthenticator authenticator = new PasswordAuthenticator(null);
    private final String hash = PasswordHash.createHash(PASSWORD, PasswordHash.GENERATED_PASSWORD_ITERATIONS);

    @Test
    void promotesSharedCheckForClientWithoutMismatches() {
        for (int count = 0; count < 3; count++) {
            assertThat(checkPassword("guess" + count, GUESSING_ADDRESS).join()).isEqualTo(LoginResult.REJECTED);
        }
        occupyHashingThread();
        var _ = checkPassword(PASSWORD, GUESSING_ADDRESS);

        CompletableFuture<LoginResult> login = checkPassword(PASSWORD, "10.0.0.2");

        assertThat(checkPassword("later guess", "10.0.0.3")
                        .thenApply(_ -> login.getNow(null))
                        .join())
                .as("login at the end of a later guess")
                .isEqualTo(LoginResult.ACCEPTED);
    }

    @Test
    void admitsRetryOfLoginBesideGuessesAtItsRoleFromItsAddress() {
        occupyHashingThread();
        for (int index = 0; index < 10 * HashQueue.MAX_QUEUED_HASHES; index++) {
            var _ = checkPassword("guess" + index, GUESSING_ADDRESS);
        }
        var _ = checkPassword(PASSWORD, GUESSING_ADDRESS);

        assertThat(checkPassword(PASSWORD, GUESSING_ADDRESS).join()).isEqualTo(LoginResult.ACCEPTED);
    }

    /** The check of a role that does not exist takes over 0.3 s. */
    private void occupyHashingThread() {
        var _ = authenticator.checkPassword("missing", PASSWORD, null, "10.0.0.4");
    }

    private CompletableFuture<LoginResult> checkPassword(String password, String address) {
        return authenticator.checkPassword("app", password, hash, address);
    }
}
