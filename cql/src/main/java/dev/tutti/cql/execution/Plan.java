package dev.tutti.cql.execution;

import dev.tutti.cql.RequestObserver.RequestKind;

/** A compiled statement. Immutable, and shared by all shards. */
public interface Plan {
    /**
     * Starts the statement, which ends attempt now or later on its loop.
     *
     * @throws CqlException if the request is refused before anything was sent
     */
    void execute(StatementAttempt attempt);

    /** Returns the columns of the result, or {@link ResultMetadata#NONE} if they are not known in advance. */
    default ResultMetadata getResultMetadata() {
        return ResultMetadata.NONE;
    }

    /** Returns the memory that the plan keeps in proportion to the schema, and not to its statement's text. */
    default long estimateSchemaBytes() {
        return 0;
    }

    default RequestKind getKind() {
        return RequestKind.OTHER;
    }

    /** Returns the verb and table, without any value. */
    default String getDescription() {
        return StatementContext.DEFAULT_DESCRIPTION;
    }
}
