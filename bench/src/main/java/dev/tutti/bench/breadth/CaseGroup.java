package dev.tutti.bench.breadth;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.tutti.bench.client.SessionPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Cases that share tables, for one session. Read cases use rows that no case changes. In a statement, {@code $}
 * abbreviates the keyspace and {@link #TABLE_PREFIX}. Thread-safe.
 */
abstract class CaseGroup {
    static final String TABLE_PREFIX = "breadth_";
    private static final int LOAD_BATCH_ROW_COUNT = 100;

    /** The arguments of {@link SessionPool#createTable}, without the name's prefix. */
    record Table(String name, String definition, String options) {}

    interface RowTest {
        boolean test(Row row, int index);
    }

    private final CqlSession session;
    private final String qualifiedPrefix;
    private final Map<String, PreparedStatement> statements = new ConcurrentHashMap<>();

    CaseGroup(CqlSession session, String keyspace) {
        this.session = session;
        qualifiedPrefix = keyspace + "." + TABLE_PREFIX;
    }

    abstract List<Table> getTables();

    /** Returns the writes, in any order, that fill the tables of the read cases. */
    abstract List<Statement<?>> createLoadStatements();

    abstract List<BreadthCase> createCases();

    /** Blocks on the first use of {@code cql}. */
    final BoundStatement bind(String cql, Object... values) {
        return statements
                .computeIfAbsent(cql, _ -> SessionPool.prepare(session, cql.replace("$", qualifiedPrefix)))
                .bind(values);
    }

    final Statement<?> createSimple(String cql) {
        return SimpleStatement.newInstance(cql.replace("$", qualifiedPrefix));
    }

    static Statement<?> createBatch(BatchType type, int statementCount, IntFunction<BoundStatement> members) {
        return BatchStatement.newInstance(
                type, IntStream.range(0, statementCount).mapToObj(members).toArray(BoundStatement[]::new));
    }

    /** Groups the writes to one partition into batches of a size that every server accepts. */
    static List<Statement<?>> createLoadBatches(int statementCount, IntFunction<BoundStatement> members) {
        var batches = new ArrayList<Statement<?>>();
        for (int start = 0; start < statementCount; start += LOAD_BATCH_ROW_COUNT) {
            int offset = start;
            int size = Math.min(LOAD_BATCH_ROW_COUNT, statementCount - start);
            batches.add(createBatch(BatchType.UNLOGGED, size, index -> members.apply(offset + index)));
        }
        return batches;
    }

    /** Returns random letters, the same on every call. */
    static String createText(int length) {
        return new SplittableRandom(0)
                .ints(length, 'a', 'z' + 1)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    static Predicate<List<Row>> testRows(int rowCount, RowTest isExpected) {
        return rows -> rows.size() == rowCount
                && IntStream.range(0, rowCount).allMatch(index -> isExpected.test(rows.get(index), index));
    }

    static Predicate<List<Row>> testSingleRow(Predicate<Row> isExpected) {
        return rows -> rows.size() == 1 && isExpected.test(rows.getFirst());
    }
}
