package dev.tutti.bench.keyed;

import com.datastax.oss.driver.api.core.CqlSession;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.load.OperationSource;
import java.util.Map;
import java.util.function.IntSupplier;

/** One kind of update on numbered keys, whose final values follow from the outcomes that its clients saw. */
public interface KeyedWorkload {
    /** Returns a source that updates, through session, the keys whose indexes keyIndexes draws. */
    OperationSource createSource(CqlSession session, IntSupplier keyIndexes);

    /** Reads every updated key, and reports the wrong values. All other requests must have completed. */
    void checkFinalValues(Violations violations);

    /** Returns further figures for the report, by name. */
    default Map<String, Double> getResults() {
        return Map.of();
    }
}
