package dev.tutti.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The table {@code test.pairs}, with a model of what its acknowledged QUORUM writes left in it. */
final class KeyValueTable {
    private static final int MAX_IN_FLIGHT_COUNT = 32;

    private final TestCluster cluster;
    private final Map<Integer, String> expectedRows = new TreeMap<>();

    KeyValueTable(TestCluster cluster) {
        this.cluster = cluster;
        cluster.runCql("""
                CREATE KEYSPACE test WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3};
                CREATE TABLE test.pairs (key int PRIMARY KEY, value text)""").assertSuccess();
    }

    void writeRows(int firstKey, int endKey, String value) {
        executeForKeys(firstKey, endKey, key -> {
            expectedRows.put(key, value + key);
            return SimpleStatement.newInstance("INSERT INTO test.pairs (key, value) VALUES (?, ?)", key, value + key);
        });
    }

    void deleteRows(int firstKey, int endKey) {
        executeForKeys(firstKey, endKey, key -> {
            expectedRows.remove(key);
            return SimpleStatement.newInstance("DELETE FROM test.pairs WHERE key = ?", key);
        });
    }

    Map<Integer, String> readRows(int nodeNumber, ConsistencyLevel consistency) {
        var rows = new TreeMap<Integer, String>();
        try (CqlSession session = cluster.connect(nodeNumber)) {
            session.execute(SimpleStatement.newInstance("SELECT key, value FROM test.pairs")
                            .setConsistencyLevel(consistency))
                    .forEach(row -> rows.put(row.getInt(0), row.getString(1)));
        }
        return rows;
    }

    /** Retries while the read is refused or fails; the first answer must be right. */
    void assertRows(int nodeNumber, ConsistencyLevel consistency) {
        var rows = TestCluster.awaitCondition("a " + consistency + " scan is answered")
                .ignoreExceptions()
                .until(() -> readRows(nodeNumber, consistency), _ -> true);
        assertThat(rows).isEqualTo(expectedRows);
    }

    private void executeForKeys(int firstKey, int endKey, IntFunction<SimpleStatement> createStatement) {
        try (CqlSession session = cluster.connect(1)) {
            var writes = new ArrayList<CompletableFuture<?>>();
            for (int key = firstKey; key < endKey; key++) {
                if (writes.size() >= MAX_IN_FLIGHT_COUNT) {
                    writes.removeFirst().join();
                }
                writes.add(session.executeAsync(createStatement.apply(key).setConsistencyLevel(ConsistencyLevel.QUORUM))
                        .toCompletableFuture());
            }
            writes.forEach(CompletableFuture::join);
        }
    }
}
