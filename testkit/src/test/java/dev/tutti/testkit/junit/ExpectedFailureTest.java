package dev.tutti.testkit.junit;

import static dev.tutti.testkit.junit.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void abortsTestWhoseNamedAssertionFails() {
        assertThatThrownBy(() -> requireFailure(() -> fail("wrong row count"), "row count"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void failsTestWhoseOtherAssertionFails() {
        assertThatThrownBy(() -> requireFailure(() -> fail("setup"), "row count"))
                .isInstanceOf(AssertionError.class)
                .hasMessage("setup");
    }

    @Test
    void failsTestThatPasses() {
        assertThatThrownBy(() -> requireFailure(() -> {}, "row count"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove @ExpectedFailure");
    }
}
