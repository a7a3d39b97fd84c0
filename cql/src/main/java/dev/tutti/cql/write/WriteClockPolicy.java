package dev.tutti.cql.write;

import dev.tutti.cluster.time.RequestTime;
import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.protocol.CqlException;
import dev.tutti.cql.protocol.ErrorCode;
import dev.tutti.cql.protocol.QueryOptions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Judges the client's clock and the node's for a write, by the request's one {@link RequestTime}, before anything is
 * sent. A timestamp from a fast clock would hide later writes, and one from a slow clock would lose to earlier ones, in
 * both cases without an error. See journal/design/client-clocks.md.
 *
 * <p>The error is Invalid if the client is at fault. If this node may be, it is IsBootstrapping, which drivers retry on
 * another node.
 */
final class WriteClockPolicy {
    private static final int MICROS_SCALE = 6;
    private static final int MILLIS_SCALE = 3;

    private static final String FAST_CLIENT_REMEDY = "Synchronize the client's clock, as with NTP, and then restart the"
            + " client, since drivers never let their timestamps go back";

    private WriteClockPolicy() {}

    /**
     * Throws if the request has a default timestamp that is ahead of its limit or, unless allowsLag, behind its limit.
     * That timestamp shows the client's clock, so it is judged even if USING TIMESTAMP overrides it with a value that may
     * come from the same clock.
     */
    static void checkClientClock(StatementAttempt attempt, boolean allowsLag) {
        long timestamp = attempt.getOptions().timestampMicros();
        if (timestamp != QueryOptions.NO_TIMESTAMP && !isWithinLimitsAfterStep(attempt, timestamp, allowsLag)) {
            checkLead(attempt, timestamp, "The request's timestamp", FAST_CLIENT_REMEDY);
            if (!allowsLag) {
                checkLag(attempt, timestamp);
            }
        }
    }

    /**
     * Throws unless a statement may write with the times of its USING clause.
     *
     * @param explicitTimestamp the value of USING TIMESTAMP, or {@link QueryOptions#NO_TIMESTAMP}
     * @param hasTtl whether the statement derives an expiry time from the node's clock
     */
    static void checkStatementTimes(StatementAttempt attempt, long explicitTimestamp, boolean hasTtl) {
        if (explicitTimestamp != QueryOptions.NO_TIMESTAMP) {
            if (!isWithinLimitsAfterStep(attempt, explicitTimestamp, /* allowsLag= */ true)) {
                checkLead(attempt, explicitTimestamp, "USING TIMESTAMP", "Correct the clock that it came from");
            }
        } else if (attempt.getOptions().timestampMicros() == QueryOptions.NO_TIMESTAMP) {
            attempt.requireCertainTime("assign a timestamp to a write that has none");
        }
        if (hasTtl) {
            attempt.requireCertainTime("assign the expiry time of a TTL");
        }
    }

    /**
     * Clients may have stepped with the nodes. A step of this node alone does not count, or a client on the same machine could
     * hide later writes.
     */
    private static boolean isWithinLimitsAfterStep(StatementAttempt attempt, long timestamp, boolean allowsLag) {
        RequestTime time = attempt.getTime();
        if (!time.step().isShared()) {
            return false;
        }
        long stepMicros = time.step().micros();
        long arrivalMicros = time.toWallMicros(attempt.getContext().getArrivalNanos());
        return computeExcessLeadMicros(attempt, timestamp, time.wallMicros() + stepMicros) <= 0
                && (allowsLag || isWithinMaxLag(attempt, timestamp, arrivalMicros + stepMicros));
    }

    private static long computeExcessLeadMicros(StatementAttempt attempt, long timestamp, long wallMicros) {
        // The maximum prevents an overflow.
        return Math.max(timestamp, wallMicros)
                - wallMicros
                - TimeUnit.MICROSECONDS.convert(attempt.getShard().getSettings().maxTimestampLead());
    }

    private static boolean isWithinMaxLag(StatementAttempt attempt, long timestamp, long arrivalMicros) {
        return timestamp
                >= arrivalMicros
                        - TimeUnit.MICROSECONDS.convert(
                                attempt.getShard().getSettings().maxTimestampLag());
    }

    private static void checkLead(StatementAttempt attempt, long timestamp, String subject, String remedy) {
        RequestTime time = attempt.getTime();
        Duration maxLead = attempt.getShard().getSettings().maxTimestampLead();
        long excessMicros = computeExcessLeadMicros(attempt, timestamp, time.wallMicros());
        if (excessMicros <= 0) {
            return;
        }
        String skew = describeSkew(subject, timestamp, "ahead of", time.wallMicros(), "lead", maxLead);
        refuseIfUncertain(time, skew);
        // After a pause of this machine with its clocks, every correct timestamp is ahead. So the client is blamed only
        // if it exceeds the limit by a peer's clock too. An ended attempt ignores the error.
        attempt.retryUnlessClockIsConfirmed(excessMicros);
        throw CqlException.invalid(
                skew + " It would hide later writes. " + remedy + ". Timestamps are microseconds since the Unix epoch");
    }

    private static void checkLag(StatementAttempt attempt, long timestamp) {
        RequestTime time = attempt.getTime();
        Duration maxLag = attempt.getShard().getSettings().maxTimestampLag();
        // The time that the request has waited in this node is not the client's lag.
        long arrivalNanos = attempt.getContext().getArrivalNanos();
        long arrivalMicros = time.toWallMicros(arrivalNanos);
        if (isWithinMaxLag(attempt, timestamp, arrivalMicros)) {
            return;
        }
        String skew = describeSkew("The request's timestamp", timestamp, "behind", arrivalMicros, "lag", maxLag);
        refuseIfUncertain(time, skew);
        if (attempt.getShard().getCluster().getTimeService().mayFollowPause(arrivalNanos)) {
            throw new CqlException(
                    ErrorCode.IS_BOOTSTRAPPING,
                    skew + " This node was paused, and the request may have waited that long; repeat the statement");
        }
        throw CqlException.invalid(skew + " It could lose to earlier writes. Synchronize the client's clock, as with"
                + " NTP. To backdate a write, or to repeat one that was delayed that long, give its timestamp with"
                + " USING TIMESTAMP. If this was a retry, an earlier attempt may have been applied");
    }

    private static void refuseIfUncertain(RequestTime time, String skew) {
        if (time.isUncertain() || time.step().micros() != 0) {
            throw new CqlException(
                    ErrorCode.IS_BOOTSTRAPPING,
                    skew + " Since " + time.describeUncertainty() + ", either clock may be wrong; check both");
        }
    }

    private static String describeSkew(
            String subject, long timestamp, String relation, long wallMicros, String settingSuffix, Duration limit) {
        // The difference of two longs may overflow.
        BigDecimal skewMicros = BigDecimal.valueOf(timestamp)
                .subtract(BigDecimal.valueOf(wallMicros))
                .abs();
        return subject + " " + timestamp + " is " + formatSeconds(skewMicros) + " " + relation
                + " this node's clock, and"
                + " cql.max_timestamp_" + settingSuffix + " is "
                + formatSeconds(BigDecimal.valueOf(TimeUnit.MICROSECONDS.convert(limit)))
                + ", so nothing was written.";
    }

    private static String formatSeconds(BigDecimal micros) {
        return micros.movePointLeft(MICROS_SCALE)
                        .setScale(MILLIS_SCALE, RoundingMode.UP)
                        .stripTrailingZeros()
                        .toPlainString()
                + " s";
    }
}
