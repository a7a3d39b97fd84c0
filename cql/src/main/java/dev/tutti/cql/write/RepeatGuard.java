package dev.tutti.cql.write;

import dev.tutti.core.bytes.Bytes;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.cql.execution.Failures;
import dev.tutti.cql.execution.Session;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.QueryOptions;
import dev.tutti.replication.request.ClientAttempt;
import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.RequestCallback;
import dev.tutti.replication.request.RequestFailure;
import java.util.Objects;

/**
 * Keeps a driver's repetition of a request from being applied again. It computes the request's fingerprint, which all
 * attempts share, and answers a suspected repetition with an unknown outcome. Confined to the shard's loop.
 */
final class RepeatGuard {
    /** What a second execution of a statement can do. */
    enum Risk {
        NONE,
        DUPLICATE_ELEMENTS,
        /** It counts twice, edits other elements, or finds its condition false. */
        OTHER
    }

    private static final RequestFailure SUSPECTED_REPEAT = new RequestFailure.TimedOut(
            1,
            0,
            "the request has the default timestamp and the values of an earlier one, which may have been applied. It is"
                    + " taken for a repetition, and was not executed again");

    private final StatementAttempt attempt;
    private final PartitionKey key;
    private long fingerprint;

    /** @param key the first partition that the request's guarded statements write */
    RepeatGuard(StatementAttempt attempt, PartitionKey key) {
        this.attempt = attempt;
        this.key = key;
        long clientHash = Objects.requireNonNullElse(attempt.getSession().getClientHash(), 0L);
        fingerprint = Bytes.combineHashes(
                Bytes.combineHashes(attempt.getOptions().timestampMicros(), clientHash), key.token());
    }

    /** Returns whether the client may send a statement again, with the same default timestamp, although it has risk. */
    static boolean isNeeded(StatementAttempt attempt, Risk risk) {
        Session session = attempt.getSession();
        // Applications mark appends as idempotent for the drivers that identify themselves.
        return risk != Risk.NONE
                && (session.repeatsAnyStatement()
                        || (risk == Risk.DUPLICATE_ELEMENTS && session.getClientHash() != null))
                && attempt.getOptions().timestampMicros() != QueryOptions.NO_TIMESTAMP
                && attempt.getContext().getClientAttempt() == null;
    }

    /** Adds a statement, whose plan has planHash on every node, with the attempt's current values. */
    void addStatement(long planHash) {
        fingerprint = Bytes.combineHashes(fingerprint, planHash);
        for (byte[] value : attempt.getValues()) {
            fingerprint = Bytes.combineHashes(fingerprint, value == null ? 0 : Bytes.computeHash(value));
        }
    }

    /** Runs write, or else ends the attempt. */
    void runUnlessRepeated(ConsistencyLevel consistency, Failures.WriteType writeType, Runnable write) {
        Session session = attempt.getSession();
        // The Python driver has no id of its own, and several processes may share one that the application sets.
        boolean isIdentified = session.getClientHash() != null && !session.repeatsAnyStatement();
        var clientAttempt =
                new ClientAttempt(attempt.getContext().getArrivalNanos(), session.getConnectedFlag(), isIdentified);
        attempt.getDataService().detectRepeat(key, fingerprint, clientAttempt, consistency, new RequestCallback<>() {
            @Override
            public void onSuccess(Boolean isSuspected) {
                if (isSuspected) {
                    onFailure(SUSPECTED_REPEAT);
                } else {
                    attempt.getContext().setClientAttempt(clientAttempt);
                    attempt.runUnlessEnded(write);
                }
            }

            @Override
            public void onFailure(RequestFailure failure) {
                clientAttempt.recordOutcome(ClientAttempt.Outcome.REFUSED);
                attempt.fail(Failures.toWriteError(attempt, failure, writeType));
            }
        });
    }
}
