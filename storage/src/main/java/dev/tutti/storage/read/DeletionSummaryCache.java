package dev.tutti.storage.read;

import static java.util.Objects.requireNonNull;

import dev.tutti.core.data.Mutation;
import dev.tutti.core.data.PartitionKey;
import dev.tutti.core.data.ReadCommand;
import dev.tutti.core.memory.Reusable;
import dev.tutti.storage.rows.RowSplice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link DeletionSummary}s of the most recently used partitions, kept current by writes. Confined to the loop. */
final class DeletionSummaryCache {
    /** Coordinators learn a new watermark at different times, and those that lag need the previous summary. */
    private static final int MAX_SUMMARIES_PER_PARTITION = 2;

    private static final int MAX_MISSED_WRITE_BYTES = 256 << 10;

    /** A read on another thread that will probably find a summary. */
    private static final class Search {
        private final ReadCommand command;

        /** Receives the summary of the partition as it is after the writes so far, or null. */
        private CompletableFuture<@Nullable DeletionSummary> latest;

        private final CompletableFuture<@Nullable DeletionSummary> found = new CompletableFuture<>();

        private long missedBytes;

        Search(ReadCommand command) {
            this.command = command;
            latest = found;
        }

        void invalidate() {
            latest = CompletableFuture.completedFuture(null);
        }
    }

    private final Map<PartitionKey, Search> searchesByKey = new LinkedHashMap<>();

    /** The least recently used partition first; in each list, the newest summary first. */
    private final LinkedHashMap<PartitionKey, List<DeletionSummary>> summariesByKey =
            new LinkedHashMap<>(16, 0.75f, true);

    private final Reusable<RowSplice> splice = new Reusable<>(RowSplice::new);
    private final long capacityBytes;
    private long sizeBytes;

    DeletionSummaryCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Nullable
    DeletionSummary find(ReadCommand command) {
        if (summariesByKey.isEmpty()) {
            return null;
        }
        for (DeletionSummary summary : getSummaries(command.key())) {
            DeletionSummary adapted = summary.adaptTo(command);
            if (adapted != null) {
                return adapted;
            }
        }
        return null;
    }

    /** @param summary describes its partition as it is now */
    void add(DeletionSummary summary) {
        PartitionKey key = summary.origin().key();
        List<DeletionSummary> older = getSummaries(key);
        var summaries = new ArrayList<>(List.of(summary));
        summaries.addAll(older.subList(0, Math.min(older.size(), MAX_SUMMARIES_PER_PARTITION - 1)));
        replace(key, summaries);
    }

    boolean isSearching(PartitionKey key) {
        return searchesByKey.containsKey(key);
    }

    /** Returns whether a running search reads the same slices, so that command would pass the same deletions. */
    boolean isSearchingSlicesOf(ReadCommand command) {
        Search search = searchesByKey.isEmpty() ? null : searchesByKey.get(command.key());
        return search != null
                && search.command.isReversed() == command.isReversed()
                && search.command.slices().equals(command.slices());
    }

    /** Starts to record the partition's writes, until {@link #finishSearch}. */
    void beginSearch(ReadCommand command) {
        searchesByKey.put(command.key(), new Search(command));
    }

    /** Completes with what the running search finds, for the partition as it is now; or with null. */
    CompletableFuture<@Nullable DeletionSummary> awaitSearch(PartitionKey key) {
        return requireNonNull(searchesByKey.get(key)).latest;
    }

    /** @param found describes the partition as it was at {@link #beginSearch}; null if there is none */
    void finishSearch(PartitionKey key, @Nullable DeletionSummary found) {
        Search search = requireNonNull(searchesByKey.remove(key));
        search.found.complete(found);
        DeletionSummary summary = search.latest.resultNow();
        if (summary != null) {
            add(summary);
        }
    }

    /** Applies a write that has just become visible. */
    void apply(Mutation mutation) {
        Search search = searchesByKey.isEmpty() ? null : searchesByKey.get(mutation.key());
        if (search != null && !search.latest.isDone()) {
            search.missedBytes += mutation.rows().length;
            search.latest = search.latest.thenApply(
                    summary -> summary == null ? null : summary.applyWrite(mutation.rows(), splice.get()));
            if (search.missedBytes > MAX_MISSED_WRITE_BYTES) {
                search.invalidate();
            }
        }
        List<DeletionSummary> older = getSummaries(mutation.key());
        if (older.isEmpty()) {
            return;
        }
        var summaries = new ArrayList<DeletionSummary>(older.size());
        for (DeletionSummary summary : older) {
            DeletionSummary updated = summary.applyWrite(mutation.rows(), splice.get());
            if (updated != null) {
                summaries.add(updated);
            }
        }
        replace(mutation.key(), summaries);
    }

    void invalidate(Predicate<PartitionKey> isInvalid) {
        searchesByKey.forEach((key, search) -> {
            if (isInvalid.test(key)) {
                search.invalidate();
            }
        });
        summariesByKey.keySet().stream().filter(isInvalid).toList().forEach(key -> replace(key, List.of()));
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    private List<DeletionSummary> getSummaries(PartitionKey key) {
        return summariesByKey.isEmpty() ? List.of() : summariesByKey.getOrDefault(key, List.of());
    }

    private void replace(PartitionKey key, List<DeletionSummary> summaries) {
        sizeBytes += sumSizes(summaries) - sumSizes(getSummaries(key));
        if (summaries.isEmpty()) {
            summariesByKey.remove(key);
        } else {
            summariesByKey.put(key, summaries);
        }
        while (sizeBytes > capacityBytes) {
            sizeBytes -= sumSizes(summariesByKey.pollFirstEntry().getValue());
        }
    }

    private static long sumSizes(List<DeletionSummary> summaries) {
        long sum = 0;
        for (DeletionSummary summary : summaries) {
            sum += summary.getSizeBytes();
        }
        return sum;
    }
}
