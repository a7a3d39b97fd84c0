package dev.tutti.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts wrong answers and retains the first few descriptions of each kind. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLES_PER_KIND = 10;

    private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();

    /** An immutable copy; kinds that did not occur are absent from {@code counts}. */
    public record Summary(Map<ViolationKind, Long> counts, List<String> examples) {
        public long sumCounts() {
            return counts.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    public synchronized void add(ViolationKind kind, String description) {
        if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind + ": " + description);
        }
    }

    public synchronized Summary summarize() {
        return new Summary(new EnumMap<>(counts), List.copyOf(examples));
    }
}
