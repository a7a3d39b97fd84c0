package dev.tutti.server.api;

import dev.tutti.server.api.RequestReport.SlowRequest;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Shortens a list of slow requests without losing its worst ones. The status page does the same. */
public final class SlowRequests {
    private static final long RECENT_MILLIS = TimeUnit.MINUTES.toMillis(5);

    private SlowRequests() {}

    /**
     * Returns up to maxCount entries, newest first: the slowest of the five minutes before the newest, which are two fifths
     * of maxCount, and the latest of the others.
     */
    public static <T> List<T> select(Collection<T> entries, Function<T, SlowRequest> getRequest, int maxCount) {
        List<T> newestFirst = entries.stream()
                .sorted(Comparator.comparingLong(
                        entry -> -getRequest.apply(entry).timeMillis()))
                .toList();
        if (newestFirst.size() <= maxCount) {
            return newestFirst;
        }
        List<SlowRequest> requests = newestFirst.stream().map(getRequest).toList();
        List<Integer> indexes =
                Stream.iterate(0, index -> index + 1).limit(requests.size()).toList();
        Stream<Integer> slowestIndexes = indexes.stream()
                .takeWhile(index ->
                        requests.getFirst().timeMillis() - requests.get(index).timeMillis() < RECENT_MILLIS)
                .sorted(Comparator.comparingLong(index -> -requests.get(index).latencyMicros()))
                .limit(2L * maxCount / 5);
        return Stream.concat(slowestIndexes, indexes.stream())
                .distinct()
                .limit(maxCount)
                .sorted()
                .map(newestFirst::get)
                .toList();
    }
}
