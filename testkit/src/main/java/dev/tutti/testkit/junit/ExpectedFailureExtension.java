package dev.tutti.testkit.junit;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        requireFailure(
                invocation::proceed,
                method.getExecutable().getAnnotation(ExpectedFailure.class).value());
    }

    static void requireFailure(Executable test, String expectedMessage) throws Throwable {
        try {
            test.execute();
        } catch (AssertionError e) {
            if (String.valueOf(e.getMessage()).contains(expectedMessage)) {
                throw new TestAbortedException("expected failure: " + e.getMessage(), e);
            }
            throw e;
        }
        throw new AssertionError(
                "the test passed; remove @ExpectedFailure and its entry in docs/reference/known-issues.md");
    }
}
