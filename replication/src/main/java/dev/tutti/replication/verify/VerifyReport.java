package dev.tutti.replication.verify;

import dev.tutti.core.runtime.Futures;
import java.util.List;
import java.util.stream.Stream;

/**
 * The outcome of comparing copies.
 *
 * @param rowCount the live rows compared, counted once per row
 * @param differenceCount the partitions that differ
 * @param differences a sample of those partitions
 * @param failures a sample of the reasons why some copies could not be compared
 */
public record VerifyReport(long rowCount, long differenceCount, List<String> differences, List<String> failures) {
    static final VerifyReport EMPTY = new VerifyReport(0, 0, List.of(), List.of());

    private static final int MAX_SAMPLE_SIZE = 20;

    static VerifyReport ofRows(long rowCount) {
        return new VerifyReport(rowCount, 0, List.of(), List.of());
    }

    static VerifyReport ofDifference(String description) {
        return new VerifyReport(0, 1, List.of(description), List.of());
    }

    static VerifyReport ofFailure(Throwable failure) {
        return new VerifyReport(
                0, 0, List.of(), List.of(String.valueOf(Futures.unwrap(failure).getMessage())));
    }

    static VerifyReport combineAll(List<VerifyReport> reports) {
        return reports.stream().reduce(EMPTY, VerifyReport::combine);
    }

    public boolean isIdentical() {
        return differenceCount == 0 && failures.isEmpty();
    }

    VerifyReport combine(VerifyReport other) {
        return new VerifyReport(
                rowCount + other.rowCount,
                differenceCount + other.differenceCount,
                takeSample(differences, other.differences),
                takeSample(failures, other.failures));
    }

    private static List<String> takeSample(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream())
                .distinct()
                .limit(MAX_SAMPLE_SIZE)
                .toList();
    }
}
