package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One statement kind; {@code requests} maps a non-negative random number to a request. */
record BreadthCase(String name, LongFunction<Request> requests) {
    /**
     * A read with the test of its result, or a write with a read that shows its effect and the test of that result.
     *
     * @param probe null if {@code statement} is a read
     */
    record Request(Statement<?> statement, @Nullable Statement<?> probe, Predicate<List<Row>> isExpected) {}
}
