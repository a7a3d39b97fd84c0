package dev.tutti.cql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tutti.replication.request.ConsistencyLevel;
import dev.tutti.replication.request.counter.CounterUpdate;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterTest {
    private static final String ROW = " WHERE k = 1 AND c = 1";

    private final TestNode node = new TestNode();
    private final TestClient client = node.connect();

    @BeforeEach
    void createTables() {
        client.run(
                "CREATE TABLE t (k int, c int, n counter, m counter, s counter STATIC, PRIMARY KEY (k, c))",
                "CREATE TABLE plain (k int PRIMARY KEY, v int)");
    }

    @Test
    void addsEveryFormOfIncrement() {
        client.run(
                "UPDATE t SET n = n + 5, m = m - 2, s += 1" + ROW,
                "UPDATE t SET n = n -1, n += 3, m -= 1" + ROW,
                "BEGIN COUNTER BATCH UPDATE t SET n += 10" + ROW
                        + "; UPDATE t SET n += 10 WHERE k IN (1, 2) AND c = 1 APPLY BATCH");

        assertThat(client.select("SELECT n, m, s FROM t WHERE k IN (1, 2)")).containsExactly("27 -3 1", "10 null null");
        assertThat(client.select("SELECT JSON sum(n) AS total FROM t")).containsExactly("'{\"total\": 37}'");
        assertThat(client.select("SELECT k, ttl(n) FROM t WHERE n > 10 ALLOW FILTERING"))
                .containsExactly("1 null");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE n FROM t WHERE k = 1 AND c = 1 | 2 5 5
            DELETE FROM t WHERE k = 1 AND c = 1 | 2 null 5
            DELETE FROM t WHERE k = 1 AND c > 0 | 2 null 5
            DELETE FROM t WHERE k = 1 | 2 null null
            BEGIN COUNTER BATCH UPDATE t SET n += 1, m += 1 WHERE k = 1 AND c = 1; DELETE n FROM t WHERE k = 1 AND c = 1 APPLY BATCH | 2 6 5
            """)
    void startsDeletedCounterFromZero(String delete, String expectedRow) {
        client.run("UPDATE t SET n += 5, m += 5, s += 5" + ROW, delete, "UPDATE t SET n += 2" + ROW);

        assertThat(client.select("SELECT n, m, s FROM t")).containsExactly(expectedRow);
    }

    @Test
    void keepsValueAndClusteringThroughFolds() {
        client.run("CREATE TABLE prices (k int, c decimal, n counter, PRIMARY KEY (k, c))");
        for (int count = 1; count <= 100; count++) {
            client.run("UPDATE prices SET n += 1 WHERE k = 1 AND c = 1.50");
            node.simulation.runFor(Duration.ofNanos(300_000));

            assertThat(client.select("SELECT c, n FROM prices")).containsExactly("1.50 " + count);
        }
        assertThat(node.data.getMutations())
                .anyMatch(mutation -> new CounterUpdate(ConsistencyLevel.ONE, mutation.rows()).hasDeletion());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE u (k counter PRIMARY KEY) | INVALID: Invalid type counter for PRIMARY KEY
            CREATE TABLE u (k int PRIMARY KEY, n counter, v int) | must be counters
            CREATE TABLE u (k int PRIMARY KEY, n set<counter>) | not allowed inside another type
            CREATE TYPE u (n counter) | cannot be a counter
            ALTER TABLE t ADD v int | CONFIG_ERROR
            ALTER TABLE plain ADD n counter | CONFIG_ERROR
            ALTER TABLE t WITH default_time_to_live = 5 | cannot have a default_time_to_live
            INSERT INTO t (k, c) VALUES (1, 1) | INSERT is not allowed
            UPDATE t SET n = 1 WHERE k = 1 AND c = 1 | cannot be set
            UPDATE t SET n = n + null WHERE k = 1 AND c = 1 | Invalid null value
            UPDATE t SET n = n - -9223372036854775808 WHERE k = 1 AND c = 1 | overflows
            UPDATE t USING TTL 5 SET n += 1 WHERE k = 1 AND c = 1 | takes no IF, TTL or TIMESTAMP
            DELETE FROM t WHERE k = 1 AND c = 1 IF EXISTS | takes no IF, TTL or TIMESTAMP
            UPDATE plain SET v = v -1 WHERE k = 1 | Only a counter can be incremented
            BEGIN BATCH DELETE FROM t WHERE k = 1 APPLY BATCH | use a COUNTER batch
            BEGIN COUNTER BATCH DELETE FROM plain WHERE k = 1 APPLY BATCH | has no counters
            BEGIN UNLOGGED BATCH DELETE FROM plain WHERE k = 1; DELETE FROM t WHERE k = 1 APPLY BATCH | both counters and other columns
            BEGIN COUNTER BATCH USING TIMESTAMP 1 DELETE FROM t WHERE k = 1 APPLY BATCH | takes no USING TIMESTAMP
            """)
    void refusesWithTheCause(String statement, String expectedError) {
        assertThat(client.getError(statement)).contains(expectedError);
        assertThat(node.data.getMutations()).isEmpty();
    }

    @Test
    void describesCounterTable() {
        assertThat(client.select("DESCRIBE TABLE t").getFirst()).contains("n counter", "s counter static");
        assertThat(client.select("SELECT flags FROM system_schema.tables WHERE keyspace_name = 'ks'"))
                .containsExactly("{'compound'}", "{'compound','counter'}");
    }
}
