package dev.tutti.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tutti.bench.check.Violations;
import dev.tutti.bench.load.Window;
import dev.tutti.bench.tail.TailSecond;
import java.util.List;
import java.util.Map;

/**
 * The outcome of one run.
 *
 * @param phases the total of each phase, in order
 * @param results named figures, such as {@code convergence_seconds}
 * @param unmetConditions the parts of the scenario's pass rule that did not hold
 */
public record Report(
        List<Window> windows,
        List<Window> phases,
        List<TailSecond> seconds,
        Map<String, Double> results,
        Violations.Summary violations,
        List<String> unmetConditions) {

    /** Returns true if no answer was wrong and the scenario's pass rule held. */
    @JsonProperty("passed")
    public boolean hasPassed() {
        return violations.sumCounts() == 0 && unmetConditions.isEmpty();
    }
}
