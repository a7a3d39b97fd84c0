package dev.tutti.replication.request;

/** Why a request did not succeed. Each kind makes its own guarantee about a write. */
public sealed interface RequestFailure {
    /** Names the cause, for the client's error message. */
    String message();

    /** Returns whether a write may have been applied at some replica. */
    default boolean isOutcomeUnknown() {
        return this instanceof TimedOut || this instanceof Failed;
    }

    /** Returns whether the coordinator or a replica refused the request for lack of capacity. */
    default boolean isOverload() {
        return this instanceof Overloaded;
    }

    /** Returns the failure of a larger request, which may have had an effect because of earlierEffect. */
    default RequestFailure toUnknownOutcome(String earlierEffect) {
        return isOutcomeUnknown()
                ? this
                : new Failed(
                        this instanceof Unavailable refusal ? refusal.requiredCount() : 1,
                        0,
                        1,
                        earlierEffect + " and one was refused: " + message(),
                        isOverload());
    }

    /** Nothing was sent: too few replicas are alive. */
    record Unavailable(int requiredCount, int aliveCount, String message) implements RequestFailure {}

    /**
     * Nothing was written: the coordinator has too much work in flight, too many replicas have a full disk, or too many
     * have no capacity for a read.
     */
    record Overloaded(String message) implements RequestFailure {}

    /** Nothing was sent: this node cannot coordinate now, but another may. */
    record NotCoordinating(String message) implements RequestFailure {
        public static final NotCoordinating UNTRUSTED_CLOCK =
                new NotCoordinating("this node's clock is not confirmed by its peers' clocks");
    }

    /** Nothing was sent: the request breaks a rule, such as a limit on timestamps, or its table does not exist. */
    record Invalid(String message) implements RequestFailure {}

    /** A replica's result has resultBytes, more than the read's reservedBytes. The caller may reserve more and retry. */
    record ExceedsReservation(int resultBytes) implements RequestFailure {
        @Override
        public String message() {
            return "No memory is reserved for a result of " + resultBytes + " bytes";
        }
    }

    /** Nothing was written: the table or the roles have changed since a forwarded statement was planned. */
    record OutdatedPlan(String message) implements RequestFailure {}

    /** Outcome unknown: too few replicas answered before the deadline. */
    record TimedOut(int requiredCount, int receivedCount, String message) implements RequestFailure {}

    /** Outcome unknown: so many replicas refused or disconnected that the consistency level cannot be reached. */
    record Failed(int requiredCount, int receivedCount, int failureCount, String message, boolean isOverload)
            implements RequestFailure {
        public Failed(int requiredCount, int receivedCount, int failureCount, String message) {
            this(requiredCount, receivedCount, failureCount, message, false);
        }
    }
}
