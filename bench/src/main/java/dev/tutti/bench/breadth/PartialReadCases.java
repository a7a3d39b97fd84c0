package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Statements that select a small part of what they pass: a title beside its document, or the first row of each feed.
 */
final class PartialReadCases extends CaseGroup {
    private static final int PARTITION_COUNT = 200;
    private static final int FEED_ROW_COUNT = 500;
    private static final int QUEUE_DELETED_COUNT = 20_000;
    private static final int LIMIT = 10;
    private static final int SCAN_CONCURRENCY = 12;
    private static final String ARTICLE_BODY = createText(8 << 10).replace('e', 'é');
    private static final String BOOK_BODY = createText(64 << 10);

    PartialReadCases(CqlSession session, String keyspace) {
        super(session, keyspace);
    }

    @Override
    List<Table> getTables() {
        String document = "id bigint PRIMARY KEY, title text, body text";
        String feed = "id bigint, position int, owner text STATIC, item text, PRIMARY KEY (id, position)";
        return List.of(
                new Table("articles", document, ""),
                new Table("new_articles", document, ""),
                new Table("books", document, ""),
                new Table("unused", document, ""),
                new Table("feeds", feed, ""),
                new Table("queue", feed, ""));
    }

    @Override
    List<Statement<?>> createLoadStatements() {
        var load = new ArrayList<Statement<?>>();
        for (long id = 0; id < PARTITION_COUNT; id++) {
            long feedId = id;
            load.add(bindDocument("articles", id, ARTICLE_BODY));
            load.add(bindDocument("books", id, BOOK_BODY));
            load.add(bind("INSERT INTO $feeds (id, owner) VALUES (?, ?)", id, formatName(id)));
            load.addAll(createLoadBatches(FEED_ROW_COUNT, position -> bindItem("feeds", feedId, position)));
        }
        load.addAll(createLoadBatches(
                QUEUE_DELETED_COUNT, position -> bind("DELETE FROM $queue WHERE id = 0 AND position = ?", position)));
        load.addAll(createLoadBatches(LIMIT, index -> bindItem("queue", 0, QUEUE_DELETED_COUNT + index)));
        return load;
    }

    @Override
    List<BreadthCase> createCases() {
        return List.of(
                new BreadthCase("article-read", number -> readBody("articles", number % PARTITION_COUNT)),
                new BreadthCase(
                        "book-title-read",
                        number -> readNames(1, "SELECT id, title FROM $books WHERE id = ?", number % PARTITION_COUNT)),
                createScan("book-title-scan", PARTITION_COUNT, "SELECT id, title FROM $books"),
                new BreadthCase(
                        "static-read",
                        number -> readNames(
                                1, "SELECT id, owner FROM $feeds WHERE id = ? LIMIT 1", number % PARTITION_COUNT)),
                new BreadthCase(
                        "in-100-partitions",
                        SCAN_CONCURRENCY,
                        _ -> readNames(
                                100,
                                "SELECT id, item FROM $feeds WHERE id IN ? AND position = 7",
                                IntStream.range(0, 100)
                                        .mapToObj(id -> (long) id)
                                        .toList())),
                createScan("distinct-scan", PARTITION_COUNT, "SELECT DISTINCT id, owner FROM $feeds"),
                createScan("first-of-each-scan", PARTITION_COUNT, "SELECT id, item FROM $feeds PER PARTITION LIMIT 1"),
                createScan("first-rows-scan", LIMIT, "SELECT id, item FROM $feeds LIMIT " + LIMIT),
                createScan("empty-table-scan", 0, "SELECT id, title FROM $unused"),
                createScan("queue-head", LIMIT, "SELECT id, item FROM $queue WHERE id = 0 LIMIT " + LIMIT),
                new BreadthCase(
                        "article-insert",
                        number -> new BreadthCase.Write(
                                bindDocument("new_articles", number, ARTICLE_BODY),
                                () -> readBody("new_articles", number))));
    }

    private BreadthCase createScan(String name, int rowCount, String cql) {
        return new BreadthCase(name, SCAN_CONCURRENCY, _ -> readNames(rowCount, cql));
    }

    /** @param cql selects the id and a column that holds its name */
    private BreadthCase.Read readNames(int rowCount, String cql, Object... values) {
        return new BreadthCase.Read(
                bind(cql, values),
                testRows(rowCount, (row, _) -> formatName(row.getLong(0)).equals(row.getString(1))));
    }

    private BreadthCase.Read readBody(String table, long id) {
        return new BreadthCase.Read(
                bind("SELECT body FROM $" + table + " WHERE id = ?", id),
                testSingleRow(row -> ARTICLE_BODY.equals(row.getString(0))));
    }

    private BoundStatement bindDocument(String table, long id, String body) {
        return bind("INSERT INTO $" + table + " (id, title, body) VALUES (?, ?, ?)", id, formatName(id), body);
    }

    private BoundStatement bindItem(String table, long id, int position) {
        return bind("INSERT INTO $" + table + " (id, position, item) VALUES (?, ?, ?)", id, position, formatName(id));
    }

    private static String formatName(long id) {
        return "name-" + id;
    }
}
