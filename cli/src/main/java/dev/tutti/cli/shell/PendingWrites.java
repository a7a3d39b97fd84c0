package dev.tutti.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import dev.tutti.bench.client.DriverErrors;
import dev.tutti.cli.support.Errors;
import dev.tutti.cli.support.Quantities;
import dev.tutti.cli.support.Sessions;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The writes of an import that are in flight, in the order of their lines. Not thread-safe. */
final class PendingWrites {
    private static final int MAX_IN_FLIGHT_WRITES = 128;

    private final CqlSession session;
    private final Path file;
    private final Deque<PendingWrite> writes = new ArrayDeque<>();
    private long acknowledgedRowCount;
    private boolean hasAbandonedAttempt;

    private record PendingWrite(long lineNumber, BoundStatement statement, CompletableFuture<AsyncResultSet> result) {}

    /** A write failed. The message says which rows were written. */
    static final class WriteException extends Exception {
        private static final long serialVersionUID = 1L;

        WriteException(String message, Throwable cause) {
            super(message, cause);
        }
    }

    PendingWrites(CqlSession session, Path file) {
        this.session = session;
        this.file = file;
    }

    /** @param statement its last variable, which this method sets, is that of USING TIMESTAMP */
    void sendWrite(long lineNumber, BoundStatement statement) throws WriteException {

        // All attempts write with one timestamp, or a retry would overwrite a later line. The driver draws a default
        // timestamp per attempt, by which the server checks this machine's clock.
        BoundStatement repeatable = statement
                .setLong(
                        statement.size() - 1,
                        session.getContext().getTimestampGenerator().next())
                // The driver takes 35 s to notice an unresponsive node, and by then the timestamp can be older than the
                // grace period.
                .setExecutionProfileName(Sessions.SPECULATIVE_PROFILE)
                .setIdempotent(true);
        send(lineNumber, repeatable);
    }

    /** Sends a counter update, which is repeated only after an error that promises that it was not applied. */
    void sendIncrement(long lineNumber, BoundStatement statement) throws WriteException {
        send(lineNumber, statement.setIdempotent(false));
    }

    private void send(long lineNumber, BoundStatement statement) throws WriteException {
        awaitWrites(MAX_IN_FLIGHT_WRITES - 1);
        writes.add(new PendingWrite(
                lineNumber, statement, session.executeAsync(statement).toCompletableFuture()));
    }

    /** Returns the number of all acknowledged rows. */
    long awaitAllWrites() throws WriteException {
        awaitWrites(0);
        return acknowledgedRowCount;
    }

    /** Returns whether a copy of a write may still be on its way to a node. */
    boolean hasAbandonedAttempt() {
        return hasAbandonedAttempt;
    }

    private void awaitWrites(int maxRemainingCount) throws WriteException {
        while (writes.size() > maxRemainingCount) {
            PendingWrite write = writes.remove();
            try {
                awaitAcknowledgement(write);
            } catch (DriverException e) {
                throw new WriteException(describeFailure(write, e), e);
            }
            acknowledgedRowCount++;
        }
    }

    private void awaitAcknowledgement(PendingWrite write) {
        try {
            hasAbandonedAttempt |= write.result().join().getExecutionInfo().getSpeculativeExecutionCount() > 0;
        } catch (CompletionException e) {
            if (Boolean.FALSE.equals(write.statement().isIdempotent())) {
                repeatIfRefused(write.statement(), e);
                return;
            }
            hasAbandonedAttempt = true;
            // Even Invalid gets one more attempt: the network may have delayed the first past cql.max_timestamp_lag.
            Retries.executeWithRetries(() -> session.execute(write.statement()));
        }
    }

    private void repeatIfRefused(BoundStatement increment, CompletionException failure) {
        if (!DriverErrors.isRefusal(failure)) {
            throw failure.getCause() instanceof DriverException cause ? cause : failure;
        }
        Retries.executeWithRetries(
                () -> session.execute(increment), error -> Retries.isTransient(error) && DriverErrors.isRefusal(error));
    }

    /** Waits for the later writes, so that none is sent or retried after the report. */
    private String describeFailure(PendingWrite write, RuntimeException error) {
        String message = "%s, line %d: %s. Imported %s"
                .formatted(
                        file,
                        write.lineNumber(),
                        Errors.describeError(error),
                        Quantities.formatCount(acknowledgedRowCount, "earlier row"));
        if (Retries.isTransient(error)) {
            message += ". The row of line " + write.lineNumber() + " may have been written";
        }
        if (writes.isEmpty()) {
            return message;
        }
        long writtenCount = writes.stream()
                .filter(later -> later.result().handle((_, e) -> e == null).join())
                .count();
        return message
                + ". Of %s up to line %d, %d were written and the others may have been; no later line was sent"
                        .formatted(
                                Quantities.formatCount(writes.size(), "later row"),
                                writes.getLast().lineNumber(),
                                writtenCount);
    }
}
