package dev.tutti.storage.compaction;

import dev.tutti.storage.file.LiveFile;
import dev.tutti.storage.rows.KeySpan;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the compactions that run under a {@link SpaceBudget} in round-robin order, with a backoff after each that does
 * not delete its largest input. Confined to the loop.
 */
final class BudgetedAttempts {
    private static final int BACKOFF_TICKS_PER_ATTEMPT_TICK = 8;

    /** Identifies a compaction across surveys, between which its small inputs change. */
    private record Key(String purpose, KeySpan span, long largestInputId) {}

    private final Map<Key, Long> lastTicksByKey = new HashMap<>();

    private long nextTick;

    /** Returns the candidate that was tried least recently, or null if none is due. */
    @Nullable
    Compaction chooseCompaction(Stream<Compaction> candidates, long tick) {
        return tick < nextTick
                ? null
                : candidates
                        .min(Comparator.comparingLong(
                                candidate -> lastTicksByKey.getOrDefault(createKey(candidate), -1L)))
                        .orElse(null);
    }

    void recordAttempt(Compaction compaction, long startTick, long endTick, Set<Long> currentFileIds) {
        Key key = createKey(compaction);
        lastTicksByKey.put(key, endTick);
        lastTicksByKey.keySet().removeIf(other -> !currentFileIds.contains(other.largestInputId()));
        if (lastTicksByKey.containsKey(key)) {
            nextTick = endTick + BACKOFF_TICKS_PER_ATTEMPT_TICK * (endTick - startTick + 1);
        }
    }

    private static Key createKey(Compaction compaction) {
        LiveFile largest = Collections.max(compaction.inputs(), Comparator.comparingLong(LiveFile::getLiveBytes));
        return new Key(compaction.purpose(), compaction.span(), largest.file().getId());
    }
}
