package dev.tutti.server.security;

import dev.tutti.testkit.junit.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The open bugs of logins that README.md lists. Each test asserts the correct behavior. */
class SecurityKnownIssuesTest {
    @Test
    @ExpectedFailure("login beside a full queue")
    void admitsLoginBesideGuessesAtItsRoleFromItsAddress() {
        HashQueueTest.assertLoginPrecedesGuesses("10.0.0.1", "reports");
    }
}
