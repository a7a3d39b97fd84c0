package dev.tutti.cql.write;

import dev.tutti.cql.protocol.CqlException;

/** The kinds of batch, in the order of their codes in the protocol. */
public enum BatchType {
    LOGGED,
    UNLOGGED,
    COUNTER;

    public static BatchType fromCode(int code) {
        if (code >= values().length) {
            throw CqlException.protocol("Unknown batch type");
        }
        return values()[code];
    }

    /** Refuses statement if a batch of this type, which begins with first, cannot hold it. */
    void checkStatement(ModificationPlan statement, ModificationPlan first) {
        boolean isCounter = statement.getTable().hasCounters();
        if (isCounter ? this == LOGGED : this == COUNTER) {
            throw CqlException.invalid(
                    isCounter
                            ? "A logged batch cannot change the counters of " + statement.getTable()
                                    + "; use a COUNTER batch"
                            : "A COUNTER batch cannot change " + statement.getTable() + ", which has no counters");
        }
        if (isCounter != first.getTable().hasCounters()) {
            throw CqlException.invalid("A batch cannot change both counters and other columns");
        }
    }
}
