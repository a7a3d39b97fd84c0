package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One statement kind.
 *
 * @param maxConcurrency keeps the latency of an expensive statement below the servers' timeouts
 * @param requests maps a non-negative random number to a request
 */
record BreadthCase(String name, int maxConcurrency, LongFunction<Request> requests) {
    BreadthCase(String name, LongFunction<Request> requests) {
        this(name, Integer.MAX_VALUE, requests);
    }

    sealed interface Request {}

    record Read(Statement<?> statement, Predicate<List<Row>> isExpected) implements Request {}

    /**
     * A write. Its effect is checked by executing setUp, then the statement, then the probe.
     *
     * @param setUp the state that the statement overwrites or deletes
     */
    record Write(Statement<?> statement, Supplier<List<Statement<?>>> setUp, Supplier<Read> probe) implements Request {
        Write(Statement<?> statement, Supplier<Read> probe) {
            this(statement, List::of, probe);
        }
    }
}
