package dev.tutti.cql.term;

import dev.tutti.cql.protocol.CqlException;

/**
 * Holds the work of compiling one statement to its length. Each term repeats the name and the type of its receiver, so
 * a short statement could otherwise cost as much as a large schema, many times over. Not thread-safe.
 */
final class CompilationBudget {
    private static final long BASE_STEP_COUNT = 4 << 20;
    private static final long STEPS_PER_TOKEN = 256;
    private static final long STEPS_PER_TERM = 16;

    private final long maxStepCount;
    private long stepCount;

    CompilationBudget(int tokenCount) {
        maxStepCount = BASE_STEP_COUNT + STEPS_PER_TOKEN * tokenCount;
    }

    /** Counts a term whose name, or whose type, has that length. */
    void addTerm(long length) {
        stepCount += STEPS_PER_TERM + length;
        if (stepCount > maxStepCount) {
            throw CqlException.limitExceeded(
                    "Total length of the names and types of the statement's values", stepCount, maxStepCount);
        }
    }
}
