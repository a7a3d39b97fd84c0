package dev.tutti.server.warmup;

/** The parts of a {@link WarmUp}: rehearsals of a failure, a return and a join, and requests until they are compiled. */
enum WarmUpPlan {
    REHEARSALS,
    REQUESTS,
    FULL,
    /** Like {@link #FULL}, on loops that yield to those of the real node. */
    LOW_PRIORITY;

    boolean hasRehearsals() {
        return this != REQUESTS;
    }

    boolean waitsForCompiler() {
        return this != REHEARSALS;
    }
}
