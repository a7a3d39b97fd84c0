package dev.tutti.cql.read;

import dev.tutti.cql.execution.StatementAttempt;
import dev.tutti.cql.term.Accumulator;
import java.util.List;

/** The accumulators of one result row of a SELECT that aggregates. Confined to the shard's loop. */
final class Aggregation {
    private final StatementAttempt attempt;
    private final Accumulator[] accumulators;

    /** Continues from copies of initialStates. */
    Aggregation(StatementAttempt attempt, List<Accumulator> initialStates) {
        this.attempt = attempt;
        accumulators = new Accumulator[initialStates.size()];
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = initialStates.get(index).copy();
        }
    }

    Aggregation copy() {
        return new Aggregation(attempt, List.of(accumulators));
    }

    /**
     * Adds the current row, or stops once the attempt has ended.
     *
     * @param responseBytes what the response holds besides this aggregation
     */
    void addRow(long responseBytes) {
        attempt.getBudget().addWork(accumulators.length);
        long heldBytes = responseBytes;
        for (Accumulator accumulator : accumulators) {
            accumulator.addRow(attempt);
            heldBytes += accumulator.getHeldBytes();
            if (!attempt.getResultMemory().tryHoldResponse(heldBytes)) {
                break;
            }
        }
        attempt.clearRowValueCache();
    }

    /** Makes the results the values of the selectors' {@link dev.tutti.cql.term.Term.DerivedValue} terms. */
    void publishResults() {
        var results = new byte[accumulators.length][];
        for (int index = 0; index < results.length; index++) {
            results[index] = accumulators[index].computeResult();
        }
        attempt.setDerivedValues(results);
    }
}
