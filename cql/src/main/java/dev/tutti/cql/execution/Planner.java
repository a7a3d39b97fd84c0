package dev.tutti.cql.execution;

import dev.tutti.cql.protocol.CqlException;
import java.util.function.Consumer;

/** Compiles and starts a request's statement; see {@link Request#plan}. */
@FunctionalInterface
public interface Planner extends Consumer<Request> {
    /** Returns what the client gets in place of error, which may also precede the compilation. */
    default CqlException convertError(Request request, CqlException error) {
        return error;
    }
}
