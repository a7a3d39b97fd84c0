package dev.tutti.cql.connection;

import dev.tutti.cql.driver.DriverProfile;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.parser.StatementParser;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.replication.request.RequestFailure;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a driver's retry of a TRUNCATE or DROP from counting as a new statement. In the Java 4 and Python drivers, one
 * timeout spans all attempts, so the application may already be writing again when a retry arrives. Confined to the
 * connection's loop.
 */
final class RetryGuard {
    /** The shortest default timeout of a driver, less the delay that the intent's owner tolerates. */
    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final Set<ErrorCode> RETRIED_CODES =
            Set.of(ErrorCode.UNAVAILABLE, ErrorCode.IS_BOOTSTRAPPING, ErrorCode.OVERLOADED);

    private final DriverProfile driver;

    RetryGuard(DriverProfile driver) {
        this.driver = driver;
    }

    /** Returns the error for the statement with this text: one that no driver retries, if a retry is unsafe. */
    CqlException convertError(StatementAttempt attempt, String text, CqlException error) {
        if (!RETRIED_CODES.contains(error.getCode())) {
            return error;
        }
        // Its retry has a new timestamp, which would hide even a delay of this response in the network.
        if ((driver == DriverProfile.JAVA || driver == DriverProfile.EARLY_JAVA_4)
                && StatementParser.isTruncateOrDrop(text)) {
            return CqlException.invalid(
                    "The statement was refused for now, and can be repeated: " + error.getMessage());
        }
        // Its retry keeps the timestamp, but may be the first request with one on its connection.
        if (driver == DriverProfile.PYTHON
                && attempt.getContext().mayBeOlderThan(MAX_RETRY_DELAY_NANOS)
                && StatementParser.isTruncateOrDrop(text)) {
            var failure = new RequestFailure.TimedOut(
                    1, 0, "this attempt was refused too late for a retry by the driver (" + error.getMessage() + ")");
            return Failures.toWriteError(attempt, failure, Failures.WriteType.SIMPLE);
        }
        return error;
    }
}
