package dev.tutti.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** The store under test, as versioned rows. Thread-safe and non-blocking. */
public interface RowStore {
    /** The LIMIT of a {@link Slice.First} read. */
    int FIRST_ROWS_LIMIT = 50;

    record Partition(BenchTable table, long key) {}

    /** One row of a result; {@code version} is {@code Versions.CORRUPT} if its cells match no write. */
    record StoredRow(int index, long version) {}

    /** The rows of a partition that a read selects. */
    sealed interface Slice {
        record Point(int row) implements Slice {}

        /** The first {@link #FIRST_ROWS_LIMIT} live rows. */
        record First() implements Slice {}

        record Range(int startRow, int endRow) implements Slice {}
    }

    /**
     * Inserts the rows from startRow to endRow (exclusive), or deletes each if {@code version} is a delete, atomically.
     *
     * @param version about the present time
     */
    CompletionStage<?> write(Partition partition, int startRow, int endRow, long version, ConsistencyLevel consistency);

    /** Inserts or deletes each of {@code rows} at its own version, which may be far in the past. */
    default CompletionStage<?> writeBackdated(Partition partition, List<StoredRow> rows, ConsistencyLevel consistency) {
        return CompletableFuture.allOf(rows.stream()
                .map(row -> write(partition, row.index(), row.index() + 1, row.version(), consistency)
                        .toCompletableFuture())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the rows in the order in which the store sent them. */
    CompletionStage<List<StoredRow>> read(Partition partition, Slice slice, ConsistencyLevel consistency);
}
