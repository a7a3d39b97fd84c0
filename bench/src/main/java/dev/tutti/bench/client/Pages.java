package dev.tutti.bench.client;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** Reads paged results without blocking. */
public final class Pages {
    private Pages() {}

    /** Executes {@code statement} and returns the rows of all its pages, converted by {@code decoder}. */
    public static <T> CompletionStage<List<T>> readAll(
            CqlSession session, Statement<?> statement, Function<Row, T> decoder) {
        return session.executeAsync(statement)
                .thenCompose(page -> collectRows(page, decoder, new ArrayList<>(page.remaining())));
    }

    private static <T> CompletionStage<List<T>> collectRows(
            AsyncResultSet page, Function<Row, T> decoder, List<T> rows) {
        for (Row row : page.currentPage()) {
            rows.add(decoder.apply(row));
        }
        return page.hasMorePages()
                ? page.fetchNextPage().thenCompose(next -> collectRows(next, decoder, rows))
                : CompletableFuture.completedFuture(rows);
    }
}
