package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Repeats an idempotent request of COPY after the errors that the loss of a node causes, such as a timeout. */
final class Retries {
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Duration FIRST_DELAY = Duration.ofMillis(200);

    private Retries() {}

    /** @throws DriverException the error of the last attempt, or one that a repetition cannot change */
    static <T> T executeWithRetries(Supplier<T> request) {
        return executeWithRetries(request, Retries::isTransient);
    }

    /** The same for a request that may be repeated only after the errors that mayRetry accepts. */
    static <T> T executeWithRetries(Supplier<T> request, Predicate<Throwable> mayRetry) {
        for (int attempt = 1; ; attempt++) {
            try {
                return request.get();
            } catch (DriverException e) {
                if (attempt == MAX_ATTEMPT_COUNT || !mayRetry.test(e)) {
                    throw e;
                }
                LockSupport.parkNanos(FIRST_DELAY.toNanos() << (attempt - 1));
            }
        }
    }

    static boolean isTransient(Throwable error) {
        return error instanceof DriverException && !(error instanceof QueryValidationException);
    }
}
