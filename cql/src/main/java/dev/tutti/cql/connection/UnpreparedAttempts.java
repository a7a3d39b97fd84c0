package dev.tutti.cql.connection;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.statement.StatementId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/** The send times of the requests that got Unprepared, which a driver retries on any connection to this node. Thread-safe. */
final class UnpreparedAttempts {
    private static final int MAX_UNPREPARED_COUNT = 256;

    private final SequencedMap<UUID, Long> sendNanosByUnpreparedKey = new LinkedHashMap<>();

    synchronized void recordUnprepared(StatementAttempt attempt, StatementId id) {
        sendNanosByUnpreparedKey.putIfAbsent(id.key(), attempt.getContext().getSendNanos());
        if (sendNanosByUnpreparedKey.size() > MAX_UNPREPARED_COUNT) {
            sendNanosByUnpreparedKey.pollFirstEntry();
        }
    }

    /** Makes the first execution of id after Unprepared count as sent with the attempt that got that error. */
    synchronized void restoreSendTime(StatementAttempt attempt, StatementId id) {
        Long sendNanos = sendNanosByUnpreparedKey.remove(id.key());
        if (sendNanos != null) {
            attempt.getContext().recordEarlierAttempt(sendNanos);
        }
    }
}
